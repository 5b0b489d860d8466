package io.gemlog.client;

import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.tenant.WriteToken;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The part of {@link GemlogClient} with which the HTTP API relays calls that their writers may
 * repeat through another server. A token needs {@code admin}. A write whose id is superseded fails
 * with {@link StaleWriteIdException}.
 */
public interface RelayClient {
  /**
   * Returns the cluster's clock, by which writers date their ids. Only the client's loop may call
   * it.
   */
  long estimateClockMillis();

  /**
   * Returns a view whose writes fail with {@link RejectedException.Reason#FORBIDDEN} if {@code
   * token} has expired or is revoked when the primary decides them.
   */
  GemlogClient withWriteToken(WriteToken token);

  /**
   * Returns a view whose writes to {@code log} carry {@code id}. The first one of {@code
   * completingType} that is applied, and is no page of a fork, completes the call.
   */
  GemlogClient withWriteId(String log, WriteId id, Class<? extends WriteOperation> completingType);

  /**
   * Excludes the attempts below {@code id}, and returns the result of the one that has completed
   * its call: the log's last entry number, or the epoch of a fence.
   */
  CompletableFuture<Optional<Long>> resolveCall(String log, WriteId id);
}
