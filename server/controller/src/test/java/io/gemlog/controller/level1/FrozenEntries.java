package io.gemlog.controller.level1;

import io.gemlog.controller.level1.FrozenStateMachine.CommandType;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/** Encodes what only the controllers of release 0.1.0 write. */
final class FrozenEntries {
  private FrozenEntries() {}

  /** Returns the snapshot with which a cluster started. */
  static byte[] createInitialSnapshot(int shardCount, int serverCount) {
    return ByteWriter.encode(
        writer -> {
          writer.writeVarLong(shardCount).writeVarLong(serverCount);
          new ClusterDelta(0, 1, ClusterMetadata.NONE, 0, List.of(), List.of(), List.of())
              .writeTo(writer);
          writer.writeVarLong(0).writeVarLong(0); // No shard and no reconfiguration.
        });
  }

  static ByteWriter beginRequest(int tag, ByteWriter entry) {
    return entry.writeEnum(CommandType.REQUEST).writeByte(tag);
  }

  static void writeRegistration(
      Member previous, long processId, FrozenRequests.DiskState disk, ByteWriter entry) {
    previous.writeTo(beginRequest(FrozenStateMachine.REGISTER_TAG, entry));
    new ServerLocation(new Address("server", 1), "", "").writeTo(entry.writeLong(processId));
    entry
        .writeLong(disk.diskId())
        .writeVarLong(disk.incarnation())
        .writeVarLong(disk.logPosition());
    entry.writeBoolean(disk.cleanShutdown()).writeBoolean(disk.damaged());
  }
}
