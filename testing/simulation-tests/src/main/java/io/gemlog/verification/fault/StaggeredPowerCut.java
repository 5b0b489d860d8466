package io.gemlog.verification.fault;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.Choices;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Most servers lose power, and at least two continue until all machines do. One of those last
 * servers returns with an empty or an old disk.
 */
record StaggeredPowerCut(FaultContext context, ProcessFaults processes, DiskFaults disks) {
  private static final int MAX_STAGGER_MILLIS = 6_000;

  /** Schedules the fault, and returns the time until the last servers lose power. */
  Duration inject() {
    Choices choices = context.choices;
    List<ClusterNode> servers = new ArrayList<>(context.cluster.getServers());
    Collections.shuffle(servers, choices.random());
    int lastServerCount = choices.drawLogUniform(2, servers.size() - 1);
    int staggerMillis = choices.drawInt(200, MAX_STAGGER_MILLIS);
    int spreadMillis = choices.drawBoolean(0.5) ? 0 : staggerMillis - 1;
    for (ClusterNode server : servers.subList(lastServerCount, servers.size())) {
      context.scheduleFault(
          Duration.ofMillis(choices.drawInt(0, spreadMillis)),
          () -> {
            server.setDowntime(Duration.ofMillis(MAX_STAGGER_MILLIS));
            server.getMachine().losePower();
          });
    }

    Duration stagger = Duration.ofMillis(staggerMillis);
    Duration diskAge = choices.drawMillis(1, staggerMillis);
    ClusterNode faultyServer = servers.getFirst();
    context.scheduleFault(
        stagger.minus(diskAge),
        () -> {
          Snapshot oldDisk = faultyServer.getDisk().takeSnapshot();
          context.scheduleFault(diskAge, () -> cutRemainingPower(faultyServer, oldDisk));
        });
    return stagger;
  }

  private void cutRemainingPower(ClusterNode faultyServer, Snapshot oldDisk) {
    (context.choices.drawBoolean(0.7) ? context.cluster.getNodes() : context.cluster.getServers())
        .forEach(processes::losePower);
    if (context.choices.drawBoolean(0.5)) {
      disks.wipeDisk(faultyServer);
    } else {
      disks.restoreDisk(faultyServer, oldDisk);
    }
  }
}
