package io.gemlog.http.stream;

import io.gemlog.http.transport.Exchange;
import java.util.concurrent.TimeUnit;

/**
 * Delays the refusal of an append that precedes sequence 0 of its epoch. A producer sends its first
 * batches concurrently, possibly to several servers, and the protocol's 400 for that case is final.
 */
final class EpochWait {
  /** The stock producer's default {@code maxInFlight}. */
  private static final int USUAL_CONCURRENT_BATCHES = 5;

  /**
   * A higher sequence alone is more likely an error of the client, which should learn of it soon.
   */
  private static final int HIGH_SEQUENCE_DIVISOR = 5;

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final long operationTimeoutNanos;
  private final SequencedAppends sequencedAppends;
  private final PipelinedEpochs pipelinedEpochs;
  private long waitedNanos;

  EpochWait(
      long operationTimeoutNanos,
      SequencedAppends sequencedAppends,
      PipelinedEpochs pipelinedEpochs) {
    this.pipelinedEpochs = pipelinedEpochs;
    this.sequencedAppends = sequencedAppends;
    this.operationTimeoutNanos = operationTimeoutNanos;
  }

  /**
   * Schedules {@code retry}, or returns false if the append of {@code producer} has timed out. One
   * of several concurrent batches then fails with a sequence gap instead: sequence 0 may still be
   * uploading to a proxy, and after a gap the producer itself waits for it and repeats the append.
   */
  boolean scheduleRetry(Exchange exchange, String log, Producer producer, Runnable retry) {
    boolean likelyConcurrent =
        producer.sequence() < USUAL_CONCURRENT_BATCHES
            || pipelinedEpochs.containsEpoch(log, producer);
    if (likelyConcurrent) {
      pipelinedEpochs.addEpoch(log, producer);
    }
    int divisor = likelyConcurrent ? 1 : HIGH_SEQUENCE_DIVISOR;
    if (waitedNanos >= operationTimeoutNanos / divisor || !exchange.isConnected()) {
      if (likelyConcurrent) {
        throw producer.createGapError(/* expectedSequence= */ 0);
      }
      return false;
    }
    long delayNanos = Math.clamp(waitedNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    waitedNanos += delayNanos;
    // Sequence 0 may be queued behind this append.
    sequencedAppends.removeAppend(exchange, log);
    var _ =
        exchange.schedule(
            delayNanos,
            () -> sequencedAppends.submitAppend(exchange, log, operationTimeoutNanos, retry));
    return true;
  }
}
