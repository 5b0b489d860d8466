package io.gemlog.protocol.message;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;

/**
 * Messages between a controller and an arbiter. The terms include the generation, as {@link
 * LogEnd#getGlobalTerm} does.
 */
public sealed interface ArbiterMessage extends Message {
  /** Asks for a vote for a candidate that a majority of the controllers has voted for. */
  record RequestVote(long term, LogEnd logEnd) implements ArbiterMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      logEnd.writeTo(writer.writeVarLong(term));
    }

    static RequestVote readFrom(ByteReader reader) {
      return new RequestVote(reader.readVarLong(), LogEnd.readFrom(reader));
    }
  }

  /**
   * Names an entry of the sender's term that a majority of the controllers has stored. With {@link
   * LogEnd#NONE}, it only asks for the state.
   */
  record RecordLogEnd(LogEnd logEnd) implements ArbiterMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      logEnd.writeTo(writer);
    }

    static RecordLogEnd readFrom(ByteReader reader) {
      return new RecordLogEnd(LogEnd.readFrom(reader));
    }
  }

  /**
   * The durable state of an arbiter. Every server sends it when it connects, and after each
   * request.
   *
   * @param term the arbiter records no log end of an earlier term, and votes only in later ones
   * @param voteGranted whether this responds to the request that got the vote of {@code term}
   */
  record ArbiterState(ArbiterId sender, long term, LogEnd logEnd, boolean voteGranted)
      implements ArbiterMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      sender.writeTo(writer);
      logEnd.writeTo(writer.writeVarLong(term));
      writer.writeBoolean(voteGranted);
    }

    public static ArbiterState readFrom(ByteReader reader) {
      return new ArbiterState(
          ArbiterId.readFrom(reader),
          reader.readVarLong(),
          LogEnd.readFrom(reader),
          reader.readBoolean());
    }
  }
}
