package io.gemlog.client;

/** A subscription ended because a trim or a delete removed its next entry. */
public final class TrimmedException extends GemlogException {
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
