package io.gemlog.verification.scenario.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.ConflictException;
import io.gemlog.client.DeletedException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.Snapshot;
import io.gemlog.client.SnapshotConflictException;
import io.gemlog.client.SnapshotConflictException.Reason;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.simulation.FileSearch;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots are as durable as their log, and end with it. The log starts with one entry. */
final class SnapshotScenarioTest extends DiskExchangeScenario {
  private static final String SECRET = "the secret content of a snapshot";

  @Test
  void everyReplicaServesThemAfterACatchUp() {
    putSnapshot(1, "first");
    powerOff(backup2);
    putVersion("draft", 1, "version");
    putSnapshot(append("b").lastEntryNumber(), "second");

    forEachSoleMember(
        () -> {
          assertThat(readSnapshot(SnapshotId.LATEST)).isEqualTo("2=second");
          assertThat(readSnapshot(SnapshotId.ofName("draft"))).isEqualTo("1=version");
          assertThat(listIds()).containsExactly(new SnapshotId("draft", 1), new SnapshotId("", 2));
          assertThat(awaitResult(client.list(""))).containsExactly(LOG);
          assertEntries("a", "b");
        });
  }

  @Test
  void conflictNamesItsReasonAndARepetitionSucceeds() {
    append("b");
    putSnapshot(2, "latest");
    putVersion("draft", 1, "version");

    putSnapshot(2, "latest");
    putVersion("draft", 1, "version");
    assertConflict(client.putSnapshot(LOG, at(1), encode("lower")), Reason.SUPERSEDED);
    assertConflict(client.putSnapshot(LOG, at(2), encode("other")), Reason.SUPERSEDED);
    assertConflict(client.putSnapshot(LOG, at(3), encode("early")), Reason.BEYOND_END);
    assertConflict(client.putSnapshot("absent", at(0), encode("none")), Reason.LOG_ABSENT);
    assertConflict(client.putNamedSnapshot(LOG, "draft", at(2), encode("x")), Reason.NAME_TAKEN);
    assertFails(client.discardSnapshot(LOG, SnapshotId.ofName("other")), ConflictException.class);

    assertThat(readSnapshot(SnapshotId.LATEST)).isEqualTo("2=latest");
    assertThat(readSnapshot(SnapshotId.ofName("draft"))).isEqualTo("1=version");
  }

