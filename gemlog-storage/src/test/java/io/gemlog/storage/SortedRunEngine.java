package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.LocalDisk;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The whole storage. Its loop also keeps the log index and fills the write-ahead log. */
final class SortedRunEngine implements StoreComparison.Engine {
  private final NettyRuntime runtime = new NettyRuntime("loop", _ -> Runtime.getRuntime().halt(1));
  private final Storage storage;

  SortedRunEngine(Path directory) throws IOException {
    Settings settings =
        Settings.DEFAULTS
            .with(NodeSettings.CLUSTER_ID, "comparison")
            .with(NodeSettings.ID, 1)
            .with(StorageSettings.READ_CACHE_SIZE, "0B");
    NodeContext context = new NodeContext(runtime, runtime, LocalDisk.open(directory), settings);
    CompletableFuture<Storage> opened = new CompletableFuture<>();
    runtime.execute(
        () -> {
          try {
            opened.complete(DiskStorage.open(context));
          } catch (IOException e) {
            opened.completeExceptionally(e);
          }
        });
    storage = opened.join();
  }

  @Override
  public void appendBatch(List<StoreComparison.Append> batch) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    runtime.execute(
        () -> {
          for (StoreComparison.Append append : batch) {
            ShardStorage shard = openShard(append.name());
            EntryBatch entries = EntryBatch.of(List.of(append.payload()));
            LogChange change =
                new LogChange.Append(
                    append.name(), append.entryNumber(), 0, entries, LogProperties.EMPTY);
            shard.appendRecord(new ShardRecord(1, shard.getLastSequence() + 1, null, change));
            shard.commitNextRecord();
          }
          storage.sync(() -> done.complete(null));
        });
    done.join();
  }

  @Override
  public int readEntries(LogName name, long from, long through) {
    CompletableFuture<Integer> count = new CompletableFuture<>();
    runtime.execute(
        () ->
            StorageFixture.<List<Entry>>startQuery(
                    callback -> openShard(name).readEntries(name, from, through, 1 << 20, callback))
                .whenComplete((entries, _) -> count.complete(entries.size())));
    return count.join();
  }

  private ShardStorage openShard(LogName name) {
    return storage.openShard(name.getShard(StoreComparison.SHARD_COUNT));
  }
}
