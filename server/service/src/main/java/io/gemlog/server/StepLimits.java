package io.gemlog.server;

/**
 * The output after which a step of a {@link io.gemlog.runtime.FairTask} ends. The test of the clock
 * that follows each step costs a quarter as much as a small message.
 */
final class StepLimits {
  static final int MAX_MESSAGES = 16;
  static final int MAX_BYTES = 32 << 10;

  private StepLimits() {}
}
