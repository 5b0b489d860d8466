package io.gemlog.replication;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.PeerMessage.AppointmentStored;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.witness.Segment;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's work as a witness of one shard. It is independent of the {@link ReplicaRole}, since
 * a learner may be a witness too. Owned by the loop. See journal/witnesses.md.
 */
final class WitnessStreamReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessStreamReceiver.class);

  private final ReplicationContext context;
  private final Replica replica;

  /** The version that appointed this process, or 0 if it is no witness. */
  private long witnessVersion;

  private long epoch;
  private long streamId;
  private @Nullable Follower follower;

  WitnessStreamReceiver(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  boolean isAppointed() {
    return witnessVersion != 0;
  }

  /** Ends the stream unless both the appointment and the epoch remain. */
  void onReconfigured() {
    ShardConfiguration configuration = replica.getConfiguration();
    Witness witness = configuration.findWitness(context.self().serverId());
    long nextVersion =
        witness != null && witness.member().equals(context.self()) ? witness.sinceVersion() : 0;
    if (nextVersion != witnessVersion || configuration.epoch() != epoch) {
      witnessVersion = nextVersion;
      epoch = configuration.epoch();
      streamId = 0;
      follower = null;
    }
    context.segments().closeFormerSegments(replica.getShard(), witnessVersion);
  }

  /** Handles {@code message} and returns true if it belongs to a stream to a witness. */
  boolean tryHandleMessage(Peer sender, ShardMessage message) {
    if (message instanceof StartStream start && start.witnessVersion() != 0) {
      startStream(sender, start);
      return true;
    }
    if (message instanceof AppointmentStored stored) {
      if (stored.witnessVersion() == witnessVersion
          && sender.getMember().equals(replica.getConfiguration().getPrimary())) {
        context.segments().markAppointmentStored(replica.getShard(), witnessVersion);
      }
      return true;
    }
    return follower != null && follower.tryContinueStream(sender, message);
  }

  private void startStream(Peer sender, StartStream start) {
    if (start.witnessVersion() == witnessVersion
        && start.epoch() == epoch
        && start.streamId() > streamId) {
      streamId = start.streamId();
      Segment segment = context.segments().openSegment(start);
      if (segment != null) {
        LOGGER.debug("Witnessing shard={} in {}", replica.getShard(), segment.getRange());
        follower = new Follower(context, replica, segment);
        follower.onMessage(sender, start);
      }
    }
  }

  void onConnected(Peer peer) {
    if (follower != null) {
      follower.onConnected(peer);
    }
  }

  void onDurable() {
    if (follower != null) {
      follower.sendAcknowledgment();
    }
  }
}
