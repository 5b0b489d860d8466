package io.gemlog.controller.level1;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decodes and applies the commands of a level 1 entry. */
public final class FrozenStateMachine {
  /** The tag of each command in an entry. */
  public enum CommandType {
    REQUEST,
    SET_TARGETS,
    SET_CONTROLLERS,
    BARRIER
  }

  private static final int SALVAGE_TAG = 132;

  private final FrozenState state;
  private final FrozenServerRules servers;
  private final FrozenShardRules shards;

  public FrozenStateMachine(byte[] snapshot) {
    state = new FrozenState(new ByteReader(snapshot));
    servers = new FrozenServerRules(state);
    shards = new FrozenShardRules(state);
  }

  public byte[] encodeSnapshot() {
    return ByteWriter.encode(state::writeSnapshot);
  }

  /** Returns what has changed since the last call, as a decision in version 1. */
  public byte[] exportChanges() {
    return ByteWriter.encode(state::exportChanges);
  }

  /** Returns the reply to each command. */
  public List<Optional<Message>> applyEntry(byte[] entry) {
    List<Optional<Message>> replies = new ArrayList<>();
    ByteReader reader = new ByteReader(entry);
    state.timestampMillis = reader.readLong();
    while (reader.hasRemaining()) {
      Message reply = null;
      switch (reader.readEnum(CommandType.values())) {
        case REQUEST -> {
          if (Byte.toUnsignedInt(entry[reader.getOffset()]) == SALVAGE_TAG) {
            reader.skipBytes(1);
            FrozenSalvage.applyRequest(state, reader);
          } else {
            reply = applyRequest(MessageCodec.readMessage(reader));
          }
        }
        case SET_TARGETS ->
            shards.setTargets(
                reader.readList(
                    input ->
                        Map.entry(input.readVarInt(), input.readList(ByteReader::readVarInt))));
        case SET_CONTROLLERS ->
            state.publishDelta(reader.readList(Address::readFrom), List.of(), List.of());
        case BARRIER -> {}
      }
      replies.add(Optional.ofNullable(reply));
    }
    return replies;
  }

  private @Nullable Message applyRequest(Message message) {
    Message reply = null;
    switch (message) {
      case Register request -> servers.applyRegistration(request);
      case Report request -> servers.applyReport(request);
      case Propose request ->
          request
              .proposals()
              .forEach(proposal -> shards.applyProposal(request.proposer(), proposal));
      case RaiseFloors request -> reply = shards.raiseFloors(request);
      case SetDrainState request ->
          reply = servers.setDrainState(request.serverId(), request.drainState());
      case DeclareLost request -> reply = servers.declareLost(request.server());
      default -> throw new MalformedDataException("featureLevel=1 has no request=" + message);
    }
    return reply;
  }
}
