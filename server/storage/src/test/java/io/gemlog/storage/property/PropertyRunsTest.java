package io.gemlog.storage.property;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.io.DataDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PropertyRunsTest {
  private static final LogName NAME = LogName.of("doc/1");

  private final StorageFixture fixture = new StorageFixture();
  private LogProperties expected = LogProperties.EMPTY;

  @Test
  void updateTakesOnlyItsOwnSizeInTheMemtable() {
    commitUpdate("large", "x".repeat(250_000));
    long usedBytes = fixture.storage.getMemory().writes().getUsedBytes();
    for (int index = 0; index < 1_000; index++) {
      commitUpdate("small", Integer.toString(index));
    }
    assertThat(fixture.storage.openShard(0).findProperties(NAME)).isEqualTo(expected);
    assertThat(fixture.storage.getMemory().writes().getUsedBytes() - usedBytes).isLessThan(400_000);
  }

  @Test
  void idleLogsTakeNoMemoryForTheirProducers() {
    for (int index = 0; index < 1_000; index++) {
      Map<String, String> values = Map.of("media-type", "text/plain", "producer/" + index, "0:0");
      fixture.commitOperation(
          LogName.of("doc/" + index),
          new WriteOperation.Append(EntryBatch.EMPTY, LogProperties.of(values)));
    }
    fixture.simulation.runFor(Duration.ofSeconds(61));

    ShardStorage shard = fixture.storage.openShard(0);
    assertThat(shard.findProperties(NAME)).isNull();
    assertThat(shard.getLogState(NAME).properties())
        .isSameAs(shard.getLogState(LogName.of("doc/2")).properties());
    assertThat(fixture.storage.getIndexMemory().getUsedBytes()).isBetween(64_000L, 64_500L);
    assertThat(loadProperties().values()).containsOnlyKeys("media-type", "producer/1");
    fixture.storage.dropShard(0);
    assertThat(fixture.storage.getIndexMemory().getUsedBytes()).isZero();
  }

  @Test
  void damagedRunIsRebuiltFromTheChanges() {
    for (int index = 0; index < 20; index++) {
      commitUpdate("producer/" + index % 7, index % 5 == 0 ? "" : "0:" + index);
      fixture.appendEntries(0, NAME, 100);
    }
    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();
    List<String> damagedNames = fixture.listFiles(DataDirectory.PROPERTIES_PREFIX);
    assertThat(damagedNames).hasSizeBetween(1, 4);
    damagedNames.forEach(name -> fixture.disk.flipBit(name, 50));

    assertThat(loadProperties()).isEqualTo(expected);
    fixture.runBackgroundWork();
    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX))
        .hasSize(1)
        .doesNotContainAnyElementsOf(damagedNames);

    fixture.listFiles(DataDirectory.RUN_PREFIX).forEach(name -> fixture.disk.flipBit(name, 50));
    fixture.restartAfterPowerLoss();
    assertThat(loadProperties()).isEqualTo(expected);
    assertThat(fixture.damageEvents).isEmpty();
  }

  @Test
  void startRebuildsARunWhoseFooterIsDamaged() {
    commitUpdate("owner", "ann");
    fixture.appendEntries(0, NAME, 200);
    fixture.stop();
    String name = fixture.listFiles(DataDirectory.PROPERTIES_PREFIX).getFirst();
    fixture.disk.flipBit(name, 8 * fixture.disk.getFileSize(name) - 1);

    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    fixture.runBackgroundWork();

    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX)).hasSize(1).doesNotContain(name);
    assertThat(loadProperties()).isEqualTo(expected);
    fixture.assertEntries(0, NAME, 1, 200);
  }

  @Test
  void erasureRemovesThePropertiesOfADeletedLog() {
    commitUpdate("owner", "ann");
    fixture.appendEntries(0, NAME, 200);
    fixture.runBackgroundWork();
    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX)).isNotEmpty();

    fixture.commitOperation(NAME, new WriteOperation.Delete());
    long pass = fixture.storage.requestErasure();
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() >= pass);
    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX)).isEmpty();
  }

  private void commitUpdate(String key, String value) {
    LogProperties updates = LogProperties.of(Map.of(key, value));
    fixture.commitOperation(NAME, new WriteOperation.Append(EntryBatch.EMPTY, updates));
    expected = expected.merge(updates);
  }

  private LogProperties loadProperties() {
    ShardStorage shard = fixture.storage.openShard(0);
    fixture.<LogName>runQuery(callback -> shard.loadProperties(NAME, callback));
    return requireNonNull(shard.findProperties(NAME));
  }
}
