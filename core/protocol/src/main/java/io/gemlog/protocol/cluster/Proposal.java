package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A compare-and-set on the configuration of a shard. It has no reply: the outcome is certain once
 * the proposer's view shows a version above {@code expectedVersion}.
 *
 * <p>A proposal of the kind {@code MEMBERS} or {@code REOPEN} that fails validation still raises
 * the version, so that a delayed copy can never succeed later. Others then change nothing.
 *
 * @param members the new primary, then the new backups
 * @param durablePosition the proposer's durable tail, which becomes the floor if one copy remains
 * @param reason why the change is proposed, for operators
 * @param recovery for {@code REOPEN}, the point to record if committed records may be left out
 */
public record Proposal(
    int shard,
    long expectedVersion,
    List<Member> members,
    Position durablePosition,
    Kind kind,
    String reason,
    List<Member> witnesses,
    @Nullable RecoveryPoint recovery) {
  /** What is proposed. The order is part of the wire format. */
  public enum Kind {
    /** A running member changes the members or witnesses. */
    MEMBERS,

    /** No member responds, so a recovery must begin. */
    FENCE,
    /** No replica of the fenced shard is provably complete. */
    INCOMPLETE,
    /** The proposer has recovered or salvaged the fenced shard, and becomes its only member. */
    REOPEN,
    /** A replica of the fenced shard is complete, unless one disk was rolled back. */
    UNCONFIRMED;

    /** Returns the state of the fence that {@code INCOMPLETE} or {@code UNCONFIRMED} asks for. */
    public Fence.State getReportedState() {
      return this == UNCONFIRMED ? Fence.State.UNCONFIRMED : Fence.State.INCOMPLETE;
    }
  }

  /** Returns a proposal that names no server. */
  public static Proposal ofFence(ShardConfiguration current, Kind kind, String reason) {
    return new Proposal(
        current.shard(),
        current.version(),
        List.of(),
        Position.ZERO,
        kind,
        reason,
        List.of(),
        null);
  }

  /**
   * Returns a proposal that only carries the durable position of its server's write-ahead log.
   * Peers relay no other command.
   */
  public static Proposal ofDiskPosition(long logPosition) {
    return new Proposal(
        /* shard= */ 0,
        /* expectedVersion= */ 0,
        List.of(),
        new Position(0, logPosition),
        Kind.MEMBERS,
        "",
        /* witnesses= */ List.of(),
        /* recovery= */ null);
  }

  public boolean isDiskPosition() {
    return expectedVersion == 0 && members.isEmpty() && kind == Kind.MEMBERS;
  }

  /**
   * Returns the dry run of this proposal of one member. It names that member twice, so it fails
   * validation, and can only raise the version.
   */
  public Proposal toDryRun(String dryRunReason) {
    Member member = members.get(0);
    return new Proposal(
        shard,
        expectedVersion,
        List.of(member, member),
        durablePosition,
        kind,
        dryRunReason,
        /* witnesses= */ List.of(),
        /* recovery= */ null);
  }

  public boolean isDryRun() {
    return members.size() == 2 && members.get(0).equals(members.get(1));
  }

  /**
   * Returns the servers that could continue {@code current} without any of its copies if this
   * succeeded: the new members, or all if one copy remains, since its floor then proves enough.
   */
  public List<Integer> getPossibleSuccessorIds(ShardConfiguration current) {
    List<Integer> serverIds = new ArrayList<>();
    if (members.size() + witnesses.size() == 1) {
      serverIds.addAll(current.getServerIds());
    }
    for (Member member : members) {
      if (!current.members().contains(member)) {
        serverIds.add(member.serverId());
      }
    }
    return serverIds;
  }

  /** Returns the members, then the witnesses. */
  public List<Member> getCopySet() {
    return Stream.concat(members.stream(), witnesses.stream()).toList();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(shard).writeVarLong(expectedVersion).writeList(members, Member::writeTo);
    durablePosition.writeTo(writer);
    writer.writeEnum(kind).writeString(reason);
    writer.writeList(witnesses, Member::writeTo).writeNullable(recovery, RecoveryPoint::writeTo);
  }

  public static Proposal readFrom(ByteReader reader) {

    return new Proposal(
        reader.readVarInt(),
        reader.readVarLong(),
        Member.readList(reader),
        Position.readFrom(reader),
        reader.readEnum(Kind.values()),
        reader.readString(),
        Member.readList(reader),
        reader.readNullable(RecoveryPoint::readFrom));
  }
}
