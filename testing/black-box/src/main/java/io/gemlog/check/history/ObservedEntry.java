package io.gemlog.check.history;

/**
 * An entry as a reader or a subscriber received it.
 *
 * @param value the value that the entry's bytes encode, or {@link #CORRUPT}
 */
public record ObservedEntry(long number, long timestampMillis, long value) {
  public static final long CORRUPT = -1;
}
