package io.gemlog.verification.fault;

import io.gemlog.runtime.NodeSettings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.NoisyHost;
import io.gemlog.simulation.SimulatedClock;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;

/** Crashes, power loss, clean restarts, pauses, slow CPUs and wrong clocks. */
record ProcessFaults(FaultContext context) {
  void crashProcess(ClusterNode faultyNode) {
    faultyNode.setDowntime(context.drawDuration());
    faultyNode.getMachine().crash();
  }

  void losePower(ClusterNode faultyNode) {
    faultyNode.setDowntime(context.drawDuration());
    faultyNode.getMachine().losePower();
  }

  void losePowerInGroup(ClusterNode faultyNode) {
    context.drawGroup(faultyNode).forEach(this::losePower);
  }

  /** Strikes between two file operations, of the next recovery if the node restarts first. */
  void crashDuringDiskTask(ClusterNode faultyNode) {
    Fault fault = context.choices.drawBoolean(0.7) ? this::losePower : this::crashProcess;
    if (context.choices.drawBoolean(0.3)) {
      crashProcess(faultyNode);
    }
    faultyNode
        .getDisk()
        .injectAfterOperations(
            context.choices.drawLogUniform(1, 40) - 1, () -> fault.inject(faultyNode));
  }

  void restartCleanly(ClusterNode faultyNode) {
    if (faultyNode.getMachine().isRunning()) {
      faultyNode.setDowntime(context.drawDuration());
      faultyNode.getMachine().stopNode();
    }
  }

  /** Restarts a server with another number of cores. Only an empty disk gets fewer partitions. */
  void resizeServer(ClusterNode faultyNode) {
    if (faultyNode.isServer()) {
      int count = context.choices.drawInt(1, ClusterNode.MAX_PARTITION_COUNT);
      faultyNode.setSettings(faultyNode.getSettings().with(NodeSettings.PARTITIONS, count));
      restartCleanly(faultyNode);
    }
  }

  void restartGroupCleanly(ClusterNode faultyNode) {
    context.drawGroup(faultyNode).forEach(this::restartCleanly);
  }

  void pauseProcess(ClusterNode faultyNode) {
    SimulatedProcess process = faultyNode.getMachine().getProcess();
    process.pause();
    context.scheduleRepair(process::resume);
  }

  void pauseBriefly(ClusterNode faultyNode) {
    faultyNode.getMachine().stallCpu(context.choices.drawMillis(20, 400));
  }

  /** Stops the event loop for about half of the time, as a CPU quota does. */
  void throttleCpu(ClusterNode faultyNode) {
    Duration stall = context.choices.drawMillis(10, 300);
    NoisyHost host =
        new NoisyHost(
            context.simulation,
            List.of(faultyNode.getMachine()),
            stall,
            new Delay(stall.toNanos(), stall.toNanos()));
    context.scheduleRepair(host::stop);
  }

  void starveCpu(ClusterNode faultyNode) {
    faultyNode
        .getMachine()
        .setMessageCost(Duration.ofNanos(context.choices.drawLogUniform(10_000, 500_000)));
    context.scheduleRepair(() -> faultyNode.getMachine().setMessageCost(Duration.ZERO));
  }

  /** Stalls one server after another until the faults end, so that removals never cease. */
  void stallServersRepeatedly(int maxIntervalMillis) {
    context
        .choices
        .drawSkewedElement(context.cluster.getServers())
        .getMachine()
        .stallCpu(context.choices.drawMillis(10, 250));
    context.scheduleFault(
        context.choices.drawMillis(50, maxIntervalMillis),
        () -> stallServersRepeatedly(maxIntervalMillis));
  }

  void jumpWallClock(ClusterNode faultyNode) {
    SimulatedClock clock = drawMachine(faultyNode).getClock();
    Duration jump = context.choices.drawMillis(10, 2_000_000);
    clock.jumpWallClock(context.choices.drawBoolean(0.5) ? jump : jump.negated());
    context.scheduleRepair(clock::synchronize);
  }

  void driftMonotonicClock(ClusterNode faultyNode) {
    SimulatedClock clock = drawMachine(faultyNode).getClock();
    clock.setRate(context.choices.random().nextDouble(0.6, 2));
    context.scheduleRepair(clock::synchronize);
  }

  /** Returns the faulty node's machine, or at times any machine, which may be a client's. */
  private SimulatedMachine drawMachine(ClusterNode faultyNode) {
    return context.choices.drawBoolean(0.6)
        ? faultyNode.getMachine()
        : context.choices.drawElement(context.simulation.getMachines());
  }
}
