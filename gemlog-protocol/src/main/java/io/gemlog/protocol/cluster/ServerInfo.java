package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * What the configuration log publishes about a data server.
 *
 * @param incarnation the latest incarnation, from 1
 * @param processId the random id of the process that registered that incarnation
 * @param ready whether that process has reported the incarnation durable, and so may be a member
 * @param trustedSinceIncarnation what earlier incarnations stored counts as lost, because the disk
 *     was replaced, rolled back, damaged or declared lost
 */
public record ServerInfo(
    int id,
    ServerLocation location,
    long incarnation,
    long processId,
    boolean ready,
    long trustedSinceIncarnation) {

  /** Returns the id as operators see it. */
  public static String formatId(int id) {
    return "server-" + id;
  }

  /** Returns the latest incarnation as a member. */
  public Member toMember() {
    return new Member(id, incarnation);
  }

  /** Returns this server after its latest incarnation has reported. */
  public ServerInfo toReady() {
    return new ServerInfo(id, location, incarnation, processId, true, trustedSinceIncarnation);
  }

  /** Returns this server with no trust in what any incarnation so far has stored. */
  public ServerInfo toLost() {
    return new ServerInfo(id, location, incarnation, processId, false, incarnation + 1);
  }

  /** Returns whether the disk still counts as holding what {@code member} stored. */
  public boolean hasDiskOf(Member member) {
    return member.incarnation() >= trustedSinceIncarnation;
  }

  /** Returns whether {@code member} is the latest incarnation and has not been declared lost. */
  public boolean isCurrent(Member member) {
    return member.incarnation() == incarnation && hasDiskOf(member);
  }

  public void writeTo(ByteWriter writer) {
    location.writeTo(writer.writeVarLong(id));
    writer.writeVarLong(incarnation).writeLong(processId);
    writer.writeBoolean(ready).writeVarLong(trustedSinceIncarnation);
  }

  public static ServerInfo readFrom(ByteReader reader) {
    return new ServerInfo(
        reader.readVarInt(),
        ServerLocation.readFrom(reader),
        reader.readVarLong(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readVarLong());
  }
}
