package io.gemlog.verification.workload;

import io.gemlog.simulation.Simulation;

/** Runs checks in callbacks, where a future or a publisher would swallow their exceptions. */
final class Callbacks {
  private Callbacks() {}

  /** Runs {@code checks} now, and throws what they throw from the simulation's next event. */
  static void runChecks(Simulation simulation, Runnable checks) {
    try {
      checks.run();
    } catch (RuntimeException | AssertionError e) {
      simulation.schedule(
          0,
          () -> {
            throw e;
          });
    }
  }
}
