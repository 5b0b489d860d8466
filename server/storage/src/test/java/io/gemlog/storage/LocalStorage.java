package io.gemlog.storage;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.LocalDisk;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.storage.io.DataDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One storage on a real disk and event loop, for benchmarks. */
public final class LocalStorage implements Closeable {
  static final int SHARD_COUNT = 120;
  public static final Settings SETTINGS =
      Settings.DEFAULTS.with(NodeSettings.CLUSTER_ID, "benchmark").with(NodeSettings.ID, 1);

  public final ReadCounter reads = new ReadCounter();
  public final Storage storage;
  private final Path directory;
  private final LocalDisk disk;
  private final NettyRuntime runtime =
      new NettyRuntime(
          "loop",
          failure -> {
            System.err.println("The storage failed: " + failure);
            Runtime.getRuntime().halt(1);
          });

  public LocalStorage(Path directory, Settings settings) throws IOException {
    this.directory = directory;
    disk = LocalDisk.open(directory);
    NodeContext context = new NodeContext(runtime, runtime, reads.wrapDisk(disk), settings);
    storage = CompletableFuture.supplyAsync(() -> openStorage(context), runtime).join();
  }

  private static Storage openStorage(NodeContext context) {
    try {
      return DiskStorage.open(context);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  /** Runs {@code operation} on the loop, and waits until it has run its argument. */
  public void runOnLoop(Consumer<Runnable> operation) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    runtime.execute(() -> operation.accept(() -> done.complete(null)));
    done.join();
  }

  /** Looks up the log, as a primary does, and commits an append. Runs on the loop. */
  public void commitAppend(LogName name, EntryBatch entries, long requestId) {
    ShardStorage shard = storage.openShard(name.getRangeIndex(SHARD_COUNT));
    long number = shard.getLogState(name).lastEntryNumber() + 1;
    Receipt receipt = new Receipt(1, requestId, requestId - 1, 0, true, number);
    Change change = new LogChange.Append(name, number, 0, entries, LogProperties.EMPTY);
    shard.appendRecord(new ShardRecord(1, shard.getLastSequence() + 1, receipt, change));
    shard.commitNextRecord();
  }

  /** Reads the first {@code entryCount} entries of a log. Runs on the loop. */
  public void readLog(LogName name, int entryCount, Runnable onRead) {
    ShardStorage shard = storage.openShard(name.getRangeIndex(SHARD_COUNT));
    StorageFixture.<List<Entry>>startQuery(
            callback -> shard.readEntries(name, 1, entryCount, Integer.MAX_VALUE, callback))
        .whenComplete(
            (entries, failure) ->
                runtime.execute(
                    () -> {
                      checkState(failure == null, "the read failed: %s", failure);
                      checkState(entries.size() == entryCount, "entries are missing");
                      onRead.run();
                    }));
  }

  public long countRuns() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(DataDirectory.RUN_PREFIX))
        .count();
  }

  /** Needs GNU dd. */
  public void evictPageCache() throws IOException, InterruptedException {
    for (String name : disk.listFiles()) {
      String input = "if=" + directory.resolve(name);
      new ProcessBuilder("dd", input, "iflag=nocache", "count=0").start().waitFor();
    }
  }

  @Override
  public void close() throws IOException {
    runOnLoop(storage::close);
    disk.close();
    runtime.close();
  }
}
