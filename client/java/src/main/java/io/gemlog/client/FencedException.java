package io.gemlog.client;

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
}
