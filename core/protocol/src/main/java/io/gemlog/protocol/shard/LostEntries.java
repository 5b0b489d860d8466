package io.gemlog.protocol.shard;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a sealed log that a salvage did not find. However many they are, the log
 * stores one {@linkplain Entry#isLost lost entry}, the last, whose data is this range.
 */
public record LostEntries(long firstEntryNumber, long lastEntryNumber) {
  public static LostEntries decodeEntry(Entry lostEntry) {
    ByteReader reader = new ByteReader(lostEntry.data());
    return new LostEntries(reader.readVarLong(), reader.readVarLong());
  }

  /** Returns the lost entry of {@code change} if it stands for {@code entryNumber}, or null. */
  public static @Nullable Entry findLostEntry(LogChange change, long entryNumber) {
    if (!(change instanceof LogChange.Append append && append.marksLostEntries())) {
      return null;
    }
    Entry entry = append.toEntries().get(0);
    LostEntries range = decodeEntry(entry);
    return entryNumber >= range.firstEntryNumber && entryNumber <= range.lastEntryNumber
        ? entry
        : null;
  }

  public LogChange toChange(LogName name) {
    byte[] data =
        ByteWriter.encode(
            writer -> writer.writeVarLong(firstEntryNumber).writeVarLong(lastEntryNumber));
    return new LogChange.Append(
        name,
        lastEntryNumber,
        Entry.LOST_TIMESTAMP,
        EntryBatch.of(List.of(data)),
        LogProperties.EMPTY);
  }
}
