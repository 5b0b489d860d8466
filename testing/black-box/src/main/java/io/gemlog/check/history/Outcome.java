package io.gemlog.check.history;

import java.util.List;

/** What a client received. */
public sealed interface Outcome {
  record Acknowledged(long firstEntryNumber, long lastEntryNumber, int copyCount)
      implements Outcome {
    /** Creates an acknowledgment that reports no copy count, as those of HTTP. */
    public Acknowledged(long firstEntryNumber, long lastEntryNumber) {
      this(firstEntryNumber, lastEntryNumber, -1);
    }

    public boolean hasCopyCount() {
      return copyCount >= 0;
    }
  }

  /** An earlier attempt stored the append, at or below the log's {@code lastEntryNumber}. */
  record Duplicate(long lastEntryNumber) implements Outcome {}

  record Conflict(long lastEntryNumber) implements Outcome {}

  record Rejected(String message) implements Outcome {}

  record Unknown(String message) implements Outcome {}

  /** The state of a log and some of its entries. */
  record Slice(
      boolean exists, long firstEntryNumber, long lastEntryNumber, List<ObservedEntry> entries)
      implements Outcome {}

  /** The result of an HTTP read that ends before the last entry of a log that was never trimmed. */
  record Entries(List<ObservedEntry> entries) implements Outcome {}

  /** A read by time may end among the entries before {@code firstEntryNumber}. */
  record Trimmed(long firstEntryNumber) implements Outcome {}

  /** The state of a log and the value of its property, or {@link #ABSENT}. */
  record Property(boolean exists, long firstEntryNumber, long lastEntryNumber, long value)
      implements Outcome {
    public static final long ABSENT = -1;
  }

  record Names(List<String> names) implements Outcome {}

  /** An answer that no document allows, or none at all. */
  record Undocumented(String message) implements Outcome {}
}
