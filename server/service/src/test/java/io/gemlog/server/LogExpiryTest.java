package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogExpiryTest {
  private static final int SHARD_COUNT = 20;
  private static final Duration TICK = Duration.ofSeconds(1);

  private static final LogProperties TTL_PROPERTIES =
      LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1"));

  private final Simulation simulation = new Simulation(1);
  private final Map<Integer, Long> expirySecondsByShard = new HashMap<>();

  private final MemoryAccount memory = new MemoryAccount("timers", 1 << 20);
  private final List<LogExpiry> expiries = new ArrayList<>();

  @Test
  void primariesThatStartTogetherFindInheritedLogsAtDifferentTimes() {
    startServer();

    simulation.runFor(Duration.ofMinutes(11));

    assertThat(expirySecondsByShard).hasSize(SHARD_COUNT);
    assertThat(expirySecondsByShard.values())
        .allSatisfy(seconds -> assertThat(seconds).isGreaterThanOrEqualTo(300));
    assertThat(new HashSet<>(expirySecondsByShard.values())).hasSizeGreaterThan(SHARD_COUNT / 2);
  }

  @Test
  void logWithoutMemoryForATimerExpiresLateButNeverEarly() {
    memory.addBytes(memory.getLimitBytes());
    startServer();
    LogName name = LogName.of("doc/1");
    LogState state = new LogState(true, 1, 1, TTL_PROPERTIES);
    simulation.runFor(Duration.ofSeconds(5));

    expiries.getFirst().recordAccess(name, state);

    assertThat(memory.getUsedBytes()).isEqualTo(memory.getLimitBytes());
    assertThat(expiries.getFirst().isExpired(name, state)).isFalse();
    simulation.runFor(Duration.ofMinutes(11));
    assertThat(expirySecondsByShard).hasSize(SHARD_COUNT);
  }

  private void startServer() {
    simulation
        .addMachine("server-1")
        .startNode(
            context -> startPrimaries(context)::close,
            Settings.DEFAULTS.with(NodeSettings.CLUSTER_ID, "test").with(NodeSettings.ID, 1));
  }

  private Storage startPrimaries(NodeContext context) throws IOException {
    Storage storage = DiskStorage.open(context);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      startPrimary(context.loop(), shard, storage.openShard(shard));
    }
    return storage;
  }

  private void startPrimary(EventLoop loop, int shard, ShardStorage storage) {

    EntryBatch batch = EntryBatch.of(List.of(new byte[1]));
    LogChange append = new LogChange.Append(LogName.of("doc/1"), 1, 0, batch, TTL_PROPERTIES);
    storage.appendRecord(new ShardRecord(1, 1, null, append));
    storage.commitNextRecord();
    var accessTimes =
        new LogExpiry.AccessTimes() {
          @Override
          public long getNanos() {
            return loop.getNanoTime();
          }

          @Override
          public long getMaxAccessNanos(LogName name, LogState state) {
            return getNanos();
          }
        };
    LogExpiry expiry = new LogExpiry(loop, new ClusterClock(loop), accessTimes, storage, memory);
    expiries.add(expiry);
    loop.scheduleRepeatedly(
        TICK.toNanos(),
        () ->
            expiry.runTimers(
                loop.getNanoTime(),
                name -> {
                  expirySecondsByShard.putIfAbsent(shard, loop.getNanoTime() / TICK.toNanos());
                  return storage.getLogState(name);
                },
                _ -> {}));
  }
}
