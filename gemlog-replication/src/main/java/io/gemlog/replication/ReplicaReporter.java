package io.gemlog.replication;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.ShardAlerts;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import io.gemlog.protocol.message.ControlMessage.ShardVersion;
import io.gemlog.protocol.shard.Position;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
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

  void reportReplicas(List<Replica> replicas, long nowNanos) {
    sendReport(replicas, nowNanos);
    gauges.updateGauges(replicas, nowNanos);
    sendAlerts(replicas);
  }

  private void sendReport(List<Replica> replicas, long nowNanos) {
    List<ShardVersion> settledShards = new ArrayList<>();
    List<ShardLoad> loads = new ArrayList<>();
    for (Replica replica : replicas) {
      if (replica.isSettledPair()) {
        settledShards.add(
            new ShardVersion(replica.getShard(), replica.getConfiguration().version()));
      }
      long recordCount =
          replica.getRole() instanceof Primary primary ? primary.takeRecordCount() : 0;
      if (recordCount > 0) {
        loads.add(
            new ShardLoad(
                replica.getShard(),
                TimeUnit.SECONDS.toNanos(recordCount) / (nowNanos - lastReportNanos)));
      }
    }
    lastReportNanos = nowNanos;
    context
        .controllers()
        .broadcast(
            new Report(
                context.self(),
                storage.getDurableLogPosition(),
                context.detector().isQuarantined(),
                settledShards,
                loads));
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
    ShardConfiguration configuration = replica.getConfiguration();
    Position commit = replica.getHistory().getCommitPosition();
    if (configuration.recovery().isExtendedBy(commit)) {
      String reason =
          configuration.getPrimary().equals(context.self())
              ? "the replica on " + server + " changed while the shard was being sealed from it"
              : "%s has committed through sequence=%d, but the shard was sealed at sequence=%d"
                  .formatted(
                      server,
                      RecoveryPoint.getRecordSequence(commit),
                      configuration.recovery().getTailSequence());
      return new BlockedShard(
          replica.getShard(), reason, "gemlog admin salvage " + replica.getShard());
    }
    if (replica.isRepairStalled()) {
      return new BlockedShard(
          replica.getShard(),
          "data on "
              + server
              + " failed its checksum, and no server has supplied a copy: start the"
              + " servers that held the shard, or stop it for good to give up its disk",
          "gemlog admin declare-lost " + server);
    }
    return null;
  }
}
