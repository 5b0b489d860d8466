package io.gemlog.protocol;

/**
 * The position after entry {@code entryNumber} of one log. Unlike the number alone, it cannot
 * continue in a recreated log or in a replaced history, so it is what an application should store.
 */
public record LogCursor(long entryNumber, LogIdentity identity) {
  /**
   * Returns a cursor in the log that has entry {@code entryNumber}, or with {@code atLogStart} in
   * the one that was created after it. Numbers are never reused, so that identifies the log.
   */
  public static LogCursor of(long entryNumber, boolean atLogStart, long branchId) {
    long maxCreatedAfter = atLogStart ? entryNumber : Math.max(0, entryNumber - 1);
    return new LogCursor(entryNumber, new LogIdentity(maxCreatedAfter, branchId));
  }

  /** Returns the cursor after an entry of the log that has that number, in any history. */
  public static LogCursor ofEntryNumber(long entryNumber) {
    return of(entryNumber, /* atLogStart= */ false, LogIdentity.ANY_BRANCH);
  }

  /** Returns the cursor after {@code entryNumber} in the log that has {@code exactIdentity}. */
  public static LogCursor of(long entryNumber, LogIdentity exactIdentity) {
    return of(
        entryNumber, exactIdentity.maxCreatedAfter() == entryNumber, exactIdentity.branchId());
  }

  /** Returns whether the entry before this cursor belongs to a deleted predecessor of its log. */
  public boolean isAtStartOfRecreatedLog() {
    return entryNumber > 0 && identity.maxCreatedAfter() == entryNumber;
  }

  /** Returns this cursor for a later branch, which must have inherited its entry. */
  public LogCursor withBranch(long branchId) {
    return new LogCursor(entryNumber, new LogIdentity(identity.maxCreatedAfter(), branchId));
  }

  /** Throws {@link IllegalArgumentException} if a component is out of range. */
  public void validate() {
    identity.validate();
    if (entryNumber < 0 || entryNumber == Long.MAX_VALUE) {
      throw new IllegalArgumentException("entryNumber=" + entryNumber + " is out of range");
    }
  }
}
