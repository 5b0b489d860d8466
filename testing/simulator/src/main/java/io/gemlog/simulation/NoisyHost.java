package io.gemlog.simulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A host that withholds the CPU from its machines, as one with busy neighbors does. The stalls are
 * a Poisson process, and their lengths follow a Pareto distribution: one in ten is ten times as
 * long as the shortest.
 */
public final class NoisyHost {
  private final Simulation simulation;
  private final List<SimulatedMachine> machines;
  private final Duration meanInterval;
  private final Delay stallBounds;
  private boolean stopped;

  /** Starts to stall all of {@code machines} together, until {@link #stop} is called. */
  public NoisyHost(
      Simulation simulation,
      List<SimulatedMachine> machines,
      Duration meanInterval,
      Delay stallBounds) {
    this.simulation = simulation;
    this.machines = machines;
    this.meanInterval = meanInterval;
    this.stallBounds = stallBounds;
    scheduleStall(0);
  }

  public void stop() {
    stopped = true;
  }

  private void scheduleStall(long afterNanos) {
    RandomGenerator random = simulation.getRandom();
    long stallNanos =
        (long) Math.min(stallBounds.minNanos() / random.nextDouble(), stallBounds.maxNanos() * 1.0);
    simulation.schedule(
        afterNanos + (long) (random.nextExponential() * meanInterval.toNanos()),
        () -> {
          if (!stopped) {
            machines.forEach(machine -> machine.stallCpu(Duration.ofNanos(stallNanos)));
            scheduleStall(stallNanos);
          }
        });
  }
}
