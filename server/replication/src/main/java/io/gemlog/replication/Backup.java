package io.gemlog.replication;

import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.AcceptHandoff;
import io.gemlog.protocol.message.PeerMessage.OfferHandoff;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.storage.ShardStorage;
import java.util.List;

/** A member that follows the primary's stream, and takes over when the primary fails. */
public final class Backup implements ReplicaRole {
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final ReplicationContext context;
  private final Replica replica;
  private final Follower follower;
  private final Runnable waitEndTask = this::onWaitEnded;

  /** When this backup first wanted to take over in the current outage, or {@link #NOT_WAITING}. */
  private long waitStartNanos = NOT_WAITING;

  Backup(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.follower = replica.getFollower();
  }

  public ShardConfiguration getConfiguration() {
    return replica.getConfiguration();
  }

  /** Returns a prefix of the committed state. */
  public ShardStorage getStorage() {
    return replica.getStorage();
  }

  public HistoryMark getHistoryMark() {
    return replica.getHistoryMark();
  }

  /** A client waits for the primary, so a takeover that is due goes ahead of the idle shards'. */
  public void expediteTakeover() {
    replica.onRequest();
  }

  public void setListener(CommitListener listener) {
    follower.listener = listener;
  }

  @Override
  public void close() {
    if (follower.listener != null) {
      follower.listener.onStopped();
      follower.listener = null;
    }
  }

  /** Every backup that suspects the primary proposes itself; the compare-and-set picks one. */
  @Override
  public void evaluateMembership() {
    ShardConfiguration configuration = replica.getConfiguration();
    Member primary = configuration.getPrimary();
    if (!context.peers().getStatus(primary).isAtLeast(PeerStatus.SLOW)) {
      waitStartNanos = NOT_WAITING;
    } else if (replica.getUndecidedProposal() == null) {
      List<Member> failed = RemovalSelector.selectFailed(context, configuration);
      if (failed.contains(primary) && !waitsForSuccessor(configuration)) {
        replica.proposeRemoval(failed, RemovalSelector.describeFailures(context, failed));
      }
    }
  }

  @Override
  public boolean hasTickWork() {
    return waitStartNanos != NOT_WAITING
        || context.peers().getStatus(getConfiguration().getPrimary()).isAtLeast(PeerStatus.SLOW);
  }

  /**
   * Gives the preferred successor time to propose first. Otherwise the server that notices a
   * failure first would take over all of the failed server's shards, and with them its whole load.
   */
  private boolean waitsForSuccessor(ShardConfiguration configuration) {
    Member successor = configuration.selectSuccessor();
    long nowNanos = context.loop().getNanoTime();
    // Servers share a verdict of slowness at once, but notice silence up to a heartbeat and a tick
    // apart.
    boolean suspected =
        context.peers().getStatus(configuration.getPrimary()) == PeerStatus.SUSPECTED;
    ReplicationSettings settings = context.settings();
    long maxWaitNanos =
        suspected
            ? settings.getHeartbeatIntervalNanos() + settings.getDetectorTickNanos()
            : ReplicationSettings.TICK_NANOS / 2;
    if (successor.equals(context.self())
        || context.peers().getStatus(successor) != PeerStatus.HEALTHY) {
      return false;
    }
    if (waitStartNanos == NOT_WAITING) {
      waitStartNanos = nowNanos;
      // The next tick would add up to 100 ms to the wait.
      context.loop().schedule(maxWaitNanos, waitEndTask);
    }
    return nowNanos - waitStartNanos < maxWaitNanos;
  }

  private void onWaitEnded() {
    if (equals(replica.getRole())) {
      evaluateMembership();
    }
  }

  @Override
  public void onMessage(Peer sender, ShardMessage message) {
    if (!(message instanceof OfferHandoff offer)) {
      follower.onMessage(sender, message);
    } else if (context.handoffs().tryAdmitHandoff(offer.urgent())) {
      sender.send(new AcceptHandoff(offer.shard()));
    }
  }

  @Override
  public void onConnected(Peer peer) {
    follower.onConnected(peer);
  }

  @Override
  public void onDurable() {
    follower.sendAcknowledgment();
  }

  @Override
  public void onReconfigured() {
    follower.sendAcknowledgment();
  }
}
