package io.gemlog.protocol.message;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * Messages between data servers. Each is processed under a cluster view at least as new as its
 * sender's was: see {@link ViewMarker}.
 */
public sealed interface PeerMessage extends Message {
  /** A message about one shard. */
  sealed interface ShardMessage extends PeerMessage {
    int shard();
  }

  /**
   * Sent by UDP, so that it bypasses queued data and a lost packet delays nothing.
   *
   * @param counter rises with each heartbeat of the sender
   * @param echoedCounter the highest counter received from the recipient, which proves a round trip
   * @param replyRequested whether the recipient should answer at once
   * @param stallMicros the age of the sender's oldest write that is not yet synced
   * @param syncMicros the sender's recent sync latency
   * @param quarantined whether the sender has found its own disk too slow to be a member
   */
  record Heartbeat(
      int clusterIdHash,
      Member sender,
      long counter,
      long echoedCounter,
      boolean replyRequested,
      long stallMicros,
      long syncMicros,
      boolean quarantined)
      implements PeerMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(clusterIdHash);
      sender.writeTo(writer);
      writer.writeVarLong(counter).writeVarLong(echoedCounter).writeBoolean(replyRequested);
      writer.writeVarLong(stallMicros).writeVarLong(syncMicros).writeBoolean(quarantined);
    }

    static Heartbeat readFrom(ByteReader reader) {
      return new Heartbeat(
          reader.readVarInt(),
          Member.readFrom(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readBoolean());
    }
  }

  /** The receiver holds the messages that follow until its own view reaches {@code viewIndex}. */
  record ViewMarker(long viewIndex) implements PeerMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(viewIndex);
    }

    static ViewMarker readFrom(ByteReader reader) {
      return new ViewMarker(reader.readVarLong());
    }
  }

  /** Asks for a {@link Confirmation}, on behalf of the reads that are waiting on every shard. */
  record ConfirmationRequest(long round) implements PeerMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(round);
    }

    static ConfirmationRequest readFrom(ByteReader reader) {
      return new ConfirmationRequest(reader.readVarLong());
    }
  }

  /** Shows, through the preceding {@link ViewMarker}, that the sender knows of no later epoch. */
  record Confirmation(long round) implements PeerMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(round);
    }

    static Confirmation readFrom(ByteReader reader) {
      return new Confirmation(reader.readVarLong());
    }
  }

  /** The sender is about to stop, and serves until the receiver has removed it from its shards. */
  record Leaving() implements PeerMessage {

    @Override
    public void writeTo(ByteWriter writer) {}

    static Leaving readFrom(ByteReader reader) {
      return new Leaving();
    }
  }

  /** A learner that has nearly caught up asks the primary for a stream. */
  record RequestStream(int shard) implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard);
    }

    static RequestStream readFrom(ByteReader reader) {
      return new RequestStream(reader.readVarInt());
    }
  }

  /**
   * Starts or restarts the stream to a backup or learner. Every record after {@code commitPosition}
   * follows.
   *
   * @param streamId rises with each stream that the sender starts
   */
  record StartStream(int shard, long epoch, long streamId, Position commitPosition)
      implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(epoch).writeVarLong(streamId);
      commitPosition.writeTo(writer);
    }

    static StartStream readFrom(ByteReader reader) {
      return new StartStream(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          Position.readFrom(reader));
    }
  }

  /** The next record of a stream, with the primary's commit point. */
  record Replicate(int shard, long streamId, long commitSequence, ShardRecord record)
      implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(streamId).writeVarLong(commitSequence);
      record.writeTo(writer);
    }

    static Replicate readFrom(ByteReader reader) {
      return new Replicate(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          ShardRecord.readFrom(reader));
    }
  }

  /** The primary's commit point, when there is no record to carry it. */
  record Commit(int shard, long streamId, long commitSequence) implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(streamId).writeVarLong(commitSequence);
    }

    static Commit readFrom(ByteReader reader) {
      return new Commit(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
  }

  /** The sender durably holds the primary's records through {@code durableSequence}. */
  record Acknowledge(int shard, long streamId, long durableSequence) implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(streamId).writeVarLong(durableSequence);
    }

    static Acknowledge readFrom(ByteReader reader) {
      return new Acknowledge(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
  }

  /** A restarted member's tail, for cold recovery of the configuration at {@code version}. */
  record RecoveryTail(int shard, long version, Position tail) implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(version);
      tail.writeTo(writer);
    }

    static RecoveryTail readFrom(ByteReader reader) {
      return new RecoveryTail(reader.readVarInt(), reader.readVarLong(), Position.readFrom(reader));
    }
  }

  /** Asks for a {@link SnapshotResult}, which fixes the end of one round of a transfer. */
  record FetchSnapshot(int shard, long requestId) implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId);
    }

    static FetchSnapshot readFrom(ByteReader reader) {
      return new FetchSnapshot(reader.readVarInt(), reader.readVarLong());
    }
  }

  /** Answers a {@link FetchSnapshot}; null if the sender does not hold the shard. */
  record SnapshotResult(int shard, long requestId, @Nullable ShardSnapshot snapshot)
      implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId);
      writer.writeNullable(snapshot, ShardSnapshot::writeTo);
    }

    static SnapshotResult readFrom(ByteReader reader) {
      return new SnapshotResult(
          reader.readVarInt(), reader.readVarLong(), reader.readNullable(ShardSnapshot::readFrom));
    }
  }

  /** Asks for the first page of {@code range}. The source keeps no state between pages. */
  record FetchChanges(int shard, long requestId, ChangeRange range) implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId);
      range.writeTo(writer);
    }

    static FetchChanges readFrom(ByteReader reader) {
      return new FetchChanges(
          reader.readVarInt(), reader.readVarLong(), ChangeRange.readFrom(reader));
    }
  }

  /** Answers a {@link FetchChanges}; null if the sender cannot supply the range. */
  record ChangesResult(int shard, long requestId, @Nullable ChangePage page)
      implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId);
      writer.writeNullable(page, ChangePage::writeTo);
    }

    static ChangesResult readFrom(ByteReader reader) {
      return new ChangesResult(
          reader.readVarInt(), reader.readVarLong(), reader.readNullable(ChangePage::readFrom));
    }
  }
}
