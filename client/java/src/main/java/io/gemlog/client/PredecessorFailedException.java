package io.gemlog.client;

/**
 * The write had no effect, because it continues an earlier conditional append of the same client
 * that failed. Its own condition may be true. If that append was another caller's, repeat the
 * write.
 */
public final class PredecessorFailedException extends ConflictException {
  private static final long serialVersionUID = 1;

  private final long predecessorExpectedLastEntryNumber;

  PredecessorFailedException(
      String message, long lastEntryNumber, long predecessorExpectedLastEntryNumber) {
    super(message, lastEntryNumber);
    this.predecessorExpectedLastEntryNumber = predecessorExpectedLastEntryNumber;
  }

  /**
   * Returns the last entry number that the failed append expected, or {@link
   * io.gemlog.protocol.WriteCondition#ANY_ENTRY_NUMBER} if its condition had none.
   */
  public long getPredecessorExpectedLastEntryNumber() {
    return predecessorExpectedLastEntryNumber;
  }
}
