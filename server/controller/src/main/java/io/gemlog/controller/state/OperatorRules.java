package io.gemlog.controller.state;

import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage.AcceptLoss;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.ImportLoss;
import io.gemlog.protocol.message.AdminMessage.Reopen;
import io.gemlog.protocol.message.AdminMessage.ReserveEntryNumbers;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules for an operator's commands. */
public final class OperatorRules {

  private OperatorRules() {}

  static AdminResult setDrainState(ClusterState state, SetDrainState request) {
    String name = ServerInfo.formatId(request.serverId());
    ClusterView view = state.getView();
    if (view.findServer(request.serverId()) == null) {
      return AdminResult.ofRefusal(name + " has never registered");
    }
    List<Integer> partitionIds =
        view.getPartitions(request.serverId()).stream().map(ServerInfo::id).toList();
    long shardCount =
        IntStream.range(0, view.getShardCount())
            .mapToObj(view::getShard)
            .filter(shard -> partitionIds.stream().anyMatch(shard::involvesServer))
            .count();
    boolean premature = request.drainState() == DrainState.DECOMMISSIONED && shardCount > 0;
    for (int id : partitionIds) {
      state.getServerDetails(id).drainState =
          premature ? DrainState.DRAINING : request.drainState();
      publishDrainState(state, id);
    }
    if (premature) {
      return AdminResult.ofRetry(
          "%s is draining, and still has replicaCount=%d; each needs another server to move to"
              .formatted(name, shardCount));
    }
    return AdminResult.ofDone(
        name
            + switch (request.drainState()) {
              case ACTIVE -> " is active";
              case DRAINING -> " is draining, with replicaCount=" + shardCount;
              case DECOMMISSIONED -> " is decommissioned, and may be stopped";
            });
  }

  /** Makes the view show whether {@code serverId} is drained or decommissioned. */
  static void publishDrainState(ClusterState state, int serverId) {
    ServerInfo server = state.getView().getServer(serverId);
    DrainState drainState = state.getServerDetails(serverId).drainState;
    if (server.drainState() != drainState) {
      state.publishServer(server.withDrainState(drainState));
    }
  }

  static AdminResult declareLost(ClusterState state, Member member) {
    String name = ServerInfo.formatId(member.serverId());
    ServerInfo server = state.getView().findServer(member.serverId());
    if (server == null || server.incarnation() != member.incarnation()) {
      return AdminResult.ofRefusal(member + " is not the latest incarnation of " + name);
    }
    state
        .getView()
        .getPartitions(server.id())
        .forEach(partition -> declarePartitionLost(state, partition));
    return AdminResult.ofDone("the disk of " + name + " is declared lost");
  }

  static void declarePartitionLost(ClusterState state, ServerInfo server) {
    if (server.hasDiskOf(server.toMember())) {
      // Should the disk return intact after all, it counts as if its server had been down.
      ServerDetails details = state.getServerDetails(server.id());
      AbsentDisk disk = AbsentDisk.of(server, details);
      if (disk != null) {
        details.addAbsentDisk(disk);
      }
      state.publishServer(server.toLost());
      RebootRules.abandonView(state, server.id());
    }
  }

  /** Returns why the shard cannot recover by itself, or null if it may. */
  public static @Nullable String findSalvageReason(
      ClusterView view, ShardConfiguration current, String incompleteReason) {
    if (current.hasFenceState(Fence.State.INCOMPLETE)) {
      return incompleteReason;
    }
    return current.getServerIds().stream()
            .map(view::getServer)
            .noneMatch(server -> server.hasDiskOf(server.toMember()))
        ? "the disks of all of its servers are declared lost"
        : null;
  }

  static AdminResult salvageShard(ClusterState state, Salvage request, boolean damaged) {
    ShardConfiguration current = state.findShard(request.shard());
    AdminResult reopening =
        AdminResult.ofDone("shard=" + request.shard() + " reopens with its logs sealed");
    // A command may be repeated after a timeout or a lost reply, although it took effect.
    if (current != null && current.hasFenceState(Fence.State.SALVAGING)) {
      return reopening;
    }
    if (current == null || current.version() != request.expectedVersion()) {
      return refuseOutdatedRequest(request.shard(), request.expectedVersion());
    }
    boolean hasDamagedSoleMember = damaged && !current.isFenced() && current.members().size() == 1;
    if (!hasDamagedSoleMember
        && !current.hasFenceState(Fence.State.UNCONFIRMED)
        && findSalvageReason(state.getView(), current, state.getIncompleteReason(current.shard()))
            == null) {
      if (current.isSealed() && !current.isFenced()) {
        return AdminResult.ofDone(
            "shard=" + current.shard() + " is already salvaged, and its logs are sealed");
      }
      return AdminResult.ofRefusal(
          "shard=%d needs no salvage while %s may recover it: start them, or declare their disks lost"
              .formatted(
                  current.shard(),
                  current.getHolders().stream().map(ServerInfo::formatId).distinct().toList()));
    }
    ShardRules.publishFence(
        state, current, Fence.State.SALVAGING, "an operator asked for a salvage");
    return reopening;
  }

