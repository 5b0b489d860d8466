package io.gemlog.protocol.shard;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.List;

/** A change to one log. These are the only changes that outlive the write-ahead log. */
public sealed interface LogChange extends Change {
  LogName name();

  /** Returns the state of the log after this change. */
  LogState applyTo(LogState state);

  /** Returns whether this change may alter the properties of a log in {@code state}. */
  boolean changesProperties(LogState state);

  /** Returns the last entry number of the log to which the primary applied this change. */
  default long getPreviousEntryNumber() {
    return this instanceof Append append
        ? append.firstEntryNumber() - 1
        : applyTo(LogState.NEVER_WRITTEN).lastEntryNumber();
  }

  /** Estimates the encoded size. */
  int estimateBytes();

  static LogChange readFrom(ByteReader reader) {
    return readFields(reader.readByte(), reader);
  }

  /** Reads what follows {@code tag}. */
  static LogChange readFields(int tag, ByteReader reader) {
    return switch (tag) {
      case Append.TAG ->
          new Append(
              LogName.readFrom(reader),
              reader.readVarLong(),
              reader.readLong(),
              EntryBatch.readFrom(reader),
              LogProperties.readFrom(reader));
      case Reset.TAG -> new Reset(LogName.readFrom(reader), LogState.readFrom(reader));
      case Trim.TAG ->
          new Trim(LogName.readFrom(reader), reader.readVarLong(), reader.readVarLong());
      default -> throw new MalformedDataException("unknown change tag=" + tag);
    };
  }

  /** Adds zero or more entries and updates properties. */
  record Append(
      LogName name,
      long firstEntryNumber,
      long timestampMillis,
      EntryBatch entries,
      LogProperties propertyUpdates)
      implements LogChange {
    public static final int TAG = 2;
    public static final long ERASED_UPDATES_TIMESTAMP = Entry.LOST_TIMESTAMP + 1;

    /**
     * Returns a tombstone for the property updates that a compaction dropped up to its sequence.
     */
    public static Append ofErasedUpdates(LogName name, long lastEntryNumber) {
      return new Append(
          name,
          lastEntryNumber + 1,
          ERASED_UPDATES_TIMESTAMP,
          EntryBatch.EMPTY,
          LogProperties.EMPTY);
    }

    /** Returns this append with {@code updates} before its own. */
    public Append withEarlierUpdates(LogProperties updates) {
      return new Append(
          name, firstEntryNumber, timestampMillis, entries, updates.addUpdates(propertyUpdates));
    }

    public boolean marksErasedUpdates() {
      return entries.count() == 0 && timestampMillis == ERASED_UPDATES_TIMESTAMP;
    }

    public long getLastEntryNumber() {
      return firstEntryNumber + entries.count() - 1;
    }

    /** Returns whether this append stands for {@link LostEntries}. */
    public boolean marksLostEntries() {
      return timestampMillis == Entry.LOST_TIMESTAMP;
    }

    public List<Entry> toEntries() {
      return entries.toEntries(firstEntryNumber, timestampMillis);
    }

    @Override
    public LogState applyTo(LogState state) {
      // A transfer omits entries that its source has discarded. The Reset that trimmed them
      // follows. An import may start a log at any number.
      boolean contiguous = firstEntryNumber == state.lastEntryNumber() + 1 || marksLostEntries();
      return new LogState(
          true,
          contiguous ? state.firstEntryNumber() : firstEntryNumber,
          getLastEntryNumber(),
          state.properties().merge(propertyUpdates),
          state.createdAfter());
    }

    @Override
    public boolean changesProperties(LogState state) {
      return !propertyUpdates.isEmpty();
    }

    @Override
    public int estimateBytes() {
      return name.getBytes().length + entries.encoded().length + propertyUpdates.estimateBytes();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      name.writeTo(writer.writeByte(TAG));
      entries.writeTo(writer.writeVarLong(firstEntryNumber).writeLong(timestampMillis));
      propertyUpdates.writeTo(writer);
    }
  }

  /**
   * Replaces the state of a log, for a trim or a delete. It makes obsolete every earlier change
   * that holds no entry at or above {@code state.firstEntryNumber()}.
   */
  record Reset(LogName name, LogState state) implements LogChange {
    private static final int TAG = 3;

    public static Reset ofDelete(LogName name, long lastEntryNumber) {
      return new Reset(name, LogState.ofDeleted(lastEntryNumber));
    }

    @Override
    public LogState applyTo(LogState previous) {
      // A transfer may have omitted entries that only a later Reset trims.
      long firstStored =
          previous.lastEntryNumber() < state.lastEntryNumber()
              ? state.lastEntryNumber() + 1
              : previous.firstEntryNumber();
      return firstStored <= state.firstEntryNumber()
          ? state
          : new LogState(
              state.exists(),
              firstStored,
              state.lastEntryNumber(),
              state.properties(),
              state.createdAfter());
    }

    @Override
    public boolean changesProperties(LogState previous) {
      return !previous.properties().isEmpty() || !state.properties().isEmpty();
    }

    @Override
    public int estimateBytes() {
      return name.getBytes().length + state.properties().estimateBytes();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      name.writeTo(writer.writeByte(TAG));
      state.writeTo(writer);
    }
  }

  /**
   * A trim that does not repeat the properties. It makes the trimmed entries obsolete, but not the
   * property updates that came with them.
   */
  record Trim(LogName name, long firstEntryNumber, long lastEntryNumber) implements LogChange {
    private static final int TAG = 4;
    private static final int MAX_REPEATED_BYTES = 1024;
    private static final int REPEATED_BYTES_PER_ENTRY = 64;

    /**
     * Returns a trim with the effect of {@code reset} on a log in the state {@code previous}.
     * Returns the reset itself if it does more than trim, if it is small, or once per so many
     * trimmed entries that their property updates take about as much space as it does.
     */
    public static LogChange shortenReset(Reset reset, LogState previous) {
      LogState state = reset.state();
      int propertiesBytes = state.properties().estimateBytes();
      long interval = Integer.highestOneBit(propertiesBytes) / REPEATED_BYTES_PER_ENTRY;
      return propertiesBytes > MAX_REPEATED_BYTES
              && previous.firstEntryNumber() / interval == state.firstEntryNumber() / interval
              && previous
                  .withEntryRange(state.firstEntryNumber(), state.lastEntryNumber())
                  .equals(state)
          ? new Trim(reset.name(), state.firstEntryNumber(), state.lastEntryNumber())
          : reset;
    }

    @Override
    public LogState applyTo(LogState previous) {
      return new Reset(name, previous.withEntryRange(firstEntryNumber, lastEntryNumber))
          .applyTo(previous);
    }

    @Override
    public boolean changesProperties(LogState state) {
      return false;
    }

    @Override
    public int estimateBytes() {
      return name.getBytes().length;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      name.writeTo(writer.writeByte(TAG));
      writer.writeVarLong(firstEntryNumber).writeVarLong(lastEntryNumber);
    }
  }
}
