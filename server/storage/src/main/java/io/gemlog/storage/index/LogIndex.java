package io.gemlog.storage.index;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.state.Prefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of every log of one shard, in a linear-probing table of 32-byte slots that is 71% to
 * 80% full. Once a log has properties, each slot also refers to a shared {@link PropertySummary}.
 * Once a log has an entry number of 2^31, each slot has 8 more bytes, and also once a recreated log
 * is trimmed. A slot number is valid until the next insertion. Owned by one thread.
 */
public final class LogIndex {
  private static final int FINGERPRINT_HIGH = 0;

  /** The low 32 bits of the fingerprint, below the 32-bit tail pointer. */
  private static final int FINGERPRINT_LOW = 1;

  /**
   * The sequence of the last change, which is 0 in a free slot. The sign bit says that the log has
   * a {@link LogState#createdAfter}.
   */
  private static final int SEQUENCE = 2;

  /**
   * From the top: whether the log exists, 31 bits of its first entry number, and 32 of its last.
   */
  private static final int ENTRY_NUMBERS = 3;

  /** The properties that record a start, after those that record none. */
  private static final List<LogProperties> STARTS =
      Stream.concat(
              Stream.of(LogProperties.EMPTY),
              Stream.of(LogStart.values()).map(LogStart::toProperty))
          .toList();

  private static final int FIRST_NUMBER_BITS = 31;
  private static final int SLOT_WORDS = 4;
  private static final long SIGN_BIT = Long.MIN_VALUE;
  private static final int MIN_CAPACITY = 4;

  /**
   * A smaller table grows by a random amount. Shards fill at the same rate, and would otherwise all
   * resize their large tables within the same second.
   */
  private static final int MAX_STAGGERED_CAPACITY = 256;

  /** Covers the table, and the part of the runs' summaries that a short log causes. */
  public static final int MAX_BYTES_PER_LOG = 64;

  /** A replica's part of the name and the timer that the primary keeps for an expiring log. */
  public static final int TIMER_BYTES = 256;

  private SharedSummaries sharedSummaries = new SharedSummaries();

  /**
   * By slot, how many entries a recreated log has lost from its start. Null while none has lost
   * any. No limit refuses a trim, so a log's charge includes this.
   */
  private long @Nullable [] trimmedCounts;

  /** By slot, without the start, and null if that leaves nothing. Null while no log has had any. */
  private @Nullable LogProperties @Nullable [] summaries;

  /**
   * By slot, the index of the log's {@link LogStart} in {@link #STARTS}. Null while no log has had
   * one. No limit refuses a trim, so that property must not create a shared summary.
   */
  private byte @Nullable [] startIndexes;

  /** By slot, the remaining bits of both entry numbers. Null while these are all zero. */
  private long @Nullable [] highBits;

  /** The latest result of {@link #getSummary} that has a start, and what it was made of. */
  private LogProperties cachedSummary = LogProperties.EMPTY;

  private LogProperties cachedSharedSummary = LogProperties.EMPTY;
  private int cachedStartIndex;

  private long[] words = new long[MIN_CAPACITY * SLOT_WORDS];
  private int capacity = MIN_CAPACITY;
  private int logCount;
  private int deletedLogCount;

  public int getLogCount() {
    return logCount;
  }

  public int getDeletedLogCount() {
    return deletedLogCount;
  }

  public boolean containsLog(NameHasher.Fingerprint fingerprint) {
    return getSequence(findSlot(fingerprint)) != 0;
  }

  /** Removes all logs, and keeps the capacity. */
  void clear() {
    Arrays.fill(words, 0);
    sharedSummaries = new SharedSummaries();
    trimmedCounts = null;
    startIndexes = null;
    summaries = null;
    logCount = 0;
    deletedLogCount = 0;
  }

  public boolean hasExpiringLogs() {
    return sharedSummaries.getExpiringLogCount() > 0;
  }

  public boolean hasUnfinishedForks() {
    return sharedSummaries.hasUnfinishedForks();
  }

  public long getMinTtlSeconds() {
    return sharedSummaries.getMinTtlSeconds();
  }

  /** Unlike the table, this estimate grows evenly with each log. */
  public long estimateHeapBytes() {
    return (long) logCount * MAX_BYTES_PER_LOG
        + (long) sharedSummaries.getExpiringLogCount() * TIMER_BYTES
        + sharedSummaries.getHeapBytes();
  }

