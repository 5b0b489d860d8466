package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;

/**
 * The bounds of a read, all of which apply. Start from {@link #ALL}, as in {@code
 * ReadRange.ALL.withBefore(1000).withLast(50)}.
 *
 * <p>A time stands for the position before the first retained entry that is stamped at or after it.
 * That also defines it in a log whose timestamps fall, as imported ones may.
 *
 * @param fromEntryNumber the lowest entry number, from 1
 * @param beforeEntryNumber every entry number is below this one
 * @param sinceMillis the entries are stamped at or after this Unix time
 * @param untilMillis the entries are stamped before this Unix time
 * @param lastCount only this many of the entries within the other bounds, counted from their end
 */
public record ReadRange(
    long fromEntryNumber,
    long beforeEntryNumber,
    long sinceMillis,
    long untilMillis,
    long lastCount) {
  public static final ReadRange ALL =
      new ReadRange(1, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  private static final int HAS_BEFORE = 1;
  private static final int HAS_TIMES = 2;
  private static final int HAS_LAST = 4;

  /**
   * Returns the entries from {@code fromEntryNumber}, or the last {@code lastCount} if that is 0.
   */
  public static ReadRange ofFromOrLast(long fromEntryNumber, long lastCount) {
    return fromEntryNumber == 0 ? ALL.withLast(lastCount) : ALL.withFrom(fromEntryNumber);
  }

  public ReadRange withFrom(long entryNumber) {
    return new ReadRange(entryNumber, beforeEntryNumber, sinceMillis, untilMillis, lastCount);
  }

  public ReadRange withBefore(long entryNumber) {
    return new ReadRange(fromEntryNumber, entryNumber, sinceMillis, untilMillis, lastCount);
  }

  public ReadRange withSince(long millis) {
    return new ReadRange(fromEntryNumber, beforeEntryNumber, millis, untilMillis, lastCount);
  }

  public ReadRange withUntil(long millis) {
    return new ReadRange(fromEntryNumber, beforeEntryNumber, sinceMillis, millis, lastCount);
  }

  public ReadRange withLast(long entryCount) {
    return new ReadRange(fromEntryNumber, beforeEntryNumber, sinceMillis, untilMillis, entryCount);
  }

  /** Returns whether anything but {@link #fromEntryNumber} restricts the range. */
  public boolean hasOtherBounds() {
    return !withFrom(ALL.fromEntryNumber).equals(ALL);
  }

  public boolean hasTimeBound() {
    return sinceMillis != ALL.sinceMillis || untilMillis != ALL.untilMillis;
  }

  /** Throws {@link IllegalArgumentException} if a component is out of range. */
  public void validate() {
    Limits.checkMinimum("fromEntryNumber", fromEntryNumber, 1);
    Limits.checkMinimum("beforeEntryNumber", beforeEntryNumber, 1);
    Limits.checkMinimum("lastCount", lastCount, 0);
  }

  /**
   * Returns the selected entries of a log that ends at {@code lastEntryNumber}.
   *
   * @param withinTimes the retained entries between {@link #sinceMillis} and {@link #untilMillis}
   */
  public EntryRange selectEntries(EntryRange withinTimes, long lastEntryNumber) {
    long first =
        Math.min(Math.max(fromEntryNumber, withinTimes.firstEntryNumber()), lastEntryNumber + 1);
    long last = Math.max(first - 1, Math.min(beforeEntryNumber - 1, withinTimes.lastEntryNumber()));
    return new EntryRange(Math.max(first, last - lastCount + 1), last);
  }

  /**
   * Returns what a read of a trimmed log reports instead of {@code selected}. That begins before
   * {@code firstRetainedNumber} if the read yields only a position, which a trim has removed or may
   * have. For a time, the position is then unknown.
   */
  public EntryRange locateInTrimmedLog(
      EntryRange selected, EntryRange withinTimes, long firstRetainedNumber, int maxEntries) {
    if (selected.firstEntryNumber() != firstRetainedNumber
        || fromEntryNumber >= firstRetainedNumber) {
      return selected;
    }
    boolean endsEarlier =
        untilMillis != ALL.untilMillis && withinTimes.lastEntryNumber() < firstRetainedNumber;
    boolean startsEarlier =
        sinceMillis != ALL.sinceMillis && maxEntries == 0 && lastCount == ALL.lastCount;
    long first =
        Math.max(
            fromEntryNumber,
            Math.min(
                beforeEntryNumber, firstRetainedNumber - (endsEarlier || startsEarlier ? 1 : 0)));
    return first < firstRetainedNumber ? new EntryRange(first, first - 1) : selected;
  }

  /**
   * Writes all but {@link #fromEntryNumber}, which every version of a read has: flags, and then the
   * bounds that differ from those of {@link #ALL}.
   */
  public void writeOtherBounds(ByteWriter writer) {
    writer.writeByte(
        (beforeEntryNumber != ALL.beforeEntryNumber ? HAS_BEFORE : 0)
            | (hasTimeBound() ? HAS_TIMES : 0)
            | (lastCount != ALL.lastCount ? HAS_LAST : 0));
    if (beforeEntryNumber != ALL.beforeEntryNumber) {
      writer.writeVarLong(beforeEntryNumber);
    }
    if (hasTimeBound()) {
      writer.writeLong(sinceMillis).writeLong(untilMillis);
    }
    if (lastCount != ALL.lastCount) {
      writer.writeVarLong(lastCount);
    }
  }

  /** Reads what {@link #writeOtherBounds} wrote. */
  public static ReadRange readOtherBounds(long fromEntryNumber, ByteReader reader) {
    int flags = reader.readByte();
    if ((flags & ~(HAS_BEFORE | HAS_TIMES | HAS_LAST)) != 0) {
      throw new MalformedDataException("unknown flags=" + flags + " in the range of a read");
    }
    return new ReadRange(
        fromEntryNumber,
        (flags & HAS_BEFORE) == 0 ? ALL.beforeEntryNumber : reader.readVarLong(),
        (flags & HAS_TIMES) == 0 ? ALL.sinceMillis : reader.readLong(),
        (flags & HAS_TIMES) == 0 ? ALL.untilMillis : reader.readLong(),
        (flags & HAS_LAST) == 0 ? ALL.lastCount : reader.readVarLong());
  }
}
