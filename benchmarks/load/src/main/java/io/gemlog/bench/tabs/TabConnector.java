package io.gemlog.bench.tabs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.gemlog.runtime.netty.NettyRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one socket open to any server, like the browser client's Connector. It omits the return to
 * the first server, which follows a failover by 30 s or more. Owned by the loop.
 */
final class TabConnector {
  private static final long SHARED_HOST_DIAL_TIMEOUT_MILLIS = 1000;
  private static final long SEPARATE_HOSTS_DIAL_TIMEOUT_MILLIS = 4000;
  private static final double MAX_DIAL_TIMEOUT_MILLIS = 8000;
  private static final long MIN_DIAL_INTERVAL_MILLIS = 25;
  private static final int FAILOVER_MILLIS = 150;
  private static final int MAX_ACTIVE_DIAL_DELAY_MILLIS = 300;
  private static final int MAX_IDLE_DIAL_DELAY_MILLIS = 1000;
  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final long LOSS_WINDOW_NANOS = SECONDS.toNanos(30);
  private static final int TOLERATED_LOSS_COUNT = 2;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  final TabContext context;
  final TabStandby standby = new TabStandby(this);
  final TabHedger hedger = new TabHedger(this);
  private final NettyRuntime loop;

  /** In the order of the next attempts. */
  private final List<Endpoints.Server> servers;

  private final Queue<Consumer<TabSocket>> waiters = new ArrayDeque<>(2);
  private final Queue<Long> lossTimesNanos = new ArrayDeque<>(1);
  private @Nullable TabSocket socket;
  private long nextDialNanos;
  private @Nullable TabDial dial;
  private @Nullable TabDial standbyDial;
  private @Nullable TabSocket replacement;
  private int failureCount;
  private boolean dialDelayed;
  private int totalLossCount;
  private boolean closed;

  TabConnector(TabContext context, NettyRuntime loop) {
    this.context = context;
    this.loop = loop;
    servers = new ArrayList<>(context.endpoints.servers());
    Collections.shuffle(servers, loop.getRandom());
    dialServers();
  }

  /** Passes an open socket to {@code action}, now or once there is one. */
  void runWithSocket(boolean urgent, Consumer<TabSocket> action) {
    if (socket != null) {
      action.accept(socket);
    } else if (!closed) {
      waiters.add(action);
      if (urgent) {
        endDialDelay();
      }
    }
  }

  void recordPage(boolean hasEntries, Runnable clusterProbe) {
    if (socket != null) {
      socket.setClusterProbe(clusterProbe);
      if (hasEntries) {
        socket.recordActivity();
      }
    }
  }

