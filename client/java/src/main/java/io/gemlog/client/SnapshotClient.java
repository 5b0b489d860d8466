package io.gemlog.client;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The snapshots and named versions of logs, which are part of {@link GemlogClient}. They are as
 * durable as entries, end with their log, and trim nothing.
 *
 * <p>A put succeeds again for the same bytes. Otherwise it fails as {@link
 * GemlogClient#verifyCursor} does, or with a {@link ConflictException}, which is a {@link
 * SnapshotConflictException} if the token may read the log.
 */
public interface SnapshotClient {
  /**
   * Stores {@code data} for the entries through {@code at}, in place of the unnamed snapshot at a
   * lower position. A token needs {@code append}.
   */
  CompletableFuture<Acknowledgment> putSnapshot(String log, LogCursor at, byte[] data);

  /** Stores a version that stays until it is discarded. A token needs {@code append}. */
  CompletableFuture<Acknowledgment> putNamedSnapshot(
      String log, String name, LogCursor at, byte[] data);

  /**
   * Stores an unnamed snapshot through which retention may trim the log, and which only another
   * confirmed one replaces. A token needs {@code manage}.
   */
  CompletableFuture<Acknowledgment> putConfirmedSnapshot(String log, LogCursor at, byte[] data);

  /**
   * Stores a snapshot, which is unnamed if {@code name} is empty, or fails with a plain {@link
   * ConflictException} unless the log has {@code expectedProperties}.
   */
  CompletableFuture<Acknowledgment> putSnapshotIf(
      String log,
      LogProperties expectedProperties,
      String name,
      LogCursor at,
      boolean confirmed,
      byte[] data);

  /** Returns the latest unnamed snapshot. Linearizable. */
  default CompletableFuture<Optional<Snapshot>> getSnapshot(String log) {
    return getSnapshot(log, SnapshotId.LATEST);
  }

  /** Returns a named version. Linearizable. */
  default CompletableFuture<Optional<Snapshot>> getSnapshot(String log, String name) {
    return getSnapshot(log, SnapshotId.ofName(name));
  }

  /** Returns the snapshot that {@code id} selects. Linearizable. */
  default CompletableFuture<Optional<Snapshot>> getSnapshot(String log, SnapshotId id) {
    return readSnapshot(log, id).thenApply(Snapshot::fromSlice);
  }

  /**
   * Returns the state of the log together with the snapshot, which {@link Snapshot#fromSlice}
   * extracts. That also applies to the surviving slice of an {@link IncompleteLogException}.
   */
  CompletableFuture<LogSlice> readSnapshot(String log, SnapshotId id);

  /** Returns the log's snapshots, by position and then by name. Linearizable. */
  CompletableFuture<List<SnapshotInfo>> listSnapshots(String log);

  /**
   * Removes a snapshot, or fails with a {@link ConflictException} if the log has none with {@code
   * id}. A token needs {@code manage}.
   */
  default CompletableFuture<Acknowledgment> discardSnapshot(String log, SnapshotId id) {
    return discardSnapshotIf(log, WriteCondition.NONE, id);
  }

  /** Discards like {@link #discardSnapshot} if the condition holds. */
  CompletableFuture<Acknowledgment> discardSnapshotIf(
      String log, WriteCondition condition, SnapshotId id);
}