  @Test
  void closedLogTakesASnapshot() {
    updateProperty(LifecycleProperties.CLOSED, "true");

    putSnapshot(1, "final");

    assertThat(readSnapshot(SnapshotId.LATEST)).isEqualTo("1=final");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unconfirmedSnapshotKeepsOneThatMayReplaceHistory(boolean trimmed) {
    if (trimmed) {
      putSnapshot(1, "base");
      awaitResult(client.trim(LOG, 2));
    } else {
      awaitResult(client.putConfirmedSnapshot(LOG, at(1), encode("base")));
    }

    putSnapshot(append("b").lastEntryNumber(), "second");
    putSnapshot(append("c").lastEntryNumber(), "third");

    assertThat(listIds()).extracting(SnapshotId::entryNumber).containsExactly(1L, 3L);
    assertThat(readSnapshot(new SnapshotId("", 1))).isEqualTo("1=base");
    awaitResult(client.putConfirmedSnapshot(LOG, at(3), encode("confirmed")));
    assertThat(listIds()).extracting(SnapshotId::entryNumber).containsExactly(3L);
    assertThat(readSnapshot(SnapshotId.LATEST)).isEqualTo("3=confirmed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "expiry", "discard", "replacement"})
  void removedSnapshotIsErased(String removal) {
    putVersion("first", 1, "in the first slot");
    putSnapshot(1, SECRET);
    awaitResult(client.discardSnapshot(LOG, SnapshotId.ofName("first")));
    failOver(backup1);
    recoverCluster();
    assertThat(getMembers()).allMatch(SnapshotScenarioTest::holdsSecret);

    switch (removal) {
      case "delete" -> awaitResult(client.delete(LOG));
      case "expiry" -> updateProperty(LifecycleProperties.TTL_SECONDS, "1");
      case "discard" -> awaitResult(client.discardSnapshot(LOG, SnapshotId.LATEST));
      default -> putSnapshot(append("b").lastEntryNumber(), "second");
    }
    runFor(ofSeconds(3));
    List<Integer> serverIds = cluster.getServers().stream().map(ClusterNode::getId).toList();
    awaitResult(cluster.getAdmin().eraseRemovedData(serverIds, ofSeconds(30)));

    assertThat(awaitResult(client.getSnapshot(LOG, new SnapshotId("", 1)))).isEmpty();
    assertThat(cluster.getServers()).noneMatch(SnapshotScenarioTest::holdsSecret);
  }

  @Test
  void recreatedLogGetsNoSnapshotOfItsPredecessor() {
    LogCursor end = awaitResult(client.read(LOG, 1, 1)).getCursor();
    putVersion("draft", 1, "old");
    awaitResult(client.delete(LOG));
    append("b");

    assertFails(client.putSnapshot(LOG, end, encode("old")), DeletedException.class);
    assertFails(client.putSnapshot(LOG, at(1), encode("old")), DeletedException.class);
    assertThat(listIds()).isEmpty();
    putVersion("draft", 2, "new");
    assertThat(readSnapshot(SnapshotId.ofName("draft"))).isEqualTo("2=new");
  }

  @Test
  void cursorOfAReplacedHistoryIsRefused() {
    LogCursor inherited = awaitResult(client.read(LOG, 1, 1)).getCursor();
    var disks = cluster.getNodes().stream().map(node -> node.getDisk().takeSnapshot()).toList();
    LogCursor replaced = append("lost").cursor();
    restartOnDisks(cluster.getNodes(), disks);
    client = createCaller(cluster.getServerAddresses()).client();
    append("other");

    assertRejected(client.putSnapshot(LOG, replaced, encode("lost")), "recovered history");
    awaitResult(client.putSnapshot(LOG, inherited, encode("inherited")));

    Snapshot snapshot = awaitResult(client.getSnapshot(LOG)).orElseThrow();
    assertThat(awaitResult(client.verifyCursor(LOG, snapshot.cursor())))
        .isEqualTo(snapshot.cursor());
    assertThat(readSnapshot(SnapshotId.LATEST)).isEqualTo("1=inherited");
  }

  @Test
  void limitsAreReachedAndThenRefused() {
    IntStream.range(0, Limits.MAX_NAMED_SNAPSHOTS)
        .mapToObj(index -> client.putNamedSnapshot(LOG, "v" + index, at(1), encode("" + index)))
        .toList()
        .forEach(this::awaitResult);
    awaitResult(client.putSnapshot(LOG, at(1), new byte[Limits.MAX_SNAPSHOT_BYTES]));

    assertRejected(client.putNamedSnapshot(LOG, "excess", at(1), encode("x")), "snapshots=10001");
    assertRejected(
        client.putSnapshot(LOG, at(1), new byte[Limits.MAX_SNAPSHOT_BYTES + 1]), "snapshot bytes=");
    assertRejected(client.putNamedSnapshot(LOG, "é".repeat(129), at(1), encode("x")), "bytes=258");
    assertThat(listIds()).hasSize(Limits.MAX_NAMED_SNAPSHOTS + 1);
    assertThat(readSnapshot(SnapshotId.ofName("v9999"))).isEqualTo("1=9999");
    assertThat(awaitResult(client.getSnapshot(LOG)).orElseThrow().data())
        .hasSize(Limits.MAX_SNAPSHOT_BYTES);
    awaitResult(client.delete(LOG));
    assertThat(listIds()).isEmpty();
  }

  @Test
  void clientCannotEditTheCatalog() {
    putSnapshot(1, "first");

    assertRejected(submitProperty("gemlog-snapshot/at/1", ""), "reserved");
    assertRejected(submitProperty(SnapshotCatalog.SNAPSHOTTED, ""), "cannot be removed");

    awaitResult(client.discardSnapshot(LOG, SnapshotId.LATEST));
    updateProperty(SnapshotCatalog.SNAPSHOTTED, "");
  }

  private static LogCursor at(long entryNumber) {
    return LogCursor.ofEntryNumber(entryNumber);
  }

  private void putSnapshot(long entryNumber, String data) {
    awaitResult(client.putSnapshot(LOG, at(entryNumber), encode(data)));
  }

  private void putVersion(String name, long entryNumber, String data) {
    awaitResult(client.putNamedSnapshot(LOG, name, at(entryNumber), encode(data)));
  }

  /** Returns the snapshot as NUMBER=DATA. */
  private String readSnapshot(SnapshotId id) {
    Snapshot snapshot = awaitResult(client.getSnapshot(LOG, id)).orElseThrow();
    return snapshot.cursor().entryNumber() + "=" + new String(snapshot.data(), UTF_8);
  }

  private List<SnapshotId> listIds() {
    return awaitResult(client.listSnapshots(LOG)).stream().map(SnapshotInfo::getId).toList();
  }

  private void assertConflict(CompletableFuture<?> put, Reason expected) {
    assertThatThrownBy(() -> awaitResult(put))
        .cause()
        .isInstanceOfSatisfying(
            SnapshotConflictException.class,
            conflict -> assertThat(conflict.getReason()).isEqualTo(expected));
  }

  private void assertRejected(CompletableFuture<?> request, String message) {
    assertThatThrownBy(() -> awaitResult(request))
        .hasCauseInstanceOf(RejectedException.class)
        .hasMessageContaining(message);
  }

  private static boolean holdsSecret(ClusterNode server) {
    return !FileSearch.findFilesWith(server.getMachine(), SECRET).isEmpty();
  }
}
