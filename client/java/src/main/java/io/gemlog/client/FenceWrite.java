package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.WriterFence;
import java.util.concurrent.CompletableFuture;

/**
 * Implements {@link GemlogClient#fence} as a compare-and-set: a conflict reveals the current epoch,
 * and the next attempt claims a higher one. At most one claim of an epoch succeeds.
 */
record FenceWrite(GemlogClient client, String log) {
  private static final int MAX_ATTEMPT_COUNT = 64;

  CompletableFuture<Long> raiseEpoch() {
    return claimEpoch(WriterFence.NO_EPOCH, 0);
  }

  private CompletableFuture<Long> claimEpoch(long epoch, int attemptCount) {
    CompletableFuture<Acknowledgment> claim = client.claimWriterEpoch(log, epoch);
    return claim
        .handle(
            (acknowledgment, failure) ->
                failure instanceof FencedException conflict
                    ? repeatClaim(conflict, attemptCount + 1)
                    : claim.thenApply(claimed -> epoch))
        .thenCompose(result -> result);
  }

  private CompletableFuture<Long> repeatClaim(FencedException conflict, int attemptCount) {
    if (attemptCount == MAX_ATTEMPT_COUNT) {
      throw new RejectedException(
          Reason.BUFFER_FULL,
          "others fenced log=%s during each of %d attempts".formatted(log, attemptCount));
    }
    return claimEpoch(conflict.getNextWriterEpoch(), attemptCount);
  }
}
