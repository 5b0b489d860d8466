package io.gemlog.bench.tabs;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The second socket of a tab that writes or gets new entries, like the browser client's Standby. It
 * omits the close after 5 minutes without either. Owned by the loop.
 */
final class TabStandby {
  private static final int ATTEMPTS_PER_ROUND = 3;
  private static final int MAX_VIEWER_DELAY_MILLIS = 2000;
  private static final long FIRST_ROUND_INTERVAL_MILLIS = 1000;
  private static final long MAX_ROUND_INTERVAL_MILLIS = 300_000;

  private final TabConnector connector;
  private final List<Runnable> waiters = new ArrayList<>(0);
  private @Nullable TabSocket socket;
  private boolean dialing;
  private boolean dialDelayed;
  private long nextRoundMillis;
  private long roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;

  TabStandby(TabConnector connector) {
    this.connector = connector;
  }

  @Nullable TabSocket findSocket(TabSocket main) {
    if (socket != null && (socket.findLossReason() != null || socket.sharesServerWith(main))) {
      close();
    }
    if (socket != null) {
      socket.watchServer(main);
    }
    return socket;
  }

  void recordDelivery(TabSocket main) {
    if (!dialDelayed
        && main.supportsWatches()
        && findSocket(main) == null
        && connector.getMillis() >= nextRoundMillis) {
      dialDelayed = true;
      connector.scheduleTask(
          ThreadLocalRandom.current().nextDouble(MAX_VIEWER_DELAY_MILLIS),
          () -> {
            dialDelayed = false;
            openSocket(main, () -> {});
          });
    }
  }

  @Nullable TabSocket takeSocket(TabSocket main) {
    TabSocket taken = findSocket(main);
    socket = null;
    nextRoundMillis = 0;
    return taken;
  }

  /** Runs {@code continuation} once a socket is open, or none can be opened now. */
  void openSocket(TabSocket main, Runnable continuation) {
    if (dialing) {
      waiters.add(continuation);
    } else if (main.findLossReason() == null
        && findSocket(main) == null
        && connector.getMillis() >= nextRoundMillis) {
      dialing = true;
      waiters.add(continuation);
      connector.dialStandby(main, createDialHandler(main, 1));
    } else {
      continuation.run();
    }
  }

  private Consumer<@Nullable TabSocket> createDialHandler(TabSocket main, int attemptCount) {
    return dialed -> {
      socket = dialed;
      if (findSocket(main) != null) {
        roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
      } else if (dialed != null && attemptCount < ATTEMPTS_PER_ROUND) {
        connector.dialStandby(main, createDialHandler(main, attemptCount + 1));
        return;
      }
      dialing = false;
      nextRoundMillis = connector.getMillis() + roundIntervalMillis;
      roundIntervalMillis = Math.min(4 * roundIntervalMillis, MAX_ROUND_INTERVAL_MILLIS);
      List<Runnable> continuations = List.copyOf(waiters);
      waiters.clear();
      continuations.forEach(Runnable::run);
    };
  }

  void close() {
    TabSocket closed = socket;
    socket = null;
    if (closed != null) {
      closed.close("the standby socket is not needed");
    }
  }
}
