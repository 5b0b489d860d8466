package io.gemlog.protocol.feed;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A boundary in the order of log names.
 *
 * @param hash the routing hash of the next names
 * @param afterName null unless the boundary lies among the names with {@code hash}
 */
public record ScanPoint(long hash, @Nullable LogName afterName) {
  public static ScanPoint ofHash(long hash) {
    return new ScanPoint(hash, null);
  }

  /** Returns whether {@code name} is before this boundary. */
  public boolean followsName(LogName name) {
    return name.getRoutingHash() < hash || (afterName != null && name.compareTo(afterName) <= 0);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(hash).writeNullable(afterName, LogName::writeTo);
  }

  static ScanPoint readFrom(ByteReader reader) {
    return new ScanPoint(reader.readVarLong(), reader.readNullable(LogName::readFrom));
  }
}
