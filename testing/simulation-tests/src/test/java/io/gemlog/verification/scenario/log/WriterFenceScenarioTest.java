package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.FencedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OrderConflictException;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriterFence;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a fence, only its epoch writes to the name. The log starts with the entry "a". */
final class WriterFenceScenarioTest extends ShardScenario {
  @Test
  void everyReplicaRefusesEveryWriteWithoutTheLatestEpoch() {
    GemlogClient deposed = fenceLog(LOG);
    powerOff(backup2);
    GemlogClient owner = fenceLog(LOG);
    awaitResult(owner.append(LOG, encode("b")));

    forEachSoleMember(
        () -> {
          for (GemlogClient writer : List.of(client, deposed, client.withWriterEpoch(3))) {
            assertFails(writer.append(LOG, encode("x")), FencedException.class);
            assertFails(writer.createPipeline(LOG, 2).append(encode("x")), FencedException.class);
            assertFails(writer.trim(LOG, 2), FencedException.class);
            assertFails(writer.delete(LOG), FencedException.class);
            assertFails(
                writer.putSnapshot(LOG, LogCursor.ofEntryNumber(1), encode("x")),
                FencedException.class);
          }
          assertEntries("a", "b");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fenceOutlivesItsLog(boolean expires) {
    updateProperty(expires ? LifecycleProperties.TTL_SECONDS : "key", "1");
    GemlogClient owner = fenceLog(LOG);
    if (!expires) {
      awaitResult(owner.delete(LOG));
    }
    runFor(ofSeconds(3));
    List<Integer> serverIds = cluster.getServers().stream().map(ClusterNode::getId).toList();
    awaitResult(cluster.getAdmin().eraseRemovedData(serverIds, ofSeconds(30)));
    powerOff(primary, backup1, backup2);
    recoverCluster();

    assertFails(client.append(LOG, encode("x")), FencedException.class);
    assertThat(awaitResult(client.list(""))).isEmpty();
    assertEntryNumber(owner.append(LOG, encode("b")), 2);
    assertFails(client.append(LOG, encode("x")), FencedException.class);
    assertThat(awaitResult(client.getState(LOG)).properties()).isEqualTo(WriterFence.toProperty(1));
  }

  @Test
  void fenceOfAnAbsentLogCreatesNothingAndEndsNoSubscription() {
    var subscriber = RecordingSubscriber.subscribe(client, "new", 1);
    runFor(ofSeconds(1));

    GemlogClient owner = fenceLog("new");

    assertThat(awaitResult(client.list("new"))).isEmpty();
    assertFails(client.append("new", encode("x")), FencedException.class);
    assertEntryNumber(owner.append("new", encode("a")), 1);
    waitUntil(() -> subscriber.entries.size() == 1);
  }

  @Test
  void concurrentFencesGetDistinctEpochsThroughAFailover() {
    var fences =
        IntStream.range(0, 8)
            .mapToObj(_ -> createCaller(cluster.getServerAddresses()).client().fence(LOG))
            .toList();
    waitUntil(() -> fences.stream().anyMatch(CompletableFuture::isDone));
    powerOff(primary);

    assertThat(fences.stream().map(this::awaitResult).sorted())
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
  }

  @Test
  void fencedProducerStillLearnsOfItsDuplicate() {
    awaitResult(appendInOrder(0));
    fenceLog(LOG);

    assertFails(appendInOrder(0), OrderConflictException.class);
    assertFails(appendInOrder(1), FencedException.class);
    assertFails(appendInOrder(3), FencedException.class);
  }

  @Test
  void clientCannotEditTheEpoch() {
    assertFails(submitProperty(WriterFence.KEY, "7"), RejectedException.class);
  }

  @Test
  void epochThatASalvageHasLostNeverWritesAgain() {
    fenceLog(LOG);
    runFor(ofSeconds(1));
    powerOff(backup2);
    waitForMembers(primary, backup1);
    awaitResult(client.fence(LOG));
    wipe(
        cluster.getServers().stream()
            .filter(server -> !server.equals(backup2))
            .toArray(ClusterNode[]::new));
    recoverAsAdvised();
    acceptLoss();
    client = createCaller(cluster.getServerAddresses()).client();

    awaitResult(client.delete(LOG));

    for (long epoch = 0; epoch <= 2; epoch++) {
      assertFails(client.withWriterEpoch(epoch).append(LOG, encode("x")), FencedException.class);
    }
    assertThat(awaitResult(client.fence(LOG))).isGreaterThan(2);
    assertThat(awaitResult(client.fence("lost"))).isGreaterThan(2);
  }

  @Test
  void readAfterAnAcceptedLossHasTheEpochThatWritesNeed() {
    awaitResult(fenceLog(LOG).delete(LOG));
    runFor(ofSeconds(1));
    powerOff(backup2);
    waitForMembers(primary, backup1);
    awaitResult(client.append("lost", encode("a")));
    wipe(listOtherServers(backup2).toArray(ClusterNode[]::new));
    recoverAsAdvised();
    acceptLoss();
    client = createCaller(cluster.getServerAddresses()).client();

    long epoch = awaitResult(client.getState(LOG)).getWriterEpoch();

    assertThat(epoch).isGreaterThan(1);
    awaitResult(client.withWriterEpoch(epoch).append(LOG, encode("x")));
  }

  @Test
  void logAtItsLimitOfPropertiesCanBeFenced() {
    for (int index = 0; index < 18; index++) {
      updateProperty("filler" + index, "x".repeat(250_000));
    }
    updateProperty("last", "x".repeat(100_000));
    int usedBytes = awaitResult(client.getState(LOG)).properties().estimateBytes();
    updateProperty("last", "x".repeat(100_000 + Limits.MAX_LOG_PROPERTIES_BYTES - usedBytes));
    assertFails(submitProperty("k", "v"), RejectedException.class);

    awaitResult(client.fence(LOG));

    assertFails(client.append(LOG, encode("x")), FencedException.class);
  }

  private GemlogClient fenceLog(String log) {
    return client.withWriterEpoch(awaitResult(client.fence(log)));
  }

  private CompletableFuture<?> appendInOrder(long sequence) {
    var order = new AppendOrder(Producer.of(null, "writer", 0, sequence), null);
    return client.appendInOrder(
        LOG, order, WriteCondition.NONE, List.of(encode("b")), LogProperties.EMPTY);
  }
}
