package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * Consecutive entry numbers. An empty range still has a position: its {@code lastEntryNumber} is
 * one below its {@code firstEntryNumber}.
 */
public record EntryRange(long firstEntryNumber, long lastEntryNumber) {
  /** Returns the entries that a log in {@code state} retains. */
  public static EntryRange ofRetained(LogState state) {
    return new EntryRange(state.firstEntryNumber(), state.lastEntryNumber());
  }

  public long getEntryCount() {
    return lastEntryNumber - firstEntryNumber + 1;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(firstEntryNumber).writeVarLong(lastEntryNumber);
  }

  public static EntryRange readFrom(ByteReader reader) {
    return new EntryRange(reader.readVarLong(), reader.readVarLong());
  }
}
