package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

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

  public LogState withProperties(LogProperties replacement) {
    return new LogState(exists, firstEntryNumber, lastEntryNumber, replacement);
  }

  public LogState withoutProperties() {
    return properties.isEmpty() ? this : withProperties(LogProperties.EMPTY);
  }

  /** Returns the state after a delete. */
  public LogState toDeleted() {
    return new LogState(false, lastEntryNumber + 1, lastEntryNumber, LogProperties.EMPTY);
  }

  /** Keeps only the properties with one of {@code keys}, or all if there is no key. */
  public LogState selectProperties(List<String> keys) {
    return keys.isEmpty() ? this : withProperties(properties.selectKeys(keys));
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
