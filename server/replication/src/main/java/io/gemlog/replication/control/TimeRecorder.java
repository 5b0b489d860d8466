package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.ControlMessage.AdvanceTime;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the time in the configuration log current, from which the {@link TimeLimit} of a starting
 * server continues. Owned by the loop.
 */
final class TimeRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimeRecorder.class);
  private static final long INTERVAL_MILLIS = TimeUnit.SECONDS.toMillis(30);

  private final ClusterClock clock;
  private final ClusterView view;
  private final ControllerLink controllers;
  private boolean stepLogged;

  TimeRecorder(ClusterClock clock, ClusterView view, ControllerLink controllers) {
    this.clock = clock;
    this.view = view;
    this.controllers = controllers;
  }

  void recordTime() {
    clock.updateLatestTime();
    long storedMillis = view.getMetadata().reachedTimeMillis();
    if (!clock.isConfirmed()) {
      return;
    }
    long timeMillis = storedMillis == 0 ? clock.getMajorityMillis() : clock.getDeletionMillis();
    if (timeMillis - storedMillis >= INTERVAL_MILLIS) {
      controllers.send(new AdvanceTime(storedMillis, timeMillis));
    }
    long stepMillis = clock.getUnconfirmedStepMillis();
    if (stepMillis > 0 && !stepLogged && controllers.hasLeader()) {
      LOGGER.warn(
          clock.hasSteppedBack()
              ? "The clocks are behind the stored time by stepMillis={}. Timestamps and tokens"
                  + " follow the stored time until the clocks are corrected, or until `gemlog admin"
                  + " confirm-time`"
              : "The clocks have advanced by stepMillis={} that no server has observed. Logs expire"
                  + " that much later until `gemlog admin confirm-time`",
          stepMillis);
    }
    stepLogged = stepMillis > 0 && controllers.hasLeader();
  }
}
