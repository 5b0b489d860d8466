package io.gemlog.bench.tabs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The second socket of a tab, like the browser client's Standby. Owned by the loop. */
final class TabStandby {
  private static final int ATTEMPTS_PER_ROUND = 3;
  private static final int MAX_REOPEN_DELAY_MILLIS = 2000;
  private static final long MIN_STABLE_MILLIS = 30_000;
  private static final long SLOW_HANDSHAKE_MILLIS = 1000;
  private static final long OVERLOAD_DELAY_MILLIS = 15_000;
  private static final long FIRST_ROUND_INTERVAL_MILLIS = 1000;
  private static final long MAX_ROUND_INTERVAL_MILLIS = 300_000;

  private final TabConnector connector;
  private final List<Runnable> waiters = new ArrayList<>(0);
  private @Nullable TabSocket socket;
  private @Nullable TabSocket mainSocket;
  private boolean following;
  private boolean failedOver;
  private long openedMillis;
  private boolean dialing;
  private @Nullable Object roundTimer;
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

  void setMainSocket(TabSocket main) {
    mainSocket = main;
    if (main.getRoundTripMillis() >= SLOW_HANDSHAKE_MILLIS) {
      nextRoundMillis = connector.getMillis() + connector.sampleDelayMillis(OVERLOAD_DELAY_MILLIS);
    }
    scheduleRound();
  }

  void addFollower() {
    following = true;
    scheduleRound();
  }

  /** Must follow the loss of any socket but the one in use. */
  void handleLoss(TabSocket lost) {
    if (lost.equals(socket)) {
      if (connector.getMillis() - openedMillis >= MIN_STABLE_MILLIS) {
        roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
      }
      scheduleRound();
    }
  }

  private void scheduleRound() {
    TabSocket main = mainSocket;
    if (main == null
        || main.findLossReason() != null
        || !main.supportsWatches()
        || findSocket(main) != null
        || dialing
        || roundTimer != null
        || !following) {
      return;
    }
    if (nextRoundMillis == 0 && !failedOver) {
      openSocket(main, () -> {});
      return;
    }
    Object timer = new Object();
    roundTimer = timer;
    connector.scheduleTask(
        Math.max(0, nextRoundMillis - connector.getMillis())
            + connector.sampleFailoverDelayMillis(MAX_REOPEN_DELAY_MILLIS),
        () -> {
          if (timer.equals(roundTimer)) {
            roundTimer = null;
            openSocket(requireNonNull(mainSocket), () -> {});
            scheduleRound();
          }
        });
  }

  @Nullable TabSocket takeSocket(TabSocket main) {
    TabSocket taken = findSocket(main);
    socket = null;
    nextRoundMillis = 0;
    roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
    failedOver = true;
    roundTimer = null;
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
      connector.dialStandby(main, 0, createDialHandler(main, 1));
    } else {
      continuation.run();
    }
  }

  private Consumer<@Nullable TabSocket> createDialHandler(TabSocket main, int attemptCount) {
    return dialed -> {
      if (dialed != null && !acceptSocket(dialed) && attemptCount < ATTEMPTS_PER_ROUND) {
        connector.dialStandby(main, attemptCount, createDialHandler(main, attemptCount + 1));
        return;
      }
      dialing = false;
      nextRoundMillis = connector.getMillis() + roundIntervalMillis;
      roundIntervalMillis = Math.min(4 * roundIntervalMillis, MAX_ROUND_INTERVAL_MILLIS);
      List<Runnable> continuations = List.copyOf(waiters);
      waiters.clear();
      continuations.forEach(Runnable::run);
      scheduleRound();
    };
  }

  /** Keeps a socket to another server, and returns whether that is in another zone or host too. */
  private boolean acceptSocket(TabSocket dialed) {
    TabSocket main = requireNonNull(mainSocket);
    if (dialed.sharesServerWith(main)) {
      dialed.close("the standby socket leads to the server in use");
      return false;
    }
    close();
    socket = dialed;
    openedMillis = connector.getMillis();
    dialed.watchServer(main);
    return !dialed.sharesDomainWith(main);
  }

  void close() {
    TabSocket closed = socket;
    socket = null;
    if (closed != null) {
      closed.close("the standby socket is not needed");
    }
  }
}
