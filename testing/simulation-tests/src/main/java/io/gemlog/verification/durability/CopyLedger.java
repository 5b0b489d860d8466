package io.gemlog.verification.durability;

import static io.gemlog.verification.history.Invariant.COPY_COUNT;
import static io.gemlog.verification.history.Invariant.MIN_REPLICAS;

import io.gemlog.client.Acknowledgment;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.ConfigurationMonitor;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.history.Append;
import io.gemlog.verification.history.LogHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Checks the copy count of each acknowledgment against the disks, and records the servers that must
 * all lose their disks before P1 permits the loss of the append.
 */
public final class CopyLedger {
  /**
   * An acknowledged append.
   *
   * @param configuration the latest configuration of its shard at the acknowledgment
   * @param holders the configured servers that had synced it
   */
  public record AcknowledgedAppend(
      LogHistory log,
      long tag,
      Acknowledgment result,
      ShardConfiguration configuration,
      List<Member> holders) {}

  private final ConfigurationMonitor monitor;
  private final SyncedCopies syncedCopies;
  private final int minReplicas;
  private final List<AcknowledgedAppend> appends = new ArrayList<>();

  public CopyLedger(Simulation simulation, SimulatedCluster cluster) {
    this.monitor = cluster.getMonitor();
    this.syncedCopies = new SyncedCopies(simulation.getNetwork(), cluster);
    this.minReplicas = cluster.getServer(1).getSettings().get(ReplicationSettings.MIN_REPLICAS);
  }

  public void addAcknowledgment(LogHistory log, Append append, Acknowledgment result) {
    MIN_REPLICAS.check(
        result.copyCount() >= minReplicas,
        "log=%s answered with %s despite min-replicas=%d",
        log.getName(),
        result,
        minReplicas);
    SyncedCopies.Copies copies = syncedCopies.getCopiesAtResult(append);
    // A retry may be answered after a member has joined without the entries, which were trimmed.
    COPY_COUNT.check(
        result.copyCount() <= copies.serverIds().size()
            || log.isRemovalPossible(result.lastEntryNumber() + 1),
        "log=%s answered with %s when only serverIds=%s had synced the append",
        log.getName(),
        result,
        copies.serverIds());

    if (log.isSalvaged()) {
      return;
    }

    // The primary may have committed under an earlier configuration than the latest.
    ShardConfiguration latest = monitor.getShardOf(log.getName());
    Map<Integer, Member> holders = new LinkedHashMap<>();
    for (ShardConfiguration configuration :
        monitor.listConfigurationsSinceFullStrength(latest.shard()).reversed()) {
      if (holders.size() < result.copyCount()) {
        copies
            .selectHolders(configuration)
            .forEach(server -> holders.putIfAbsent(server.serverId(), server));
      }
    }
    appends.add(
        new AcknowledgedAppend(
            log, append.getTag(), result, latest, List.copyOf(holders.values())));
  }

  /**
   * Gives up the appends to {@code log} whose holders have all lost their disks. The salvage that
   * led to {@code sealed} moves the others to its member.
   */
  public void recordSalvage(
      LogHistory log, ShardConfiguration sealed, Predicate<Member> hasLostDisk) {
    List<AcknowledgedAppend> intact =
        appends.stream()
            .filter(
                append ->
                    append.log().equals(log) && !listHolders(append).stream().allMatch(hasLostDisk))
            .map(
                append ->
                    new AcknowledgedAppend(
                        log, append.tag(), append.result(), sealed, sealed.members()))
            .toList();
    appends.removeIf(append -> append.log().equals(log));
    appends.addAll(intact);
    log.markSalvaged();
  }

  public List<AcknowledgedAppend> getAppends() {
    return appends;
  }

  /** Returns the appends of which one of the {@link #listHolders} satisfies {@code isSelected}. */
  public List<AcknowledgedAppend> selectAppends(Predicate<Member> isSelected) {
    Map<LogHistory, ShardConfiguration> completeByLog = new HashMap<>();
    return appends.stream()
        .filter(
            append ->
                listHolders(
                        append,
                        completeByLog.computeIfAbsent(
                            append.log(), this::findCompleteConfiguration))
                    .stream()
                    .anyMatch(isSelected))
        .toList();
  }

  /** Returns the servers that P1 relies on for {@code append}. They follow a completed move. */
  public List<Member> listHolders(AcknowledgedAppend append) {
    return listHolders(append, findCompleteConfiguration(append.log()));
  }

  private ShardConfiguration findCompleteConfiguration(LogHistory log) {
    int shard = monitor.getView().getShardMap().getShard(LogName.of(log.getName()));
    return monitor.listConfigurationsSinceFullStrength(shard).getFirst();
  }

  private static List<Member> listHolders(AcknowledgedAppend append, ShardConfiguration complete) {
    return complete.version() > append.configuration().version()
        ? complete.members()
        : append.holders();
  }
}
