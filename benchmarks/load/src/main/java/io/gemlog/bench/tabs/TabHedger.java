package io.gemlog.bench.tabs;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a tab repeats an overdue write on its standby socket, like the browser client's
 * Hedger. Times are in milliseconds. Owned by the loop.
 */
final class TabHedger {
  private static final int PING_DELAY_MILLIS = 10;
  private static final int HEDGE_DELAY_MILLIS = 30;
  private static final int MAX_PING_DELAY_MILLIS = 2000;
  private static final double RESPONSE_TIME_HALF_LIFE_MILLIS = 2000;
  private static final int MAX_QUEUEING_MILLIS = 250;
  private static final int ATTEMPTS_PER_HEDGE = 20;
  private static final int MAX_CREDIT = 3 * ATTEMPTS_PER_HEDGE;

  private final TabConnector connector;
  private double peakMillis;
  private long peakTimeMillis;
  private int credit = MAX_CREDIT;
  private @Nullable TabSocket testedSocket;

  TabHedger(TabConnector connector) {
    this.connector = connector;
  }

  private double getPeakMillis() {
    return peakMillis
        * Math.pow(2, (peakTimeMillis - connector.getMillis()) / RESPONSE_TIME_HALF_LIFE_MILLIS);
  }

  /** Watches one attempt of a write. */
  final class Watch {
    private final TabSocket socket;
    private final Consumer<TabSocket> hedgeSender;
    private final long startMillis = connector.getMillis();
    private BooleanSupplier silenceTest = () -> false;
    private boolean ended;

    /**
     * {@code hedgeSender} must call {@link #leaveIfSilent} once the standby socket has answered.
     */
    Watch(TabSocket socket, Consumer<TabSocket> hedgeSender) {
      this.socket = socket;
      this.hedgeSender = hedgeSender;
      credit = Math.min(credit + 1, MAX_CREDIT);
      scheduleTest(
          Math.max((double) socket.getRoundTripMillis(), getPeakMillis()) + PING_DELAY_MILLIS);
    }

    void recordEnd(boolean answered) {
      ended = true;
      if (answered && socket.findLossReason() == null) {
        long millis =
            Math.min(
                connector.getMillis() - startMillis,
                socket.getRoundTripMillis() + MAX_QUEUEING_MILLIS);
        peakMillis = Math.max(getPeakMillis(), (double) millis);
        peakTimeMillis = connector.getMillis();
        connector.standby.openSocket(socket, () -> {});
      }
    }

    private void scheduleTest(double delayMillis) {
      if (!ended && delayMillis < MAX_PING_DELAY_MILLIS) {
        connector.scheduleTask(delayMillis, () -> testSilence(2 * delayMillis));
      }
    }

    private void testSilence(double nextDelayMillis) {
      if (ended || socket.equals(testedSocket) || socket.isBusy()) {
        scheduleTest(nextDelayMillis);
        return;
      }
      testedSocket = socket;
      silenceTest = socket.startSilenceTest();
      connector.scheduleTask(
          HEDGE_DELAY_MILLIS - PING_DELAY_MILLIS,
          () -> {
            if (isSilent()) {
              connector.standby.openSocket(socket, () -> hedgeIfSilent(nextDelayMillis));
            } else {
              hedgeIfSilent(nextDelayMillis);
            }
          });
    }

    private void hedgeIfSilent(double nextDelayMillis) {
      testedSocket = null;
      TabSocket standby = connector.standby.findSocket(socket);
      if (isSilent() && standby != null && credit >= ATTEMPTS_PER_HEDGE) {
        credit -= ATTEMPTS_PER_HEDGE;
        hedgeSender.accept(standby);
      } else {
        scheduleTest(nextDelayMillis);
      }
    }

    private boolean isSilent() {
      return silenceTest.getAsBoolean();
    }

    void leaveIfSilent() {
      if (isSilent()) {
        socket.close("the server is silent, and another has answered");
      }
    }
  }
}
