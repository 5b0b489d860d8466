package io.gemlog.controller.state;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import java.util.List;

/** One input of the state machine. A Raft entry holds a timestamp and a list of these. */
public sealed interface Command {
  /** The tag of each command in an entry. */
  enum Type {
    REQUEST,
    SET_TARGETS,
    SET_CONTROLLERS,
    BARRIER
  }

  /** A message from a server or an operator. */
  record Request(Message message) implements Command {}

  /** The targets of one shard, preferred primary first. */
  record Assignment(int shard, List<Integer> targets) {}

  /** A decision of placement. The first one covers every shard, and makes the targets members. */
  record SetTargets(List<Assignment> assignments) implements Command {}

  /** Publishes the addresses of the controllers. */
  record SetControllers(List<Address> addresses) implements Command {}

  /** Changes nothing. Its commit shows that the leader's state is current. */
  record Barrier() implements Command {}

  default void writeTo(ByteWriter writer) {
    switch (this) {
      case Request request ->
          MessageCodec.writeMessage(request.message(), writer.writeEnum(Type.REQUEST));
      case SetTargets plan ->
          writer
              .writeEnum(Type.SET_TARGETS)
              .writeList(plan.assignments(), Command::writeAssignment);
      case SetControllers controllers ->
          writer
              .writeEnum(Type.SET_CONTROLLERS)
              .writeList(controllers.addresses(), Address::writeTo);
      case Barrier _ -> writer.writeEnum(Type.BARRIER);
    }
  }

  static Command readFrom(ByteReader reader) {
    return switch (reader.readEnum(Type.values())) {
      case REQUEST -> new Request(MessageCodec.readMessage(reader));
      case SET_TARGETS -> new SetTargets(reader.readList(Command::readAssignment));
      case SET_CONTROLLERS -> new SetControllers(reader.readList(Address::readFrom));
      case BARRIER -> new Barrier();
    };
  }

  private static void writeAssignment(Assignment assignment, ByteWriter writer) {
    writer
        .writeVarLong(assignment.shard())
        .writeList(assignment.targets(), (serverId, output) -> output.writeVarLong(serverId));
  }

  private static Assignment readAssignment(ByteReader reader) {
    return new Assignment(
        reader.readVarInt(), List.copyOf(reader.readList(ByteReader::readVarInt)));
  }
}
