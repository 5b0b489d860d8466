package io.gemlog.storage;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The state of every log of one shard, in a linear-probing table of 40-byte slots that is 64% to
 * 80% full. Only logs with properties cost an object. A slot number is valid until the next
 * insertion. Owned by one thread.
 */
final class LogIndex {
  private static final int FINGERPRINT_HIGH = 0;

  /** The low 32 bits of the fingerprint, below the 32-bit tail pointer. */
  private static final int FINGERPRINT_LOW = 1;

  /** The sequence of the last change, which is 0 in a free slot. */
  private static final int SEQUENCE = 2;

  /** The first entry number, shifted left by two flags. */
  private static final int FIRST_ENTRY = 3;

  private static final int LAST_ENTRY = 4;
  private static final int SLOT_WORDS = 5;

  private static final int EXISTS = 1;
  private static final int HAS_PROPERTIES = 2;
  private static final int FLAG_BITS = 2;
  private static final int MIN_CAPACITY = 4;

  /**
   * A smaller table grows by a random amount. Shards fill at the same rate, and would otherwise all
   * resize their large tables within the same second.
   */
  private static final int MAX_STAGGERED_CAPACITY = 256;

  private final Map<NameHasher.Fingerprint, LogProperties> properties = new HashMap<>();
  private long[] words = new long[MIN_CAPACITY * SLOT_WORDS];
  private int capacity = MIN_CAPACITY;
  private int logCount;

  int getLogCount() {
    return logCount;
  }

  /** Removes all logs, and keeps the capacity. */
  void clear() {
    Arrays.fill(words, 0);
    properties.clear();
    logCount = 0;
  }

  boolean hasProperties() {
    return !properties.isEmpty();
  }

  long getTableBytes() {
    return (long) words.length * Long.BYTES;
  }

  /** Returns the slot of the log, or else the free slot that {@link #putState} would use. */
  int findSlot(NameHasher.Fingerprint fingerprint) {
    int slot = getHomeSlot(fingerprint.high());
    while (words[slot + SEQUENCE] != 0
        && (words[slot + FINGERPRINT_HIGH] != fingerprint.high()
            || (int) words[slot + FINGERPRINT_LOW] != fingerprint.low())) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  /** Loads the cache lines that a probe is likely to need, for {@link Prefetcher}. */
  long prefetchSlot(long fingerprintHigh) {
    int slot = getHomeSlot(fingerprintHigh);
    return words[slot] + words[getNextSlot(slot) + LAST_ENTRY];
  }

  /** Returns the slot of the log, like {@link #findSlot}, after making room to insert it. */
  int prepareSlot(NameHasher.Fingerprint fingerprint) {
    if ((logCount + 1) * 5L > capacity * 4L) {
      int maxGrowth = capacity / 4 + 1;
      boolean staggered = capacity < MAX_STAGGERED_CAPACITY;
      resizeTable(
          capacity + maxGrowth - (staggered ? Math.floorMod(fingerprint.low(), maxGrowth) : 0));
    }
    return findSlot(fingerprint);
  }

  /** Returns the sequence of the log's last change, or 0. */
  long getSequence(int slot) {
    return words[slot + SEQUENCE];
  }

  /** Returns a hint at the log's last change in memory: see {@link ChangeBuffer}. */
  int getTailPointer(int slot) {
    return (int) (words[slot + FINGERPRINT_LOW] >>> Integer.SIZE);
  }

  LogState getState(int slot) {
    if (getSequence(slot) == 0) {
      return LogState.NEVER_WRITTEN;
    }
    long first = words[slot + FIRST_ENTRY];
    return new LogState(
        (first & EXISTS) != 0, first >>> FLAG_BITS, words[slot + LAST_ENTRY], getProperties(slot));
  }

  /** Stores the state of a log in the slot that {@link #prepareSlot} returned. */
  void putState(
      int slot,
      NameHasher.Fingerprint fingerprint,
      long sequence,
      LogState state,
      int tailPointer) {
    if (getSequence(slot) == 0) {
      logCount++;
    }
    int flags = state.exists() ? EXISTS : 0;
    if (!state.properties().isEmpty()) {
      flags |= HAS_PROPERTIES;
      properties.put(fingerprint, state.properties());
    } else if ((words[slot + FIRST_ENTRY] & HAS_PROPERTIES) != 0) {
      properties.remove(fingerprint);
    }
    words[slot + FINGERPRINT_HIGH] = fingerprint.high();
    words[slot + FINGERPRINT_LOW] =
        (long) tailPointer << Integer.SIZE | Integer.toUnsignedLong(fingerprint.low());
    words[slot + SEQUENCE] = sequence;
    words[slot + FIRST_ENTRY] = state.firstEntryNumber() << FLAG_BITS | flags;
    words[slot + LAST_ENTRY] = state.lastEntryNumber();
  }

  /** Encodes every log as an update to an empty index. */
  void writeAllUpdates(ByteWriter writer) {
    for (int slot = 0; slot < words.length; slot += SLOT_WORDS) {
      if (getSequence(slot) != 0) {
        LogState state = getState(slot);
        IndexUpdate.of(
                getFingerprint(slot), getSequence(slot), state, !state.properties().isEmpty())
            .writeTo(writer);
      }
    }
  }

  /**
   * Makes room for {@code expectedLogCount} logs. Without it, the updates of {@link
   * #writeAllUpdates}, which are in slot order, would form one long probe sequence.
   */
  void reserveCapacity(int expectedLogCount) {
    if (expectedLogCount * 5L > capacity * 4L) {
      resizeTable(Math.toIntExact(expectedLogCount * 3L / 2));
    }
  }

  void applyUpdates(ByteReader reader) {
    while (reader.hasRemaining()) {
      IndexUpdate update = IndexUpdate.readFrom(reader);
      int slot = prepareSlot(update.fingerprint());
      putState(
          slot, update.fingerprint(), update.sequence(), update.toState(getProperties(slot)), 0);
    }
  }

  private LogProperties getProperties(int slot) {
    if ((words[slot + FIRST_ENTRY] & HAS_PROPERTIES) == 0) {
      return LogProperties.EMPTY;
    }
    return Objects.requireNonNull(properties.get(getFingerprint(slot)));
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
    words = new long[Math.multiplyExact(newCapacity, SLOT_WORDS)];
    capacity = newCapacity;
    for (int source = 0; source < previous.length; source += SLOT_WORDS) {
      if (previous[source + SEQUENCE] != 0) {
        int slot = getHomeSlot(previous[source + FINGERPRINT_HIGH]);
        while (getSequence(slot) != 0) {
          slot = getNextSlot(slot);
        }
        System.arraycopy(previous, source, words, slot, SLOT_WORDS);
      }
    }
  }
}
