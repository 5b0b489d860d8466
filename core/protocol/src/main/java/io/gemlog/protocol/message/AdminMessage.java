package io.gemlog.protocol.message;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.LogInspection;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * Requests from an administration client to the controllers, and their replies. The client sends
 * one request on a connection to each controller, and repeats it until one gives a final reply.
 */
public sealed interface AdminMessage extends Message {
  /** Forms the Raft group. The shards are placed once {@code serverCount} servers are ready. */
  record Bootstrap(int shardCount, int serverCount) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shardCount).writeVarLong(serverCount);
    }

    static Bootstrap readFrom(ByteReader reader) {
      return new Bootstrap(reader.readVarInt(), reader.readVarInt());
    }
  }

  /** Asks for a {@link StatusResult}. */
  record GetStatus() implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {}

    static GetStatus readFrom(ByteReader reader) {
      return new GetStatus();
    }
  }

  /** Sets whether placement may use a server. Decommissioning drains it first. */
  record SetDrainState(int serverId, DrainState drainState) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(serverId).writeEnum(drainState);
    }

    static SetDrainState readFrom(ByteReader reader) {
      return new SetDrainState(reader.readVarInt(), reader.readEnum(DrainState.values()));
    }
  }

  /** Declares that a server's disk is lost, unless the server has a later incarnation. */
  record DeclareLost(Member server) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      server.writeTo(writer);
    }

    static DeclareLost readFrom(ByteReader reader) {
      return new DeclareLost(Member.readFrom(reader));
    }
  }

  /**
   * Returns a shard's sealed names to service, and gives up what its recoveries have left out.
   *
   * @param recoveryEpoch the epoch of the latest recovery point, so that a delayed request cannot
   *     accept a later loss
   */
  record AcceptLoss(int shard, long recoveryEpoch) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(recoveryEpoch);
    }

    static AcceptLoss readFrom(ByteReader reader) {
      return new AcceptLoss(reader.readVarInt(), reader.readVarLong());
    }
  }

  /**
   * Gives the upper half of the names of {@code shard} to a new shard.
   *
   * @param rangeVersion that of the shard, so that a repeated request splits it once
   * @param refusesOldClients whether to split although Java clients of release 0.2.0 are in use
   */
  record SplitShard(int shard, int rangeVersion, boolean refusesOldClients)
      implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(rangeVersion).writeBoolean(refusesOldClients);
    }

    static SplitShard readFrom(ByteReader reader) {
      return new SplitShard(reader.readVarInt(), reader.readVarInt(), reader.readBoolean());
    }
  }

  /** Sets {@link ClusterMetadata#awaitsCursorReset}. */
  record AwaitCursorReset(boolean awaited) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeBoolean(awaited);
    }

    static AwaitCursorReset readFrom(ByteReader reader) {
      return new AwaitCursorReset(reader.readBoolean());
    }
  }

  /** Makes the unused names of {@code shard} count as deleted at {@code lastEntryNumber}. */
  record ImportLoss(int shard, long lastEntryNumber) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(lastEntryNumber);
    }

    static ImportLoss readFrom(ByteReader reader) {
      return new ImportLoss(reader.readVarInt(), reader.readVarLong());
    }
  }

  /**
   * States that the Unix time {@code timeMillis} has been reached, so logs may expire up to it.
   *
   * @param clusterMillis the median of the nodes' wall clocks, or 0 before version 4
   * @param storedMillis the stored time that the caller has seen. Only that one is lowered
   */
  record ConfirmTime(long timeMillis, long clusterMillis, long storedMillis)
      implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeLong(timeMillis);
      if (writer.getVersion() >= 4) {
        writer.writeLong(clusterMillis).writeLong(storedMillis);
      }
    }

    static ConfirmTime readFrom(ByteReader reader) {
      return reader.getVersion() >= 4
          ? new ConfirmTime(reader.readLong(), reader.readLong(), reader.readLong())
          : new ConfirmTime(reader.readLong(), 0, 0);
    }
  }

  /** Makes every shard continue above {@code lastEntryNumber} after a later loss. */
  record ReserveEntryNumbers(long lastEntryNumber) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(lastEntryNumber);
    }

    static ReserveEntryNumbers readFrom(ByteReader reader) {
      return new ReserveEntryNumbers(reader.readVarLong());
    }
  }

  /** Confirms that no disk of a shard in the state {@code UNCONFIRMED} was rolled back. */
  record Reopen(int shard, long expectedVersion) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(expectedVersion);
    }

    static Reopen readFrom(ByteReader reader) {
      return new Reopen(reader.readVarInt(), reader.readVarLong());
    }
  }

  /** Lets a shard that no replica can prove complete reopen with its logs sealed. */
  record Salvage(int shard, long expectedVersion) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(expectedVersion);
      if (writer.getVersion() == 2) {
        writer.writeVarLong(0); // An unused field.
      }
    }

    static Salvage readFrom(ByteReader reader) {
      Salvage salvage = new Salvage(reader.readVarInt(), reader.readVarLong());
      if (reader.getVersion() == 2) {
        reader.readVarLong();
      }
      return salvage;
    }
  }

  /**
   * Forms a new Raft group from the reachable controllers and the servers' highest view.
   *
   * @param lostServerIds the servers whose views it does not wait for, and declares lost
   */
  record ForceRecovery(List<Integer> lostServerIds) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeList(lostServerIds, (serverId, output) -> output.writeVarLong(serverId));
    }

    static ForceRecovery readFrom(ByteReader reader) {
      return new ForceRecovery(reader.readList(ByteReader::readVarInt));
    }
  }

  /** Removes a stopped controller from the Raft group. */
  record RemoveController(int controllerId) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(controllerId);
    }

    static RemoveController readFrom(ByteReader reader) {
      return new RemoveController(reader.readVarInt());
    }
  }

  /** Asks the primary of a log, not a controller, for an {@link InspectionResult}. */
  record InspectLog(LogName name) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      name.writeTo(writer);
    }

    static InspectLog readFrom(ByteReader reader) {
      return new InspectLog(LogName.readFrom(reader));
    }
  }

  /** Answers {@link InspectLog} after a second. */
  record InspectionResult(LogInspection inspection) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      inspection.writeTo(writer);
    }

    static InspectionResult readFrom(ByteReader reader) {
      return new InspectionResult(LogInspection.readFrom(reader));
    }
  }

  /** The kind of an {@link AdminResult}. */
  enum Outcome {
    /** The request took effect. Final. */
    DONE,
    /** The request had no effect. Final. */
    REFUSED,
    /** This controller cannot complete the request yet. */
    RETRY
  }

  /** Answers a request with a text for the operator. */
  record AdminResult(Outcome outcome, String text) implements AdminMessage {
    public static AdminResult ofDone(String text) {
      return new AdminResult(Outcome.DONE, text);
    }

    public static AdminResult ofRefusal(String text) {
      return new AdminResult(Outcome.REFUSED, text);
    }

    public static AdminResult ofRetry(String text) {
      return new AdminResult(Outcome.RETRY, text);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(outcome).writeString(text);
    }

    static AdminResult readFrom(ByteReader reader) {
      return new AdminResult(reader.readEnum(Outcome.values()), reader.readString());
    }
  }

  /** Answers {@link GetStatus}. */
  record StatusResult(ClusterStatus status) implements AdminMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      status.writeTo(writer);
    }

    static StatusResult readFrom(ByteReader reader) {
      return new StatusResult(ClusterStatus.readFrom(reader));
    }
  }
}