  long getTableBytes() {
    return (long) capacity
        * (SLOT_WORDS * Long.BYTES
            + (summaries == null ? 0 : Integer.BYTES)
            + (startIndexes == null ? 0 : Byte.BYTES)
            + (highBits == null ? 0 : Long.BYTES)
            + (trimmedCounts == null ? 0 : Long.BYTES));
  }

  /** Returns the slot of the log, or else the free slot that {@link #putState} would use. */
  public int findSlot(NameHasher.Fingerprint fingerprint) {
    int slot = getHomeSlot(fingerprint.high());
    while (words[slot + SEQUENCE] != 0
        && (words[slot + FINGERPRINT_HIGH] != fingerprint.high()
            || (int) words[slot + FINGERPRINT_LOW] != fingerprint.low())) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  /** Loads the cache lines that a probe is likely to need, for {@link Prefetcher}. */
  public long prefetchSlot(long fingerprintHigh) {
    int slot = getHomeSlot(fingerprintHigh);
    int lastIndex = words.length - 1;
    return words[slot]
        + words[Math.min(slot + 2 * SLOT_WORDS, lastIndex)]
        + words[Math.min(slot + 4 * SLOT_WORDS, lastIndex)];
  }

  /** Returns the slot of the log, like {@link #findSlot}, after making room to insert it. */
  public int prepareSlot(NameHasher.Fingerprint fingerprint) {
    if ((logCount + 1) * 5L > capacity * 4L) {
      int maxGrowth = capacity / 8 + 1;
      boolean staggered = capacity < MAX_STAGGERED_CAPACITY;
      resizeTable(
          capacity + maxGrowth - (staggered ? Math.floorMod(fingerprint.low(), maxGrowth) : 0));
    }
    return findSlot(fingerprint);
  }

  /** Returns the sequence of the log's last change, or 0. */
  public long getSequence(int slot) {
    return words[slot + SEQUENCE] & ~SIGN_BIT;
  }

  /** Returns a hint at the log's last change in memory: see {@link ChangeBuffer}. */
  public int getTailPointer(int slot) {
    return (int) (words[slot + FINGERPRINT_LOW] >>> Integer.SIZE);
  }

  public LogState getState(int slot) {
    if (getSequence(slot) == 0) {
      return LogState.NEVER_WRITTEN;
    }
    long low = words[slot + ENTRY_NUMBERS];
    long high = highBits == null ? 0 : highBits[slot / SLOT_WORDS];
    long first =
        (high >>> Integer.SIZE << FIRST_NUMBER_BITS) | ((low & ~SIGN_BIT) >>> Integer.SIZE);
    long trimmedCount = trimmedCounts == null ? 0 : trimmedCounts[slot / SLOT_WORDS];
    long createdAfter = hasCreatedAfter(slot) ? first - 1 - trimmedCount : 0;
    return new LogState(low < 0, first, joinHalves(high, low), getSummary(slot), createdAfter);
  }

  private boolean exists(int slot) {
    return words[slot + ENTRY_NUMBERS] < 0;
  }

  private boolean hasCreatedAfter(int slot) {
    return words[slot + SEQUENCE] < 0;
  }

  /** Stores the summarized state of a log in the slot that {@link #prepareSlot} returned. */
  public void putState(
      int slot,
      NameHasher.Fingerprint fingerprint,
      long sequence,
      LogState state,
      int tailPointer) {
    if (getSequence(slot) == 0) {
      logCount++;
    } else if (!exists(slot)) {
      deletedLogCount--;
    }
    deletedLogCount += state.exists() ? 0 : 1;
    if (!state.properties().equals(getSummary(slot))) {
      int startIndex = findStartIndex(state.properties());
      putStartIndex(slot, startIndex);
      replaceSummary(
          slot, startIndex == 0 ? state.properties() : LogStart.omitKey(state.properties()));
    }
    words[slot + FINGERPRINT_HIGH] = fingerprint.high();
    words[slot + FINGERPRINT_LOW] = joinHalves(tailPointer, fingerprint.low());
    long createdAfter = state.createdAfter();
    long trimmedCount = createdAfter > 0 ? state.firstEntryNumber() - 1 - createdAfter : 0;
    trimmedCounts = putValue(trimmedCounts, slot, trimmedCount);
    words[slot + SEQUENCE] = sequence | (createdAfter > 0 ? SIGN_BIT : 0);
    putEntryNumbers(slot, state);
  }

  /** Removes a log if the index has it, and shrinks a table that is less than 40% full. */
  public void removeLog(NameHasher.Fingerprint fingerprint) {
    int freeSlot = findSlot(fingerprint);
    if (getSequence(freeSlot) == 0) {
      return;
    }
    replaceSummary(freeSlot, LogProperties.EMPTY);
    deletedLogCount -= exists(freeSlot) ? 0 : 1;
    // Moves back each later log of the probe sequence that the free slot would hide.
    for (int slot = getNextSlot(freeSlot); getSequence(slot) != 0; slot = getNextSlot(slot)) {
      int homeSlot = getHomeSlot(words[slot + FINGERPRINT_HIGH]);
      if (Math.floorMod(slot - homeSlot, words.length)
          >= Math.floorMod(slot - freeSlot, words.length)) {
        moveSlot(slot, freeSlot);
        freeSlot = slot;
      }
    }
    putStartIndex(freeSlot, 0);
    Arrays.fill(words, freeSlot, freeSlot + SLOT_WORDS, 0);
    if (--logCount * 5L < capacity * 2L && capacity > MIN_CAPACITY) {
      resizeTable(Math.max(MIN_CAPACITY, Math.toIntExact(logCount * 7L / 5 + 1)));
    }
  }

  private void moveSlot(int source, int target) {
    System.arraycopy(words, source, words, target, SLOT_WORDS);
    putStartIndex(target, getStartIndex(source));
    if (highBits != null) {
      highBits[target / SLOT_WORDS] = highBits[source / SLOT_WORDS];
    }
    if (trimmedCounts != null) {
      trimmedCounts[target / SLOT_WORDS] = trimmedCounts[source / SLOT_WORDS];
    }
    if (summaries != null) {
      summaries[target / SLOT_WORDS] = summaries[source / SLOT_WORDS];
      summaries[source / SLOT_WORDS] = null;
    }
  }

  private void putEntryNumbers(int slot, LogState state) {
    long first = state.firstEntryNumber();
    long last = state.lastEntryNumber();
    words[slot + ENTRY_NUMBERS] =
        (joinHalves(first, last) & ~SIGN_BIT) | (state.exists() ? SIGN_BIT : 0);
    long high = joinHalves(first >>> FIRST_NUMBER_BITS, last >>> Integer.SIZE);
    highBits = putValue(highBits, slot, high);
  }

  /** Returns {@code column} with {@code value} in {@code slot}. Null stands for only zeros. */
  private long @Nullable [] putValue(long @Nullable [] column, int slot, long value) {
    long[] result = column == null && value != 0 ? new long[capacity] : column;
    if (result != null) {
      result[slot / SLOT_WORDS] = value;
    }
    return result;
  }

  /** Returns the low 32 bits of {@code upper}, above those of {@code lower}. */
  private static long joinHalves(long upper, long lower) {
    return upper << Integer.SIZE | Integer.toUnsignedLong((int) lower);
  }

  /** Encodes every log as an update to an empty index. */
  public void writeAllUpdates(ByteWriter writer) {
    for (int slot = 0; slot < words.length; slot += SLOT_WORDS) {
      if (getSequence(slot) != 0) {
        toUpdate(slot).writeTo(writer);
      }
    }
  }

  /** Returns a new list with each deleted log, as an update to an empty index. */
  List<IndexUpdate> listDeletedLogs() {
    List<IndexUpdate> rows = new ArrayList<>(deletedLogCount);
    for (int slot = 0; slot < words.length; slot += SLOT_WORDS) {
      if (getSequence(slot) != 0 && !exists(slot)) {
        rows.add(toUpdate(slot));
      }
    }
    return rows;
  }

  private IndexUpdate toUpdate(int slot) {
    LogState state = getState(slot);
    return IndexUpdate.of(
        getFingerprint(slot), getSequence(slot), state, !state.properties().isEmpty(), false);
  }

  /**
   * Makes room for {@code expectedLogCount} logs. Without it, the updates of {@link
   * #writeAllUpdates}, which are in slot order, would form one long probe sequence.
   */
  public void reserveCapacity(int expectedLogCount) {
    if (expectedLogCount * 5L > capacity * 4L) {
      resizeTable(Math.toIntExact(expectedLogCount * 7L / 5));
    }
  }

  /** Also passes each removal to {@code onRemoval}, whether or not the index had the log. */
  public void applyUpdates(ByteReader reader, Consumer<NameHasher.Fingerprint> onRemoval) {
    while (reader.hasRemaining()) {
      IndexUpdate update = IndexUpdate.readFrom(reader);
      if (update.sequence() == 0) {
        removeLog(update.fingerprint());
        onRemoval.accept(update.fingerprint());
      } else {
        applyUpdate(update);
      }
    }
  }

  public void applyUpdate(IndexUpdate update) {
    int slot = prepareSlot(update.fingerprint());
    putState(slot, update.fingerprint(), update.sequence(), update.toState(getSummary(slot)), 0);
  }

  private int getStartIndex(int slot) {
    return startIndexes == null ? 0 : startIndexes[slot / SLOT_WORDS];
  }

  private void putStartIndex(int slot, int startIndex) {
    if (startIndexes == null && startIndex != 0) {
      startIndexes = new byte[capacity];
    }
    if (startIndexes != null) {
      startIndexes[slot / SLOT_WORDS] = (byte) startIndex;
    }
  }

  private static int findStartIndex(LogProperties summary) {
    int index = STARTS.size() - 1;
    while (!summary.matches(STARTS.get(index))) {
      index--;
    }
    return index;
  }

  private LogProperties getSummary(int slot) {
    LogProperties shared = getSharedSummary(slot);
    int startIndex = getStartIndex(slot);
    if (startIndex == 0) {
      return shared;
    }
    if (startIndex != cachedStartIndex || !shared.equals(cachedSharedSummary)) {
      cachedSummary = shared.merge(STARTS.get(startIndex));
      cachedSharedSummary = shared;
      cachedStartIndex = startIndex;
    }
    return cachedSummary;
  }

  private LogProperties getSharedSummary(int slot) {
    LogProperties summary = summaries == null ? null : summaries[slot / SLOT_WORDS];
    return summary == null ? LogProperties.EMPTY : summary;
  }

  private void replaceSummary(int slot, LogProperties summary) {
    LogProperties previous = getSharedSummary(slot);
    if (summary.equals(previous)) {
      return;
    }
    if (!previous.isEmpty()) {
      sharedSummaries.releaseSummary(previous);
    }
    if (summaries == null) {
      summaries = new LogProperties[capacity];
    }
    summaries[slot / SLOT_WORDS] =
        summary.isEmpty() ? null : sharedSummaries.acquireSummary(summary);
  }

  private NameHasher.Fingerprint getFingerprint(int slot) {
    return new NameHasher.Fingerprint(
        words[slot + FINGERPRINT_HIGH], (int) words[slot + FINGERPRINT_LOW]);
  }

  /** Preserves the order of fingerprints, so a resize reads and writes sequentially. */
  private int getHomeSlot(long fingerprintHigh) {
    return (int) Math.unsignedMultiplyHigh(fingerprintHigh, capacity) * SLOT_WORDS;
  }

  private int getNextSlot(int slot) {
    return slot + SLOT_WORDS == words.length ? 0 : slot + SLOT_WORDS;
  }

  private void resizeTable(int newCapacity) {
    long[] previous = words;
    @Nullable LogProperties[] previousSummaries = summaries;
    summaries = summaries == null ? null : new LogProperties[newCapacity];
    long[] previousHighBits = highBits;
    highBits = highBits == null ? null : new long[newCapacity];
    long[] previousTrimmedCounts = trimmedCounts;
    trimmedCounts = trimmedCounts == null ? null : new long[newCapacity];
    byte[] previousStartIndexes = startIndexes;
    startIndexes = startIndexes == null ? null : new byte[newCapacity];
    words = new long[Math.multiplyExact(newCapacity, SLOT_WORDS)];
    capacity = newCapacity;
    for (int source = 0; source < previous.length; source += SLOT_WORDS) {
      if (previous[source + SEQUENCE] != 0) {
        int slot = getHomeSlot(previous[source + FINGERPRINT_HIGH]);
        while (getSequence(slot) != 0) {
          slot = getNextSlot(slot);
        }
        System.arraycopy(previous, source, words, slot, SLOT_WORDS);
        if (highBits != null && previousHighBits != null) {
          highBits[slot / SLOT_WORDS] = previousHighBits[source / SLOT_WORDS];
        }
        if (trimmedCounts != null && previousTrimmedCounts != null) {
          trimmedCounts[slot / SLOT_WORDS] = previousTrimmedCounts[source / SLOT_WORDS];
        }
        if (previousStartIndexes != null) {
          putStartIndex(slot, previousStartIndexes[source / SLOT_WORDS]);
        }
        if (summaries != null && previousSummaries != null) {
          summaries[slot / SLOT_WORDS] = previousSummaries[source / SLOT_WORDS];
        }
      }
    }
  }
}
