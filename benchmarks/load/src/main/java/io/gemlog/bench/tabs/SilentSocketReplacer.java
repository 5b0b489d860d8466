package io.gemlog.bench.tabs;

import org.jspecify.annotations.Nullable;

/**
 * Leaves a silent server once another has answered, like replaceSilentConnection of the browser
 * client's Connector. Owned by the loop.
 */
final class SilentSocketReplacer {
  private static final int STANDBY_PONG_TIMEOUT_MILLIS = 200;

  private final TabConnector connector;
  private final TabSocket silent;
  private final long startMillis;
  private @Nullable TabDial dial;
  private @Nullable TabSocket dialed;
  private boolean standbyAnswered;
  private boolean ended;

  SilentSocketReplacer(TabConnector connector, TabSocket silent) {
    this.connector = connector;
    this.silent = silent;
    startMillis = connector.getMillis();
  }

  void start() {
    silent.setSilenceEndHandler(this::cancel);
    TabSocket standby = connector.standby.findSocket(silent);
    if (standby == null) {
      startDial();
    } else {
      standby.sendPing(this::handlePong);
      connector.scheduleTask(
          STANDBY_PONG_TIMEOUT_MILLIS + 2.0 * standby.getRoundTripMillis(), this::startDial);
    }
  }

  private void handlePong() {
    standbyAnswered = true;
    if (dial == null) {
      scheduleReplacement(connector.getMillis() - startMillis);
    }
  }

  private void startDial() {
    if (!ended && !standbyAnswered) {
      dial =
          connector.dialReplacement(
              winner -> {
                dialed = winner;
                scheduleReplacement(winner == null ? 0 : winner.getRoundTripMillis());
              });
    }
  }

  private void scheduleReplacement(long delayMillis) {
    connector.scheduleTask(
        (double) delayMillis,
        () -> {
          if (!ended) {
            ended = true;
            if (!standbyAnswered) {
              connector.standby.close();
            }
            connector.replaceSocket(silent, dialed);
          }
        });
  }

  private void cancel() {
    if (!ended) {
      ended = true;
      if (dial != null) {
        dial.cancel();
      }
      if (dialed != null) {
        dialed.close("the attempt was cancelled");
      }
    }
  }
}
