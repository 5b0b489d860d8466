package io.gemlog.replication;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.peer.PeerStatus;

/**
 * Neither a member nor a usable target. The data stays, for salvage, until it is certainly
 * redundant.
 */
record Retired(ReplicationContext context, Replica replica) implements ReplicaRole {
  /** Returns whether the shard is at full strength without this replica. */
  boolean isRedundant() {
    ShardConfiguration configuration = replica.getConfiguration();
    return !configuration.isSealed()
        && configuration.getLearners().isEmpty()
        && configuration.members().stream()
            .allMatch(member -> context.view().getServer(member.serverId()).isCurrent(member));
  }

  /** Returns whether this target must drop its storage now, in order to join. */
  boolean needsReset() {
    ShardConfiguration configuration = replica.getConfiguration();
    int serverId = context.self().serverId();
    if (!configuration.targets().contains(serverId)
        || context.peers().getStatus(configuration.getPrimary()) != PeerStatus.HEALTHY) {
      return false;
    }
    // One running learner at a time, so that a sole member is not left as the only copy.
    return configuration.members().size() > 1
        || configuration.getLearners().stream()
            .takeWhile(learnerId -> learnerId != serverId)
            .map(context.peers()::findLatestPeer)
            .noneMatch(peer -> peer != null && peer.getStatus() == PeerStatus.HEALTHY);
  }
}
