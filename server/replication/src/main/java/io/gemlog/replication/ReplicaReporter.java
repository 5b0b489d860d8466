package io.gemlog.replication;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.ShardAlerts;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.recovery.Recovering;
import io.gemlog.storage.Storage;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the state of a server's replicas to the controllers and the metrics. Owned by the loop.
 */
final class ReplicaReporter {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicationContext context;
  private final Storage storage;
  private final ReplicaGauges gauges;
  private long lastReportNanos;

  ReplicaReporter(ReplicationContext context, Storage storage) {
    this.context = context;
    this.storage = storage;
    this.gauges = new ReplicaGauges(context);
    this.lastReportNanos = context.loop().getNanoTime();
  }

  boolean isReportDue(long nowNanos) {
    return nowNanos - lastReportNanos >= REPORT_INTERVAL_NANOS;
  }

  /** {@code replicas} may omit those that are settled. */
  void reportReplicas(List<Replica> replicas, long nowNanos) {
    sendReport(nowNanos);
    if (!context.controllers().hasResponsiveLeader() && context.peers().isLeaderAvailable()) {
      // Placement leaves a shard alone unless it knows that the primary is running.
      context.peers().sendToAnyPeer(new Propose(context.self(), List.of()));
      // Without a recent position, a rollback of this disk would look like a power loss.
      Proposal position = Proposal.ofDiskPosition(storage.getDurableLogPosition());
      context.peers().sendToAnyPeer(new Propose(context.self(), List.of(position)));
    }
    gauges.updateGauges(replicas, nowNanos);
    context.metrics().set(Metric.DISK_HEADROOM_BYTES, storage.getDiskHeadroomBytes());
    context.metrics().set(Metric.LOG_INDEX_BYTES, storage.getIndexMemory().getUsedBytes());
    context.metrics().set(Metric.LOG_INDEX_LIMIT_BYTES, storage.getIndexMemory().getLimitBytes());
    sendAlerts(replicas);
    context.peers().getSilenceMonitor().sendObservation();
  }

  private void sendReport(long nowNanos) {
    lastReportNanos = nowNanos;
    context
        .controllers()
        .broadcast(
            new Report(
                context.self(),
                storage.getDurableLogPosition(),
                context.detector().isQuarantined(),
                context.loads().takeLoads(nowNanos),
                !context.detector().getFullDisks().acceptsMoves(),
                context.listeners().hasOldClients()));
  }

  private void sendAlerts(List<Replica> replicas) {
    List<BlockedShard> alerts =
        replicas.stream().map(this::findAlert).filter(Objects::nonNull).toList();
    if (!alerts.isEmpty()) {
      context.controllers().send(new ShardAlerts(context.self(), alerts));
    }
  }

  /** Returns what {@code replica} needs from an operator, or null. */
  private @Nullable BlockedShard findAlert(Replica replica) {
    String server = ServerInfo.formatId(context.self().serverId());
    Position lostCommit = new Retention(context, replica).findLostCommit();
    if (lostCommit != null) {
      return new BlockedShard(
          replica.getShard(),
          "entries are lost: %s has records through sequence=%d, which a recovery without it left out. To save them, stop it and run `gemlog dump` on its directory"
              .formatted(server, lostCommit.sequence()),
          "gemlog admin accept-loss " + replica.getShard());
    }
    if (replica.getRole() instanceof Learner learner && learner.isIndexFull()) {
      return new BlockedShard(
          replica.getShard(),
          "a replica cannot catch up, because the logs of %s fill its log-index-size: restart it with more memory, or drain it"
              .formatted(server),
          BlockedShard.WAIT_COMMAND);
    }
    Integer damagedServerId =
        replica.getRole() instanceof Recovering recovering ? recovering.findStalledSource() : null;
    if (damagedServerId != null
        && replica.getConfiguration().hasFenceState(Fence.State.RECOVERING)) {
      return createDamageAlert(replica, ServerInfo.formatId(damagedServerId));
    }
    return replica.isRepairStalled() ? createDamageAlert(replica, server) : null;
  }

  /** Returns whether no recovery without this sole member's disk could be complete. */
  private boolean holdsOnlyCopy(Replica replica) {
    ShardConfiguration configuration = replica.getConfiguration();
    return replica.isRunningMember()
        && configuration.members().size() == 1
        && configuration.getCopySets().stream()
            .anyMatch(copySet -> copySet.stream().noneMatch(this::isOtherDisk));
  }

  private boolean isOtherDisk(Member holder) {
    return holder.serverId() != context.self().serverId()
        && context.view().getServer(holder.serverId()).hasDiskOf(holder);
  }

  /** Advises giving up damaged data only if no stopped server of the shard may have a copy. */
  private BlockedShard createDamageAlert(Replica replica, String server) {
    String damage = "data on " + server + " failed its checksum, and no server has supplied a copy";
    List<String> absent =
        replica.getConfiguration().getServerIds().stream()
            .map(context.peers()::findLatestPeer)
            .filter(peer -> peer != null && peer.getStatus() == PeerStatus.FAILED)
            .map(peer -> ServerInfo.formatId(peer.getMember().serverId()))
            .toList();
    if (absent.isEmpty() && holdsOnlyCopy(replica)) {
      return BlockedShard.ofSalvage(
          replica.getShard(),
          damage
              + ": start the servers that held the shard, or give up the damaged blocks. That needs disk space for a second copy of the shard, and the disk has headroomBytes="
              + storage.getDiskHeadroomBytes());
    }
    return absent.isEmpty()
        ? new BlockedShard(
            replica.getShard(),
            damage
                + ": start the servers that held the shard, or stop it for good to give up its disk",
            "gemlog admin declare-lost " + server)
        : new BlockedShard(
            replica.getShard(),
            damage
                + ": start "
                + String.join(" and ", absent)
                + ", or declare destroyed disks lost",
            "gemlog admin wait");
  }
}
