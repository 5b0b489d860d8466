package io.gemlog.client;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A client with the additional operations that export and restore a whole cluster. */
public interface BackupClient extends GemlogClient {
  /**
   * Lists the next names in the range that a shard had at bootstrap, which no split changes, those
   * of deleted logs included. Linearizable.
   *
   * @param initialShard 0, or below the initial count of an earlier page's map
   * @param afterName the last name of the previous page, or null for the first page
   */
  CompletableFuture<NamePage> listNames(int initialShard, @Nullable LogName afterName);

  /** Returns what this client has seen of each shard, by shard. It sends no request. */
  CompletableFuture<List<ShardHistory>> getShardHistories();

  /** Reads like {@link #readWithProperties}, but does not restart the log's TTL. */
  CompletableFuture<LogSlice> peekEntries(
      String log, long fromEntryNumber, int maxEntries, int maxBytes, boolean includeProperties);

  /**
   * Appends zero or more entries with the given numbers and timestamp. It conflicts unless they
   * continue the log or the log was never written. A token needs {@code admin} and {@code manage}.
   */
  CompletableFuture<Acknowledgment> importEntries(
      String log, long firstEntryNumber, long timestampMillis, List<byte[]> entries);

  /**
   * Stores a snapshot as {@code info} describes it, and replaces no other. A token needs {@code
   * admin} and {@code manage}.
   */
  CompletableFuture<Acknowledgment> importSnapshot(String log, SnapshotInfo info, byte[] data);
}
