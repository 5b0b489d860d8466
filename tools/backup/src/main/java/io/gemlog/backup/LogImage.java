package io.gemlog.backup;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * One log in a snapshot.
 *
 * @param extents hold every entry that {@code state} retains, in order. The first may start with
 *     trimmed entries
 */
record LogImage(LogName name, LogState state, List<Extent> extents) {
  /** Adjacent frames of a data file, from {@code offset} to the one that ends with the entry. */
  record Extent(long offset, long lastEntryNumber) {}

  void writeTo(ByteWriter writer) {
    name.writeTo(writer);
    state.writeTo(writer);
    writer.writeList(
        extents,
        (extent, output) ->
            output.writeVarLong(extent.offset()).writeVarLong(extent.lastEntryNumber()));
  }

  static LogImage readFrom(ByteReader reader) {
    return new LogImage(
        LogName.readFrom(reader),
        LogState.readFrom(reader),
        reader.readList(input -> new Extent(input.readVarLong(), input.readVarLong())));
  }
}
