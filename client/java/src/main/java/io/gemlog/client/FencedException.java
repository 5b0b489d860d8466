package io.gemlog.client;

import io.gemlog.protocol.cluster.RecoveryHistory;

/**
 * The write had no effect, because it lacks the log's latest {@linkplain GemlogClient#fence epoch}.
 */
public final class FencedException extends ConflictException {
  private static final long serialVersionUID = 1;

  private final long writerEpoch;

  FencedException(String message, long lastEntryNumber, long writerEpoch) {
    super(message, lastEntryNumber);
    this.writerEpoch = writerEpoch;
  }

  /** Returns the log's epoch, or 0 if it has none. */
  public long getWriterEpoch() {
    return writerEpoch;
  }

  /** Returns an epoch above every earlier one of the name. */
  public long getNextWriterEpoch() {
    // A salvage may have lost epochs, which are all below the entry numbers that follow it.
    long last = getLastEntryNumber();
    long lostBound = RecoveryHistory.countGaps(last) > 0 ? last : 0;
    return Math.max(writerEpoch, lostBound) + 1;
  }
}
