package io.gemlog.verification.fault;

import io.gemlog.simulation.Simulation;
import io.gemlog.verification.Choices;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What every fault needs, and the repairs that are still due. */
final class FaultContext {
  final Simulation simulation;
  final SimulatedCluster cluster;
  final Choices choices;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private final int maxDurationMillis;
  private boolean stopped;

  FaultContext(Simulation simulation, SimulatedCluster cluster, Choices choices) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.choices = choices;
    this.maxDurationMillis = choices.drawLogUniform(1_000, 15_000);
  }

  Duration drawDuration() {
    return choices.drawMillis(choices.drawBoolean(0.3) ? 5 : 300, maxDurationMillis);
  }

  /** Returns {@code faultyNode} and a random subset of the other nodes, at times all of them. */
  List<ClusterNode> drawGroup(ClusterNode faultyNode) {
    double probability = choices.random().nextDouble(0.1, 1.3);
    boolean sameRoleOnly = choices.drawBoolean(0.5);
    return cluster.getNodes().stream()
        .filter(node -> !sameRoleOnly || node.isServer() == faultyNode.isServer())
        .filter(node -> node.equals(faultyNode) || choices.drawBoolean(probability))
        .toList();
  }

  /** Runs {@code repair} after a random time, or in {@link #repairAll} if that comes first. */
  void scheduleRepair(Runnable repair) {
    scheduleRepair(drawDuration(), repair);
  }

  void scheduleRepair(Duration delay, Runnable repair) {
    pendingRepairs.add(repair);
    simulation.schedule(
        delay,
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
  }

  /** Runs {@code fault} after {@code delay}, unless the faults have ended by then. */
  void scheduleFault(Duration delay, Runnable fault) {
    simulation.schedule(
        delay,
        () -> {
          if (!stopped) {
            fault.run();
          }
        });
  }

  void repairAll() {
    stopped = true;
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
  }
}
