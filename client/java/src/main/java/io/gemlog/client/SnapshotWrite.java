package io.gemlog.client;

import io.gemlog.client.SnapshotConflictException.Reason;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation.PutSnapshot;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Stores one snapshot. A receipt does not say why a write conflicted, so a read of the log then
 * explains it, or shows that a cursor of an earlier branch needs to be verified.
 */
final class SnapshotWrite {
  private final DefaultClient client;
  private final String log;
  private final LogProperties expectedProperties;
  private final PutSnapshot put;

  SnapshotWrite(
      DefaultClient client, String log, LogProperties expectedProperties, PutSnapshot put) {
    put.validate();
    this.client = client;
    this.log = log;
    this.expectedProperties = expectedProperties;
    this.put = put;
  }

  CompletableFuture<Acknowledgment> submitWrite(LogIdentity identity) {
    CompletableFuture<Acknowledgment> write =
        client.submitWrite(
            log,
            WriteCondition.NONE.withIdentity(identity).withExpectedProperties(expectedProperties),
            put);
    return write.exceptionallyCompose(
        failure ->
            failure instanceof ConflictException && !(failure instanceof FencedException)
                ? client
                    .readWithProperties(log, 1, 0, 1)
                    .handle(
                        (slice, unread) ->
                            unread == null ? explainConflict(slice, identity, write) : write)
                    .thenCompose(result -> result)
                : write);
  }

  private CompletableFuture<Acknowledgment> explainConflict(
      LogSlice slice, LogIdentity identity, CompletableFuture<Acknowledgment> write) {
    LogState state = slice.state();
    if (state.exists() && identity.isDeletedIn(state)) {
      throw new CompletionException(
          new DeletedException(
              "log=%s was deleted after entryNumber=%d".formatted(log, state.createdAfter()),
              state.firstEntryNumber()));
    }
    if (state.exists() && !identity.matchesBranch(slice.branchId())) {
      return client
          .verifyCursor(log, new LogCursor(put.id().entryNumber(), identity))
          .thenCompose(verified -> submitWrite(verified.identity()));
    }
    SnapshotConflictException conflict =
        state.properties().matches(expectedProperties) ? findConflict(state) : null;
    return conflict == null ? write : CompletableFuture.failedFuture(conflict);
  }

  private @Nullable SnapshotConflictException findConflict(LogState state) {
    SnapshotId id = put.id();
    long last = state.lastEntryNumber();
    if (!state.exists()) {
      return new SnapshotConflictException(
          Reason.LOG_ABSENT, "log=" + log + " does not exist", last);
    }
    if (id.entryNumber() > last) {
      return new SnapshotConflictException(
          Reason.BEYOND_END,
          "%s is beyond lastEntryNumber=%d of log=%s".formatted(id, last, log),
          last);
    }
    SnapshotCatalog.Row row =
        new SnapshotCatalog(state.properties()).findRow(SnapshotId.ofName(id.name()));
    SnapshotInfo existing = row == null ? null : row.info();
    return existing == null || (!id.isNamed() && existing.entryNumber() < id.entryNumber())
        ? null
        : new SnapshotConflictException(
            id.isNamed() ? Reason.NAME_TAKEN : Reason.SUPERSEDED,
            "log=%s already has another %s".formatted(log, existing.getId()),
            last);
  }
}
