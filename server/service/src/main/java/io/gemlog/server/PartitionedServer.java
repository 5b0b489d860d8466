package io.gemlog.server;

import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.ConnectionSettings;
import io.gemlog.storage.StorageSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * The {@link Partitions} of one process. They share only the port, and are started and stopped
 * together. Any thread may call this.
 */
public record PartitionedServer(List<Partition> partitions) implements Node {
  /** Only {@code loop} may use {@code server}. */
  public record Partition(Executor loop, DataServer server) {}

  /** The sizes and rates that an operator states for the whole server. */
  private static final List<Setting<Long>> DIVIDED_SETTINGS =
      List.of(
          MemoryShare.BUDGET,
          ConnectionSettings.MAX_CLIENT_BUFFER_BYTES,
          ReplicationSettings.MAX_PENDING_BYTES,
          ReplicationSettings.WRITE_WINDOW,
          ReplicationSettings.TRANSFER_RATE,
          StorageSettings.MAX_UNFLUSHED_BYTES,
          StorageSettings.MEMTABLE_SIZE,
          StorageSettings.TAIL_CACHE_SIZE,
          StorageSettings.READ_CACHE_SIZE,
          StorageSettings.LOG_INDEX_SIZE,
          StorageSettings.PROPERTY_CACHE_SIZE,
          StorageSettings.SCRUB_RATE);

  /** Returns the settings of {@code partition}, given those of its server. */
  public static Settings selectSettings(Settings serverSettings, int partition) {
    int partitionCount = serverSettings.get(NodeSettings.PARTITIONS);
    Settings settings = serverSettings.with(NodeSettings.PARTITION, partition);
    for (Setting<Long> setting : DIVIDED_SETTINGS) {
      if (!serverSettings.isAutomatic(setting)) {
        settings =
            settings.with(setting, Math.ceilDiv(serverSettings.get(setting), partitionCount) + "B");
      }
    }
    return settings;
  }

  /** Runs {@code query} on the loop of each partition, and returns the results in order. */
  public <T> CompletableFuture<List<T>> queryPartitions(Function<DataServer, T> query) {
    List<CompletableFuture<T>> results =
        partitions.stream()
            .map(
                partition ->
                    CompletableFuture.supplyAsync(
                        () -> query.apply(partition.server()), partition.loop()))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  /** {@code onStopped} runs on the loop of the partition that stops last. */
  @Override
  public void stop(Runnable onStopped) {
    AtomicInteger runningCount = new AtomicInteger(partitions.size());
    Runnable countDown =
        () -> {
          if (runningCount.decrementAndGet() == 0) {
            onStopped.run();
          }
        };
    for (Partition partition : partitions) {
      partition.loop().execute(() -> partition.server().stop(countDown));
    }
  }
}
