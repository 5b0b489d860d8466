package io.gemlog.protocol.feed;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The state of a log after one or more changes. The numbers are those of {@link LogState}.
 *
 * @param createdAfter rises when the log is deleted, so it reveals a delete that was coalesced with
 *     a later append
 */
public record ChangedLog(
    String log, long firstEntryNumber, long lastEntryNumber, long createdAfter, boolean deleted) {
  public static ChangedLog of(LogName name, LogState state) {
    return new ChangedLog(
        name.toString(),
        state.firstEntryNumber(),
        state.lastEntryNumber(),
        state.createdAfter(),
        !state.exists());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(log).writeVarLong(firstEntryNumber).writeVarLong(lastEntryNumber);
    writer.writeVarLong(createdAfter).writeBoolean(deleted);
  }

  public static ChangedLog readFrom(ByteReader reader) {
    return new ChangedLog(
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }
}
