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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogExpiryTest {
  private static final int SHARD_COUNT = 20;
  private static final int MEMORY_FOR_ONE_TIMER = 300;
  private static final Duration TICK = Duration.ofSeconds(1);

  private static final LogProperties TTL_PROPERTIES =
      LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1"));

  private final Simulation simulation = new Simulation(1);
  private final Set<Integer> expiredShards = new HashSet<>();

  private final List<ExpiryTimers> serverTimers = new ArrayList<>();
  private final List<LogExpiry> expiries = new ArrayList<>();

  @Test
  void primariesFindInheritedLogsAtOnce() {
    startServer(1 << 20);

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(expiredShards).hasSize(SHARD_COUNT);
  }

  @Test
  void logWithoutMemoryForATimerExpiresButNeverEarly() {
    startServer(MEMORY_FOR_ONE_TIMER);
    LogState state = new LogState(true, 1, 1, TTL_PROPERTIES);
    simulation.runFor(Duration.ofMillis(900));

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      expiries.get(shard).recordAccess(createName(shard), state);
    }
    simulation.runFor(Duration.ofMillis(900));

    assertThat(serverTimers.getFirst().getUsedBytes()).isLessThanOrEqualTo(MEMORY_FOR_ONE_TIMER);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(expiries.get(shard).isExpired(createName(shard), state)).isFalse();
    }
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(expiredShards).hasSize(SHARD_COUNT);
  }

  private static LogName createName(int shard) {
    return LogName.of("doc/" + shard);
  }

  private void startServer(long timerBytes) {
    simulation
        .addMachine("server-1")
        .startNode(
            context -> startPrimaries(context, timerBytes)::close,
            Settings.DEFAULTS.with(NodeSettings.CLUSTER_ID, "test").with(NodeSettings.ID, 1));
  }

  private Storage startPrimaries(NodeContext context, long timerBytes) throws IOException {
    serverTimers.add(new ExpiryTimers(context.loop(), timerBytes));
    Storage storage = DiskStorage.open(context);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      startPrimary(context.loop(), shard, storage.openShard(shard));
    }
    return storage;
  }

  private void startPrimary(EventLoop loop, int shard, ShardStorage storage) {

    EntryBatch batch = EntryBatch.of(List.of(new byte[1]));
    LogChange append = new LogChange.Append(createName(shard), 1, 0, batch, TTL_PROPERTIES);
    storage.appendRecord(new ShardRecord(1, 1, null, append));
    storage.commitNextRecord();
    var accessTimes =
        new LogExpiry.AccessTimes() {
          @Override
          public long getNanos() {
            return loop.getNanoTime();
          }

          @Override
          public long getSkippedNanos() {
            return 0;
          }

          @Override
          public long getMaxAccessNanos(LogName name, LogState state) {
            return getNanos();
          }
        };
    LogExpiry expiry =
        new LogExpiry(loop, new ClusterClock(loop), accessTimes, storage, serverTimers.getFirst());
    expiries.add(expiry);
    loop.scheduleRepeatedly(
        TICK.toNanos(),
        () ->
            expiry.runTimers(
                loop.getNanoTime(),
                name -> {
                  LogState state = storage.getLogState(name);
                  if (!expiry.isExpired(name, state)) {
                    return state;
                  }
                  expiredShards.add(shard);
                  return LogState.NEVER_WRITTEN;
                },
                _ -> {}));
  }
}
