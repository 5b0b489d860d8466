package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import java.util.List;

/** A member that follows the primary's stream, and takes over when the primary fails. */
final class Backup implements ReplicaRole {
  private final ReplicationContext context;
  private final Replica replica;
  private final Follower follower;

  Backup(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.follower = replica.getFollower();
  }

  /** Every backup that suspects the primary proposes itself; the compare-and-set picks one. */
  @Override
  public void evaluateMembership() {
    ShardConfiguration configuration = replica.getConfiguration();
    Member primary = configuration.getPrimary();
    if (replica.getUndecidedProposal() == null
        && context.peers().getStatus(primary).isAtLeast(PeerStatus.SUSPECTED)) {
      List<Member> survivors = Survivors.selectSurvivors(context, configuration);
      if (!survivors.contains(primary)) {
        replica.proposeMembers(
            survivors, Survivors.describeFailures(context, configuration, survivors));
      }
    }
  }

  @Override
  public void onMessage(Peer sender, ShardMessage message) {
    follower.onMessage(sender, message);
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
