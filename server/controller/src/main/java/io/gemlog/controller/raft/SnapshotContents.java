package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/** The encoded {@link ReplicatedState} and the arbiters, as of one index. */
record SnapshotContents(byte[] state, List<ArbiterId> arbiters) {
  /** No state is empty, so an empty one marks the arbiters, which format 1 does not have. */
  void writeTo(ByteWriter writer) {
    if (!arbiters.isEmpty()) {
      writer.writeBytes(new byte[0]).writeList(arbiters, ArbiterId::writeTo);
    }
    writer.writeBytes(state);
  }

  static SnapshotContents readFrom(ByteReader reader) {
    byte[] state = reader.readBytes();
    if (state.length > 0) {
      return new SnapshotContents(state, List.of());
    }
    List<ArbiterId> arbiters = reader.readList(ArbiterId::readFrom);
    return new SnapshotContents(reader.readBytes(), arbiters);
  }
}
