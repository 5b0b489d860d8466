package io.gemlog.client;

import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.RequireHistory;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.shard.Position;
import io.gemlog.runtime.Connection;
import org.jspecify.annotations.Nullable;

/**
 * How much of one shard's history the client has seen. A server that lacks any of it refuses the
 * shard's requests. Owned by the loop.
 */
final class ObservedHistory {
  private final int rangeVersion;

  /** An earlier result may be from a server that does not know of the shard's split yet. */
  private final long minVerifyingEpoch;

  // The components of the highest mark. As an object, it would be a cache miss for each result.
  private long branchId;
  private long epoch;
  private long sequence;

  /** The socket of the latest result. A rollback restarts the server, and so closes it. */
  private @Nullable Connection verifiedSocket;

  /** {@code routeEpoch} is an epoch in which the shard has had its {@code rangeVersion}. */
  ObservedHistory(int rangeVersion, long routeEpoch) {
    this.rangeVersion = rangeVersion;
    this.minVerifyingEpoch = rangeVersion == 0 ? 0 : routeEpoch;
  }

  /** Adds what the client has seen of a shard that held some of the same names. */
  void inheritMark(ObservedHistory earlier) {
    raiseMark(earlier.getMark());
  }

  /** Must precede each attempt on {@code socket}. */
  void sendRequirement(Connection socket, long requestId) {
    if (!socket.equals(verifiedSocket) && (sequence > 0 || rangeVersion > 0)) {
      socket.send(new RequireHistory(requestId, getMark(), rangeVersion));
    }
  }

  long getSequence() {
    return sequence;
  }

  HistoryMark getMark() {
    return new HistoryMark(branchId, epoch, sequence);
  }

  void recordResult(@Nullable Connection socket, ClientMessage result) {
    if (result instanceof Delivery delivery) {
      recordMark(socket, delivery.mark());
    } else if (result instanceof ReadResult read) {
      recordMark(socket, read.mark());
    } else if (result instanceof WriteResult write) {
      recordMark(socket, write.mark());
    }
  }

  private void recordMark(@Nullable Connection socket, HistoryMark received) {
    verifiedSocket = received.epoch() >= minVerifyingEpoch ? socket : null;
    raiseMark(received);
  }

  private void raiseMark(HistoryMark received) {
    if (received.getPosition().isAfter(new Position(epoch, sequence))) {
      branchId = received.branchId();
      epoch = received.epoch();
      sequence = received.sequence();
    }
  }

  /** Moves the mark to the current branch, so that no server needs the whole lineage. */
  void followLineage(ShardLineage lineage) {
    if (lineage.containsMark(getMark())) {
      branchId = lineage.branchId();
    } else {
      verifiedSocket = null;
    }
  }
}
