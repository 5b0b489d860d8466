package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * Everything about a log except its entries.
 *
 * @param exists false if the log was never written or is deleted
 * @param firstEntryNumber the first entry not trimmed; {@code lastEntryNumber + 1} if there is none
 * @param lastEntryNumber the highest number ever assigned, which a deleted log keeps
 * @param createdAfter the last entry number of the deleted log whose name this one reuses, or 0.
 *     For an absent log, it is that of the next log with the name
 */
public record LogState(
    boolean exists,
    long firstEntryNumber,
    long lastEntryNumber,
    LogProperties properties,
    long createdAfter) {
  public static final LogState NEVER_WRITTEN = new LogState(false, 1, 0, LogProperties.EMPTY);

  private static final int EXISTS = 1;
  private static final int HAS_CREATED_AFTER = 2;

  /** Creates the state of an absent log, or of the first log with its name. */
  public LogState(
      boolean exists, long firstEntryNumber, long lastEntryNumber, LogProperties properties) {
    this(exists, firstEntryNumber, lastEntryNumber, properties, exists ? 0 : firstEntryNumber - 1);
  }

  /** Returns the state of this log once it exists with that range of entries. */
  public LogState withEntryRange(long first, long last) {
    return new LogState(true, first, last, properties, createdAfter);
  }

  public LogState withProperties(LogProperties replacement) {
    return new LogState(exists, firstEntryNumber, lastEntryNumber, replacement, createdAfter);
  }

  public LogState withoutProperties() {
    return properties.isEmpty() ? this : withProperties(LogProperties.EMPTY);
  }

  public long getWriterEpoch() {
    return WriterFence.getEpoch(properties);
  }

  /** Returns the state after a delete, which keeps only the writer epoch. */
  public LogState toDeleted() {
    return ofDeleted(lastEntryNumber).withProperties(WriterFence.toProperty(getWriterEpoch()));
  }

  /**
   * Returns the deleted state in which this name continues after a loss. A fenced one gets an epoch
   * that no writer has, since its latest may be lost.
   */
  public LogState toDeletedAfterLoss(long lostEntryNumberBound) {
    long epoch = getWriterEpoch();
    return ofDeleted(lostEntryNumberBound)
        .withProperties(
            WriterFence.toProperty(
                epoch == WriterFence.NO_EPOCH ? epoch : Math.max(epoch + 1, lostEntryNumberBound)));
  }

  public static LogState ofDeleted(long lastEntryNumber) {
    return new LogState(false, lastEntryNumber + 1, lastEntryNumber, LogProperties.EMPTY);
  }

  /** Keeps only the properties with one of {@code keys}, or all if there is no key. */
  public LogState selectProperties(List<String> keys) {
    return keys.isEmpty() ? this : withProperties(properties.selectKeys(keys));
  }

  /** Returns the state without the field that clients before protocol version 3 cannot decode. */
  public LogState withoutCreatedAfter() {
    return new LogState(exists, firstEntryNumber, lastEntryNumber, properties, 0);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte((exists ? EXISTS : 0) | (createdAfter > 0 ? HAS_CREATED_AFTER : 0));
    writer.writeVarLong(firstEntryNumber).writeVarLong(lastEntryNumber);
    properties.writeTo(writer);
    if (createdAfter > 0) {
      writer.writeVarLong(createdAfter);
    }
  }

  public static LogState readFrom(ByteReader reader) {
    int flags = reader.readByte();
    if ((flags & ~(EXISTS | HAS_CREATED_AFTER)) != 0) {
      throw new MalformedDataException("unknown flags=" + flags + " in the state of a log");
    }
    return new LogState(
        (flags & EXISTS) != 0,
        reader.readVarLong(),
        reader.readVarLong(),
        LogProperties.readFrom(reader),
        (flags & HAS_CREATED_AFTER) == 0 ? 0 : reader.readVarLong());
  }
}
