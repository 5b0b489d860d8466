package io.gemlog.client;

import static io.gemlog.client.ScriptedCluster.createTexts;
import static io.gemlog.client.ScriptedCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All durations here are simulated. */
class FailoverTest {
  private static final byte[] DATA = encodeText("data");

  static LongStream getSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void resumesSoonAfterTheViewChanges(long seed) {
    ScriptedCluster cluster = new ScriptedCluster(seed);
    GemlogClient client = cluster.createConnectedClient();
    var subscriber = RecordingSubscriber.subscribe(client, "idle", 1);
    cluster.runForMillis(10);
    if (seed % 2 == 0) {
      cluster.machines.getFirst().crash();
    } else {
      cluster.machines.getFirst().getProcess().pause();
    }
    var append = client.append("log", DATA);
    cluster.runForMillis(100);
    cluster.changePrimary(1);
    cluster.appendEntries("idle", List.of("news"));
    cluster.runForMillis(3);
    assertThat(append).isCompletedWithValue(new Acknowledgment(1, 1, 3));
    assertThat(subscriber.texts).containsExactly("news");
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void appliesAPipelineOnceAndInOrderThroughFaults(long seed) {
    assertThat(runFaultyPipeline(seed)).as("trace hash").isEqualTo(runFaultyPipeline(seed));
  }

  private static long runFaultyPipeline(long seed) {
    ScriptedCluster cluster = new ScriptedCluster(seed);
    RandomGenerator random = cluster.simulation.getRandom();
    GemlogClient client = cluster.createClient();
    AppendPipeline pipeline = client.createPipeline("conditional", 0);
    var subscriber = RecordingSubscriber.subscribe(client, "plain", Long.MAX_VALUE);
    List<String> texts = createTexts(500);
    List<CompletableFuture<Acknowledgment>> futures = new ArrayList<>();
    for (String text : texts) {
      futures.add(client.append("plain", encodeText(text)));
      futures.add(pipeline.append(encodeText(text)));
      cluster.simulation.runFor(Duration.ofNanos(random.nextInt(200_000)));
      int serverId = random.nextInt(3);
      switch (random.nextInt(50)) {
        case 0 -> cluster.changePrimary(serverId);
        case 1 ->
            cluster
                .simulation
                .getNetwork()
                .resetConnections(cluster.clientMachine, cluster.machines.get(serverId));
        default -> {}
      }
    }
    for (int index = 0; index < futures.size(); index++) {
      assertThat(cluster.awaitResult(futures.get(index)).lastEntryNumber())
          .isEqualTo(index / 2 + 1);
    }
    cluster.appendEntries("other", List.of("makes every server deliver"));
    cluster.runForMillis(1000);
    assertThat(cluster.store.getTexts("plain")).isEqualTo(texts);
    assertThat(cluster.store.getTexts("conditional")).isEqualTo(texts);
    assertThat(subscriber.texts).isEqualTo(texts);
    return cluster.simulation.getTraceHash();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void findsTheOnlyServerWithANewView(long seed) {
    ScriptedCluster cluster = new ScriptedCluster(seed);
    GemlogClient client = cluster.createConnectedClient();
    cluster.servers.getFirst().script =
        (message, normal) -> message instanceof Write ? null : normal.get();
    int informedId = cluster.servers.get(1).isFollowed() ? 2 : 1;
    cluster.changePrimary(informedId, List.of(informedId));
    assertThat(cluster.awaitResult(client.append("log", DATA)).lastEntryNumber()).isEqualTo(1);
  }

  @Test
  void restampsAnExpiredWriteOnceTheFormerPrimaryHasRefusedIt() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    GemlogClient client = cluster.createConnectedClient();
    long horizonMillis = 5_000_000;
    cluster.servers.get(1).script =
        (message, normal) ->
            message instanceof Write write && write.createdMillis() < horizonMillis
                ? new Refusal(write.requestId(), RefusalCode.EXPIRED, horizonMillis, "expired")
                : normal.get();
    cluster.servers.getFirst().script =
        (message, normal) ->
            message instanceof Write write
                ? new Refusal(write.requestId(), RefusalCode.NOT_PRIMARY, 0, "handed off")
                : normal.get();
    cluster.machines.getFirst().getProcess().pause();
    var append = client.append("log", DATA);
    cluster.runForMillis(1);
    cluster.changePrimary(1);
    cluster.runForMillis(100);
    assertThat(
            cluster.servers.get(1).getReceived(Write.class).stream()
                .map(Write::createdMillis)
                .distinct())
        .hasSize(1);
    cluster.machines.getFirst().getProcess().resume();
    assertThat(cluster.awaitResult(append).lastEntryNumber()).isEqualTo(1);
  }

  @Test
  void reportsUnknownOnlyForAWriteThatWasSent() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    GemlogClient client = cluster.createConnectedClient();
    cluster.machines.getFirst().getProcess().pause();
    cluster.awaitFailure(client.append("log", DATA), OutcomeUnknownException.class);
    assertThat(cluster.awaitFailure(client.append("log", DATA), RejectedException.class))
        .hasMessageContaining("server0:7400 failed: no answer");
    cluster.machines.getFirst().getProcess().resume();
    assertThat(cluster.awaitResult(client.append("log", DATA)).lastEntryNumber()).isBetween(1L, 2L);
  }

