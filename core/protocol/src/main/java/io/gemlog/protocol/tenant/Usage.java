package io.gemlog.protocol.tenant;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * What some logs count against a quota, or a change of that.
 *
 * @param logCount the logs, and each log's snapshots beyond the third
 * @param bytes their retained entries with a length prefix each, snapshots and property updates
 */
public record Usage(long logCount, long bytes) {
  public static final Usage ZERO = new Usage(0, 0);

  public Usage add(Usage other) {
    return new Usage(logCount + other.logCount, bytes + other.bytes);
  }

  public Usage subtract(Usage other) {
    return new Usage(logCount - other.logCount, bytes - other.bytes);
  }

  /** Returns the larger of each component. */
  public Usage selectMaximum(Usage other) {
    return new Usage(Math.max(logCount, other.logCount), Math.max(bytes, other.bytes));
  }

  /** Neither component may be negative. */
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(logCount).writeVarLong(bytes);
  }

  public static Usage readFrom(ByteReader reader) {
    return new Usage(reader.readVarLong(), reader.readVarLong());
  }
}
