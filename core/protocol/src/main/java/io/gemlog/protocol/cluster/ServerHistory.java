package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a registered server shows a client before the first request, so that the client never
 * continues in a cluster that was recreated, or restored from an earlier copy of its disks.
 */
public record ServerHistory(long bootstrapId, ServerInfo server) {
  /** Returns why this server cannot belong to the history in {@code view}, or null. */
  public @Nullable String findContradiction(ClusterView view) {
    long knownId = view.getMetadata().bootstrapId();
    if (knownId != 0 && bootstrapId != 0 && knownId != bootstrapId) {
      return "the cluster was recreated, with bootstrapId=%x instead of %x: create a new client"
          .formatted(bootstrapId, knownId);
    }
    return divergesFrom(view)
        ? "the cluster was rolled back and started %s in another history: create a new client"
            .formatted(server.toMember())
        : null;
  }

  /**
   * Returns whether {@code view} has a start that this history lacks, or has passed one of its
   * starts without it.
   */
  private boolean divergesFrom(ClusterView view) {
    ServerInfo known = view.findServer(server.id());
    ProcessStart next = server.findStart(known == null ? 1 : known.incarnation() + 1);
    if (next != null
        && next.decisionCount() > 0
        && next.decisionCount() <= view.getMetadata().decisionCount()) {
      return true;
    }
    if (known == null || !known.ready()) {
      return false;
    }
    ProcessStart same = server.findStart(known.incarnation());
    return same == null
        ? server.incarnation() < known.incarnation()
        : same.processId() != known.processId();
  }

  public void writeTo(ByteWriter writer) {
    server.writeTo(writer.writeLong(bootstrapId));
  }

  public static ServerHistory readFrom(ByteReader reader) {
    return new ServerHistory(reader.readLong(), ServerInfo.readFrom(reader));
  }
}
