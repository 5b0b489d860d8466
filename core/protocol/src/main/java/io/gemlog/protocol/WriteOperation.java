package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;

/** What a client asks to do to a log. */
public sealed interface WriteOperation {
  /**
   * Returns the change that this operation makes to a log in {@code state}.
   *
   * @param timestampMillis the timestamp of any new entries
   */
  Change toChange(LogName name, LogState state, long timestampMillis);

  /** Throws {@link IllegalArgumentException} if a batch is malformed or a limit is exceeded. */
  default void validate() {}

  /** Returns the entries that the operation appends. */
  default EntryBatch entries() {
    return EntryBatch.EMPTY;
  }

  /** Returns false if the operation conflicts with {@code state} under every condition. */
  default boolean isApplicableTo(LogState state) {
    return true;
  }

  /** Returns whether a {@link PropertySummary} does not suffice to process this operation. */
  default boolean needsAllProperties() {
    return false;
  }

  /** Returns roughly the size of the operation's entries and properties. */
  default int estimateBytes() {
    return 0;
  }

  void writeTo(ByteWriter writer);

  static WriteOperation readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Append.TAG -> new Append(EntryBatch.readFrom(reader), LogProperties.readFrom(reader));
      case Trim.TAG -> new Trim(reader.readVarLong());
      case Delete.TAG -> new Delete();
      case Import.TAG ->
          new Import(reader.readVarLong(), reader.readLong(), EntryBatch.readFrom(reader));
      default -> throw new MalformedDataException("unknown write operation tag=" + tag);
    };
  }

  /** Appends zero or more entries and updates properties. It creates the log if necessary. */
  record Append(EntryBatch entries, LogProperties propertyUpdates) implements WriteOperation {
    private static final int TAG = 1;

    @Override
    public boolean needsAllProperties() {
      return !propertyUpdates.isEmpty();
    }

    @Override
    public void validate() {
      entries.validate();
      Limits.checkLimit(
          "property update bytes", propertyUpdates.estimateBytes(), Limits.MAX_PROPERTIES_BYTES);
    }

    @Override
    public int estimateBytes() {
      return entries.encoded().length + propertyUpdates.estimateBytes();
    }

    @Override
    public boolean isApplicableTo(LogState state) {
      return !LifecycleProperties.isClosed(state);
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      return new LogChange.Append(
          name, state.lastEntryNumber() + 1, timestampMillis, entries, propertyUpdates);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      entries.writeTo(writer.writeByte(TAG));
      propertyUpdates.writeTo(writer);
    }
  }

  /** Removes the existing entries numbered below {@code beforeEntryNumber}. */
  record Trim(long beforeEntryNumber) implements WriteOperation {
    private static final int TAG = 2;

    @Override
    public boolean needsAllProperties() {
      return true;
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      long first = Math.min(beforeEntryNumber, state.lastEntryNumber() + 1);
      return first <= state.firstEntryNumber()
          ? Change.NONE
          : new LogChange.Reset(name, state.withEntryRange(first, state.lastEntryNumber()));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(beforeEntryNumber);
    }
  }

  /** Removes all entries and properties. The name keeps its last entry number. */
  record Delete() implements WriteOperation {
    private static final int TAG = 3;

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      return state.exists() ? new LogChange.Reset(name, state.toDeleted()) : Change.NONE;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /**
   * Appends zero or more entries of a backup with their original numbers and timestamp. They must
   * continue the log, unless it is absent: then the skipped numbers count as trimmed.
   */
  record Import(long firstEntryNumber, long timestampMillis, EntryBatch entries)
      implements WriteOperation {
    private static final int TAG = 4;

    /** Keeps later entry numbers within an HTTP offset, and exact in JavaScript. */
    public static final long MAX_FIRST_ENTRY_NUMBER = 1L << 52;

    @Override
    public void validate() {
      Limits.checkLimit("firstEntryNumber", firstEntryNumber, MAX_FIRST_ENTRY_NUMBER);
      if (timestampMillis == Entry.LOST_TIMESTAMP) {
        throw new IllegalArgumentException("timestampMillis=" + timestampMillis + " is reserved");
      }
      entries.validate();
    }

    @Override
    public int estimateBytes() {
      return entries.encoded().length;
    }

    @Override
    public boolean isApplicableTo(LogState state) {
      return !state.exists()
          ? firstEntryNumber > state.lastEntryNumber()
          : firstEntryNumber == state.lastEntryNumber() + 1 && !LifecycleProperties.isClosed(state);
    }

    @Override
    public Change toChange(LogName name, LogState state, long clockMillis) {
      return new LogChange.Append(
          name, firstEntryNumber, timestampMillis, entries, LogProperties.EMPTY);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      entries.writeTo(
          writer.writeByte(TAG).writeVarLong(firstEntryNumber).writeLong(timestampMillis));
    }
  }
}
