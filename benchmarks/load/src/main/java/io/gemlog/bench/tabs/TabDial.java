package io.gemlog.bench.tabs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One round of attempts to connect, like the browser client's dialServers. The attempt at each
 * server starts when the one before has failed or is late. Owned by the loop.
 */
final class TabDial {
  private static final long FIRST_STAGGER_MILLIS = 100;
  private static final int STAGGER_FACTOR = 4;
  private static final int MAX_QUICK_STAGGERS = 5;

  private final TabConnector connector;
  private final List<Endpoints.Server> servers;
  private final long timeoutMillis;
  private final Consumer<@Nullable TabSocket> resultHandler;
  private final List<TabSocket> attempts = new ArrayList<>(1);
  private boolean ended;

  /** {@code resultHandler} gets the first socket that a server greets, or null. */
  TabDial(
      TabConnector connector,
      List<Endpoints.Server> servers,
      long timeoutMillis,
      Consumer<@Nullable TabSocket> resultHandler) {
    this.connector = connector;
    this.servers = List.copyOf(servers);
    this.timeoutMillis = timeoutMillis;
    this.resultHandler = resultHandler;
    startAttempt();
  }

  private void startAttempt() {
    TabSocket attempt =
        connector.createSocket(servers.get(attempts.size()), this::handleHello, this::handleLoss);
    attempts.add(attempt);
    long openCount = attempts.stream().filter(other -> other.findLossReason() == null).count();
    connector.scheduleTask(
        FIRST_STAGGER_MILLIS
            * Math.pow(STAGGER_FACTOR, Math.max(0, (double) openCount - countQuickStaggers())),
        () -> {
          if (mayContinueAfter(attempt)) {
            startAttempt();
          }
        });
    connector.scheduleTask(
        (double) timeoutMillis,
        () -> {
          if (!ended) {
            attempt.close("the server did not answer the handshake");
          }
        });
  }

  private int countQuickStaggers() {
    int log2 = Integer.numberOfTrailingZeros(Integer.highestOneBit(servers.size()));
    return connector.getTimeoutFactor() > 1 ? 1 : Math.clamp(log2 - 1L, 1, MAX_QUICK_STAGGERS);
  }

  private boolean mayContinueAfter(TabSocket attempt) {
    return !ended && attempts.size() < servers.size() && attempts.getLast().equals(attempt);
  }

  private void handleHello(TabSocket winner) {
    if (!ended) {
      attempts.remove(winner);
      cancel();
      resultHandler.accept(winner);
    }
  }

  private void handleLoss(TabSocket lost) {
    if (ended) {
      return;
    }
    connector.context.lastDialFailure = "url=" + lost.server.url() + ": " + lost.findLossReason();
    if (mayContinueAfter(lost)) {
      startAttempt();
    } else if (attempts.stream().allMatch(attempt -> attempt.findLossReason() != null)) {
      ended = true;
      resultHandler.accept(null);
    }
  }

  void cancel() {
    ended = true;
    attempts.forEach(attempt -> attempt.close("the attempt was cancelled"));
  }
}