  /** Runs {@code task} after {@code delayMillis}, unless the tab has closed by then. */
  void scheduleTask(double delayMillis, Runnable task) {
    loop.schedule(
        (long) (delayMillis * 1e6),
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }

  double sampleBackoffMillis(int previousFailureCount) {
    double limitMillis =
        Math.min(FIRST_BACKOFF_MILLIS * Math.pow(2, previousFailureCount), MAX_BACKOFF_MILLIS);
    return limitMillis * (1 + loop.getRandom().nextDouble()) / 2;
  }

  /** Returns between {@code minMillis} and twice that. */
  long sampleDelayMillis(long minMillis) {
    return loop.getRandom().nextLong(minMillis, 2 * minMillis);
  }

  double sampleFailoverDelayMillis(int maxMillis) {
    return loop.getRandom().nextDouble(FAILOVER_MILLIS, maxMillis);
  }

  void close() {
    closed = true;
    waiters.clear();
    Stream.of(dial, standbyDial).filter(Objects::nonNull).forEach(TabDial::cancel);
    standby.close();
    if (socket != null) {
      socket.close("the tab is closed");
    }
  }

  long getMillis() {
    return NANOSECONDS.toMillis(loop.getNanoTime());
  }

  TabSocket createSocket(
      Endpoints.Server server, Consumer<TabSocket> helloHandler, Consumer<TabSocket> lossHandler) {
    return new TabSocket(
        loop,
        context.endpoints,
        server,
        getTimeoutFactor(),
        helloHandler,
        lossHandler.andThen(this::handleLoss));
  }

  int getTimeoutFactor() {
    lossTimesNanos.removeIf(nanos -> loop.getNanoTime() - nanos > LOSS_WINDOW_NANOS);
    return 1 << Math.clamp(lossTimesNanos.size() - TOLERATED_LOSS_COUNT, 0, MAX_TIMEOUT_DOUBLINGS);
  }

  private void endDialDelay() {
    if (dialDelayed) {
      dialDelayed = false;
      scheduleTask(Math.max(0, nextDialNanos - loop.getNanoTime()) / 1e6, this::dialServers);
    }
  }

  private long getFirstDialTimeoutMillis() {
    return context.endpoints.haveSeparateHosts()
        ? SEPARATE_HOSTS_DIAL_TIMEOUT_MILLIS
        : SHARED_HOST_DIAL_TIMEOUT_MILLIS;
  }

  private void dialServers() {
    long timeoutMillis =
        (long)
            Math.min(
                Math.scalb((double) getFirstDialTimeoutMillis(), failureCount),
                MAX_DIAL_TIMEOUT_MILLIS);
    dial = new TabDial(this, servers, timeoutMillis, this::handleDialResult);
  }

  void dialStandby(TabSocket main, int attemptIndex, Consumer<@Nullable TabSocket> resultHandler) {
    if (!closed) {
      List<Endpoints.Server> others = new ArrayList<>(servers);
      others.remove(main.server);
      Collections.rotate(others, -attemptIndex);
      standbyDial =
          new TabDial(
              this,
              others.isEmpty() ? servers : others,
              getFirstDialTimeoutMillis() + 4 * main.getRoundTripMillis(),
              resultHandler);
    }
  }

  TabDial dialReplacement(Consumer<@Nullable TabSocket> resultHandler) {
    return new TabDial(this, servers, getFirstDialTimeoutMillis(), resultHandler);
  }

  /** Without {@code dialed}, the tab continues on its standby socket, or dials. */
  void replaceSocket(TabSocket silent, @Nullable TabSocket dialed) {
    replacement = dialed != null && dialed.findLossReason() == null ? dialed : null;
    silent.close("the server did not answer a ping");
  }

  private void handleDialResult(@Nullable TabSocket winner) {
    if (winner == null) {
      Collections.rotate(servers, -1);
      scheduleTask(sampleBackoffMillis(++failureCount), this::dialServers);
      return;
    }
    failureCount = 0;
    nextDialNanos =
        loop.getNanoTime() + MILLISECONDS.toNanos(MIN_DIAL_INTERVAL_MILLIS * getTimeoutFactor());
    useSocket(winner);
  }

  private void useSocket(TabSocket opened) {
    socket = opened;
    Collections.rotate(servers, -1 - servers.indexOf(opened.server));
    context.addConnectedTabs(opened.server, 1);
    opened.recordActivity();
    opened.setSilenceHandler(silent -> new SilentSocketReplacer(this, silent).start());
    standby.setMainSocket(opened);
    while (socket != null && !waiters.isEmpty()) {
      waiters.remove().accept(opened);
    }
  }

  private void handleLoss(TabSocket lost) {
    if (!lost.equals(socket)) {
      standby.handleLoss(lost);
      return;
    }
    socket = null;
    context.addConnectedTabs(lost.server, -1);
    if (closed) {
      return;
    }
    context.recordReconnection();
    lossTimesNanos.add(loop.getNanoTime());
    TabSocket next = standby.takeSocket(lost);
    if (replacement != null) {
      if (next != null) {
        next.close("a new socket has answered first");
      }
      next = replacement;
      replacement = null;
    }
    if (next == null) {
      dialDelayed = true;
      int lossCount = ++totalLossCount;
      int maxMillis = lost.isActive() ? MAX_ACTIVE_DIAL_DELAY_MILLIS : MAX_IDLE_DIAL_DELAY_MILLIS;
      scheduleTask(
          sampleFailoverDelayMillis(maxMillis),
          () -> {
            if (lossCount == totalLossCount) {
              endDialDelay();
            }
          });
    } else {
      useSocket(next);
    }
  }
}
