package io.gemlog.verification;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param statementCounts how often each log statement ran
 * @param failure the violated invariant or the exception that ended the run, or null
 */
public record SeedResult(
    long seed,
    long simulatedNanos,
    long traceHash,
    Map<String, Long> statementCounts,
    @Nullable Throwable failure) {

  /** Returns one line, with the command that replays a failure. */
  public String describe() {
    String prefix = "seed=%d seconds=%.3f".formatted(seed, simulatedNanos / 1e9);
    return failure == null
        ? "%s passed with traceHash=%x".formatted(prefix, traceHash)
        : "%s failed: %s (replay: testing/simulation-tests/simulate trace %d)"
            .formatted(prefix, failure, seed);
  }
}
