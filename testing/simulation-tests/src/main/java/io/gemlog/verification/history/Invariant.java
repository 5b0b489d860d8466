package io.gemlog.verification.history;

import org.jspecify.annotations.Nullable;

/** The properties that a simulation checks. docs/simulation.md describes each. */
public enum Invariant {
  P1_DURABILITY,
  P2_AGREEMENT,
  P2_DENSITY,
  TIMESTAMP_ORDER,
  P3_CONDITION,
  P4_LINEARIZABILITY,
  P4_SUBSCRIPTION_ORDER,
  P5_BOUNDED_OUTCOME,
  COPY_COUNT,
  MIN_REPLICAS,
  REDUNDANCY,
  SPARE_COPY,
  INTEGRITY,
  EXACTLY_ONCE,
  PIPELINE_ORDER,
  SNAPSHOTS,
  CHANGE_FEED,
  TENANTS,
  FORKS,
  OUTCOME_HONESTY,
  CONFIGURATION_AGREEMENT,
  NO_UNEXPECTED_STOP,
  MEMORY_BUDGET,
  SELF_RECOVERY,
  CONVERGENCE;

  /** Throws {@link AssertionError} with this invariant's name unless {@code condition} holds. */
  public void check(boolean condition, String template, @Nullable Object... arguments) {
    if (!condition) {
      throw createViolation(template, arguments);
    }
  }

  public AssertionError createViolation(String template, @Nullable Object... arguments) {
    return new AssertionError(name() + ": " + String.format(template, arguments));
  }
}
