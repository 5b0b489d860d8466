package io.gemlog.client;

/**
 * A trim or a delete has removed the next entry of a subscription or cursor, or the position of a
 * time.
 */
public sealed class TrimmedException extends GemlogException permits DeletedException {
  private static final long serialVersionUID = 1;

  private final long firstEntryNumber;

  public TrimmedException(String message, long firstEntryNumber) {
    super(message);
    this.firstEntryNumber = firstEntryNumber;
  }

  /** Returns the lowest entry number from which a new subscription could start. */
  public long getFirstEntryNumber() {
    return firstEntryNumber;
  }
}
