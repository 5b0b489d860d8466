package io.gemlog.cli.node;

import io.gemlog.cli.console.EntryPrinter;
import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Failures;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.witness.Segment;
import io.gemlog.replication.witness.SegmentCallback;
import io.gemlog.replication.witness.Segments;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.LocalDisk;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.server.DataServer;
import io.gemlog.server.PartitionedServer;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Parameters;

/**
 * Prints what the directory of a stopped server holds of one shard. It takes the server's settings.
 */
final class DumpCommand extends NodeCommand {
  private static final int PAGE_BYTES = 1 << 20;

  @Parameters(paramLabel = "SHARD", description = "A shard number from 'admin status'.")
  private int shard;

  /** Fails when the storage or the event loop of the current partition does. */
  private CompletableFuture<Void> failure = new CompletableFuture<>();

  /** The shards of which the partitions so far hold a replica or a segment. */
  private final SortedSet<Integer> storedShards = new TreeSet<>();

  DumpCommand() {
    super(Role.SERVER, SERVER_SETTINGS, DataServer::start);
  }

  @Override
  protected void run(StandardStreams streams) throws IOException {
    Settings settings = loadSettings();
    Path directory = settings.get(NodeProcess.DATA_DIRECTORY);
    if (!DiskStorage.isFormatted(directory)
        && PartitionLayout.countStoredPartitions(directory) == 1) {
      throw new IOException("data-directory=" + directory + " is not that of a server");
    }
    List<String> errors = new ArrayList<>();
    for (int partition = 0;
        partition < PartitionLayout.countStoredPartitions(directory);
        partition++) {
      Path partitionDirectory = PartitionLayout.getDirectory(directory, partition);
      try {
        if (DiskStorage.isFormatted(partitionDirectory)) {
          printPartition(
              partitionDirectory, PartitionedServer.selectSettings(settings, partition), streams);
        } else if (Files.exists(partitionDirectory.resolve("checkpoint"))) {
          throw new IOException(
              "directory="
                  + partitionDirectory
                  + " has no server-identity, and may hold entries that were not printed");
        }
      } catch (IOException | CompletionException e) {
        // The other partitions may hold the shard intact.
        errors.add("partition=%d: %s".formatted(partition, Failures.unwrapFailure(e).getMessage()));
      }
    }
    if (!errors.isEmpty()) {
      throw new IOException(String.join("; ", errors));
    }
    if (!storedShards.contains(shard)) {
      throw new IOException(
          "data-directory=%s holds nothing of shard=%d. If that was split off after the server stopped, dump its ancestor among shards=%s"
              .formatted(directory, shard, storedShards));
    }
  }

  private void printPartition(Path directory, Settings settings, StandardStreams streams)
      throws IOException {
    failure = new CompletableFuture<>();
    Path temporaryDirectory = Files.createTempDirectory("gemlog-dump");
    try (LocalDisk original = LocalDisk.open(directory, failure::completeExceptionally);
        LocalDisk temporary = LocalDisk.open(temporaryDirectory, failure::completeExceptionally)) {
      printShard(new OverlayDisk(original, temporary), settings, streams);
    } finally {
      Directories.deleteTree(temporaryDirectory);
    }
  }

  private void printShard(Disk disk, Settings settings, StandardStreams streams)
      throws IOException {
    try (NettyRuntime loop = new NettyRuntime("gemlog-dump", failure::completeExceptionally);
        EntryPrinter.JsonPrinter printer =
            new EntryPrinter.JsonPrinter(Json.createGenerator(streams.output()))) {
      Storage storage =
          callOnLoop(
              loop,
              result ->
                  result.complete(DiskStorage.open(new NodeContext(loop, loop, disk, settings))));
      List<Integer> keys =
          callOnLoop(loop, result -> result.complete(List.copyOf(storage.getShards())));
      keys.forEach(key -> storedShards.add(Segment.getShardOfKey(key)));
      printReplica(
          loop, callOnLoop(loop, result -> result.complete(storage.openShard(shard))), printer);
      printSegments(
          loop,
          callOnLoop(loop, result -> result.complete(new Segments(storage, PAGE_BYTES))),
          printer);
      if (storage.getRecoveredState().damaged()) {
        throw new IOException(
            "data-directory=%s is damaged, and may hold entries that were not printed"
                .formatted(settings.get(NodeProcess.DATA_DIRECTORY)));
      }
    }
  }

