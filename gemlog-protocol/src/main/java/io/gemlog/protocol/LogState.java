package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * Everything about a log except its entries.
 *
 * @param exists false if the log was never written or is deleted
 * @param firstEntryNumber the first entry not trimmed; {@code lastEntryNumber + 1} if there is none
 * @param lastEntryNumber the highest number ever assigned, which a deleted log keeps
 */
public record LogState(
    boolean exists, long firstEntryNumber, long lastEntryNumber, LogProperties properties) {
  public static final LogState NEVER_WRITTEN = new LogState(false, 1, 0, LogProperties.EMPTY);

  public LogState withoutProperties() {
    return properties.isEmpty()
        ? this
        : new LogState(exists, firstEntryNumber, lastEntryNumber, LogProperties.EMPTY);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(exists).writeVarLong(firstEntryNumber).writeVarLong(lastEntryNumber);
    properties.writeTo(writer);
  }

  public static LogState readFrom(ByteReader reader) {
    return new LogState(
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        LogProperties.readFrom(reader));
  }
}
