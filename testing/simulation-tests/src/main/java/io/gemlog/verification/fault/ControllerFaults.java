package io.gemlog.verification.fault;

import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.fault.LossBudget.Loss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Power cuts after which only a majority of the controllers returns. */
record ControllerFaults(FaultContext context, LossBudget budget) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerFaults.class);
  private static final Duration MINORITY_DOWNTIME = Duration.ofSeconds(30);

  /**
   * At times another minority and {@code faultyNode} lose power first. Only one returning
   * controller then has the decisions in between, and its disk may be old or empty.
   */
  void restartWithBareMajority(ClusterNode faultyNode) {
    ProcessFaults processes = new ProcessFaults(context);
    List<ClusterNode> controllers = new ArrayList<>(context.cluster.getControllers());
    Collections.shuffle(controllers, context.choices.random());
    int minorityCount = controllers.size() / 2;
    ClusterNode shared = controllers.get(minorityCount);
    SimulatedDisk.Snapshot oldDisk = shared.getDisk().takeSnapshot();
    if (context.choices.drawBoolean(0.6)) {
      controllers.subList(0, minorityCount).forEach(this::losePowerForLong);
      processes.losePower(faultyNode);
    }
    context.scheduleFault(
        context.drawDuration(),
        () -> {
          context.cluster.getNodes().forEach(processes::losePower);
          controllers.reversed().subList(0, minorityCount).forEach(this::losePowerForLong);
          if (context.choices.drawBoolean(0.4) && budget.tryAcquire(shared, Loss.OLD_DISK)) {
            LOGGER.debug("Rolling back the disk of {} in a bare majority", shared);
            shared.getDisk().restoreSnapshot(oldDisk);
          } else if (context.choices.drawBoolean(0.2)
              && budget.tryAcquire(shared, Loss.EMPTY_DISK)) {
            LOGGER.debug("Wiping the disk of {} in a bare majority", shared);
            shared.getDisk().wipe();
          }
        });
  }

  private void losePowerForLong(ClusterNode controller) {
    controller.setDowntime(MINORITY_DOWNTIME);
    controller.getMachine().losePower();
  }
}
