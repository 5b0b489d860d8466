package io.gemlog.bench.tabs;

import io.gemlog.cluster.ClientCredentials;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;

/**
 * Where tabs connect to, and from.
 *
 * @param localAddresses the source addresses, or none to let the kernel choose
 */
record Endpoints(
    List<Server> servers, List<InetSocketAddress> localAddresses, ClientCredentials credentials) {
  /** A base URL, with its address resolved in advance. */
  record Server(URI url, InetSocketAddress address) {}

  boolean haveSeparateHosts() {
    return servers.size() > 1
        && servers.stream().map(Server::address).distinct().count() == servers.size();
  }

  static Endpoints resolveAddresses(
      List<URI> urls, List<String> localHosts, ClientCredentials credentials) {
    return new Endpoints(
        urls.stream()
            .map(url -> new Server(url, new InetSocketAddress(url.getHost(), url.getPort())))
            .toList(),
        localHosts.stream().map(host -> new InetSocketAddress(host, 0)).toList(),
        credentials);
  }
}
