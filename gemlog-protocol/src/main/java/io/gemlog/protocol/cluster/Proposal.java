package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compare-and-set on the configuration of a shard. It has no reply: the outcome is certain once
 * the proposer's view shows a version above {@code expectedVersion}.
 *
 * <p>A member's proposal that fails validation still raises the version, so that a delayed copy can
 * never succeed later. A failed cold recovery changes nothing.
 *
 * @param members the new primary, then the new backups
 * @param durablePosition the proposer's durable tail, which becomes the floor if one member remains
 * @param coldRecovery whether the proposer is a restarted member instead of a running one
 * @param witness for a cold recovery, another restarted member whose tail is not higher
 * @param reason why the change is proposed, for operators
 */
public record Proposal(
    int shard,
    long expectedVersion,
    List<Member> members,
    Position durablePosition,
    boolean coldRecovery,
    @Nullable Member witness,
    String reason) {

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(shard).writeVarLong(expectedVersion).writeList(members, Member::writeTo);
    durablePosition.writeTo(writer);
    writer.writeBoolean(coldRecovery).writeNullable(witness, Member::writeTo).writeString(reason);
  }

  public static Proposal readFrom(ByteReader reader) {
    return new Proposal(
        reader.readVarInt(),
        reader.readVarLong(),
        List.copyOf(reader.readList(Member::readFrom)),
        Position.readFrom(reader),
        reader.readBoolean(),
        reader.readNullable(Member::readFrom),
        reader.readString());
  }
}
