package io.gemlog.check.history;

import io.gemlog.protocol.ReadRange;

/** What a client sent. */
public sealed interface Request {
  /** A request that may change its log. */
  sealed interface Write extends Request {
    long UNCONDITIONAL = -1;

    /** Returns the condition, or {@link #UNCONDITIONAL}. */
    long expectedLastEntryNumber();

    default boolean isConditional() {
      return expectedLastEntryNumber() != UNCONDITIONAL;
    }
  }

  /**
   * An atomic batch. Each entry carries a value that is unique in the history, and the values of a
   * batch are consecutive.
   *
   * @param chained whether it may apply only directly after the client's previous append to the log
   */
  record Append(long firstValue, int entryCount, long expectedLastEntryNumber, boolean chained)
      implements Write {
    private static final int APPENDS_PER_PROPERTY_UPDATE = 4;

    /** Returns whether a Java client also sets the log's property to {@code firstValue}. */
    public boolean setsProperty() {
      return !isConditional() && firstValue % APPENDS_PER_PROPERTY_UPDATE == 0;
    }
  }

  /** A trim that does not pass the end of the log. */
  record Trim(long beforeEntryNumber, long expectedLastEntryNumber) implements Write {
    public Trim(long beforeEntryNumber) {
      this(beforeEntryNumber, UNCONDITIONAL);
    }
  }

  record Delete(long expectedLastEntryNumber) implements Write {
    public Delete() {
      this(UNCONDITIONAL);
    }
  }

  record ReadProperty() implements Request {}

  record Read(long fromEntryNumber, int maxEntries) implements Request {}

  record ReadLast(int maxEntries) implements Request {}

  record ReadBounded(ReadRange range, int maxEntries) implements Request {}

  /** A listing, whose prefix is the operation's log name. */
  record ListLogs() implements Request {}
}
