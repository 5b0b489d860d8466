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
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One shard with one log, whose entry 1 is "a". The three members keep the names of their initial
 * roles throughout a test.
 */
abstract class ShardScenario extends ClusterScenario {
  static final String LOG = "log";

  final ClusterNode primary = getMembers().get(0);
  final ClusterNode backup1 = getMembers().get(1);
  final ClusterNode backup2 = getMembers().get(2);
  final Caller caller = createCaller(cluster.getServerAddresses());
  final GemlogClient client = caller.client();

  /** An append whose record the primary has sent. */
  record PendingAppend(CompletableFuture<Acknowledgment> future, long sequence) {}

  ShardScenario() {
    this(3, SERVER_SETTINGS);
  }

  ShardScenario(int serverCount, Settings serverSettings) {
    super(serverCount, /* shardCount= */ 1, serverSettings, Settings.DEFAULTS);
    assertThat(append("a").copyCount()).isEqualTo(3);
    runFor(ofSeconds(1));
  }

  final ShardConfiguration getConfiguration() {
    return cluster.getMonitor().getShardOf(LOG);
  }

  /** Returns the members of the latest committed configuration, primary first. */
  final List<ClusterNode> getMembers() {
    return getConfiguration().members().stream()
        .map(member -> cluster.getServer(member.serverId()))
        .toList();
  }

  final void waitForMembers(ClusterNode... members) {
    waitUntil(() -> getMembers().equals(List.of(members)));
  }

  final void removeBackup2() {
    powerOff(backup2);
    waitForMembers(primary, backup1);
  }

  /** Powers the primary off, and lets only {@code successor} propose itself. */
  final void failOver(ClusterNode successor) {
    ClusterNode failed = getMembers().getFirst();
    var rivals =
        messages
            .select(Propose.class)
            .where(propose -> propose.proposer().serverId() != successor.getId())
            .drop();
    powerOff(failed);
    waitUntil(() -> getMembers().getFirst().equals(successor));
    rivals.stopDropping();
  }

  /** Creates a client that is connected to the current primary. */
  final Caller connectToPrimary() {
    List<Address> addresses = getMembers().stream().map(ClusterNode::getAddress).toList();
    Caller connected = createCaller(addresses);
    awaitResult(connected.client().getLastEntryNumber(LOG));
    return connected;
  }

  final Acknowledgment append(String data) {
    return awaitResult(client.append(LOG, encode(data)));
  }

  final PendingAppend beginAppend(Caller writer, String data) {
    var records = messages.select(Replicate.class).where(sent -> sent.record().receipt() != null);
    CompletableFuture<Acknowledgment> future = writer.client().append(LOG, encode(data));
    waitUntil(records::wasSent);
    return new PendingAppend(future, records.getSent().getLast().record().sequence());
  }

  /**
   * Starts an append whose record {@code excluded} never receives, and every other member syncs.
   */
  final PendingAppend beginAppendWithout(ClusterNode excluded, String data) {
    messages.select(Replicate.class).from(getMembers().getFirst()).to(excluded).drop();
    var acknowledgments = messages.select(Acknowledge.class);
    PendingAppend append = beginAppend(caller, data);
    waitUntil(() -> isAcknowledged(acknowledgments, append));
    return append;
  }

  /** Leaves uncommitted entries on all members but {@code excluded}. Their writer never retries. */
  final void storeUncommitted(List<String> entries, ClusterNode... excluded) {
    Caller writer = connectToPrimary();
    for (ClusterNode backup : excluded) {
      messages.select(Replicate.class).from(getMembers().getFirst()).to(backup).drop();
    }
    List<PendingAppend> appends = entries.stream().map(data -> beginAppend(writer, data)).toList();
    runFor(ofMillis(50));
    assertThat(appends).noneMatch(append -> append.future().isDone());
    writer.machine().crash();
  }

  static boolean isAcknowledged(
      MessageScript.Selection<Acknowledge> acknowledgments, PendingAppend append) {
    return acknowledgments.getSent().stream()
        .anyMatch(sent -> sent.durableSequence() >= append.sequence());
  }

  static List<String> listRuns(ClusterNode server) {
    return server.getDisk().listFiles().stream().filter(name -> name.startsWith("run-")).toList();
  }

  final BlockedShard waitForBlockedShard() {
    waitUntil(() -> !getBlockedShards().isEmpty());
    return getBlockedShards().getFirst();
  }

  final List<BlockedShard> getBlockedShards() {
    runFor(ofMillis(500));
    return awaitResult(cluster.getAdmin().getStatus()).blockedShards();
  }

  final void salvageAsAdvised() {
    runFor(ofSeconds(1));
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin salvage 0");
    awaitResult(cluster.getAdmin().salvage(0));
  }

  final void salvageUntilUnblocked() {
    for (runFor(ofSeconds(5)); !getBlockedShards().isEmpty(); runFor(ofSeconds(5))) {
      salvageAsAdvised();
    }
  }

  /**
   * Starts a salvage whose status shows a learner as empty. It reaches the controllers after that
   * learner has copied the seal without joining, and {@code soleMember} has lost its disk.
   *
   * @param droppedFetches has kept the learner from copying so far
   */
  final CompletableFuture<String> beginStaleSalvage(
      MessageScript.Selection<FetchChanges> droppedFetches, ClusterNode soleMember) {
    var salvages = messages.select(Salvage.class).drop();
    var salvage = cluster.getAdmin().salvage(0);
    waitUntil(salvages::wasSent);
    var proposals = messages.select(Propose.class).drop();
    droppedFetches.stopDropping();
    waitUntil(proposals::wasSent);
    wipe(soleMember);
    restart(soleMember);
    runFor(ofSeconds(1));
    messages.stopDropping();
    return salvage;
  }

  final void assertEntryNumber(CompletableFuture<Acknowledgment> append, long expectedNumber) {
    assertThat(awaitResult(append).lastEntryNumber()).isEqualTo(expectedNumber);
  }

  final void assertUnavailable() {
    GemlogClient prober = createCaller(cluster.getServerAddresses()).client();
    var read = prober.read(LOG, 1, 1);
    assertFails(prober.append(LOG, encode("refused")), GemlogException.class);
    assertFails(read, RejectedException.class);
  }

  final void assertEntries(String... expected) {
    List<Entry> entries = awaitResult(client.read(LOG, 1, Integer.MAX_VALUE)).entries();
    assertThat(decode(entries)).containsExactly(expected);
    assertThat(entries.getLast().number()).isEqualTo(expected.length);
  }

  /** Ends every fault, and reads the log from each member while the other two are down. */
  final void assertEveryReplicaHolds(String... expected) {
    recoverCluster();
    for (ClusterNode survivor : getMembers()) {
      recoverCluster();
      getMembers().stream().filter(member -> !member.equals(survivor)).forEach(this::powerOff);
      waitForMembers(survivor);
      assertEntries(expected);
    }
  }
}
