package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The trusted disks that were replaced in a state of release 0.1.0, which has no field for them.
 * They follow that state in a snapshot, until the migration records them. Owned by the loop.
 */
final class Level1DiskHistory {
  /** The first version in which {@link ServerDetails} has absent disks. */
  private static final int ENCODING_VERSION = 2;

  private final SortedMap<Integer, ServerDetails> servers = new TreeMap<>();

  /** Runs {@code change}, and remembers each disk that {@code state} stops trusting meanwhile. */
  void observeChange(ClusterState state, Runnable change) {
    List<Map.Entry<ServerInfo, ServerDetails>> previous =
        state.getView().getServers().stream()
            .map(server -> Map.entry(server, state.getServerDetails(server.id())))
            .toList();
    change.run();
    for (Map.Entry<ServerInfo, ServerDetails> entry : previous) {
      ServerInfo server = entry.getKey();
      AbsentDisk replaced =
          state.hasDiskOf(server.toMember()) ? null : AbsentDisk.of(server, entry.getValue());
      if (replaced != null) {
        addDisk(server.id(), replaced);
      }
    }
  }

  private void addDisk(int serverId, AbsentDisk disk) {
    servers.computeIfAbsent(serverId, _ -> new ServerDetails()).addAbsentDisk(disk);
  }

  boolean containsDisk(int serverId, DiskState disk) {
    ServerDetails details = servers.get(serverId);
    return details != null && details.hasAbsentDisk(disk);
  }

  /** Returns {@code stateSnapshot}, followed by the disks if there are any. */
  byte[] appendToSnapshot(byte[] stateSnapshot) {
    byte[] disks =
        ByteWriter.encode(
            ENCODING_VERSION,
            writer -> servers.forEach((id, details) -> details.writeTo(writer.writeVarLong(id))));
    return ByteBuffer.allocate(stateSnapshot.length + disks.length)
        .put(stateSnapshot)
        .put(disks)
        .array();
  }

  /** Reads the rest of a snapshot. */
  static Level1DiskHistory readFrom(ByteReader reader) {
    Level1DiskHistory history = new Level1DiskHistory();
    reader.setVersion(ENCODING_VERSION);
    while (reader.hasRemaining()) {
      history.servers.put(reader.readVarInt(), ServerDetails.readFrom(reader));
    }
    return history;
  }

  void copyDisksTo(ClusterState draft) {
    for (ServerInfo server : draft.getView().getServers()) {
      ServerDetails details = servers.get(server.id());
      if (details != null) {
        draft.getServerDetails(server.id()).addAbsentDisksOf(details);
      }
    }
  }
}
