package io.gemlog.check.history;

/** What a client sent. */
public sealed interface Request {
  /** A request that may change its log. */
  sealed interface Write extends Request {}

  /**
   * An atomic batch. Each entry carries a value that is unique in the history, and the values of a
   * batch are consecutive.
   *
   * @param expectedLastEntryNumber the condition, or {@link #UNCONDITIONAL}
   * @param chained whether it may apply only directly after the client's previous append to the log
   */
  record Append(long firstValue, int entryCount, long expectedLastEntryNumber, boolean chained)
      implements Write {
    public static final long UNCONDITIONAL = -1;

    public boolean isConditional() {
      return expectedLastEntryNumber != UNCONDITIONAL;
    }
  }

  /** A trim that does not pass the end of the log. */
  record Trim(long beforeEntryNumber) implements Write {}

  record Delete() implements Write {}

  record Read(long fromEntryNumber, int maxEntries) implements Request {}

  record ReadLast(int maxEntries) implements Request {}

  /** A listing, whose prefix is the operation's log name. */
  record ListLogs() implements Request {}
}
