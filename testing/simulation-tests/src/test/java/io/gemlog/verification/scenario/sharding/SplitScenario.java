package io.gemlog.verification.scenario.sharding;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingSubscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One initial shard, with a subscribed log in each quarter of its range. */
class SplitScenario extends ClusterScenario {
  static final List<String> LOGS =
      IntStream.range(0, 4)
          .mapToObj(
              quarter ->
                  Stream.iterate(0, index -> index + 1)
                      .map(index -> "doc/" + index)
                      .filter(log -> LogName.of(log).getRangeIndex(4) == quarter)
                      .findFirst()
                      .orElseThrow())
          .toList();

  final Caller caller = createCaller(cluster.getServerAddresses());
  final GemlogClient client = caller.client();

  private final List<RecordingSubscriber> subscribers =
      LOGS.stream().map(log -> RecordingSubscriber.subscribe(client, log, 1)).toList();
  private final List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
  private int roundCount;

  SplitScenario(int serverCount) {
    super(serverCount, /* shardCount= */ 1, Settings.DEFAULTS, Settings.DEFAULTS);
    appendRounds(1);
  }

  final ShardMap getShardMap() {
    return cluster.getMonitor().getView().getShardMap();
  }

  /** Returns the members of the shard of {@code log}, primary first. */
  final List<ClusterNode> getMembers(String log) {
    return cluster.getMonitor().getShardOf(log).members().stream()
        .map(member -> cluster.getServer(member.serverId()))
        .toList();
  }

  final CompletableFuture<String> beginSplit(int shard) {
    return cluster.getAdmin().split(shard, /* refusesOldClients= */ true);
  }

  /** Starts an append to each log. Every second one is conditional on the previous, pending one. */
  final List<CompletableFuture<Acknowledgment>> beginRound() {
    int lastEntryNumber = roundCount++;
    List<CompletableFuture<Acknowledgment>> round = new ArrayList<>();
    for (int index = 0; index < LOGS.size(); index++) {
      String log = LOGS.get(index);
      byte[] data = encode(log + "#" + roundCount);
      round.add(
          index % 2 == 0 ? client.append(log, data) : client.appendIf(log, lastEntryNumber, data));
    }
    appends.addAll(round);
    return round;
  }

  /** Starts a round each millisecond, without waiting for any. */
  final void beginRounds(int count) {
    for (int index = 0; index < count; index++) {
      beginRound();
      runFor(ofMillis(1));
    }
  }

  final void appendRounds(int count) {
    beginRounds(count);
    appends.forEach(this::awaitResult);
  }

  /** Checks that each append took effect once and in order, for readers and subscribers. */
  final void assertEveryRound() {
    for (int index = 0; index < appends.size(); index++) {
      assertThat(awaitResult(appends.get(index)).lastEntryNumber())
          .isEqualTo(index / LOGS.size() + 1);
    }
    for (int index = 0; index < LOGS.size(); index++) {
      String log = LOGS.get(index);
      List<String> expected =
          IntStream.rangeClosed(1, roundCount).mapToObj(round -> log + "#" + round).toList();
      RecordingSubscriber subscriber = subscribers.get(index);
      waitUntil(() -> subscriber.entries.size() >= roundCount || subscriber.completion.isDone());
      assertThat(decode(subscriber.entries)).isEqualTo(expected);
      assertThat(decode(awaitResult(client.read(log, 1, Integer.MAX_VALUE)).entries()))
          .isEqualTo(expected);
    }
    assertThat(awaitResult(client.list("doc/"))).containsExactlyInAnyOrderElementsOf(LOGS);
  }

  /** Leaves {@code survivor} as the only running server, and checks what it holds. */
  final void assertEveryRoundOn(ClusterNode survivor) {
    cluster.getServers().stream().filter(server -> !server.equals(survivor)).forEach(this::crash);
    runFor(ofSeconds(3));
    assertEveryRound();
  }
}
