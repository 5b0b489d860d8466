package io.gemlog.controller.state;

import io.gemlog.controller.level1.FrozenStateMachine.CommandType;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import java.util.List;
import java.util.Set;

/** Encodes an entry of feature level 1: a timestamp, then the commands themselves. */
public final class RequestEntry {
  private static final Set<Class<?>> REQUEST_TYPES =
      Set.of(
          Register.class,
          Report.class,
          Propose.class,
          RaiseFloors.class,
          SetDrainState.class,
          DeclareLost.class);

  private RequestEntry() {}

  /** Returns whether {@code request} has an effect at feature level 1. */
  public static boolean isSupported(Message request) {
    return REQUEST_TYPES.contains(request.getClass());
  }

  /** A command that needs a higher level becomes a barrier. */
  static byte[] encodeEntry(long timestampMillis, List<Command> commands) {
    return ByteWriter.encode(
        writer -> {
          writer.writeLong(timestampMillis);
          commands.forEach(command -> writeCommand(command, writer));
        });
  }

  private static void writeCommand(Command command, ByteWriter writer) {
    switch (command) {
      case Command.Request(Message request) when isSupported(request) ->
          MessageCodec.writeMessage(request, writer.writeEnum(CommandType.REQUEST));
      case Command.SetTargets plan ->
          writer
              .writeEnum(CommandType.SET_TARGETS)
              .writeList(plan.assignments(), RequestEntry::writeAssignment);
      case Command.SetControllers controllers ->
          writer
              .writeEnum(CommandType.SET_CONTROLLERS)
              .writeList(controllers.addresses(), Address::writeTo);
      default -> writer.writeEnum(CommandType.BARRIER);
    }
  }

  private static void writeAssignment(Command.Assignment assignment, ByteWriter writer) {
    writer
        .writeVarLong(assignment.shard())
        .writeList(assignment.targets(), (serverId, output) -> output.writeVarLong(serverId));
  }
}
