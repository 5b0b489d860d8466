package io.gemlog.runtime.netty;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.DnsCache;
import io.gemlog.runtime.EventLoop;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names without blocking the loop, which owns it.
 *
 * <p>A lookup occupies a thread, and each host has at most one. The last good answer stays in use
 * during a refresh and after a failed one, so a DNS outage does not cut off nodes that are running.
 * A new connection waits briefly for a fresh answer, since the host may have moved.
 */
final class AddressResolver {
  /** A blocking lookup. */
  @FunctionalInterface
  interface HostLookup {
    InetAddress[] lookUpHost(String host) throws UnknownHostException;
  }

  static final HostLookup SYSTEM_LOOKUP = InetAddress::getAllByName;

  static {
    DnsCache.shortenDefaultTtl();
  }

  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The age up to which a new connection uses an answer without another lookup. */
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long a new connection waits for a lookup, if there is an earlier answer. */
  private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long IDLE_THREAD_TIMEOUT_NANOS = 3 * REFRESH_INTERVAL_NANOS;

  private static final Executor LOOKUP_THREADS =
      createPool("resolve", /* coreSize= */ 0, new SynchronousQueue<>());

  /** Starting a thread blocks until it has run, which takes milliseconds on a busy machine. */
  private static final Executor DISPATCHER =
      createPool("resolve-dispatch", /* coreSize= */ 1, new LinkedBlockingQueue<>());

  private static final int MAX_WAITERS_PER_HOST = 1024;
  private static final int MAX_PORT = 0xffff;

  private static final class Host {
    final List<Runnable> waiters = new ArrayList<>();

    /** Empty until a lookup has succeeded. */
    List<InetAddress> addresses = List.of();

    /** By port, the IP addresses that clients have tried in vain since they last tried all. */
    final Map<Integer, Set<InetAddress>> skippedAddresses = new HashMap<>();

    boolean lookupRunning;
    long nextLookupNanos;
    long freshUntilNanos;
    long refreshDeadlineNanos;
  }

  private final EventLoop loop;
  private final HostLookup lookup;
  private final Map<String, Host> hosts = new HashMap<>();

  AddressResolver(EventLoop loop, HostLookup lookup) {
    this.loop = loop;
    this.lookup = lookup;
  }

  /** Starts a lookup for an address that does not respond, unless its answer is fresh. */
  void refreshAddress(Address address) {
    Host host = refreshHost(address.host());
    if (loop.getNanoTime() >= host.freshUntilNanos) {
      startLookup(address.host(), host);
    }
  }

  /** Returns the last known socket address or null, and starts a lookup if one is due. */
  @Nullable InetSocketAddress findResolvedAddress(Address address) {
    InetAddress hostAddress = selectAddress(refreshHost(address.host()), address.port());
    return hostAddress == null || address.port() > MAX_PORT
        ? null
        : new InetSocketAddress(hostAddress, address.port());
  }

  /** Makes {@code address} resolve to the next IP address of its host, if that has several. */
  void rotateAddress(Address address) {
    Host host = refreshHost(address.host());
    if (host.addresses.size() > 1) {
      InetAddress current = selectAddress(host, address.port());
      Set<InetAddress> skipped =
          host.skippedAddresses.computeIfAbsent(address.port(), port -> new HashSet<>());
      skipped.add(current);
      skipped.retainAll(host.addresses);
      if (skipped.containsAll(host.addresses)) {
        skipped.clear();
      }
    }
  }

  /** Does not depend on an index, since a name server may reorder its answers. */
  private static @Nullable InetAddress selectAddress(Host host, int port) {
    Set<InetAddress> skipped = host.skippedAddresses.getOrDefault(port, Set.of());
    for (InetAddress candidate : host.addresses) {
      if (!skipped.contains(candidate)) {
        return candidate;
      }
    }
    return host.addresses.isEmpty() ? null : host.addresses.get(0);
  }

  /** Calls one of the callbacks: at once, unless it waits for a lookup. */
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
    refreshAddress(address);
    Host host = refreshHost(address.host());
    boolean mayWait = host.addresses.isEmpty() || loop.getNanoTime() < host.refreshDeadlineNanos;
    if (mayWait && host.lookupRunning && host.waiters.size() < MAX_WAITERS_PER_HOST) {
      host.waiters.add(completion);
    } else {
      completion.run();
    }
  }

  private Host refreshHost(String name) {
    Host host = hosts.computeIfAbsent(name, AddressResolver::createHost);
    if (loop.getNanoTime() >= host.nextLookupNanos) {
      startLookup(name, host);
    }
    return host;
  }

  private void startLookup(String name, Host host) {
    if (host.lookupRunning) {
      return;
    }
    host.lookupRunning = true;
    if (!host.addresses.isEmpty()) {
      host.refreshDeadlineNanos = loop.getNanoTime() + REFRESH_TIMEOUT_NANOS;
      loop.schedule(REFRESH_TIMEOUT_NANOS, () -> runWaiters(host));
    }
    DISPATCHER.execute(() -> LOOKUP_THREADS.execute(() -> runLookup(name, host)));
  }

  private static Executor createPool(String name, int coreSize, BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            coreSize,
            Integer.MAX_VALUE,
            IDLE_THREAD_TIMEOUT_NANOS,
            TimeUnit.NANOSECONDS,
            queue,
            new DefaultThreadFactory(name, /* daemon= */ true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static Host createHost(String name) {
    Host host = new Host();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    host.addresses = literal == null ? List.of() : List.of(literal);
    host.nextLookupNanos = literal == null ? 0 : Long.MAX_VALUE;
    host.freshUntilNanos = host.nextLookupNanos;
    return host;
  }

  private void runLookup(String name, Host host) {
    try {
      List<InetAddress> answer = List.of(lookup.lookUpHost(name));
      loop.execute(() -> completeLookup(host, answer));
    } catch (UnknownHostException | RuntimeException e) {
      loop.execute(() -> completeLookup(host, null));
    }
  }

  private void completeLookup(Host host, @Nullable List<InetAddress> answer) {
    host.lookupRunning = false;
    host.nextLookupNanos =
        loop.getNanoTime() + (answer == null ? RETRY_INTERVAL_NANOS : REFRESH_INTERVAL_NANOS);
    host.freshUntilNanos = loop.getNanoTime() + FRESH_NANOS;
    if (answer != null) {
      host.addresses = answer;
    }
    runWaiters(host);
  }

  private static void runWaiters(Host host) {
    List<Runnable> waiters = List.copyOf(host.waiters);
    host.waiters.clear();
    waiters.forEach(Runnable::run);
  }
}
