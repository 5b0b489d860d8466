package io.gemlog.controller.level1;

import io.gemlog.controller.level1.FrozenRequests.Floor;
import io.gemlog.controller.level1.FrozenRequests.Proposal;
import io.gemlog.controller.level1.FrozenRequests.Register;
import io.gemlog.controller.level1.FrozenRequests.Report;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.Map;

/** Decodes and applies the commands of an entry. */
public final class FrozenStateMachine {
  /** The tag of each command in an entry. */
  enum CommandType {
    REQUEST,
    SET_TARGETS,
    SET_CONTROLLERS,
    BARRIER
  }

  static final int REGISTER_TAG = 81;
  static final int REPORT_TAG = 82;
  static final int PROPOSE_TAG = 83;
  static final int RAISE_FLOORS_TAG = 84;
  static final int SET_DRAIN_STATE_TAG = 130;
  static final int DECLARE_LOST_TAG = 131;
  static final int SALVAGE_TAG = 132;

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

  public void applyEntry(byte[] entry) {
    ByteReader reader = new ByteReader(entry);
    state.timestampMillis = reader.readLong();
    while (reader.hasRemaining()) {
      switch (reader.readEnum(CommandType.values())) {
        case REQUEST -> applyRequest(reader);
        case SET_TARGETS ->
            shards.setTargets(
                reader.readList(
                    input ->
                        Map.entry(input.readVarInt(), input.readList(ByteReader::readVarInt))));
        case SET_CONTROLLERS ->
            state.publishDelta(reader.readList(Address::readFrom), List.of(), List.of());
        case BARRIER -> {}
      }
    }
  }

  private void applyRequest(ByteReader reader) {
    int tag = reader.readByte();
    switch (tag) {
      case REGISTER_TAG -> servers.applyRegistration(new Register(reader));
      case REPORT_TAG -> servers.applyReport(new Report(reader));
      case PROPOSE_TAG -> {
        Member proposer = Member.readFrom(reader);
        reader
            .readList(Proposal::new)
            .forEach(proposal -> shards.applyProposal(proposer, proposal));
      }
      case RAISE_FLOORS_TAG -> {
        Member sender = Member.readFrom(reader);
        reader.readVarLong(); // The request id.
        reader.readList(Floor::new).forEach(floor -> shards.raiseFloor(sender, floor));
      }
      case SET_DRAIN_STATE_TAG ->
          servers.setDrainState(reader.readVarInt(), reader.readEnum(DrainState.values()));
      case DECLARE_LOST_TAG -> servers.declareLost(Member.readFrom(reader));
      case SALVAGE_TAG -> FrozenSalvage.applyRequest(state, reader);
      default -> throw new MalformedDataException("release 0.1.0 has no request with tag=" + tag);
    }
  }
}
