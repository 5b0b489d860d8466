package io.gemlog.http.transport;

import static io.gemlog.protocol.Checks.checkArgument;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The host names under which a server without credentials may be addressed. Any web page can point
 * its own name at the server's address (DNS rebinding), and is then of the same origin. Only names
 * in the public DNS permit that, so only those must be listed.
 */
final class HostPolicy {
  private static final String ANY_HOST = "*";
  private static final Set<String> PRIVATE_TOP_LEVEL_DOMAINS =
      Set.of("internal", "local", "localdomain", "localhost", "svc");

  private final Set<String> hosts;

  HostPolicy(String ownHost, Set<String> listedHosts, Set<String> corsOrigins) {
    hosts = new HashSet<>(listedHosts);
    hosts.add(ownHost.toLowerCase(Locale.ROOT));
    for (String origin : corsOrigins) {
      hosts.add(extractHost(origin.substring(origin.lastIndexOf('/') + 1)));
    }
  }

  static Set<String> parseHosts(String text) {
    Set<String> hosts = HttpSettings.splitList(text);
    for (String host : hosts) {
      checkArgument(host.matches("\\*|[\\w.-]+"), "host=%s is neither a host name nor *", host);
    }
    return hosts;
  }

  /** Throws {@link HttpError} for a foreign name. A browser never omits the {@code authority}. */
  void checkAuthority(@Nullable String authority) {
    if (authority != null && !authority.startsWith("[") && !isAllowed(extractHost(authority))) {
      throw new HttpError(
          HttpResponseStatus.FORBIDDEN,
          "host-not-allowed",
          "host=" + extractHost(authority) + " is not in http-hosts");
    }
  }

  private boolean isAllowed(String host) {
    int lastDotIndex = host.lastIndexOf('.');
    return lastDotIndex < 0
        || hosts.contains(host)
        || hosts.contains(ANY_HOST)
        || NetUtil.isValidIpV4Address(host)
        || PRIVATE_TOP_LEVEL_DOMAINS.contains(host.substring(lastDotIndex + 1));
  }

  private static String extractHost(String authority) {
    int colonIndex = authority.indexOf(':');
    int end = colonIndex < 0 ? authority.length() : colonIndex;
    boolean hasRootDot = authority.startsWith(".", end - 1);
    return authority.substring(0, hasRootDot ? end - 1 : end).toLowerCase(Locale.ROOT);
  }
}
