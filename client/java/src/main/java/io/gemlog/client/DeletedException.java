package io.gemlog.client;

/**
 * The log of a subscription or cursor was deleted. Entries from {@link #getFirstEntryNumber} on
 * belong to another log with its name.
 */
public final class DeletedException extends TrimmedException {
  private static final long serialVersionUID = 1;

  public DeletedException(String message, long firstEntryNumber) {
    super(message, firstEntryNumber);
  }
}
