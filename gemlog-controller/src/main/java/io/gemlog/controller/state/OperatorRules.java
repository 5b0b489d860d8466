package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.ClientMessage.ReplicaStatus;
import io.gemlog.protocol.shard.Position;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rules for an operator's commands, and for when a shard needs one. */
public final class OperatorRules {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorRules.class);

  private OperatorRules() {}

  static AdminResult setDrainState(ClusterState state, SetDrainState request) {
    String name = ServerInfo.formatId(request.serverId());
    ClusterView view = state.getView();
    if (view.findServer(request.serverId()) == null) {
      return AdminResult.ofRefusal(name + " has never registered");
    }
    ServerDetails details = state.getServerDetails(request.serverId());
    long shardCount =
        IntStream.range(0, view.getShardCount())
            .mapToObj(view::getShard)
            .filter(shard -> shard.involvesServer(request.serverId()))
            .count();
    if (request.drainState() == DrainState.DECOMMISSIONED && shardCount > 0) {
      details.drainState = DrainState.DRAINING;
      return AdminResult.ofRetry(
          "%s is draining, and still has replicaCount=%d; each needs another server to move to"
              .formatted(name, shardCount));
    }
    details.drainState = request.drainState();
    return AdminResult.ofDone(
        name
            + switch (request.drainState()) {
              case ACTIVE -> " is active";
              case DRAINING -> " is draining, with replicaCount=" + shardCount;
              case DECOMMISSIONED -> " is decommissioned, and may be stopped";
            });
  }

  static AdminResult declareLost(ClusterState state, Member member) {
    String name = ServerInfo.formatId(member.serverId());
    ServerInfo server = state.getView().findServer(member.serverId());
    if (server == null || server.incarnation() != member.incarnation()) {
      return AdminResult.ofRefusal(member + " is not the latest incarnation of " + name);
    }
    if (server.hasDiskOf(member)) {
      state.publishServer(server.toLost());
    }
    return AdminResult.ofDone("the disk of " + name + " is declared lost");
  }

  /** Returns why no member's disk can ever recover the shard, or null if one may. */
  public static @Nullable String findSalvageReason(ClusterState state, ShardConfiguration current) {
    List<Member> trusted = current.members().stream().filter(state::hasDiskOf).toList();
    if (trusted.isEmpty()) {
      return "the disks of all members=" + current.members() + " are lost";
    }
    Member survivor = trusted.getFirst();
    if (trusted.size() > 1 || state.isCurrent(survivor)) {
      return null;
    }
    if (current.members().size() > 1) {
      return ShardRules.findSoleRecoveryRefusal(state, current, survivor);
    }
    String refusal = state.getShardDetails(current.shard()).refusal;
    return refusal.isEmpty() ? null : refusal;
  }

  /** Returns whether a restarted {@code member} can recover the shard without another member. */
  public static boolean canRecoverAlone(
      ClusterState state, ShardConfiguration current, Member member) {
    return ShardRules.findSoleRecoveryRefusal(state, current, member) == null;
  }

  /** A tail at or above that of a member with a trusted disk holds every committed record. */
  private static boolean isTrustedMember(
      ClusterState state, ShardConfiguration current, ReplicaStatus replica) {
    Member member = current.findMember(replica.server().serverId());
    return member != null && state.hasDiskOf(member);
  }

  /** Returns whether a replica that an earlier salvage did not reach has committed more. */
  private static boolean extendsSealedShard(
      ClusterState state, ShardConfiguration current, Salvage request) {
    return request.replicas().stream()
        .anyMatch(
            replica ->
                state.isReady(replica.server())
                    && current.recovery().isExtendedBy(replica.commitPosition()));
  }

  static AdminResult salvageShard(ClusterState state, Salvage request) {
    ShardConfiguration current = state.findShard(request.shard());
    if (current == null || current.version() != request.expectedVersion()) {
      return AdminResult.ofRefusal(
          "shard=%d is no longer at version=%d: check its status"
              .formatted(request.shard(), request.expectedVersion()));
    }
    boolean recoverable = findSalvageReason(state, current) == null;
    if (recoverable && !extendsSealedShard(state, current, request)) {
      return AdminResult.ofRefusal(
          ("shard=%d needs no salvage while one of members=%s may recover it: start them, or"
                  + " declare their disks lost")
              .formatted(current.shard(), current.members()));
    }
    List<ReplicaStatus> replicas =
        request.replicas().stream().filter(replica -> state.isReady(replica.server())).toList();
    if (replicas.isEmpty()) {
      return AdminResult.ofRefusal(
          "no ready server described its replica of shard=" + current.shard());
    }
    for (Member member : current.members()) {
      if (state.hasDiskOf(member)
          && replicas.stream()
              .noneMatch(replica -> replica.server().serverId() == member.serverId())) {
        return AdminResult.ofRefusal(
            "%s may hold more of shard=%d, and did not answer: start it, or declare its disk lost"
                .formatted(ServerInfo.formatId(member.serverId()), current.shard()));
      }
    }
    ShardDetails details = state.getShardDetails(current.shard());
    ReplicaStatus longest =
        Collections.max(replicas, Comparator.comparing(ReplicaStatus::durablePosition));
    boolean complete =
        current.members().size() == 1
            ? details.floorExact && longest.durablePosition().compareTo(details.floor) >= 0
            : replicas.stream().anyMatch(replica -> isTrustedMember(state, current, replica));
    boolean reopens = complete && !current.isSealed();
    ReplicaStatus chosen =
        reopens
            ? longest
            : Collections.max(
                replicas.stream()
                    .filter(
                        replica ->
                            !recoverable
                                || current.recovery().isExtendedBy(replica.commitPosition()))
                    .toList(),
                Comparator.comparingLong(
                        (ReplicaStatus replica) ->
                            RecoveryPoint.getRecordSequence(getSealPosition(current, replica)))
                    .thenComparing(ReplicaStatus::durablePosition));
    Position floor = reopens ? chosen.durablePosition() : getSealPosition(current, chosen);
    long epoch = current.epoch() + 1;
    RecoveryPoint recovery =
        reopens ? new RecoveryPoint(epoch, floor, false) : RecoveryPoint.createSealed(epoch, floor);
    String outcome =
        "%s from %s at sequence=%d"
            .formatted(
                reopens ? "reopened" : "sealed", chosen.server(), recovery.getTailSequence());
    if (reopens) {
      LOG.info("Reopening shard={} from {}", current.shard(), chosen);
    } else if (current.isSealed()) {
      LOG.info("Sealing shard={} again, from {}", current.shard(), chosen);
    } else {
      LOG.info("Sealing shard={} from {}", current.shard(), chosen);
    }
    state.publishRecovery(current, chosen.server(), floor, recovery, "salvage: " + outcome);
    return AdminResult.ofDone("shard=" + current.shard() + " is " + outcome);
  }

  /**
   * Returns how much of {@code replica} a sealed shard may show. A tail of the last epoch is a
   * prefix of the last primary's records, so no reader has seen other entries at its numbers. An
   * earlier tail may have been replaced above its commit point.
   */
  private static Position getSealPosition(ShardConfiguration current, ReplicaStatus replica) {
    Position tail = replica.durablePosition();
    return tail.epoch() == current.epoch() ? tail : replica.commitPosition();
  }
}
