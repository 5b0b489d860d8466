package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.replication.peer.PeerStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a stopping server out of its shards while it still serves, so that no save waits for a
 * failover. It hands off its primaries, a few at first, and then asks its peers to remove it.
 * Whatever remains after a fixed time is left to the failover. Owned by the loop.
 */
final class GracefulShutdown {
  private static final int HANDOFF_TICKS = 12;

  /** Lets the last handoffs finish, since peers would take those shards over. */
  private static final int ANNOUNCEMENT_TICK = HANDOFF_TICKS + 1;

  private static final int LAST_TICK = ANNOUNCEMENT_TICK + 5;

  private boolean started;
  private @Nullable Runnable onLeft;
  private int tickCount;

  boolean hasStarted() {
    return started;
  }

  /** Runs {@code callback} when the server may stop: at once if no write would be delayed. */
  void start(ReplicationContext context, List<Replica> replicas, Runnable callback) {
    started = true;
    if (context.throttle().hasRecentWrites() && canLeaveShards(context, replicas)) {
      onLeft = callback;
    } else {
      callback.run();
    }
  }

  void onTick(ReplicationContext context, List<Replica> replicas) {
    Runnable callback = onLeft;
    if (callback == null) {
      return;
    }
    if (++tickCount == LAST_TICK || !canLeaveShards(context, replicas)) {
      onLeft = null;
      callback.run();
    } else if (tickCount <= HANDOFF_TICKS) {
      handOffPrimaries(replicas);
    } else if (tickCount == ANNOUNCEMENT_TICK) {
      context.peers().announceLeaving();
    }
  }

  /** The share of each tick is proportional to its number. */
  private void handOffPrimaries(List<Replica> replicas) {
    List<Primary> primaries =
        replicas.stream()
            .map(Replica::getRole)
            .filter(Primary.class::isInstance)
            .map(Primary.class::cast)
            .toList();
    int remainingShares = (HANDOFF_TICKS + tickCount) * (HANDOFF_TICKS - tickCount + 1) / 2;
    primaries.stream()
        .limit(Math.ceilDiv(primaries.size() * tickCount, remainingShares))
        .forEach(Primary::handOff);
  }

  /** Returns whether this server has a copy of a shard that would keep two healthy ones. */
  private static boolean canLeaveShards(ReplicationContext context, List<Replica> replicas) {
    return context.controllers().hasLeader()
        && replicas.stream()
            .anyMatch(
                replica -> {
                  List<Member> copySet = replica.getConfiguration().getCopySet();
                  return copySet.contains(context.self())
                      && copySet.stream()
                              .filter(
                                  member -> context.peers().getStatus(member) == PeerStatus.HEALTHY)
                              .count()
                          >= 2;
                });
  }
}
