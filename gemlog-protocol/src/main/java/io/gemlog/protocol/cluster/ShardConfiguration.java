package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of a shard.
 *
 * @param version the operand of compare-and-set, which rises with every change, of targets too
 * @param epoch rises whenever the primary changes, by server or by incarnation
 * @param members the primary, then the backups
 * @param targets the ids of the servers on which placement wants the shard, preferred primary first
 * @param recovery the latest cold recovery or salvage
 */
public record ShardConfiguration(
    int shard,
    long version,
    long epoch,
    List<Member> members,
    List<Integer> targets,
    RecoveryPoint recovery) {
  /** Returns whether a salvage has closed the shard to writes. */
  public boolean isSealed() {
    return recovery.sealed();
  }

  public Member getPrimary() {
    return members.get(0);
  }

  public List<Member> getBackups() {
    return members.subList(1, members.size());
  }

  /** Returns the member on {@code serverId}, of whichever incarnation, or null. */
  public @Nullable Member findMember(int serverId) {
    for (Member member : members) {
      if (member.serverId() == serverId) {
        return member;
      }
    }
    return null;
  }

  /** Returns whether {@code serverId} is a target, or a member by any incarnation. */
  public boolean involvesServer(int serverId) {
    return findMember(serverId) != null || targets.contains(serverId);
  }

  /** Returns whether a learner would restore a lost copy, rather than replace a member. */
  public boolean lacksCopies() {
    return members.size() < targets.size();
  }

  /** Returns the ids of the targets that are not members. */
  public List<Integer> getLearners() {
    return targets.stream().filter(serverId -> findMember(serverId) == null).toList();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(shard).writeVarLong(version).writeVarLong(epoch);
    writer.writeList(members, Member::writeTo);
    writer.writeList(targets, (serverId, output) -> output.writeVarLong(serverId));
    recovery.writeTo(writer);
  }

  public static ShardConfiguration readFrom(ByteReader reader) {
    return new ShardConfiguration(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        List.copyOf(reader.readList(Member::readFrom)),
        List.copyOf(reader.readList(ByteReader::readVarInt)),
        RecoveryPoint.readFrom(reader));
  }
}
