package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * One run of a server process. The configuration log assigns a new incarnation at every start, so a
 * restarted process is a member of nothing, whatever its disk holds.
 */
public record Member(int serverId, long incarnation) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(serverId).writeVarLong(incarnation);
  }

  public static Member readFrom(ByteReader reader) {
    return new Member(reader.readVarInt(), reader.readVarLong());
  }

  static List<Member> readList(ByteReader reader) {
    return List.copyOf(reader.readList(Member::readFrom));
  }

  @Override
  public String toString() {
    int partition = Partitions.getPartition(serverId);
    return ServerInfo.formatId(serverId)
        + (partition == 0 ? "" : "/" + partition)
        + "#"
        + incarnation;
  }
}
