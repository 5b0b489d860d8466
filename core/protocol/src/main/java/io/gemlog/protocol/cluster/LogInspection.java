package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * What the primary of a log has observed during one second.
 *
 * @param subscriptionCount those at the primary; all readers of one HTTP loop share one
 * @param longestCommitMicros the longest time for which one record of the shard held up its commits
 * @param findings what delays or refuses the log's requests, for an operator
 */
public record LogInspection(
    boolean exists,
    long firstEntryNumber,
    long lastEntryNumber,
    long subscriptionCount,
    long entriesPerSecond,
    long shardWritesPerSecond,
    long longestCommitMicros,
    List<String> findings) {
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(exists).writeVarLong(firstEntryNumber).writeVarLong(lastEntryNumber);
    writer.writeVarLong(subscriptionCount).writeVarLong(entriesPerSecond);
    writer.writeVarLong(shardWritesPerSecond).writeVarLong(longestCommitMicros);
    writer.writeList(findings, (finding, output) -> output.writeString(finding));
  }

  public static LogInspection readFrom(ByteReader reader) {
    return new LogInspection(
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(ByteReader::readString));
  }
}
