package io.gemlog.replication;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.peer.PeerStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a started server has restored the copies that its stop removed, so that the next
 * server may stop. From then on it stays ready unless it is isolated: otherwise one fault could
 * take every server out of its balancer. See journal/stock-clients.md. Owned by the loop.
 */
final class Readiness {
  /** Servers that start together have normally recovered their shards by then. */
  private static final long RECOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds the wait for other targets of a shard, which may never return. */
  private static final long REPLACEMENT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ReplicationContext context;
  private final long startNanos;
  private boolean restored;
  private boolean hadShard;

  Readiness(ReplicationContext context) {
    this.context = context;
    this.startNanos = context.loop().getNanoTime();
  }

  boolean isReady(List<Replica> replicas) {
    if (isIsolated(replicas)) {
      return false;
    }
    if (restored) {
      return true;
    }
    List<ShardConfiguration> pendingShards =
        replicas.stream().map(Replica::getConfiguration).filter(this::lacksOwnCopy).toList();
    restored =
        pendingShards.stream().allMatch(this::dependsOnMissingTargets) && !replicas.isEmpty();
    return pendingShards.stream().noneMatch(this::canProgress);
  }

  /**
   * Returns whether this server reaches no peer although it is not the last one that runs. The last
   * one takes over or fences each of its shards, which needs the controllers.
   */
  private boolean isIsolated(List<Replica> replicas) {
    hadShard |= !replicas.isEmpty();
    if (!context.peers().areAllUnreachable()) {
      return false;
    }
    List<ShardConfiguration> shards =
        replicas.stream()
            .map(Replica::getConfiguration)
            .filter(shard -> shard.involvesServer(context.self().serverId()))
            .toList();
    return !context.controllers().hasLeader()
        || (hadShard && shards.isEmpty())
        || shards.stream()
            .anyMatch(shard -> !shard.isFenced() && !shard.getPrimary().equals(context.self()));
  }

  private boolean dependsOnMissingTargets(ShardConfiguration configuration) {
    return !configuration.targets().contains(context.self().serverId())
        && (context.loop().getNanoTime() - startNanos >= REPLACEMENT_TIMEOUT_NANOS
            || hasOnlyFailedLearners(configuration));
  }

  private boolean hasOnlyFailedLearners(ShardConfiguration configuration) {
    List<Integer> learnerIds = configuration.getLearners();
    return !learnerIds.isEmpty()
        && learnerIds.stream()
            .map(serverId -> context.view().getServer(serverId).toMember())
            .allMatch(learner -> context.peers().getStatus(learner) == PeerStatus.FAILED);
  }

  private boolean lacksOwnCopy(ShardConfiguration configuration) {
    long currentMemberCount =
        configuration.members().stream()
            .filter(member -> context.view().getServer(member.serverId()).isCurrent(member))
            .count();
    return !configuration.members().contains(context.self())
        && currentMemberCount < configuration.targets().size();
  }

  /**
   * A shard without a running member needs other servers, which an orchestrator may start only once
   * this one is ready. The controllers refuse to fence a shard whose members are merely
   * unreachable.
   */
  private boolean canProgress(ShardConfiguration configuration) {
    long uptimeNanos = context.loop().getNanoTime() - startNanos;
    int serverId = context.self().serverId();
    if (dependsOnMissingTargets(configuration)) {
      return false;
    }
    return !configuration.involvesServer(serverId)
        || uptimeNanos < RECOVERY_TIMEOUT_NANOS
        || !configuration.isFenced()
        || configuration.members().stream()
            .anyMatch(member -> context.peers().getStatus(member) != PeerStatus.FAILED);
  }
}
