package io.gemlog.protocol.cluster;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The health of a cluster, as the controller leader sees it.
 *
 * @param shardCount 0 until the shards are placed
 * @param expectedServerCount the number of ready servers for which the first placement waits
 * @param servingShardCount the shards whose members and witnesses are all running
 * @param movingShardCount the shards whose members or primary differ from their targets
 * @param arbiters the servers that vote in the configuration log while a controller is missing
 * @param degradedShards the shards with fewer running members than targets, fewest first
 * @param blockedShards the shards that do not recover without an operator
 * @param reconfigurations the most recent decisions, oldest first
 */
public record ClusterStatus(
    long viewIndex,
    int shardCount,
    int expectedServerCount,
    int servingShardCount,
    int movingShardCount,
    List<ControllerStatus> controllers,
    List<ArbiterId> arbiters,
    List<ServerStatus> servers,
    List<DegradedShard> degradedShards,
    List<BlockedShard> blockedShards,
    List<Reconfiguration> reconfigurations,
    SplitStatus splits) {

  /** The role of a controller in its Raft group. */
  public enum ControllerRole {
    LEADER,
    FOLLOWER,
    LEARNER,
    RECOVERING,
    UNREACHABLE
  }

  /** Whether placement may use a server. */
  public enum DrainState {
    ACTIVE,
    DRAINING,
    DECOMMISSIONED
  }

  /**
   * One member of the Raft group.
   *
   * @param address null if the leader has not heard from the controller since its own start
   * @param lagEntryCount how many entries its log ends before the leader's, or null if unknown
   */
  public record ControllerStatus(
      int id, @Nullable Address address, ControllerRole role, @Nullable Long lagEntryCount) {
    void writeTo(ByteWriter writer) {
      writer.writeVarLong(id).writeNullable(address, Address::writeTo).writeEnum(role);
      writer.writeNullable(lagEntryCount, (count, output) -> output.writeVarLong(count));
    }

    static ControllerStatus readFrom(ByteReader reader) {
      return new ControllerStatus(
          reader.readVarInt(),
          reader.readNullable(Address::readFrom),
          reader.readEnum(ControllerRole.values()),
          reader.readNullable(ByteReader::readVarLong));
    }
  }

  /**
   * One data server.
   *
   * @param live whether its latest incarnation is reporting to the leader
   * @param memberCount the shards whose configuration names it, {@code primaryCount} included
   * @param learnerCount the shards of which it is a target, but not a running member
   * @param slowCause why several of its peers find it slow, or null
   */
  public record ServerStatus(
      ServerInfo info,
      boolean live,
      boolean quarantined,
      DrainState drainState,
      int primaryCount,
      int memberCount,
      int learnerCount,
      int witnessCount,
      SlowServer.@Nullable Cause slowCause) {
    void writeTo(ByteWriter writer) {
      info.writeTo(writer);
      writer.writeBoolean(live).writeBoolean(quarantined).writeEnum(drainState);
      writer.writeVarLong(primaryCount).writeVarLong(memberCount).writeVarLong(learnerCount);
      writer
          .writeVarLong(witnessCount)
          .writeNullable(slowCause, (cause, output) -> output.writeEnum(cause));
    }

    static ServerStatus readFrom(ByteReader reader) {
      return new ServerStatus(
          ServerInfo.readFrom(reader),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readEnum(DrainState.values()),
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readNullable(input -> input.readEnum(SlowServer.Cause.values())));
    }
  }

  /** A shard below full strength. */
  public record DegradedShard(
      int shard, int runningMemberCount, int targetCount, int runningWitnessCount) {
    void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(runningMemberCount).writeVarLong(targetCount);
      writer.writeVarLong(runningWitnessCount);
    }

    static DegradedShard readFrom(ByteReader reader) {
      return new DegradedShard(
          reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
    }
  }

  /**
   * A shard that its members cannot recover, or cannot bring to full strength.
   *
   * @param command the operator command that gives up on the missing data, or {@link #WAIT_COMMAND}
   */
  public record BlockedShard(int shard, String reason, String command) {
    /** The command for a shard that resumes by itself once its stopped servers return. */
    public static final String WAIT_COMMAND = "gemlog admin wait";

    public static BlockedShard ofSalvage(int shard, String reason) {
      return new BlockedShard(shard, reason, "gemlog admin salvage " + shard);
    }

    public boolean advisesSalvageOf(int requestedShard) {
      return equals(ofSalvage(requestedShard, reason));
    }

    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeString(reason).writeString(command);
    }

    public static BlockedShard readFrom(ByteReader reader) {
      return new BlockedShard(reader.readVarInt(), reader.readString(), reader.readString());
    }
  }

  /** A decided compare-and-set, with the version and the members that it left. */
  public record Reconfiguration(
      long timestampMillis, int shard, long version, List<Member> members, String reason) {
    public void writeTo(ByteWriter writer) {
      writer.writeLong(timestampMillis).writeVarLong(shard).writeVarLong(version);
      writer.writeList(members, Member::writeTo).writeString(reason);
    }

    public static Reconfiguration readFrom(ByteReader reader) {
      return new Reconfiguration(
          reader.readLong(),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readList(Member::readFrom),
          reader.readString());
    }
  }

  /** Returns whether the shards are placed, and every member of every shard is running. */
  public boolean isServing() {
    return shardCount > 0 && servingShardCount == shardCount;
  }

  /** Returns whether every shard serves with at least as many members as targets. */
  public boolean isAtFullStrength() {
    return isServing() && degradedShards.isEmpty();
  }

  /** Returns whether every shard is at full strength, and nothing is being moved or split. */
  public boolean isSettled() {
    return isAtFullStrength() && movingShardCount == 0 && !splits.isInProgress();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewIndex);
    if (writer.getVersion() == 2) {
      // The feature level, and an empty list of outdated nodes.
      writer.writeVarLong(ClusterMetadata.VERSION_2_FEATURE_LEVEL).writeVarLong(0);
    }
    writer.writeVarLong(shardCount).writeVarLong(expectedServerCount);
    writer.writeVarLong(servingShardCount).writeVarLong(movingShardCount);
    writer.writeList(controllers, ControllerStatus::writeTo);
    writer.writeList(arbiters, ArbiterId::writeTo);
    writer.writeList(servers, ServerStatus::writeTo);
    writer
        .writeList(degradedShards, DegradedShard::writeTo)
        .writeList(blockedShards, BlockedShard::writeTo);
    writer.writeList(reconfigurations, Reconfiguration::writeTo);
    splits.writeTo(writer);
  }

  public static ClusterStatus readFrom(ByteReader reader) {
    long viewIndex = reader.readVarLong();
    if (reader.getVersion() == 2) {
      reader.readVarInt();
      reader.readList(ByteReader::readString);
    }
    return new ClusterStatus(
        viewIndex,
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readList(ControllerStatus::readFrom),
        reader.readList(ArbiterId::readFrom),
        reader.readList(ServerStatus::readFrom),
        reader.readList(DegradedShard::readFrom),
        reader.readList(BlockedShard::readFrom),
        reader.readList(Reconfiguration::readFrom),
        SplitStatus.readFrom(reader));
  }
}
