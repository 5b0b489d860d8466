package io.gemlog.protocol.message;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages between controllers. */
public sealed interface ControllerMessage extends Message {
  /**
   * Carries a Raft message, whose encoding is private to the controllers.
   *
   * @param senderBootId changes whenever the sender may have started with an old disk
   */
  record RaftEnvelope(
      long generation,
      ControllerId recipient,
      byte[] payload,
      LogEnd senderLogEnd,
      ControllerId sender,
      long senderBootId)
      implements ControllerMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      recipient.writeTo(writer.writeVarLong(generation));
      writer.writeBytes(payload);
      senderLogEnd.writeTo(writer);
      sender.writeTo(writer);
      writer.writeLong(senderBootId);
    }

    static RaftEnvelope readFrom(ByteReader reader) {
      return new RaftEnvelope(
          reader.readVarLong(),
          ControllerId.readFrom(reader),
          reader.readBytes(),
          LogEnd.readFrom(reader),
          ControllerId.readFrom(reader),
          reader.readLong());
    }
  }

  /** A part of the encoding of a message that may exceed a frame. The parts are consecutive. */
  record Fragment(byte[] bytes, boolean last) implements ControllerMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeBytes(bytes).writeBoolean(last);
    }

    static Fragment readFrom(ByteReader reader) {
      return new Fragment(reader.readBytes(), reader.readBoolean());
    }
  }

  /**
   * Asks for a {@link ProbeResult}.
   *
   * @param sender where the sender listens
   * @param includeLog whether the result must carry the snapshot and the log
   */
  record Probe(Address sender, boolean includeLog) implements ControllerMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      sender.writeTo(writer);
      writer.writeBoolean(includeLog);
    }

    static Probe readFrom(ByteReader reader) {
      return new Probe(Address.readFrom(reader), reader.readBoolean());
    }
  }

  /**
   * Zero bytes that the receiver ignores. They block a connection that loses only large packets, so
   * that it does not seem to work.
   */
  record Padding(int byteCount) implements ControllerMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeBytes(new byte[byteCount]);
    }

    static Padding readFrom(ByteReader reader) {
      return new Padding(reader.readBytes().length);
    }
  }

  /**
   * The end of a Raft log. A higher one holds every committed entry of a lower one.
   *
   * @param generation 0 for the group that bootstrap formed; each forced recovery raises it
   */
  record LogEnd(long generation, int term, long index) implements Comparable<LogEnd> {
    /** The end of the log of a controller that has joined no group. */
    public static final LogEnd NONE = new LogEnd(0, 0, 0);

    private static final Comparator<LogEnd> ORDER =
        Comparator.comparingLong(LogEnd::generation)
            .thenComparingInt(LogEnd::term)
            .thenComparingLong(LogEnd::index);

    /** Returns the term as a number that also rises from one generation to the next. */
    public long getGlobalTerm() {
      return generation + term;
    }

    @Override
    public int compareTo(LogEnd other) {
      return ORDER.compare(this, other);
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(generation).writeVarLong(term).writeVarLong(index);
    }

    static LogEnd readFrom(ByteReader reader) {
      return new LogEnd(reader.readVarLong(), reader.readVarInt(), reader.readVarLong());
    }
  }

  /**
   * The Raft state of a controller.
   *
   * @param address where the sender listens
   * @param leader the leader that the sender follows, or null
   * @param voters the voting members, as of the end of the sender's log
   * @param arbiterCount the number of arbiters, as of the end of the sender's log
   * @param log the encoded snapshot and log if the probe asked for them, otherwise empty
   */
  record ProbeResult(
      ControllerId sender,
      Address address,
      int term,
      @Nullable ControllerId leader,
      LogEnd logEnd,
      List<ControllerId> voters,
      List<ControllerId> learners,
      int arbiterCount,
      byte[] log)
      implements ControllerMessage {
    /** Returns whether the sender has the log of a group. */
    public boolean hasLog() {
      return !logEnd.equals(LogEnd.NONE);
    }

    /** Returns whether {@code controller} is a voter or a learner in the sender's log. */
    public boolean hasMember(ControllerId controller) {
      return voters.contains(controller) || learners.contains(controller);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      sender.writeTo(writer);
      address.writeTo(writer);
      logEnd.writeTo(writer.writeVarLong(term).writeNullable(leader, ControllerId::writeTo));
      writer.writeList(voters, ControllerId::writeTo).writeList(learners, ControllerId::writeTo);
      writer.writeVarLong(arbiterCount).writeBytes(log);
    }

    static ProbeResult readFrom(ByteReader reader) {
      return new ProbeResult(
          ControllerId.readFrom(reader),
          Address.readFrom(reader),
          reader.readVarInt(),
          reader.readNullable(ControllerId::readFrom),
          LogEnd.readFrom(reader),
          reader.readList(ControllerId::readFrom),
          reader.readList(ControllerId::readFrom),
          reader.readVarInt(),
          reader.readBytes());
    }
  }
}
