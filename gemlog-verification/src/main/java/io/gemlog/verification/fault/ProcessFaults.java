package io.gemlog.verification.fault;

import io.gemlog.simulation.SimulatedClock;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;

/** Crashes, power loss, clean restarts, pauses and wrong clocks. */
record ProcessFaults(FaultContext context) {
  void crash(ClusterNode victim) {
    victim.setDowntime(context.drawDuration());
    victim.getMachine().crash();
  }

  void losePower(ClusterNode victim) {
    victim.setDowntime(context.drawDuration());
    victim.getMachine().losePower();
  }

  void losePowerInGroup(ClusterNode victim) {
    context.drawGroup(victim).forEach(this::losePower);
  }

  /** Strikes between two file operations, of the next recovery if the node restarts first. */
  void crashDuringDiskTask(ClusterNode victim) {
    Fault fault = context.choices.drawBoolean(0.7) ? this::losePower : this::crash;
    if (context.choices.drawBoolean(0.3)) {
      crash(victim);
    }
    victim
        .getDisk()
        .injectAfterOperations(
            context.choices.drawLogUniform(1, 40) - 1, () -> fault.inject(victim));
  }

  void restartCleanly(ClusterNode victim) {
    if (victim.getMachine().isRunning()) {
      victim.setDowntime(context.drawDuration());
      victim.getMachine().stopNode();
    }
  }

  void restartGroupCleanly(ClusterNode victim) {
    context.drawGroup(victim).forEach(this::restartCleanly);
  }

  void pause(ClusterNode victim) {
    SimulatedProcess process = victim.getMachine().getProcess();
    process.pause();
    context.scheduleRepair(process::resume);
  }

  void jumpWallClock(ClusterNode victim) {
    SimulatedClock clock = drawMachine(victim).getClock();
    Duration jump = context.choices.drawMillis(10, 2_000_000);
    clock.jumpWallClock(context.choices.drawBoolean(0.5) ? jump : jump.negated());
    context.scheduleRepair(clock::synchronize);
  }

  void driftMonotonicClock(ClusterNode victim) {
    SimulatedClock clock = drawMachine(victim).getClock();
    clock.setRate(context.choices.random().nextDouble(0.6, 2));
    context.scheduleRepair(clock::synchronize);
  }

  /** Returns the victim's machine, or at times any machine, which may be a client's. */
  private SimulatedMachine drawMachine(ClusterNode victim) {
    return context.choices.drawBoolean(0.6)
        ? victim.getMachine()
        : context.choices.drawElement(context.simulation.getMachines());
  }
}
