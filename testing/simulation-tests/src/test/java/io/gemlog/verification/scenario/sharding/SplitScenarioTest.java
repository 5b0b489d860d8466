package io.gemlog.verification.scenario.sharding;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.RecordingPresence;
import io.gemlog.verification.scenario.RecordingSubscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

/** What crosses a split of a shard on three servers. */
final class SplitScenarioTest extends SplitScenario {
  private final ClusterNode primary = getMembers(LOGS.getFirst()).getFirst();
  private final ClusterNode backup = getMembers(LOGS.getFirst()).getLast();

  SplitScenarioTest() {
    super(/* serverCount= */ 3);
  }

  private void splitIntoQuarters() {
    List.of(0, 1, 0).forEach(shard -> awaitResult(beginSplit(shard)));
  }

  @Test
  void aWriteWaitsOnlyAFewRoundTripsAndNothingIsTransferred() {
    var pages = messages.select(ChangesResult.class);
    List<Long> waitsNanos = new ArrayList<>();
    CompletableFuture<String> split = beginSplit(0);
    for (int round = 0; round < 50; round++) {
      long startNanos = simulation.getNowNanos();
      for (CompletableFuture<Acknowledgment> append : beginRound()) {
        append.thenRun(() -> waitsNanos.add(simulation.getNowNanos() - startNanos));
      }
      runFor(ofMillis(1));
    }

    assertThat(split).isCompleted();
    assertEveryRound();
    assertThat(waitsNanos).allMatch(nanos -> nanos < ofMillis(10).toNanos());
    assertThat(pages.wasSent()).isFalse();
  }

  @Test
  void anIdleChangeFeedReportsAChangeOfEitherHalf() {
    List<String> changedLogs = new ArrayList<>();
    client
        .subscribeToChanges(FeedRequest.ofPrefix("doc/").withCursor(FeedRequest.NOW))
        .subscribe(
            new Flow.Subscriber<>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(FeedPage page) {
                page.changes().forEach(change -> changedLogs.add(change.log()));
              }

              @Override
              public void onError(Throwable failure) {
                changedLogs.add(failure.toString());
              }

              @Override
              public void onComplete() {}
            });
    runFor(ofSeconds(1));
    awaitResult(beginSplit(0));
    runFor(ofSeconds(1));

    for (String log : List.of(LOGS.getLast(), LOGS.getFirst())) {
      awaitResult(client.append(log, encode("entry")));
      runFor(ofSeconds(1));
      assertThat(changedLogs).containsExactly(log);
      changedLogs.clear();
    }
  }

  @Test
  void aCursorAndPresenceFromBeforeTheSplitStayValid() {
    String log = LOGS.getLast();
    Acknowledgment earlier = awaitResult(beginRound().getLast());
    RecordingPresence watcher = new RecordingPresence(client, log);
    RecordingPresence editor =
        new RecordingPresence(createCaller(cluster.getServerAddresses()).client(), log)
            .setValue("before");
    waitUntil(() -> watcher.getValues().contains("before"));

    splitIntoQuarters();
    appendRounds(1);
    editor.setValue("after");

    waitUntil(() -> List.copyOf(watcher.getValues()).equals(List.of("after")));
    RecordingSubscriber subscriber = new RecordingSubscriber();
    client.subscribeAfter(log, earlier.cursor()).subscribe(subscriber);
    waitUntil(() -> !subscriber.entries.isEmpty() || subscriber.completion.isDone());
    assertThat(decode(subscriber.entries)).containsExactly(log + "#3");
  }

  @Test
  void aClientThatLearnsOfTheSplitLateKeepsItsOrder() {
    var updates =
        messages
            .select(ViewUpdate.class)
            .toMachine(caller.machine())
            .where(update -> update.delta().shardCount() > 1)
            .drop();
    splitIntoQuarters();
    List<CompletableFuture<Acknowledgment>> round = beginRound();
    beginRounds(5);
    assertPending(round.toArray(CompletableFuture[]::new));

    updates.stopDropping();
    cluster
        .getServers()
        .forEach(server -> network.resetConnections(server.getMachine(), caller.machine()));

    assertEveryRound();
  }

  @Test
  void aClientThatLearnsOfTheSplitBeforeThePrimaryKeepsItsOrder() {
    var updates =
        messages
            .select(ViewUpdate.class)
            .to(primary)
            .where(update -> update.delta().shardCount() > 1)
            .drop();
    beginSplit(0);
    beginRounds(100);

    updates.stopDropping();
    resetControllerConnections(primary);

    assertEveryRound();
  }

  @Test
  void aDiskThatHasMissedSeveralSplitsCatchesUpFromItsOwnRecords() {
    runFor(ofSeconds(1));
    Snapshot oldDisk = backup.getDisk().takeSnapshot();
    splitIntoQuarters();
    appendRounds(3);
    powerOff(backup);
    backup.getDisk().restoreSnapshot(oldDisk);
    var fetches = messages.select(FetchChanges.class);

    recoverCluster();

    assertThat(fetches.getSent())
        .hasSizeGreaterThanOrEqualTo(4)
        .allMatch(fetch -> fetch.range().afterSequence() > 0);
    assertEveryRoundOn(backup);
  }

  @Test
  void aDegradedShardIsSplitOnlyOnceItIsAtFullStrength() {
    crash(backup);
    appendRounds(1);
    CompletableFuture<String> split = beginSplit(0);
    assertPending(split);

    recoverCluster();

    awaitResult(split);
    assertEveryRoundOn(backup);
  }

  @Test
  void aForcedRecoveryKeepsASplitThatOnlyTheServersKnow() {
    splitIntoQuarters();
    appendRounds(1);
    powerOff(cluster.getServers().toArray(ClusterNode[]::new));
    wipe(cluster.getControllers().toArray(ClusterNode[]::new));
    restart(cluster.getNodes().toArray(ClusterNode[]::new));

    awaitResult(cluster.getAdmin().forceRecovery());
    recoverCluster();
    awaitResult(beginSplit(2));

    appendRounds(1);
    assertEveryRound();
  }

  @Test
  void anOldClientPostponesSplitsUntilAnOperatorHasItRefused() {
    SimulatedMachine machine = simulation.addMachine("old-client");
    machine.setMaxProtocolVersion(2);
    SimulatedProcess process = machine.startProcess();
    GemlogClient oldClient =
        GemlogClient.builder(cluster.getServerAddresses()).build(process, process.getNetwork());
    var updates = messages.select(ViewUpdate.class).toMachine(machine);
    awaitResult(oldClient.append("old", encode("a")));
    runFor(ofSeconds(2));

    assertThatThrownBy(
            () -> awaitResult(cluster.getAdmin().split(0, /* refusesOldClients= */ false)))
        .hasMessageContaining("Java clients of release 0.2.0");
    awaitResult(beginSplit(0));
    runFor(ofSeconds(1));

    assertThatThrownBy(() -> awaitResult(oldClient.append("old", encode("b"))))
        .hasCauseInstanceOf(RejectedException.class)
        .hasMessageContaining("upgrade the client");
    assertThat(updates.getSent()).isNotEmpty().allMatch(update -> update.delta().shardCount() == 1);
  }
}