  @Test
  void failsASuccessorWhosePredecessorTimedOutBeforeTheFirstView() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    cluster.machines.forEach(machine -> machine.getProcess().pause());
    GemlogClient client = cluster.createClient();
    AppendPipeline pipeline = client.withTimeout(Duration.ofSeconds(2)).createPipeline("log", 0);
    var first = pipeline.append(DATA);
    cluster.simulation.runFor(Duration.ofMillis(1900));
    var second = pipeline.append(DATA);
    cluster.awaitFailure(first, RejectedException.class);
    cluster.appendEntries("log", List.of("another client's"));
    cluster.machines.forEach(machine -> machine.getProcess().resume());
    cluster.awaitFailure(second, ConflictException.class);
  }

  @Test
  void waitsForAClusterWithoutShards() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    for (ScriptedServer server : cluster.servers) {
      server.script =
          (message, normal) ->
              message instanceof FetchView
                  ? new ViewUpdate(new ClusterView().getDeltaAfter(0))
                  : message instanceof Ping ? new Pong(0) : normal.get();
    }
    GemlogClient client = cluster.createClient();
    assertThat(cluster.awaitFailure(client.append("log", DATA), RejectedException.class))
        .hasMessageContaining("knows no shards yet");
    cluster.servers.getLast().script = ScriptedServer.NORMAL;
    assertThat(cluster.awaitResult(client.append("log", DATA)).lastEntryNumber()).isEqualTo(1);
  }

  @Test
  void failsClearlyIfTheServersAreIncompatible() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    GemlogClient other = cluster.createClient(builder -> builder.clusterId("other"));
    assertThat(cluster.awaitFailure(other.getState("log"), RejectedException.class))
        .hasMessageContaining("clusterId=test does not match clusterId=other");

    cluster.servers.forEach(server -> server.script = (_, _) -> new Goodbye("token is unknown"));
    var failure =
        cluster.awaitFailure(cluster.createClient().append("log", DATA), RejectedException.class);
    assertThat(failure.getReason()).isEqualTo(Reason.INCOMPATIBLE);
    assertThat(failure).hasMessageContaining("token is unknown");
  }

  @Test
  void waitsForTheOtherBootstrapServersIfOnlyOneRefuses() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    cluster.servers.getLast().script = (_, _) -> new Goodbye("the certificate has expired");
    cluster.machines.subList(0, 2).forEach(machine -> machine.getProcess().pause());
    var append =
        cluster
            .createClient(builder -> builder.timeout(Duration.ofSeconds(30)))
            .append("log", DATA);
    cluster.runForMillis(5_000);

    cluster.machines.subList(0, 2).forEach(machine -> machine.getProcess().resume());

    assertThat(cluster.awaitResult(append).lastEntryNumber()).isEqualTo(1);
  }

  @Test
  void repeatsTheOldestWritesOfAllShardsFirst() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    GemlogClient client = cluster.createConnectedClient();
    cluster.machines.getFirst().getProcess().pause();
    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    for (int index = 0; index < 4_000; index++) {
      appends.add(client.append("log/" + index % 10, DATA));
    }
    cluster.runForMillis(100);
    cluster.changePrimary(1);
    appends.forEach(cluster::awaitResult);
    List<Write> writes = cluster.servers.get(1).getReceived(Write.class);
    long firstId = writes.getFirst().requestId();
    assertThat(writes).hasSameSizeAs(appends);
    for (int index = 0; index < writes.size(); index++) {
      assertThat(writes.get(index).requestId() - firstId).isBetween(index - 200L, index + 200L);
    }
  }

  @Test
  void keepsWritesUntilAFullSocketDrains() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    GemlogClient client = cluster.createConnectedClient();
    cluster.machines.getFirst().getProcess().pause();
    var large = client.append("log", new byte[600 << 10]);
    cluster.runForMillis(10);
    var unsent = client.withTimeout(Duration.ofMillis(50)).append("other", DATA);
    var waiting = client.append("log", DATA);
    assertThat(cluster.awaitFailure(unsent, RejectedException.class).getReason())
        .isEqualTo(Reason.TIMEOUT);
    cluster.machines.getFirst().getProcess().resume();
    cluster.runForMillis(20);
    assertThat(large).isCompletedWithValue(new Acknowledgment(1, 1, 3));
    assertThat(waiting).isCompletedWithValue(new Acknowledgment(2, 2, 3));
  }

  @Test
  void readsThatKeepTheSocketFullDoNotStarveWrites() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    GemlogClient client = cluster.createConnectedClient();
    cluster.machines.getFirst().getProcess().pause();
    var _ = client.append("log", new byte[600 << 10]);
    cluster.runForMillis(10);
    var append = client.append("other", DATA);
    var read = client.getLastEntryNumber("other");
    cluster.runForMillis(10);
    cluster.machines.getFirst().getProcess().resume();
    assertThat(cluster.awaitResult(read)).isEqualTo(1);
    assertThat(append).isCompleted();
  }

  @Test
  void anIdleClientPingsOnlyTwoServers() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    cluster.createConnectedClient();
    cluster.servers.forEach(server -> server.received.clear());
    cluster.runForMillis(10_000);
    assertThat(cluster.servers).filteredOn(ScriptedServer::isFollowed).hasSize(2);
    assertThat(cluster.servers.stream().mapToInt(server -> server.received.size()).sum())
        .isBetween(2, 4);
  }
}
