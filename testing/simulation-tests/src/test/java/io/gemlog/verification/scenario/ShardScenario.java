package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.GemlogException;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One shard with one log, whose entry 1 is "a". The three members keep the names of their initial
 * roles throughout a test.
 */
public abstract class ShardScenario extends SingleShardScenario {

  public final ClusterNode primary = getMembers().get(0);
  public final ClusterNode backup1 = getMembers().get(1);
  public final ClusterNode backup2 = getMembers().get(2);

  /** An append whose record the primary has sent. */
  public record PendingAppend(CompletableFuture<Acknowledgment> future, long sequence) {}

  public ShardScenario() {
    this(3, SERVER_SETTINGS);
  }

  public ShardScenario(int serverCount, Settings serverSettings) {
    super(serverCount, serverSettings);
    assertThat(append("a").copyCount()).isEqualTo(3);
    runFor(ofSeconds(1));
  }

  public final List<ClusterNode> listSpareServers() {
    return cluster.getServers().stream().filter(server -> !getMembers().contains(server)).toList();
  }

  /** Appends {@code data}, powers all members off, and rolls {@code servers} back undetectably. */
  public final void appendAndRollBack(String data, ClusterNode... servers) {
    var reports = messages.select(Report.class).drop();
    var oldDisks = Stream.of(servers).map(server -> server.getDisk().takeSnapshot()).toList();
    append(data);
    runFor(ofMillis(500));
    powerOff(primary, backup1, backup2);
    for (int index = 0; index < servers.length; index++) {
      servers[index].getDisk().restoreSnapshot(oldDisks.get(index));
    }
    reports.stopDropping();
  }

  public final void removeBackup2() {
    powerOff(backup2);
    waitForMembers(primary, backup1);
  }

  /** Powers the primary off, and lets only {@code successor} propose itself. */
  public final void failOver(ClusterNode successor) {
    ClusterNode failed = getMembers().getFirst();
    var competingProposals =
        messages
            .select(Propose.class)
            .where(propose -> propose.proposer().serverId() != successor.getId())
            .drop();
    powerOff(failed);
    waitUntil(() -> getMembers().getFirst().equals(successor));
    competingProposals.stopDropping();
  }

  /** Keeps the boundaries of new epochs from the controllers. */
  public final MessageScript.Selection<RaiseFloors> dropBoundaries() {
    return messages.select(RaiseFloors.class).where(batch -> !batch.boundaries().isEmpty()).drop();
  }

  /** Creates a client that is connected to the current primary. */
  public final Caller connectToPrimary() {
    List<Address> addresses = getMembers().stream().map(ClusterNode::getAddress).toList();
    Caller connected = createCaller(addresses);
    awaitResult(connected.client().getLastEntryNumber(LOG));
    return connected;
  }

  public final CompletableFuture<?> submitProperty(String key, String value) {
    return client.appendBatchIf(
        LOG, WriteCondition.NONE, List.of(), LogProperties.of(Map.of(key, value)));
  }

  public final void updateProperty(String key, String value) {
    awaitResult(submitProperty(key, value));
  }

  public final Acknowledgment append(String data) {
    return awaitResult(client.append(LOG, encode(data)));
  }

  public final PendingAppend beginAppend(Caller writer, String data) {
    var records = messages.select(Replicate.class).where(sent -> sent.record().receipt() != null);
    CompletableFuture<Acknowledgment> future = writer.client().append(LOG, encode(data));
    waitUntil(records::wasSent);
    return new PendingAppend(future, records.getSent().getLast().record().sequence());
  }

  /**
   * Starts an append whose record {@code excluded} never receives, and every other member syncs.
   */
  public final PendingAppend beginAppendWithout(ClusterNode excluded, String data) {
    messages.select(Replicate.class).from(getMembers().getFirst()).to(excluded).drop();
    var acknowledgments = messages.select(Acknowledge.class);
    PendingAppend append = beginAppend(caller, data);
    waitUntil(() -> isAcknowledged(acknowledgments, append));
    return append;
  }

  /** Leaves uncommitted entries on all members but {@code excluded}. Their writer never retries. */
  public final void storeUncommitted(List<String> entries, ClusterNode... excluded) {
    Caller writer = connectToPrimary();
    for (ClusterNode backup : excluded) {
      messages.select(Replicate.class).from(getMembers().getFirst()).to(backup).drop();
    }
    List<PendingAppend> appends = entries.stream().map(data -> beginAppend(writer, data)).toList();
    runFor(ofMillis(50));
    assertThat(appends).noneMatch(append -> append.future().isDone());
    writer.machine().crash();
  }

  public static boolean isAcknowledged(
      MessageScript.Selection<Acknowledge> acknowledgments, PendingAppend append) {
    return acknowledgments.getSent().stream()
        .anyMatch(sent -> sent.durableSequence() >= append.sequence());
  }

  public static List<String> listRuns(ClusterNode server) {
    return server.getDisk().listFiles().stream().filter(name -> name.startsWith("run-")).toList();
  }

  /** Starts {@code learner}, and powers it off again once it has synced some of a transfer. */
  public final void transferPages(ClusterNode learner, int pageCount) {
    var pages = messages.select(ChangesResult.class).to(learner);
    restart(learner);
    for (int millis = 0; millis < 3_000 && pages.getSent().size() < pageCount; millis++) {
      runFor(ofMillis(1));
    }
    pages.drop();
    runFor(ofMillis(500));
    powerOff(learner);
    pages.stopDropping();
  }

  public final void assertEntryNumber(
      CompletableFuture<Acknowledgment> append, long expectedNumber) {
    assertThat(awaitResult(append).lastEntryNumber()).isEqualTo(expectedNumber);
  }

  public final void assertUnavailable() {
    GemlogClient prober = createCaller(cluster.getServerAddresses()).client();
    var read = prober.read(LOG, 1, 1);
    assertFails(prober.append(LOG, encode("refused")), GemlogException.class);
    assertFails(read, RejectedException.class);
  }

  public final void assertEntries(String... expected) {
    List<Entry> entries = awaitResult(client.read(LOG, 1, Integer.MAX_VALUE)).entries();
    assertThat(decode(entries)).containsExactly(expected);
    assertThat(entries.getLast().number()).isEqualTo(expected.length);
  }

  public final void assertEveryReplicaHolds(String... expected) {
    forEachSoleMember(() -> assertEntries(expected));
  }

  public final void assertEveryReplicaIsSealedWith(String... expected) {
    forEachSoleMember(
        () -> assertThat(decode(readSurvivingEntries(LOG))).containsExactly(expected));
  }
}
