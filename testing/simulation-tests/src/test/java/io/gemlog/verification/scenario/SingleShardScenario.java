package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.RejectedException;
import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.durability.DiskImage;
import io.gemlog.verification.durability.SalvageAudit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A cluster with one shard, a client, and the operator's commands for that shard. */
public abstract class SingleShardScenario extends ClusterScenario {
  public static final String LOG = "log";
  private static final int MEMBER_COUNT = 3;
  private static final int MAX_OPERATOR_COMMANDS = 8;

  public Caller caller = createCaller(cluster.getServerAddresses());
  public GemlogClient client = caller.client();

  public SingleShardScenario(int serverCount, Settings serverSettings) {
    super(serverCount, /* shardCount= */ 1, serverSettings, Settings.DEFAULTS);
  }

  /**
   * Checks that {@link #client}, which has seen lost entries, is refused, and creates a new one.
   */
  public final void replaceRefusedClient() {
    assertThatThrownBy(() -> awaitResult(client.getLastEntryNumber(LOG)))
        .hasMessageContaining("the cluster was rolled back");
    caller = createCaller(cluster.getServerAddresses());
    client = caller.client();
  }

  public final ShardConfiguration getConfiguration() {
    return cluster.getMonitor().getShardOf(LOG);
  }

  /** Returns the members of the latest committed configuration, primary first. */
  public final List<ClusterNode> getMembers() {
    return getConfiguration().members().stream()
        .map(member -> cluster.getServer(member.serverId()))
        .toList();
  }

  public final List<ClusterNode> listOtherServers(ClusterNode excluded) {
    return cluster.getServers().stream().filter(server -> !server.equals(excluded)).toList();
  }

  public final void waitForMembers(ClusterNode... members) {
    waitUntil(() -> getMembers().equals(List.of(members)));
  }

  /** Ends every fault, and runs {@code check} once for each member, with all other servers down. */
  public final void forEachSoleMember(Runnable check) {
    List<ClusterNode> checked = new ArrayList<>();
    while (checked.size() < MEMBER_COUNT) {
      recoverCluster();
      // Placement may have replaced a member while it was down.
      ClusterNode survivor =
          getMembers().stream()
              .filter(member -> !checked.contains(member))
              .findFirst()
              .orElseThrow();
      checked.add(survivor);
      listOtherServers(survivor).forEach(this::powerOff);
      waitForMembers(survivor);
      check.run();
    }
  }

  public final BlockedShard waitForBlockedShard() {
    waitUntil(() -> !getBlockedShards().isEmpty());
    return getBlockedShards().getFirst();
  }

  public final List<BlockedShard> getBlockedShards() {
    runFor(ofMillis(500));
    return awaitResult(cluster.getAdmin().getStatus()).blockedShards();
  }

  /** Declares the disk of a stopped {@code server} lost, once the controllers permit that. */
  public final void declareLost(ClusterNode server) {
    runFor(ofSeconds(5));
    awaitResult(cluster.getAdmin().declareLost(server.getId()));
  }

  /** Ends every fault, confirms the last disk, and waits for full strength. */
  public final void recoverFromLastDisk() {
    messages.stopDropping();
    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    reopenAsAdvised();
    recoverCluster();
  }

  public final void reopenAsAdvised() {
    waitUntil(
        () ->
            getBlockedShards().stream()
                .anyMatch(blocked -> blocked.command().equals("gemlog admin reopen 0")));
    awaitResult(cluster.getAdmin().reopen(0));
  }

  public final void salvageAsAdvised() {
    runFor(ofSeconds(1));
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin salvage 0");
    awaitResult(cluster.getAdmin().salvage(0));
  }

  /** Accepts the loss, ends every fault, and waits for full strength. */
  public final void acceptLoss() {
    awaitResult(cluster.getAdmin().acceptLoss(0));
    recoverCluster();
  }

  public final void assertSealed(CompletableFuture<?> request) {
    assertThatThrownBy(() -> awaitResult(request))
        .cause()
        .isInstanceOfSatisfying(
            RejectedException.class,
            rejected -> assertThat(rejected.getReason()).isEqualTo(Reason.SEALED));
  }

  public final LogSlice awaitSurvivingSlice(CompletableFuture<LogSlice> read) {
    assertFails(read, IncompleteLogException.class);
    return ((IncompleteLogException) read.exceptionNow()).getSurvivingSlice();
  }

  /** Returns every entry that has survived of {@code log}, which must be sealed. */
  public final List<Entry> readSurvivingEntries(String log) {
    List<Entry> entries = new ArrayList<>();
    long fromEntryNumber = 1;
    while (entries.addAll(
        awaitSurvivingSlice(client.read(log, fromEntryNumber, 1_000)).entries())) {
      fromEntryNumber = entries.getLast().number() + 1;
    }
    return entries;
  }

  /** Returns the names in the error of the sealed {@code log}. */
  public final List<String> listUnconfirmedLogs(String log) {
    var read = client.read(log, 1, 1);
    assertFails(read, IncompleteLogException.class);
    return SalvageAudit.parseUnconfirmedLogs(read.exceptionNow());
  }

  /** Returns each entry of the unconfirmed logs of {@code log} as NUMBER=DATA. */
  public final List<String> readUnconfirmedEntries(String log) {
    return listUnconfirmedLogs(log).stream()
        .flatMap(name -> readSurvivingEntries(name).stream())
        .map(entry -> entry.number() + "=" + decode(List.of(entry)).getFirst())
        .toList();
  }

  /**
   * Starts every server, and runs the commands that the status names until the shard is at full
   * strength.
   */
  public final void recoverAsAdvised() {
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    runFor(ofSeconds(8));
    for (int count = 0; count < MAX_OPERATOR_COMMANDS; count++) {
      List<BlockedShard> blockedShards = getBlockedShards();
      if (blockedShards.isEmpty()) {
        break;
      }
      String commands = blockedShards.stream().map(BlockedShard::command).toList().toString();
      if (commands.contains("salvage")) {
        awaitResult(cluster.getAdmin().salvage(0));
      } else {
        awaitResult(
            commands.contains("reopen")
                ? cluster.getAdmin().reopen(0)
                : cluster.getAdmin().acceptLoss(0));
      }
      runFor(ofSeconds(8));
    }
    assertThat(getBlockedShards()).isEmpty();
    recoverCluster();
  }

  /** Returns the durable entries of {@link #LOG} on {@code server}, uncommitted ones included. */
  public static List<String> readDisk(ClusterNode server) {
    DiskImage image = DiskImage.open(server).orElseThrow();
    return decode(image.readEntries(image.openReplica(0), LogName.of(LOG)));
  }
}
