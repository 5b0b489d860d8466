package io.gemlog.protocol;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * What must hold for a write to take effect.
 *
 * @param expectedLastEntryNumber the log's last entry number, or {@link #ANY_ENTRY_NUMBER}
 * @param identity the log must not have been deleted since, and its shard must be in that branch
 */
public record WriteCondition(
    long expectedLastEntryNumber,
    Existence existence,
    LogProperties expectedProperties,
    LogIdentity identity) {
  public static final long ANY_ENTRY_NUMBER = -1;
  public static final WriteCondition NONE = ofLastEntryNumber(ANY_ENTRY_NUMBER);

  /** Whether the log must exist. */
  public enum Existence {
    ANY,
    PRESENT,
    ABSENT
  }

  private static final Existence[] EXISTENCES = Existence.values();

  public WriteCondition {
    requireNonNull(existence, "existence");
    requireNonNull(expectedProperties, "expectedProperties");
    requireNonNull(identity, "identity");
  }

  public WriteCondition(
      long expectedLastEntryNumber, Existence existence, LogProperties expectedProperties) {
    this(expectedLastEntryNumber, existence, expectedProperties, LogIdentity.ANY);
  }

  /** Returns the condition that the log of {@code cursor} still ends there. */
  public static WriteCondition ofCursor(LogCursor cursor) {
    return ofLastEntryNumber(cursor.entryNumber()).withIdentity(cursor.identity());
  }

  public WriteCondition withIdentity(LogIdentity required) {
    return new WriteCondition(expectedLastEntryNumber, existence, expectedProperties, required);
  }

  /** Returns this condition for a writer with that {@linkplain WriterFence epoch}. */
  public WriteCondition withWriterEpoch(long epoch) {
    return epoch == WriterFence.NO_EPOCH
        ? this
        : withExpectedProperties(WriterFence.toProperty(epoch));
  }

  /** Returns this condition, which then also expects {@code added}. */
  public WriteCondition withExpectedProperties(LogProperties added) {
    return new WriteCondition(
        expectedLastEntryNumber, existence, expectedProperties.addUpdates(added), identity);
  }

  public long getWriterEpoch() {
    return WriterFence.getEpoch(expectedProperties);
  }

  public static WriteCondition ofLastEntryNumber(long expectedLastEntryNumber) {
    return new WriteCondition(expectedLastEntryNumber, Existence.ANY, LogProperties.EMPTY);
  }

  /** Throws {@link IllegalArgumentException} if a limit is exceeded. */
  public void validate() {
    if (expectedLastEntryNumber < ANY_ENTRY_NUMBER || expectedLastEntryNumber == Long.MAX_VALUE) {
      throw new IllegalArgumentException(
          "expectedLastEntryNumber=" + expectedLastEntryNumber + " is out of range");
    }
    identity.validate();
    Limits.checkLimit(
        "condition bytes", expectedProperties.estimateBytes(), Limits.MAX_PROPERTIES_BYTES);
  }

  /** Tests all but the branch of {@link #identity}. */
  public boolean isSatisfiedBy(LogState state) {
    return isSatisfiedIgnoringProperties(state) && state.properties().matches(expectedProperties);
  }

  public boolean isSatisfiedIgnoringProperties(LogState state) {
    return (expectedLastEntryNumber == ANY_ENTRY_NUMBER
            || expectedLastEntryNumber == state.lastEntryNumber())
        && !identity.isDeletedIn(state)
        && (existence == Existence.ANY || state.exists() == (existence == Existence.PRESENT));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(expectedLastEntryNumber + 1).writeEnum(existence);
    expectedProperties.writeTo(writer);
    identity.writeTo(writer);
  }

  public static WriteCondition readFrom(ByteReader reader) {
    return new WriteCondition(
        reader.readVarLong() - 1,
        reader.readEnum(EXISTENCES),
        LogProperties.readFrom(reader),
        LogIdentity.readFrom(reader));
  }
}
