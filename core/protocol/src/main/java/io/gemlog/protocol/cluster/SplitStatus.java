package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The splits that the controllers intend.
 *
 * @param pendingCount the shards that are due for a split
 * @param waitReason why none of them is split for now, or null
 */
public record SplitStatus(int pendingCount, @Nullable String waitReason) {
  public static final SplitStatus NONE = new SplitStatus(0, null);

  /** Returns whether splits will follow without an operator or a change of the clients. */
  public boolean isInProgress() {
    return pendingCount > 0 && waitReason == null;
  }

  void writeTo(ByteWriter writer) {
    if (writer.getVersion() >= 3) {
      writer.writeVarLong(pendingCount);
      writer.writeNullable(waitReason, (reason, output) -> output.writeString(reason));
    }
  }

  static SplitStatus readFrom(ByteReader reader) {
    return reader.getVersion() >= 3
        ? new SplitStatus(reader.readVarInt(), reader.readNullable(ByteReader::readString))
        : NONE;
  }
}
