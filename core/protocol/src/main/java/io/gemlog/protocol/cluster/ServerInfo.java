package io.gemlog.protocol.cluster;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration log publishes about a data server, or one of its {@link Partitions}.
 *
 * @param incarnation the latest incarnation, from 1
 * @param processId the random id of the process that registered that incarnation
 * @param ready whether that process has reported the incarnation durable, and so may be a member
 * @param trustedSinceIncarnation what earlier incarnations stored counts as lost, because the disk
 *     was replaced, rolled back, damaged or declared lost
 * @param restoredIncarnations the exceptions: those that used the current disk before another one
 *     temporarily replaced it
 * @param recentStarts those of the latest consecutive incarnations, latest first
 * @param drainState releases before 0.4.0 published a decommissioned server as draining
 */
public record ServerInfo(
    int id,
    ServerLocation location,
    long incarnation,
    long processId,
    boolean ready,
    long trustedSinceIncarnation,
    List<IncarnationRange> restoredIncarnations,
    List<ProcessStart> recentStarts,
    DrainState drainState) {

  /** Creates a server with only the fields of version 1. */
  public ServerInfo(
      int id,
      ServerLocation location,
      long incarnation,
      long processId,
      boolean ready,
      long trustedSinceIncarnation) {
    this(
        id,
        location,
        incarnation,
        processId,
        ready,
        trustedSinceIncarnation,
        List.of(),
        List.of(),
        DrainState.ACTIVE);
  }

  /** Returns the id as operators see it, which is the same for all partitions of a server. */
  public static String formatId(int id) {
    return "server-" + Partitions.getServerId(id);
  }

  /** Returns the latest incarnation as a member. */
  public Member toMember() {
    return new Member(id, incarnation);
  }

  /** Returns whether an operator has drained or decommissioned the server. */
  public boolean draining() {
    return drainState != DrainState.ACTIVE;
  }

  /**
   * Returns whether the server counts wherever a shard needs a copy. A drained one does, as the
   * last choice.
   */
  public boolean mayStoreCopy() {
    return drainState != DrainState.DECOMMISSIONED && hasDiskOf(toMember());
  }

  /** Returns this server after its latest incarnation has reported. */
  public ServerInfo toReady() {
    return new ServerInfo(
        id,
        location,
        incarnation,
        processId,
        true,
        trustedSinceIncarnation,
        restoredIncarnations,
        recentStarts,
        drainState);
  }

  public ServerInfo withDrainState(DrainState nextDrainState) {
    return new ServerInfo(
        id,
        location,
        incarnation,
        processId,
        ready,
        trustedSinceIncarnation,
        restoredIncarnations,
        recentStarts,
        nextDrainState);
  }

  /** Returns this server with no trust in what any incarnation so far has stored. */
  public ServerInfo toLost() {
    return new ServerInfo(
        id,
        location,
        incarnation,
        processId,
        false,
        incarnation + 1,
        List.of(),
        recentStarts,
        drainState);
  }

  /** Returns the start of {@code anyIncarnation}, or null if that is too old or yet to come. */
  @Nullable ProcessStart findStart(long anyIncarnation) {
    long age = incarnation - anyIncarnation;
    return age >= 0 && age < recentStarts.size() ? recentStarts.get((int) age) : null;
  }

  /**
   * Returns whether the current disk counts as holding what {@code member} stored. It becomes true
   * again if that member's disk returns intact.
   */
  public boolean hasDiskOf(Member member) {
    return member.incarnation() >= trustedSinceIncarnation
        || restoredIncarnations.stream().anyMatch(range -> range.contains(member.incarnation()));
  }

  /** Returns whether {@code member} is the latest incarnation and has not been declared lost. */
  public boolean isCurrent(Member member) {
    return member.incarnation() == incarnation && hasDiskOf(member);
  }

  public void writeTo(ByteWriter writer) {
    location.writeTo(writer.writeVarLong(id));
    writer.writeVarLong(incarnation).writeLong(processId);
    writer.writeBoolean(ready).writeVarLong(trustedSinceIncarnation);
    if (writer.getVersion() >= 2) {
      writer.writeList(restoredIncarnations, IncarnationRange::writeTo);
      writer.writeList(recentStarts, ProcessStart::writeTo);
      writer.writeEnum(writer.getVersion() < 4 && draining() ? DrainState.DRAINING : drainState);
    }
  }

  public static ServerInfo readFrom(ByteReader reader) {
    return new ServerInfo(
        reader.readVarInt(),
        ServerLocation.readFrom(reader),
        reader.readVarLong(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.getVersion() >= 2 ? reader.readList(IncarnationRange::readFrom) : List.of(),
        reader.getVersion() >= 2 ? reader.readList(ProcessStart::readFrom) : List.of(),
        reader.getVersion() >= 2 ? reader.readEnum(DrainState.values()) : DrainState.ACTIVE);
  }
}
