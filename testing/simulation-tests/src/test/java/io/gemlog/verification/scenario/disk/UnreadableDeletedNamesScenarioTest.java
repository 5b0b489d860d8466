package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A server's reads fail for a few seconds, after a deleted name has left its memory. */
final class UnreadableDeletedNamesScenarioTest extends ShardScenario {
  private static final String DELETED_LOG = "deleted";

  /** More names than a server caches states of. */
  private static final List<String> MANY_LOGS =
      IntStream.range(0, 3_000).mapToObj(index -> "many/" + index).toList();

  private final String feedCursor;

  UnreadableDeletedNamesScenarioTest() {
    super(/* serverCount= */ 3, SERVER_SETTINGS.with(StorageSettings.DELETED_NAMES_SIZE, "0B"));
    feedCursor =
        awaitResult(
                client.readChanges(FeedRequest.ofPrefix(DELETED_LOG).withCursor(FeedRequest.NOW)))
            .cursor();
    awaitResult(client.append(DELETED_LOG, encode("a")));
    awaitResult(client.delete(DELETED_LOG));
    append("b");
    runFor(ofSeconds(30));
  }

  @Test
  void anotherServerAnswersARead() {
    assertThat(runDuringReadErrors(primary, () -> client.getLastEntryNumber(DELETED_LOG))).isOne();
  }

  @Test
  void anotherServerAnswersTheChangeFeed() {
    FeedRequest request = FeedRequest.ofPrefix(DELETED_LOG).withCursor(feedCursor);

    assertThat(runDuringReadErrors(primary, () -> client.readChanges(request)).changes())
        .hasSize(1);
  }

  @Test
  void primaryContinuesTheNumbers() {
    assertThat(runDuringReadErrors(primary, this::recreateLog)).isEqualTo(2);
  }

  @Test
  void backupContinuesTheNumbers() {
    assertThat(runDuringReadErrors(backup1, this::recreateLog)).isEqualTo(2);

    forEachSoleMember(
        () -> assertThat(awaitResult(client.getLastEntryNumber(DELETED_LOG))).isEqualTo(2));
  }

  @Test
  void learnerCatchesUpAfterReadErrors() {
    removeBackup2();
    awaitResult(recreateLog());
    restart(backup2);
    SimulatedProcess process = backup2.getMachine().getProcess();
    waitUntil(() -> backup2.getMachine().findNode() != null);

    backup2.getDisk().setAllReadsFailing(true);
    runFor(ofSeconds(5));
    backup2.getDisk().setAllReadsFailing(false);

    assertThat(process.getFailure()).isNull();
    waitForMembers(primary, backup1, backup2);
    forEachSoleMember(
        () -> assertThat(awaitResult(client.getLastEntryNumber(DELETED_LOG))).isEqualTo(2));
  }

  @Test
  void timerOfADeletedLogNeedsNoRead() {
    var longTtl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1000"));
    awaitResult(client.appendBatchIf("keeps-ticks", WriteCondition.NONE, List.of(), longTtl));
    updateProperty(LifecycleProperties.TTL_SECONDS, "30");
    awaitResult(client.delete(LOG));
    runFor(ofSeconds(28));

    runDuringReadErrors(primary, () -> CompletableFuture.completedFuture(true));
  }

  @Test
  void anotherServerStoresAVersionInADeletedSlot() {
    LogCursor at = LogCursor.ofEntryNumber(1);
    awaitResult(client.putNamedSnapshot(LOG, "old", at, encode("a")));
    awaitResult(client.discardSnapshotIf(LOG, WriteCondition.NONE, SnapshotId.ofName("old")));
    runFor(ofSeconds(30));

    runDuringReadErrors(primary, () -> client.putNamedSnapshot(LOG, "new", at, encode("b")));

    assertThat(awaitResult(client.listSnapshots(LOG))).hasSize(1);
  }

  @Test
  void diagnosisOfADeletedLogStopsNoServer() {
    SimulatedProcess process = primary.getMachine().getProcess();
    primary.getDisk().setAllReadsFailing(true);

    awaitResult(cluster.getAdmin().diagnoseLog(LogName.of(DELETED_LOG)).handle((_, _) -> true));

    assertThat(process.getFailure()).isNull();
  }

  @Test
  void admittedReadsOutlastTheCache() {
    assertThat(runAfterAdmission(client::getLastEntryNumber)).containsOnly(1L);
  }

  @Test
  void admittedWritesOutlastTheCache() {
    assertThat(runAfterAdmission(log -> client.append(log, encode("b"))))
        .allMatch(result -> result.lastEntryNumber() == 2);
  }

  @Test
  void admittedSubscriptionsOutlastTheCache() {
    List<RecordingSubscriber> subscribers =
        runAfterAdmission(
            log ->
                CompletableFuture.completedFuture(RecordingSubscriber.subscribe(client, log, 2)));

    runForManyLogs(log -> client.append(log, encode("b")));

    waitUntil(() -> subscribers.stream().allMatch(subscriber -> subscriber.entries.size() == 1));
  }

  /** The primary admits all requests while it waits for a paused backup. Then its reads fail. */
  private <T> List<T> runAfterAdmission(Function<String, CompletableFuture<T>> request) {
    runForManyLogs(log -> client.append(log, encode("a")));
    runForManyLogs(client::delete);
    runFor(ofSeconds(30));
    backup1.getMachine().getProcess().pause();
    List<CompletableFuture<T>> results = MANY_LOGS.stream().map(request).toList();
    runFor(ofMillis(80));

    runDuringReadErrors(
        primary,
        () -> {
          backup1.getMachine().getProcess().resume();
          return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
        });
    return results.stream().map(CompletableFuture::join).toList();
  }

  private void runForManyLogs(Function<String, CompletableFuture<?>> request) {
    MANY_LOGS.stream().map(request).toList().forEach(this::awaitResult);
  }

  private CompletableFuture<Long> recreateLog() {
    return client.append(DELETED_LOG, encode("b")).thenApply(result -> result.lastEntryNumber());
  }

  private <T> T runDuringReadErrors(ClusterNode server, Supplier<CompletableFuture<T>> request) {
    SimulatedProcess process = server.getMachine().getProcess();
    server.getDisk().setAllReadsFailing(true);
    CompletableFuture<T> result = request.get();
    runFor(ofSeconds(3));
    assertThat(result).isCompleted();
    server.getDisk().setAllReadsFailing(false);

    assertThat(process.getFailure()).isNull();
    return awaitResult(result);
  }
}
