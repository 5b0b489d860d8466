package io.gemlog.verification.scenario.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Logs with many properties, which are read from the disk whenever another log was used last. */
final class PropertiesScenarioTest extends ShardScenario {
  private static final int LOG_CAPACITY = 128;

  PropertiesScenarioTest() {
    super(
        3,
        SERVER_SETTINGS
            .with(StorageSettings.PROPERTY_CACHE_SIZE, "0B")
            .with(StorageSettings.LOG_INDEX_SIZE, 64 * LOG_CAPACITY + "B")
            .with(StorageSettings.MEMTABLE_SIZE, "256KiB")
            .with(StorageSettings.WAL_SEGMENT_SIZE, "128KiB")
            .with(StorageSettings.RECLAIM_INTERVAL, "1s"));
  }

  @Test
  void appendsAndTrimsDoNotRepeatTheProperties() {
    addProducers(10_000);
    awaitResult(updateLog(LOG, Map.of("large", Incompressible.createText(0, 250_000))));
    runFor(Duration.ofSeconds(1));
    long usedBytes = primary.getDisk().getUsedBytes();
    var records = messages.select(Replicate.class).to(backup1);

    List<CompletableFuture<Acknowledgment>> writes = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      writes.add(updateLog(LOG, Map.of("producer/7", "1:" + index), "e"));
      writes.add(client.trim(LOG, index + 2));
    }
    writes.forEach(this::awaitResult);
    runFor(Duration.ofSeconds(3));

    assertThat(records.getSent())
        .hasSize(2_001) // One more records that the log is trimmed.
        .allMatch(sent -> ByteWriter.encode(sent.record()::writeTo).length < 100);
    assertThat(primary.getDisk().getUsedBytes() - usedBytes).isLessThan(2 << 20);
  }

  @Test
  void trimFreesEntriesAndKeepsTheirUpdatesForANewReplica() {
    Map<String, String> expected = addProducers(1_000);
    for (int index = 0; index < 50; index++) {
      Map<String, String> updates = Map.of("producer/" + index, index % 2 == 0 ? "" : "1:1");
      awaitResult(updateLog(LOG, updates, Incompressible.createText(index, 20_000)));
      expected.putAll(updates);
    }
    expected.values().removeIf(String::isEmpty);
    var records = messages.select(Replicate.class);
    awaitResult(client.trim(LOG, 52));
    assertThat(records.getSent().getLast().record().change()).isInstanceOf(LogChange.Trim.class);
    for (ClusterNode member : getMembers()) {
      waitUntil(
          () -> listRuns(member).stream().mapToLong(member.getDisk()::getFileSize).sum() < 50_000);
    }
    runFor(Duration.ofSeconds(5));

    wipe(backup1);
    recoverCluster();
    failOver(backup1);

    assertThat(awaitResult(client.getState(LOG)))
        .isEqualTo(new LogState(true, 52, 51, LogProperties.of(expected)));
  }

  @Test
  void writesKeepTheirOrderWhilePropertiesAreRead() {
    List<CompletableFuture<Acknowledgment>> writes = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      for (String log : List.of("x", "y", "z")) {
        WriteCondition condition = expectProperty("round", round == 0 ? "" : "" + (round - 1));
        LogProperties updates = LogProperties.of(Map.of("round", "" + round));
        writes.add(client.appendBatchIf(log, condition, List.of(encode("conditional")), updates));
        writes.add(client.append(log, encode("plain")));
      }
      for (int index = 0; index < writes.size(); index++) {
        assertEntryNumber(writes.get(index), 2L * round + index % 2 + 1);
      }
      writes.clear();
    }
  }

  @Test
  void subscriptionTestsPropertiesThatAreOnTheDisk() {
    awaitResult(updateLog(LOG, Map.of("owner", "ann")));
    awaitResult(updateLog("other", Map.of("owner", "bob")));
    RecordingSubscriber mismatched = subscribeWhile("owner", "");
    assertThat(mismatched.completion.exceptionNow()).isInstanceOf(ConflictException.class);
    assertThat(mismatched.entries).isEmpty();

    awaitResult(updateLog("other", Map.of("owner", "eve")));
    RecordingSubscriber recorder = subscribeWhile("owner", "ann");
    awaitResult(updateLog(LOG, Map.of("owner", "ann", "title", "plan"), "b"));
    awaitResult(client.trim(LOG, 2));
    append("c");
    awaitResult(updateLog(LOG, Map.of("owner", "bob"), "d"));
    runFor(Duration.ofSeconds(1));

    assertThat(decode(recorder.entries)).containsExactly("a", "b", "c");
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void fullLogRefusesOnlyNewProducers() {
    addProducers(1);
    for (int index = 0; index < 17; index++) {
      awaitResult(updateLog(LOG, Map.of("large" + index, "x".repeat(250_000))));
    }

    assertRejected(
        updateLog(LOG, Map.of("producer/1", "0:0"), "b"), "exceeds the limit of 4194304");
    assertEntryNumber(updateLog(LOG, Map.of("producer/0", "0:1000000"), "b"), 2);
    awaitResult(updateLog(LOG, Map.of("large17", "x".repeat(250_000))));
    assertRejected(updateLog(LOG, Map.of("large18", "x".repeat(250_000))), "limit of 4718592");
    awaitResult(updateLog(LOG, Map.of("closed", "true")));
    assertThat(awaitResult(client.getState(LOG)).properties().getKeyCount()).isEqualTo(20);
  }

  @Test
  void serverAtItsCapacityRefusesOnlyNewNames() {
    for (int index = 1; index < LOG_CAPACITY; index++) {
      awaitResult(client.append("doc/" + index, encode("a")));
    }
    assertRejected(client.append("new", encode("a")), "log-index-size=8192");

    powerOff(primary, backup1, backup2);
    recoverCluster();
    assertThat(awaitResult(client.getState("new"))).isEqualTo(LogState.NEVER_WRITTEN);
    assertRejected(client.append("new", encode("a")), "log-index-size=8192");
    assertEntryNumber(updateLog(LOG, Map.of("producer/0", "0:0"), "b"), 2);
    awaitResult(updateLog(LOG, Map.of("closed", "true")));
    awaitResult(client.delete("doc/1"));
    assertEntryNumber(client.append("doc/1", encode("b")), 2);
  }

  private Map<String, String> addProducers(int count) {
    Map<String, String> producers = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      producers.put("producer/" + index, "0:0");
    }
    awaitResult(updateLog(LOG, producers));
    return producers;
  }

  private CompletableFuture<Acknowledgment> updateLog(
      String log, Map<String, String> updates, String... entries) {
    List<byte[]> payloads = Stream.of(entries).map(ClusterScenario::encode).toList();
    return client.appendBatchIf(log, WriteCondition.NONE, payloads, LogProperties.of(updates));
  }

  private RecordingSubscriber subscribeWhile(String key, String value) {
    RecordingSubscriber recorder = new RecordingSubscriber();
    client.subscribeWhile(LOG, 1, expectProperty(key, value)).subscribe(recorder);
    runFor(Duration.ofSeconds(1));
    return recorder;
  }

  private void assertRejected(CompletableFuture<?> write, String messagePart) {
    assertThatThrownBy(() -> awaitResult(write))
        .hasCauseInstanceOf(RejectedException.class)
        .hasMessageContaining(messagePart);
  }

  private static WriteCondition expectProperty(String key, String value) {
    return new WriteCondition(
        WriteCondition.ANY_ENTRY_NUMBER,
        WriteCondition.Existence.ANY,
        LogProperties.of(Map.of(key, value)));
  }
}
