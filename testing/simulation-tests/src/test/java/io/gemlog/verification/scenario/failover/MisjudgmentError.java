package io.gemlog.verification.scenario.failover;

/**
 * A slow server has stayed, or a healthy one has not. An expected failure accepts no other error.
 */
final class MisjudgmentError extends AssertionError {
  private static final long serialVersionUID = 1;

  private MisjudgmentError(AssertionError cause) {
    super(cause.getMessage(), cause);
  }

  static void checkJudgment(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError cause) {
      throw new MisjudgmentError(cause);
    }
  }
}