  static AdminResult reopenShard(ClusterState state, Reopen request) {
    ShardConfiguration current = state.findShard(request.shard());
    if (current == null || current.version() != request.expectedVersion()) {
      return refuseOutdatedRequest(request.shard(), request.expectedVersion());
    }
    if (!current.hasFenceState(Fence.State.UNCONFIRMED)) {
      return AdminResult.ofRefusal(
          "shard="
              + current.shard()
              + " is not waiting for a confirmation of its disks: check its status");
    }
    ShardRules.publishFence(
        state,
        current,
        Fence.State.CONFIRMED,
        "an operator confirmed that the surviving disks are complete");
    return AdminResult.ofDone("shard=" + current.shard() + " reopens from its surviving disks");
  }

  private static AdminResult refuseOutdatedRequest(int shard, long expectedVersion) {
    return AdminResult.ofRefusal(
        "shard=%d is no longer at version=%d: check its status".formatted(shard, expectedVersion));
  }

  static AdminResult reserveEntryNumbers(ClusterState state, ReserveEntryNumbers request) {
    long number = request.lastEntryNumber();
    int shardCount = state.getView().getShardCount();
    if (number < 0 || number > WriteOperation.Import.MAX_FIRST_ENTRY_NUMBER || shardCount == 0) {
      return AdminResult.ofRefusal(
          "cannot import lastEntryNumber=%d to shardCount=%d".formatted(number, shardCount));
    }
    for (int shard = 0; shard < shardCount; shard++) {
      ShardConfiguration current = state.getView().getShard(shard);
      RecoveryHistory next = current.recoveries().withImportedEntryNumber(number);
      if (!next.equals(current.recoveries())) {
        state.publishShard(current.withRecoveries(next));
      }
    }
    return AdminResult.ofDone("reserved the numbers through lastEntryNumber=" + number);
  }

  static AdminResult awaitCursorReset(ClusterState state, boolean awaited) {
    ClusterMetadata metadata = state.getView().getMetadata();
    if (metadata.awaitsCursorReset() != awaited) {
      state.publishMetadata(metadata.withCursorResetAwaited(awaited));
    }
    return AdminResult.ofDone(
        "the cluster " + (awaited ? "refuses" : "accepts") + " plain entry numbers");
  }

  static AdminResult importLoss(ClusterState state, ImportLoss request) {
    ShardConfiguration current = state.findShard(request.shard());
    long number = request.lastEntryNumber();
    if (current == null
        || RecoveryHistory.countGaps(number) < 1
        || number > WriteOperation.Import.MAX_FIRST_ENTRY_NUMBER) {
      return AdminResult.ofRefusal(
          "cannot import lastEntryNumber=%d to shard=%d".formatted(number, request.shard()));
    }
    if (current.isFenced()) {
      return AdminResult.ofRetry("shard=" + current.shard() + " is recovering");
    }
    RecoveryHistory next = current.recoveries().withImportedLoss(number);
    if (!next.equals(current.recoveries())) {
      state.publishChange(current.withRecoveriesInNextEpoch(next), "a restore imported a loss");
    }
    return AdminResult.ofDone("the unused names of shard=" + current.shard() + " count as deleted");
  }

  static AdminResult acceptLoss(ClusterState state, AcceptLoss request) {
    ShardConfiguration current = state.findShard(request.shard());
    if (current == null || current.recoveries().points().isEmpty()) {
      return AdminResult.ofRefusal("shard=" + request.shard() + " has lost nothing");
    }
    RecoveryPoint latest = current.recoveries().getLatestPoint();
    if (latest.epoch() != request.recoveryEpoch() || current.isFenced()) {
      return AdminResult.ofRefusal(
          "shard=" + request.shard() + " has begun another recovery: check its status");
    }
    if (!latest.accepted()) {
      state.publishChange(current.withLossAccepted(), "an operator accepted the loss");
    }
    return AdminResult.ofDone(
        "shard="
            + current.shard()
            + " accepts new logs; a sealed log stays readable until it is deleted");
  }
}
