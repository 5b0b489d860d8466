package io.gemlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.io.DataDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One storage on a simulated machine, with blocking versions of its asynchronous calls. */
public final class StorageFixture implements Storage.Listener {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Sizes at which a few hundred records cause rollovers, flushes and compactions. */
  public static final Settings SMALL_SETTINGS =
      Settings.DEFAULTS
          .with(NodeSettings.CLUSTER_ID, "test")
          .with(NodeSettings.ID, 1)
          .with(StorageSettings.WAL_SEGMENT_SIZE, "16KiB")
          .with(StorageSettings.MEMTABLE_SIZE, "16KiB")
          .with(StorageSettings.TAIL_CACHE_SIZE, "32KiB")
          .with(StorageSettings.BLOCK_SIZE, "128B")
          .with(StorageSettings.COMPACTION_FAN_IN, 3)
          .with(StorageSettings.RECLAIM_INTERVAL, "100ms")
          .with(StorageSettings.DISK_RESERVE, "256KiB");

  /** The failure of a query that got {@link ShardStorage.Callback#onUnavailable}. */
  static final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnavailableException(String reason) {
      super(reason);
    }
  }

  public final Simulation simulation;
  public final SimulatedMachine machine;
  public final SimulatedDisk disk;
  public final List<Integer> durableEvents = new ArrayList<>();
  public final List<Integer> damageEvents = new ArrayList<>();
  public Settings settings;
  public Storage storage;

  /** Wraps the disk at each start. */
  public UnaryOperator<Disk> diskWrapper = UnaryOperator.identity();

  public StorageFixture(long seed, Settings settings) {
    this.settings = settings;
    simulation = new Simulation(seed);
    machine = simulation.addMachine("server-1");
    disk = machine.getDisk();
    start();
  }

  public StorageFixture() {
    this(1, SMALL_SETTINGS);
  }

  public static ShardRecord createAppend(ShardStorage shard, LogName name, byte[] payload) {
    long number = shard.getLogState(name).lastEntryNumber() + 1;
    EntryBatch batch = EntryBatch.of(List.of(payload));
    LogChange change = new LogChange.Append(name, number, 7, batch, LogProperties.EMPTY);
    return new ShardRecord(1, shard.getLastSequence() + 1, null, change);
  }

  public static <T> CompletableFuture<T> startQuery(Consumer<ShardStorage.Callback<T>> query) {
    CompletableFuture<T> future = new CompletableFuture<>();
    query.accept(
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(T result) {
            future.complete(result);
          }

          @Override
          public void onUnavailable(String reason) {
            future.completeExceptionally(new UnavailableException(reason));
          }
        });
    return future;
  }

  @Override
  public void onShardDurable(int shard) {
    durableEvents.add(shard);
  }

  @Override
  public void onShardDamaged(int shard) {
    damageEvents.add(shard);
  }

  public void start() {
    machine.startNode(
        context -> {
          storage =
              DiskStorage.open(
                  new NodeContext(
                      context.loop(),
                      context.network(),
                      diskWrapper.apply(context.disk()),
                      settings));
          storage.setListener(this);
          return storage::close;
        },
        settings);
  }

  public DiskState restartAfterPowerLoss() {
    machine.losePower();
    start();
    assertThat(machine.getProcess().getFailure()).isNull();
    return storage.getRecoveredState();
  }

  public void stop() {
    machine.stopNode();
    waitUntil(() -> !machine.isRunning());
  }

  public void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, TIMEOUT);
  }

  /** Runs long enough for flushes, compactions and reclamation to end. */
  public void runBackgroundWork() {
    simulation.runFor(Duration.ofSeconds(1));
  }

  public void sync() {
    AtomicBoolean synced = new AtomicBoolean();
    storage.sync(() -> synced.set(true));
    waitUntil(synced::get);
  }

  public <T> T runQuery(Consumer<ShardStorage.Callback<T>> query) {
    return simulation.awaitResult(startQuery(query), TIMEOUT);
  }

  /** Appends and commits entries whose payloads {@link #assertEntries} can verify. */
  public void appendEntries(int shardNumber, LogName name, int entryCount) {
    ShardStorage shard = storage.openShard(shardNumber);
    for (int index = 1; index <= entryCount; index++) {
      long number = shard.getLogState(name).lastEntryNumber() + 1;
      shard.appendRecord(createAppend(shard, name, createPayload(name, number)));
      shard.commitNextRecord();
      if (index % 20 == 0) {
        sync();
      }
    }
    sync();
  }

  /** Commits a trim or a delete in shard 0. */
  public void commitReset(LogName name, LogState state) {
    commitChange(new LogChange.Reset(name, state));
  }

  public void commitOperation(LogName name, WriteOperation operation) {
    commitChange(operation.toChange(name, storage.openShard(0).getLogState(name), 7));
  }

  public void commitChange(Change change) {
    ShardStorage shard = storage.openShard(0);
    shard.appendRecord(new ShardRecord(1, shard.getLastSequence() + 1, null, change));
    shard.commitNextRecord();
  }

  public void assertEntries(int shard, LogName name, long from, long through) {
    List<Entry> entries =
        runQuery(
            callback ->
                storage.openShard(shard).readEntries(name, from, through, 1 << 30, callback));
    assertThat(entries).hasSize((int) (through - from + 1));
    for (int index = 0; index < entries.size(); index++) {
      assertThat(entries.get(index).number()).isEqualTo(from + index);
      assertThat(entries.get(index).data()).isEqualTo(createPayload(name, from + index));
    }
  }

  public List<String> listFiles(String prefix) {
    return disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  public long getRunBytes() {
    return listFiles(DataDirectory.RUN_PREFIX).stream().mapToLong(disk::getFileSize).sum();
  }

  private static byte[] createPayload(LogName name, long number) {
    return "%s/%090d".formatted(name, number).getBytes(UTF_8);
  }
}