  private void printReplica(EventLoop loop, ShardStorage replica, EntryPrinter.JsonPrinter printer)
      throws IOException {
    ChangeRange remaining = new ChangeRange(0, replica.getCommitSequence(), null, null);
    while (remaining != null) {
      ChangePage page = readPage(loop, replica, remaining);
      for (StoredChange stored : page.changes()) {
        printChange(stored.change(), /* committed= */ true, printer);
      }
      remaining = page.last() ? null : remaining.resumeAfter(page.changes().getLast().getKey());
    }
    for (long sequence = replica.getCommitSequence() + 1;
        sequence <= replica.getLastSequence();
        sequence++) {
      for (LogChange change : replica.getRecord(sequence).listLogChanges()) {
        printChange(change, /* committed= */ false, printer);
      }
    }
  }

  private ChangePage readPage(EventLoop loop, ShardStorage replica, ChangeRange range) {
    return callOnLoop(
        loop,
        result ->
            replica.readChanges(
                range,
                PAGE_BYTES,
                new ShardStorage.Callback<>() {
                  @Override
                  public void onResult(ChangePage page) {
                    result.complete(new ChangePage(List.copyOf(page.changes()), page.last()));
                  }

                  @Override
                  public void onUnavailable(String reason) {
                    result.completeExceptionally(new IOException(reason));
                  }
                }));
  }

  private void printSegments(EventLoop loop, Segments segments, EntryPrinter.JsonPrinter printer)
      throws IOException {
    List<SegmentRange> ranges =
        callOnLoop(loop, result -> result.complete(segments.getRanges(shard)));
    for (SegmentRange range : ranges) {
      for (long sequence = range.start().sequence(); sequence < range.tail().sequence(); ) {
        long afterSequence = sequence;
        List<ShardRecord> records =
            callOnLoop(
                loop,
                result ->
                    segments.readRecords(
                        shard, range, afterSequence, createCallback(range, result)));
        for (ShardRecord record : records) {
          sequence++;
          for (LogChange change : record.listLogChanges()) {
            printChange(change, sequence <= range.commit().sequence(), printer);
          }
        }
      }
    }
  }

  private static SegmentCallback createCallback(
      SegmentRange range, CompletableFuture<List<ShardRecord>> result) {
    return new SegmentCallback() {
      @Override
      public void onResult(List<ShardRecord> records) {
        result.complete(records);
      }

      @Override
      public void onUnavailable(String reason) {
        result.completeExceptionally(new IOException(reason));
      }

      @Override
      public void onUnreadable() {
        onUnavailable("the remaining records of " + range + " are damaged");
      }
    };
  }

  private static void printChange(
      LogChange change, boolean committed, EntryPrinter.JsonPrinter printer) throws IOException {
    if (change instanceof LogChange.Append append
        && append.timestampMillis() != Entry.LOST_TIMESTAMP) {
      for (Entry entry : append.toEntries()) {
        printer.printStoredEntry(append.name(), entry, committed);
      }
    }
  }

  private interface LoopTask<T> {
    void run(CompletableFuture<T> result) throws IOException;
  }

  private <T> T callOnLoop(EventLoop loop, LoopTask<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            task.run(result);
          } catch (IOException e) {
            result.completeExceptionally(e);
          }
        });
    CompletableFuture.anyOf(result, failure).join();
    return result.join();
  }
}
