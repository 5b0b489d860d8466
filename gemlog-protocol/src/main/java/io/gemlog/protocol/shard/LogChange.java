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
    private static final int TAG = 2;

    /**
     * Checks that {@code reader} is at an encoded append of {@code count} entries from {@code
     * firstEntryNumber}, and returns its timestamp. The reader is then at the first of the payloads
     * of {@link EntryBatch#encoded}.
     */
    public static long skipToPayloads(ByteReader reader, long firstEntryNumber, int count) {
      boolean matches = reader.readByte() == TAG;
      reader.skipBytes(reader.readVarInt());
      matches &= reader.readVarLong() == firstEntryNumber;
      long timestampMillis = reader.readLong();
      matches &= reader.readVarInt() == count;
      reader.readVarInt();
      if (!matches) {
        throw new MalformedDataException(
            "expected an append of count=" + count + " from firstEntryNumber=" + firstEntryNumber);
      }
      return timestampMillis;
    }

    public long getLastEntryNumber() {
      return firstEntryNumber + entries.count() - 1;
    }

    public List<Entry> toEntries() {
      return entries.toEntries(firstEntryNumber, timestampMillis);
    }

    @Override
    public LogState applyTo(LogState state) {
      // A transfer omits entries that its source has discarded. The Reset that trimmed them
      // follows. An import may start a log at any number.
      boolean contiguous = firstEntryNumber == state.lastEntryNumber() + 1;
      return new LogState(
          true,
          contiguous ? state.firstEntryNumber() : firstEntryNumber,
          getLastEntryNumber(),
          state.properties().merge(propertyUpdates));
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

    @Override
    public LogState applyTo(LogState previous) {
      // A transfer may have omitted entries that only a later Reset trims.
      long firstStored =
          previous.lastEntryNumber() < state.lastEntryNumber()
              ? state.lastEntryNumber() + 1
              : previous.firstEntryNumber();
      return firstStored <= state.firstEntryNumber()
          ? state
          : new LogState(state.exists(), firstStored, state.lastEntryNumber(), state.properties());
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
}
