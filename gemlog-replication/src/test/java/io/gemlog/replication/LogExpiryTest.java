package io.gemlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.ShardRecord;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogExpiryTest {
  private static final int SHARD_COUNT = 20;
  private static final Duration TICK = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final Map<Integer, Long> expirySecondsByShard = new HashMap<>();

  @Test
  void primariesThatStartTogetherFindInheritedLogsAtDifferentTimes() {
    simulation
        .addMachine("server-1")
        .startNode(
            context -> startPrimaries(context)::close,
            Settings.DEFAULTS.with(NodeSettings.CLUSTER_ID, "test").with(NodeSettings.ID, 1));

    simulation.runFor(Duration.ofMinutes(11));

    assertThat(expirySecondsByShard).hasSize(SHARD_COUNT);
    assertThat(expirySecondsByShard.values())
        .allSatisfy(seconds -> assertThat(seconds).isGreaterThanOrEqualTo(300));
    assertThat(new HashSet<>(expirySecondsByShard.values())).hasSizeGreaterThan(SHARD_COUNT / 2);
  }

  private Storage startPrimaries(NodeContext context) throws IOException {
    Storage storage = DiskStorage.open(context);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      startPrimary(context.loop(), shard, storage.openShard(shard));
    }
    return storage;
  }

  private void startPrimary(EventLoop loop, int shard, ShardStorage storage) {
    LogProperties properties = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1"));
    EntryBatch batch = EntryBatch.of(List.of(new byte[1]));
    LogChange append = new LogChange.Append(LogName.of("doc/1"), 1, 0, batch, properties);
    storage.appendRecord(new ShardRecord(1, 1, null, append));
    storage.commitNextRecord();
    LogExpiry expiry = new LogExpiry(loop, storage);
    loop.scheduleRepeatedly(
        TICK.toNanos(),
        () ->
            expiry.runTimers(
                loop.getNanoTime(),
                name -> {
                  expirySecondsByShard.putIfAbsent(shard, loop.getNanoTime() / TICK.toNanos());
                  return storage.getLogState(name);
                }));
  }
}
