package io.gemlog.verification.scenario;

/**
 * The symptom of a known issue. An expected failure accepts only this error, because a timeout of
 * its setup and a violated invariant are instances of {@link AssertionError} too.
 */
public final class OpenBugError extends AssertionError {
  private static final long serialVersionUID = 1;

  private OpenBugError(AssertionError cause) {
    super(cause.getMessage(), cause);
  }

  /** Runs an {@code assertion} that the known issue violates. It must not run the simulation. */
  public static void checkOpenBug(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError cause) {
      throw new OpenBugError(cause);
    }
  }
}
