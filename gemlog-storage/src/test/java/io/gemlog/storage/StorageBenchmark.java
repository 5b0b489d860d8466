package io.gemlog.storage;

import static io.gemlog.protocol.Checks.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Measures one storage on a local disk: appends, memory, a restart and reads. The arguments are an
 * empty directory and a record count. One record in 50 goes to a single document; the others cycle
 * through the logs.
 */
public final class StorageBenchmark {
  private static final int SHARD_COUNT = 120;
  private static final int LOG_COUNT = 2_000_000;
  private static final int RECORDS_PER_SYNC = 1000;
  private static final LogName DOCUMENT = LogName.of("document");
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(NodeSettings.CLUSTER_ID, "benchmark").with(NodeSettings.ID, 1);

  private final EntryBatch payload = EntryBatch.of(List.of(new byte[256]));
  private final Path directory;
  private NettyRuntime runtime;
  private LocalDisk disk;
  private Storage storage;
  private long recordCount;
  private long loopNanos;

  private StorageBenchmark(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    StorageBenchmark benchmark = new StorageBenchmark(Path.of(arguments[0]));
    benchmark.openStorage();
    benchmark.measureAppends(Long.parseLong(arguments[1]));
    benchmark.closeStorage();
    benchmark.openStorage();
    for (int repetition = 0; repetition < 3; repetition++) {
      benchmark.measureDocumentRead();
    }
    benchmark.evictPageCache();
    benchmark.measureDocumentRead();
    benchmark.closeStorage();
  }

  private void openStorage() throws IOException {
    runtime =
        new NettyRuntime(
            "loop",
            failure -> {
              System.err.println("The storage failed: " + failure);
              Runtime.getRuntime().halt(1);
            });
    disk = LocalDisk.open(directory);
    NodeContext context = new NodeContext(runtime, runtime, disk, SETTINGS);
    long startNanos = System.nanoTime();
    runOnLoop(
        done -> {
          try {
            storage = DiskStorage.open(context);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          done.run();
        });
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    System.out.printf("open: %d ms, heap %d MiB%n", elapsedMillis, heapBytes >> 20);
  }

  private void closeStorage() throws IOException {
    runOnLoop(storage::close);
    disk.close();
    runtime.close();
  }

  private void measureAppends(long totalCount) {
    runOnLoop(done -> appendUntil(totalCount / 5, done));
    long measuredCount = totalCount - recordCount;
    loopNanos = 0;
    long startCpuNanos = getProcessCpuNanos();
    long startNanos = System.nanoTime();
    runOnLoop(done -> appendUntil(totalCount, done));
    System.out.printf(
        "append: %.0f records/s, loop %d ns/record, process CPU %d ns/record%n",
        measuredCount * 1e9 / (System.nanoTime() - startNanos),
        loopNanos / measuredCount,
        (getProcessCpuNanos() - startCpuNanos) / measuredCount);
  }

  /** The loop's time includes making the record and looking up its log, as a primary does. */
  private void appendUntil(long totalCount, Runnable done) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < RECORDS_PER_SYNC; index++, recordCount++) {
      LogName name =
          index % 50 == 0
              ? DOCUMENT
              : LogName.wrap(
                  ("doc/" + (recordCount + recordCount / LOG_COUNT) % LOG_COUNT).getBytes(UTF_8));
      ShardStorage shard = storage.openShard(name.getShard(SHARD_COUNT));
      long number = shard.getLogState(name).lastEntryNumber() + 1;
      Receipt receipt = new Receipt(1, recordCount + 1, recordCount, 0, true, number);
      Change change = new LogChange.Append(name, number, 0, payload, LogProperties.EMPTY);
      shard.appendRecord(new ShardRecord(1, shard.getLastSequence() + 1, receipt, change));
      shard.commitNextRecord();
    }
    loopNanos += System.nanoTime() - startNanos;
    storage.sync(recordCount < totalCount ? () -> appendUntil(totalCount, done) : done);
  }

  private void measureDocumentRead() {
    int entryCount = (int) (recordCount / 50);
    long startNanos = System.nanoTime();
    runOnLoop(
        done ->
            StorageFixture.<List<Entry>>startQuery(
                    callback ->
                        storage
                            .openShard(DOCUMENT.getShard(SHARD_COUNT))
                            .readEntries(DOCUMENT, 1, entryCount, Integer.MAX_VALUE, callback))
                .whenComplete(
                    (entries, failure) ->
                        runtime.execute(
                            () -> {
                              checkState(failure == null, "the read failed: %s", failure);
                              checkState(entries.size() == entryCount, "entries are missing");
                              done.run();
                            })));
    System.out.printf(
        "read: %d entries in %d ms%n", entryCount, (System.nanoTime() - startNanos) / 1_000_000);
  }

  /** Needs GNU dd. */
  private void evictPageCache() throws IOException, InterruptedException {
    for (String name : disk.listFiles()) {
      String input = "if=" + directory.resolve(name);
      new ProcessBuilder("dd", input, "iflag=nocache", "count=0").start().waitFor();
    }
    System.out.println("page cache evicted");
  }

  private void runOnLoop(Consumer<Runnable> operation) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    runtime.execute(() -> operation.accept(() -> done.complete(null)));
    done.join();
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
