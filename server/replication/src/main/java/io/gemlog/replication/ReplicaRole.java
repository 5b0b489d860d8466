package io.gemlog.replication;

import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.replication.peer.Peer;

/**
 * What a server does for one shard. {@link Replica} derives the role from each configuration.
 *
 * <pre>
 * Learner         -> Backup      the primary adds it
 * Backup          -> Primary     takeover or handoff
 * Primary         -> Backup      handoff
 * any             -> Learner     not a member, but a target
 * any             -> Retired     neither a running member nor a usable target
 * any             -> Recovering  the shard is fenced
 * Recovering      -> Primary     it reopens the shard
 * </pre>
 */
public interface ReplicaRole {
  /** One constant for each implementation. */
  enum Type {
    PRIMARY,
    BACKUP,
    LEARNER,

    RECOVERING,
    RETIRED
  }

  /**
   * Proposes a change of members or, on a learner, advances the catch-up. It runs after every event
   * that could require either.
   */
  default void evaluateMembership() {}

  /**
   * Does periodic work, every {@link ReplicationSettings#TICK_NANOS} while the replica is active.
   */
  default void onTick(long nowNanos) {}

  /** Returns whether the next tick may have an effect although no event precedes it. */
  default boolean hasTickWork() {
    return false;
  }

  /** The replica has become active, after a time without ticks. */
  default void onActivated() {}

  default void onMessage(Peer sender, ShardMessage message) {}

  /** Repeats what may have been lost on the way to {@code peer}. */
  default void onConnected(Peer peer) {}

  /** The shard's durable sequence has risen. */
  default void onDurable() {}

  /** The version has risen, which decides any proposal, and the role remains. */
  default void onReconfigured() {}

  default void close() {}
}
