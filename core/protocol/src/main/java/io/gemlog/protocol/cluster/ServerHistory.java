package io.gemlog.protocol.cluster;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a registered server shows a client before the first request, so that the client never
 * continues in a cluster that was recreated, or restored from an earlier copy of its disks.
 *
 * @param controllers those that the server follows, or none before protocol version 4
 */
public record ServerHistory(long bootstrapId, ServerInfo server, List<Address> controllers) {
  /**
   * Returns whether the server follows none of {@code knownControllers}. A copy of a cluster's
   * disks has the original's identity and lists its servers' addresses, and only the controllers
   * differ.
   */
  public boolean followsOtherControllers(Collection<Address> knownControllers) {
    return !controllers.isEmpty()
        && !knownControllers.isEmpty()
        && Collections.disjoint(controllers, knownControllers);
  }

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
    if (writer.getVersion() >= 4) {
      writer.writeList(controllers, Address::writeTo);
    }
  }

  public static ServerHistory readFrom(ByteReader reader) {
    return new ServerHistory(
        reader.readLong(),
        ServerInfo.readFrom(reader),
        reader.getVersion() >= 4 ? reader.readList(Address::readFrom) : List.of());
  }
}
