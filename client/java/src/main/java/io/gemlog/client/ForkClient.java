package io.gemlog.client;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The forks of logs, which are part of {@link GemlogClient}. A fork is a new log with a copy of the
 * retained entries of its source, under the same numbers, and with its content type and expiry. It
 * appears whole or not at all. A token needs {@code read} on the source and {@code append} on the
 * target.
 *
 * <p>The timeout applies to each page of the copy. If overload refuses one while other forks of
 * this client are storing theirs, it is repeated once one of those has ended. After a failure, the
 * same call continues where that ended. It fails with a {@link ConflictException} if the target
 * exists, has used one of those numbers, or is being written; with a {@link TrimmedException} if
 * the source has lost the entries; and as {@code INVALID} if the source is absent or has not
 * reached the position.
 */
public interface ForkClient {
  /** Forks {@code source} at its end. */
  default CompletableFuture<Acknowledgment> fork(String source, String target) {
    return fork(new ForkRequest(source, target, null, List.of(), LogProperties.EMPTY));
  }

  /** Forks {@code source} with its entries up to {@code at}. */
  default CompletableFuture<Acknowledgment> fork(String source, String target, LogCursor at) {
    return fork(new ForkRequest(source, target, at, List.of(), LogProperties.EMPTY));
  }

  /** The acknowledgment has the range of all entries of the fork. */
  CompletableFuture<Acknowledgment> fork(ForkRequest request);

  /**
   * Deletes like {@link GemlogClient#deleteIf}, and leaves {@code keptProperties} with the name,
   * until it is deleted again. The HTTP API thus reserves a name for its forks.
   */
  CompletableFuture<Acknowledgment> deleteKeeping(
      String log, WriteCondition condition, LogProperties keptProperties);
}
