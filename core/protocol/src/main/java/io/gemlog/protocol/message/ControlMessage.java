package io.gemlog.protocol.message;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.EpochBoundary;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.PeerDelay;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.SlowServer;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;

/**
 * Messages between a data server and the controllers. A server connects to every controller, and
 * sends commands to the one with the latest {@link Leadership}. Other controllers ignore commands.
 * Every command is safe to repeat, delay or reorder.
 */
public sealed interface ControlMessage extends Message {
  /** A leader sends this to each server when it is elected, and when the server connects. */
  record Leadership(long term) implements ControlMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(term);
    }

    static Leadership readFrom(ByteReader reader) {
      return new Leadership(reader.readVarLong());
    }
  }

  /**
   * Asks for a new incarnation. It takes effect only if the server's incarnation is still {@code
   * expectedIncarnation} (0 for a new server). The process finds its {@code processId} in the view.
   *
   * @param storedViewIndex the index of the view on {@code disk}, or 0 if that may lack some of it,
   *     or has undecided proposals
   */
  record Register(
      int serverId,
      long expectedIncarnation,
      long processId,
      ServerLocation location,
      DiskState disk,
      long storedViewIndex)
      implements ControlMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(serverId).writeVarLong(expectedIncarnation).writeLong(processId);
      location.writeTo(writer);
      disk.writeTo(writer);
      writer.writeVarLong(storedViewIndex);
    }

    static Register readFrom(ByteReader reader) {
      return new Register(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readLong(),
          ServerLocation.readFrom(reader),
          DiskState.readFrom(reader),
          reader.readVarLong());
    }
  }

  /**
   * Part of the view on the disk of a server that is not yet ready. It answers a controller's
   * {@code FetchView}, and an empty one precedes a {@link Register}, to expose a log that is
   * behind.
   *
   * @param diskIncarnation the last incarnation written to that disk, or 0
   * @param diskReplaced whether the disk is new, damaged or a restored copy, and so may lack what
   *     the server had stored
   */
  record StoredView(ClusterDelta delta, long diskIncarnation, boolean diskReplaced)
      implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      delta.writeTo(writer);
      writer.writeVarLong(diskIncarnation).writeBoolean(diskReplaced);
    }

    static StoredView readFrom(ByteReader reader) {
      return new StoredView(
          ClusterDelta.readFrom(reader), reader.readVarLong(), reader.readBoolean());
    }
  }

  /**
   * The proposals of a server that let another one continue a shard, and whose decision it may not
   * have seen. They precede each view that it shows to the controllers.
   */
  record UndecidedProposals(List<Proposal> proposals) implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeList(proposals, Proposal::writeTo);
    }

    static UndecidedProposals readFrom(ByteReader reader) {
      return new UndecidedProposals(reader.readList(Proposal::readFrom));
    }
  }

  /** The recent write rate of a shard at its primary, and the size of its runs if that is large. */
  record ShardLoad(int shard, long recordsPerSecond, long sizeBytes) {
    /** A smaller shard reports the size 0. */
    public static final long MIN_REPORTED_BYTES = 64 << 20;

    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(recordsPerSecond).writeVarLong(sizeBytes);
    }

    static ShardLoad readFrom(ByteReader reader) {
      return new ShardLoad(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
  }

  /**
   * Sent every second as a sign of life, and answered by a {@link Leadership}. The first one that
   * commits makes the server ready.
   *
   * @param logPosition a durable position of the write-ahead log. A disk that later returns behind
   *     it was rolled back
   * @param loads the load of the shards whose primary this server is, if it is not zero
   * @param lowDisk whether the server has too little disk space for a planned move
   * @param hasOldClients whether a client that cannot follow a split has recently been connected
   */
  record Report(
      Member sender,
      long logPosition,
      boolean quarantined,
      List<ShardLoad> loads,
      boolean lowDisk,
      boolean hasOldClients)
      implements ControlMessage {
    /** Creates a report with only the fields that the configuration log records. */
    public Report(Member sender, long logPosition, boolean quarantined) {
      this(sender, logPosition, quarantined, List.of(), false, false);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      sender.writeTo(writer);
      writer.writeVarLong(logPosition).writeBoolean(quarantined);
      writer.writeList(loads, ShardLoad::writeTo).writeBoolean(lowDisk).writeBoolean(hasOldClients);
    }

    static Report readFrom(ByteReader reader) {
      return new Report(
          Member.readFrom(reader),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readList(ShardLoad::readFrom),
          reader.readBoolean(),
          reader.readBoolean());
    }
  }

  /** The shards on which {@code sender} needs an operator. It accompanies each {@link Report}. */
  record ShardAlerts(Member sender, List<BlockedShard> shards) implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      sender.writeTo(writer);
      writer.writeList(shards, BlockedShard::writeTo);
    }

    static ShardAlerts readFrom(ByteReader reader) {
      return new ShardAlerts(Member.readFrom(reader), reader.readList(BlockedShard::readFrom));
    }
  }

  /** All of the leader's verdicts. It follows each change of them, and answers a {@link Report}. */
  record SlowServers(List<SlowServer> servers) implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeList(servers, SlowServer::writeTo);
    }

    static SlowServers readFrom(ByteReader reader) {
      return new SlowServers(reader.readList(SlowServer::readFrom));
    }
  }

  /** A server that has sent nothing for {@code thresholdNanos} or more since a request. */
  record SilentPeer(Member server, long silenceNanos, long thresholdNanos) {
    public void writeTo(ByteWriter writer) {
      server.writeTo(writer);
      writer.writeVarLong(silenceNanos).writeVarLong(thresholdNanos);
    }

    static SilentPeer readFrom(ByteReader reader) {
      return new SilentPeer(Member.readFrom(reader), reader.readVarLong(), reader.readVarLong());
    }
  }

  /**
   * What {@code sender} knows of its peers. It accompanies each {@link Report}, and is repeated
   * every few milliseconds while a peer is silent, and every heartbeat while one is overdue.
   *
   * @param usablePeers those with which {@code sender} could continue a shard as its primary
   * @param delays one for each watched peer
   */
  record PeerObservation(
      Member sender, List<SilentPeer> silentPeers, List<Member> usablePeers, List<PeerDelay> delays)
      implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      sender.writeTo(writer);
      writer.writeList(silentPeers, SilentPeer::writeTo).writeList(usablePeers, Member::writeTo);
      writer.writeList(delays, PeerDelay::writeTo);
    }

    static PeerObservation readFrom(ByteReader reader) {
      return new PeerObservation(
          Member.readFrom(reader),
          reader.readList(SilentPeer::readFrom),
          reader.readList(Member::readFrom),
          reader.readList(PeerDelay::readFrom));
    }
  }

  /** The leader's probe of a server that a peer finds silent. A {@link PeerObservation} answers. */
  record RequestObservation() implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {}

    static RequestObservation readFrom(ByteReader reader) {
      return new RequestObservation();
    }
  }

  /**
   * Independent compare-and-set requests. Another server may relay them. While only its peers reach
   * the leader, a server sends an empty list every second, to show that it is running.
   */
  record Propose(Member proposer, List<Proposal> proposals) implements ControlMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      proposer.writeTo(writer);
      writer.writeList(proposals, Proposal::writeTo);
    }

    static Propose readFrom(ByteReader reader) {
      return new Propose(Member.readFrom(reader), reader.readList(Proposal::readFrom));
    }
  }

  /** The durable tail of a sole member, as the primary of {@code epoch}. */
  record Floor(int shard, long epoch, Position position) {

    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(epoch);
      position.writeTo(writer);
    }

    static Floor readFrom(ByteReader reader) {
      return new Floor(reader.readVarInt(), reader.readVarLong(), Position.readFrom(reader));
    }
  }

  /**
   * Raises the floor of each shard whose primary is still {@code sender} at the given epoch. It
   * always passes through the configuration log, since it also confirms reads.
   *
   * @param boundaries those of the epochs that {@code sender} has begun since its last batch
   */
  record RaiseFloors(
      Member sender, long requestId, List<Floor> floors, List<EpochBoundary> boundaries)
      implements ControlMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      sender.writeTo(writer);
      writer.writeVarLong(requestId).writeList(floors, Floor::writeTo);
      if (writer.getVersion() >= 3) {
        writer.writeList(boundaries, EpochBoundary::writeTo);
      }
    }

    static RaiseFloors readFrom(ByteReader reader) {
      return new RaiseFloors(
          Member.readFrom(reader),
          reader.readVarLong(),
          reader.readList(Floor::readFrom),
          EpochBoundary.readList(reader));
    }
  }

  /** Asks for the whole recovery history of {@code shard}. */
  record FetchRecoveries(int shard) implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard);
    }

    static FetchRecoveries readFrom(ByteReader reader) {
      return new FetchRecoveries(reader.readVarInt());
    }
  }

  /** Answers {@link FetchRecoveries}. It holds for each configuration that has {@code latest}. */
  record RecoveriesResult(int shard, RecoveryHistory latest, RecoveryHistory whole)
      implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      latest.writeTo(writer.writeVarLong(shard));
      whole.writeTo(writer);
    }

    static RecoveriesResult readFrom(ByteReader reader) {
      return new RecoveriesResult(
          reader.readVarInt(), RecoveryHistory.readFrom(reader), RecoveryHistory.readFrom(reader));
    }
  }

  /** Answers a committed {@link RaiseFloors} with the shards for which it held. */
  record FloorsRaised(long requestId, List<Integer> shards) implements ControlMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      writer.writeList(shards, (value, output) -> output.writeVarLong(value));
    }

    static FloorsRaised readFrom(ByteReader reader) {
      return new FloorsRaised(reader.readVarLong(), reader.readList(ByteReader::readVarInt));
    }
  }

  /** Replaces the cluster's reached time by {@code timeMillis}, if it is {@code expectedMillis}. */
  record AdvanceTime(long expectedMillis, long timeMillis) implements ControlMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeLong(expectedMillis).writeLong(timeMillis);
    }

    static AdvanceTime readFrom(ByteReader reader) {
      return new AdvanceTime(reader.readLong(), reader.readLong());
    }
  }
}
