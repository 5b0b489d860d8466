package io.gemlog.runtime.netty;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.EventLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names without blocking the loop, which owns it.
 *
 * <p>A lookup runs on a thread of its own, at most one per host. The last good answer stays in use
 * during a refresh and after a failed one, so a DNS outage does not cut off nodes that are running.
 */
final class AddressResolver {
  /** A blocking lookup. */
  @FunctionalInterface
  interface HostLookup {
    InetAddress lookUpHost(String host) throws UnknownHostException;
  }

  static final HostLookup SYSTEM_LOOKUP = InetAddress::getByName;

  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_WAITERS_PER_HOST = 1024;
  private static final int MAX_PORT = 0xffff;

  private static final class Host {
    final List<Runnable> waiters = new ArrayList<>();
    @Nullable InetAddress address;
    boolean lookupRunning;
    long nextLookupNanos;
  }

  private final EventLoop loop;
  private final HostLookup lookup;
  private final Map<String, Host> hosts = new HashMap<>();

  AddressResolver(EventLoop loop, HostLookup lookup) {
    this.loop = loop;
    this.lookup = lookup;
  }

  /** Returns the last known socket address or null, and starts a lookup if one is due. */
  @Nullable InetSocketAddress findResolvedAddress(Address address) {
    InetAddress hostAddress = refreshHost(address.host()).address;
    return hostAddress == null || address.port() > MAX_PORT
        ? null
        : new InetSocketAddress(hostAddress, address.port());
  }

  /** Calls one of the callbacks: at once, unless it must wait for the host's first answer. */
  void resolveAddress(
      Address address, Consumer<InetSocketAddress> onResolved, Consumer<String> onFailure) {
    Runnable completion =
        () -> {
          InetSocketAddress resolved = findResolvedAddress(address);
          if (resolved == null) {
            onFailure.accept("cannot resolve address=" + address);
          } else {
            onResolved.accept(resolved);
          }
        };
    Host host = refreshHost(address.host());
    if (host.address == null && host.lookupRunning && host.waiters.size() < MAX_WAITERS_PER_HOST) {
      host.waiters.add(completion);
    } else {
      completion.run();
    }
  }

  private Host refreshHost(String name) {
    Host host = hosts.computeIfAbsent(name, AddressResolver::createHost);
    if (!host.lookupRunning && loop.getNanoTime() >= host.nextLookupNanos) {
      host.lookupRunning = true;
      Thread thread = new Thread(() -> runLookup(name, host), "resolve-" + name);
      thread.setDaemon(true);
      thread.start();
    }
    return host;
  }

  private static Host createHost(String name) {
    Host host = new Host();
    host.address = NetUtil.createInetAddressFromIpAddressString(name);
    host.nextLookupNanos = host.address == null ? 0 : Long.MAX_VALUE;
    return host;
  }

  private void runLookup(String name, Host host) {
    try {
      InetAddress answer = lookup.lookUpHost(name);
      loop.execute(() -> completeLookup(host, answer));
    } catch (UnknownHostException | RuntimeException e) {
      loop.execute(() -> completeLookup(host, null));
    }
  }

  private void completeLookup(Host host, @Nullable InetAddress answer) {
    host.lookupRunning = false;
    host.nextLookupNanos =
        loop.getNanoTime() + (answer == null ? RETRY_INTERVAL_NANOS : REFRESH_INTERVAL_NANOS);
    if (answer != null) {
      host.address = answer;
    }
    List<Runnable> waiters = List.copyOf(host.waiters);
    host.waiters.clear();
    waiters.forEach(Runnable::run);
  }
}
