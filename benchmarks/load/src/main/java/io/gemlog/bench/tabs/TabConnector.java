package io.gemlog.bench.tabs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.gemlog.runtime.netty.NettyRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one socket open to any server, like the browser client's Connector. It omits the return to
 * the first server, which follows a failover by 30 s or more. Owned by the loop.
 */
final class TabConnector {
  private static final long FIRST_DIAL_TIMEOUT_MILLIS = 1000;
  private static final int MAX_DIAL_TIMEOUT_DOUBLINGS = 3;
  private static final long STAGGER_MILLIS = 100;
  private static final long MIN_DIAL_INTERVAL_MILLIS = 25;
  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final long LOSS_WINDOW_NANOS = SECONDS.toNanos(30);
  private static final int TOLERATED_LOSS_COUNT = 2;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  private final TabContext context;
  private final NettyRuntime loop;

  /** In the order of the next attempts. */
  private final List<Endpoints.Server> servers;

  private final List<TabSocket> attempts = new ArrayList<>(1);
  private final Queue<Consumer<TabSocket>> waiters = new ArrayDeque<>(2);
  private final Queue<Long> lossTimesNanos = new ArrayDeque<>(1);
  private @Nullable TabSocket socket;
  private long nextDialNanos;
  private int timeoutFactor;
  private int failureCount;
  private boolean closed;

  TabConnector(TabContext context, NettyRuntime loop) {
    this.context = context;
    this.loop = loop;
    servers = new ArrayList<>(context.endpoints.servers());
    Collections.shuffle(servers, loop.getRandom());
    dialServers();
  }

  /** Passes an open socket to {@code action}, now or once there is one. */
  void runWithSocket(Consumer<TabSocket> action) {
    if (socket != null) {
      action.accept(socket);
    } else if (!closed) {
      waiters.add(action);
    }
  }

  void recordActivity() {
    if (socket != null) {
      socket.recordActivity();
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

  void close() {
    closed = true;
    waiters.clear();
    cancelAttempts();
    if (socket != null) {
      socket.close("the tab is closed");
    }
  }

  private void dialServers() {
    lossTimesNanos.removeIf(nanos -> loop.getNanoTime() - nanos > LOSS_WINDOW_NANOS);
    timeoutFactor =
        1 << Math.clamp(lossTimesNanos.size() - TOLERATED_LOSS_COUNT, 0, MAX_TIMEOUT_DOUBLINGS);
    startAttempt();
  }

  /** The attempt at each server starts when the one before has failed or is late. */
  @SuppressWarnings("ReferenceEquality")
  private void startAttempt() {
    TabSocket attempt =
        new TabSocket(
            loop,
            context.endpoints,
            servers.get(attempts.size()),
            timeoutFactor,
            this::handleHello,
            this::handleLoss);
    attempts.add(attempt);
    scheduleTask(
        STAGGER_MILLIS,
        () -> {
          if (attempts.size() < servers.size()
              && !attempts.isEmpty()
              && attempts.getLast() == attempt) {
            startAttempt();
          }
        });
    scheduleTask(
        (double) (FIRST_DIAL_TIMEOUT_MILLIS << Math.min(failureCount, MAX_DIAL_TIMEOUT_DOUBLINGS)),
        () -> {
          if (attempts.contains(attempt)) {
            attempt.close("the server did not answer the handshake");
          }
        });
  }

  private void handleHello(TabSocket winner) {
    if (!attempts.remove(winner)) {
      return;
    }
    cancelAttempts();
    socket = winner;
    failureCount = 0;
    nextDialNanos =
        loop.getNanoTime() + MILLISECONDS.toNanos(MIN_DIAL_INTERVAL_MILLIS * timeoutFactor);
    Collections.rotate(servers, -1 - servers.indexOf(winner.server));
    context.addConnectedTabs(winner.server, 1);
    winner.recordActivity();
    while (socket != null && !waiters.isEmpty()) {
      waiters.remove().accept(winner);
    }
  }

  private void cancelAttempts() {
    List<TabSocket> cancelled = List.copyOf(attempts);
    attempts.clear();
    cancelled.forEach(attempt -> attempt.close("the attempt was cancelled"));
  }

  @SuppressWarnings("ReferenceEquality")
  private void handleLoss(TabSocket lost) {
    if (lost == socket) {
      socket = null;
      context.addConnectedTabs(lost.server, -1);
      if (!closed) {
        context.recordReconnection();
        lossTimesNanos.add(loop.getNanoTime());
        scheduleTask(Math.max(0, nextDialNanos - loop.getNanoTime()) / 1e6, this::dialServers);
      }
    } else if (attempts.contains(lost)) {
      context.lastDialFailure = "url=" + lost.server.url() + ": " + lost.findLossReason();
      if (attempts.size() < servers.size() && attempts.getLast() == lost) {
        startAttempt();
      } else if (attempts.stream().allMatch(attempt -> attempt.findLossReason() != null)) {
        attempts.clear();
        Collections.rotate(servers, -1);
        scheduleTask(sampleBackoffMillis(++failureCount), this::dialServers);
      }
    }
  }
}
