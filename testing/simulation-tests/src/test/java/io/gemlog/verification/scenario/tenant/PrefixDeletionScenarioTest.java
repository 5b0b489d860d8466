package io.gemlog.verification.scenario.tenant;

import static io.gemlog.client.RejectedException.Reason.PREFIX_DELETING;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.TenantMessage.UsageReport;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The servers delete every log under a prefix and no other, whatever fails meanwhile. */
final class PrefixDeletionScenarioTest extends TenantScenario {
  @Test
  void deletesFencedLogsAndSnapshotsAndKeepsEntryNumbers() {
    createLogs(PREFIX, 2_000);
    createLogs("acme2/", 20);
    awaitResult(client.putNamedSnapshot(PREFIX + 0, "v", LogCursor.ofEntryNumber(1), encode("x")));
    awaitResult(client.fence(PREFIX + 1));
    assertThat(awaitResult(tenants.getUsage(PREFIX)).logCount()).isEqualTo(2_000);

    awaitResult(deletePrefix());

    assertThat(awaitResult(client.list("acme"))).hasSize(20).allMatch(n -> n.startsWith("acme2"));
    assertThat(awaitResult(tenants.getUsage(PREFIX)).bytes()).isZero();
    assertThat(awaitResult(client.append(PREFIX + 0, encode("a"))).lastEntryNumber()).isEqualTo(2);
    assertThat(awaitResult(client.listSnapshots(PREFIX + 0))).isEmpty();
  }

  @Test
  void logsWithManyVersionsAreDeletedInSteps() {
    int versionCount = 1_000;
    List<String> logs =
        IntStream.range(0, 1_000)
            .mapToObj(index -> PREFIX + index)
            .filter(log -> cluster.getMonitor().getShardOf(log).shard() == 0)
            .limit(3)
            .toList();
    for (String log : logs) {
      LogCursor end = awaitResult(client.append(log, encode("a"))).cursor();
      IntStream.range(0, versionCount)
          .mapToObj(index -> client.putNamedSnapshot(log, "v" + index, end, encode("a")))
          .toList()
          .forEach(this::awaitResult);
    }
    var deletes =
        messages
            .select(Replicate.class)
            .where(sent -> sent.record().slotChanges().size() == versionCount);

    CompletableFuture<Void> deletion = deletePrefix();
    waitUntil(deletes::wasSent);

    assertThat(deletes.getSent()).as("one record to each backup").hasSizeLessThanOrEqualTo(2);
    awaitResult(deletion);
    assertThat(awaitResult(client.list(PREFIX))).isEmpty();
  }

  @Test
  void noLogIsCreatedUntilEveryShardHasFinished() {
    createLogs(PREFIX, 100);
    var reports = messages.select(UsageReport.class).drop();
    CompletableFuture<Void> deletion = deletePrefix();
    assertPending(deletion);

    for (int index = 0; index < 40; index++) {
      assertThat(tryAppend(PREFIX + index)).contains(PREFIX_DELETING);
    }
    assertThat(tryAppend("acme2/0")).isEmpty();
    assertThatThrownBy(() -> awaitResult(tenants.deletePrefix(PREFIX, ofSeconds(1))))
        .hasMessageContaining("the servers continue to delete the prefix");

    reports.stopDropping();
    cluster.getServers().forEach(this::resetControllerConnections);
    awaitResult(deletion);
    createLogs(PREFIX, 40);
  }

  @Test
  void deletesALogWhoseCreationWasUncommittedAtTheStart() {
    createLogs("other/", 100);
    var acknowledgments = messages.select(Acknowledge.class).drop();
    var creation = startAppend(PREFIX + 0);
    CompletableFuture<Void> deletion = deletePrefix();
    runFor(ofMillis(200));
    assertThat(creation).isNotDone();

    acknowledgments.stopDropping();
    createLogs("other/", 100);
    awaitResult(deletion);

    assertThat(awaitResult(creation)).isEmpty();
    assertThat(awaitResult(client.list(PREFIX))).isEmpty();
  }

  @Test
  void deletesAnUnfinishedFork() {
    for (int index = 0; index < 3; index++) {
      awaitResult(client.append("template", new byte[1 << 20]));
    }
    var laterPages =
        messages
            .select(Write.class)
            .where(
                write ->
                    write.operation() instanceof WriteOperation.Fork page
                        && page.firstEntryNumber() > 1)
            .drop();
    var _ = createCaller(cluster.getServerAddresses()).client().fork("template", PREFIX + 0);
    waitUntil(laterPages::wasSent);
    assertThat(awaitResult(tenants.getUsage(PREFIX)).bytes()).isGreaterThan(1 << 20);

    awaitResult(deletePrefix());

    assertThat(awaitResult(tenants.getUsage(PREFIX)).bytes()).isZero();
  }

  @Test
  void finishesThroughSplits() {
    createLogs(PREFIX, 20_000);
    createLogs("acme2/", 100);
    CompletableFuture<Void> deletion = deletePrefix();

    awaitResult(splitShard(0));
    assertThat(deletion).isNotDone();
    awaitResult(splitShard(1));
    awaitResult(deletion);

    assertThat(awaitResult(client.list("acme"))).hasSize(100);
    createLogs(PREFIX, 100);
  }

  @Test
  void finishesWithoutItsCallerThroughFailoversAndARestart() {
    createLogs(PREFIX, 4_000);
    ClusterNode leader = findController(ControllerRole.LEADER);
    awaitResult(tenants.startDeletion(PREFIX, null));
    runFor(ofMillis(20));
    crash(findPrimary(PREFIX + 0), leader);
    runFor(ofMillis(20));
    powerOff(cluster.getNodes().toArray(ClusterNode[]::new));
    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    assertThat(awaitResult(tenants.getStatus(PREFIX)).deletionId()).isNotNull();

    waitUntil(() -> awaitResult(tenants.getStatus(PREFIX)).deletionId() == null);

    assertThat(awaitResult(client.list(PREFIX))).isEmpty();
  }

  @Test
  void delayedRequestDeletesNoLaterLog() {
    long viewIndex = awaitResult(tenants.getStatus(PREFIX)).viewIndex();
    awaitResult(deletePrefix());
    createLogs(PREFIX, 3);

    assertThat(awaitResult(tenants.startDeletion(PREFIX, viewIndex)).applied()).isFalse();
    runFor(ofSeconds(1));
    assertThat(awaitResult(client.list(PREFIX))).hasSize(3);
  }

  @Test
  void emptyPrefixIsRefused() {
    assertThatThrownBy(() -> awaitResult(tenants.deletePrefix("", ofSeconds(5))))
        .hasMessageContaining("would delete every log");
  }

  private CompletableFuture<Void> deletePrefix() {
    return tenants.deletePrefix(PREFIX, ofMinutes(1));
  }
}
