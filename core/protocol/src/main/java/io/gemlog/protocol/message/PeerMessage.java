package io.gemlog.protocol.message;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import java.util.List;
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
      boolean quarantined,
      boolean failingReads,
      Pace pace)
      implements PeerMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(clusterIdHash);
      sender.writeTo(writer);
      writer.writeVarLong(counter).writeVarLong(echoedCounter).writeBoolean(replyRequested);
      writer.writeVarLong(stallMicros).writeVarLong(syncMicros).writeBoolean(quarantined);
      writer.writeBoolean(failingReads);
      writer.writeBoolean(pace.quiet).writeBoolean(pace.alert).writeBoolean(pace.monitorRequested);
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
          reader.readBoolean(),
          reader.readBoolean(),
          new Pace(reader.readBoolean(), reader.readBoolean(), reader.readBoolean()));
    }
  }

  /**
   * How often the sender of a {@link Heartbeat} probes, and what it asks of the recipient.
   *
   * @param quiet whether the sender omits most heartbeats, unless they are requested
   * @param alert asks the recipient to probe all of its peers at the full rate
   * @param monitorRequested asks the recipient to probe the sender at the full rate
   */
  record Pace(boolean quiet, boolean alert, boolean monitorRequested) {
    public static final Pace FULL = new Pace(false, false, false);
  }

  /**
   * Measures the delay of a link and of its other end. It does not wait for a {@link ViewMarker}.
   *
   * @param id rises with each request of the sender, and is repeated by the reply
   * @param stallMicros how long the sender's current sync has taken or is expected to take
   * @param pauseMicros how long the sender's event loop has just been held up
   * @param lateServerIds the peers whose replies to the sender are late, or that it finds failed
   * @param reachesLeader whether the leader of the controllers responds to the sender
   * @param paddingBytes the number of zero bytes that follow, to test the path with full packets
   */
  record LatencyProbe(
      long id,
      boolean reply,
      long stallMicros,
      long pauseMicros,
      List<Integer> lateServerIds,
      boolean reachesLeader,
      int paddingBytes)
      implements PeerMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeVarLong(id)
          .writeBoolean(reply)
          .writeVarLong(stallMicros)
          .writeVarLong(pauseMicros);
      writer.writeList(lateServerIds, (serverId, output) -> output.writeVarLong(serverId));
      writer.writeBoolean(reachesLeader).writeBytes(new byte[paddingBytes]);
    }

    static LatencyProbe readFrom(ByteReader reader) {
      return new LatencyProbe(
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readList(ByteReader::readVarInt),
          reader.readBoolean(),
          reader.readBytes().length);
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
    /** Confirms no round. It shows that a large message of the receiver is still arriving. */
    public static final Confirmation PROGRESS = new Confirmation(0);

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

  /** Repeated at each tick while the sender expects a collection of up to {@code pauseNanos}. */
  record PauseNotice(long pauseNanos) implements PeerMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(pauseNanos);
    }

    static PauseNotice readFrom(ByteReader reader) {
      return new PauseNotice(reader.readVarLong());
    }
  }

  /** Repeated with each heartbeat while the sender's space is not ample, and sent once after. */
  record SpaceReport(DiskSpace space, IndexSpace indexSpace) implements PeerMessage {
    public static final SpaceReport AMPLE = new SpaceReport(DiskSpace.AMPLE, IndexSpace.AMPLE);

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(space).writeEnum(indexSpace);
    }

    static SpaceReport readFrom(ByteReader reader) {
      return new SpaceReport(
          reader.readEnum(DiskSpace.values()), reader.readEnum(IndexSpace.values()));
    }
  }

  /**
   * A primary asks a backup whether it has capacity to become the primary. It repeats this at each
   * tick until it gets an {@link AcceptHandoff}.
   *
   * @param urgent whether the sender is leaving the shard, or its own flushes are behind
   */
  record OfferHandoff(int shard, boolean urgent) implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeBoolean(urgent);
    }

    static OfferHandoff readFrom(ByteReader reader) {
      return new OfferHandoff(reader.readVarInt(), reader.readBoolean());
    }
  }

  /** Answers an {@link OfferHandoff}. The primary proposes the handoff if that is still due. */
  record AcceptHandoff(int shard) implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard);
    }

    static AcceptHandoff readFrom(ByteReader reader) {
      return new AcceptHandoff(reader.readVarInt());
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
   * Starts or restarts the stream to a backup, learner or witness. Every record after {@code
   * commitPosition} follows.
   *
   * @param streamId rises with each stream that the sender starts
   * @param witnessVersion the version that appointed the recipient as a witness, or 0 for a stream
   *     to its replica
   */
  record StartStream(
      int shard, long epoch, long streamId, Position commitPosition, long witnessVersion)
      implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(epoch).writeVarLong(streamId);
      commitPosition.writeTo(writer);
      writer.writeVarLong(witnessVersion);
    }

    static StartStream readFrom(ByteReader reader) {
      return new StartStream(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          Position.readFrom(reader),
          reader.readVarLong());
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

  /**
   * The primary's disk has the configuration that appointed the recipient at {@code
   * witnessVersion}.
   */
  record AppointmentStored(int shard, long witnessVersion) implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(witnessVersion);
    }

    static AppointmentStored readFrom(ByteReader reader) {
      return new AppointmentStored(reader.readVarInt(), reader.readVarLong());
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
  record FetchChanges(int shard, long requestId, ChangeRange range, boolean omitsDamagedBlocks)
      implements ShardMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId);
      range.writeTo(writer);
      writer.writeBoolean(omitsDamagedBlocks);
    }

    static FetchChanges readFrom(ByteReader reader) {
      return new FetchChanges(
          reader.readVarInt(),
          reader.readVarLong(),
          ChangeRange.readFrom(reader),
          reader.readBoolean());
    }
  }

  /**
   * A part of the encoded page that answers a {@link FetchChanges} with one large change. The
   * receiver asks for each further part, so that other messages can pass.
   */
  record PageFragment(int shard, long requestId, byte[] bytes, boolean last)
      implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId).writeBytes(bytes).writeBoolean(last);
    }

    static PageFragment readFrom(ByteReader reader) {
      return new PageFragment(
          reader.readVarInt(), reader.readVarLong(), reader.readBytes(), reader.readBoolean());
    }
  }

  /** Asks for the next {@link PageFragment}. */
  record FetchFragment(int shard, long requestId) implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId);
    }

    static FetchFragment readFrom(ByteReader reader) {
      return new FetchFragment(reader.readVarInt(), reader.readVarLong());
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

  /** What a server's highest tail shows about the commits of a fenced shard. */
  enum CommitBound {
    /** Nothing: commits did not wait for this disk. */
    NONE,
    /** No commit is above it, unless the disk was rolled back too little to be detected. */
    PRESUMED,
    /** No commit is above it, since the disk provably has everything that was synced to it. */
    CERTAIN
  }

  /**
   * What the sender holds of a shard that is fenced at {@code version}.
   *
   * @param firstCompleteIncarnation the sender's disk provably has everything that this and all
   *     later incarnations have synced to it
   * @param appointmentStored whether the sender is a witness that has received an {@link
   *     AppointmentStored}
   * @param usable false if an earlier recovery has abandoned the history of the replica
   * @param tail the last record of the replica
   */
  record Inventory(
      int shard,
      long version,
      CommitBound bound,
      long firstCompleteIncarnation,
      boolean appointmentStored,
      boolean usable,
      Position commit,
      Position tail,
      List<SegmentRange> segments)
      implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(version).writeEnum(bound);
      writer
          .writeVarLong(firstCompleteIncarnation)
          .writeBoolean(appointmentStored)
          .writeBoolean(usable);
      commit.writeTo(writer);
      tail.writeTo(writer);
      writer.writeList(segments, SegmentRange::writeTo);
    }

    static Inventory readFrom(ByteReader reader) {
      return new Inventory(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readEnum(CommitBound.values()),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readBoolean(),
          Position.readFrom(reader),
          Position.readFrom(reader),
          reader.readList(SegmentRange::readFrom));
    }
  }

  /** Asks what the recipient holds of a shard that need not be fenced. */
  record FetchInventory(int shard, long requestId) implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId);
    }

    static FetchInventory readFrom(ByteReader reader) {
      return new FetchInventory(reader.readVarInt(), reader.readVarLong());
    }
  }

  /** Answers a {@link FetchInventory}, with null if the sender has no part in the shard. */
  record InventoryResult(int shard, long requestId, @Nullable Inventory inventory)
      implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeVarLong(shard)
          .writeVarLong(requestId)
          .writeNullable(inventory, Inventory::writeTo);
    }

    static InventoryResult readFrom(ByteReader reader) {
      return new InventoryResult(
          reader.readVarInt(), reader.readVarLong(), reader.readNullable(Inventory::readFrom));
    }
  }

  /**
   * Asks for the first records after {@code afterSequence} in a {@code segment} of an inventory.
   */
  record FetchRecords(int shard, long requestId, SegmentRange segment, long afterSequence)
      implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      segment.writeTo(writer.writeVarLong(shard).writeVarLong(requestId));
      writer.writeVarLong(afterSequence);
    }

    static FetchRecords readFrom(ByteReader reader) {
      return new FetchRecords(
          reader.readVarInt(),
          reader.readVarLong(),
          SegmentRange.readFrom(reader),
          reader.readVarLong());
    }
  }

  /** Answers a {@link FetchRecords} with consecutive records, or none if it cannot be served. */
  record RecordsResult(int shard, long requestId, List<ShardRecord> records)
      implements ShardMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(requestId).writeList(records, ShardRecord::writeTo);
    }

    static RecordsResult readFrom(ByteReader reader) {
      return new RecordsResult(
          reader.readVarInt(), reader.readVarLong(), reader.readList(ShardRecord::readFrom));
    }
  }
}
