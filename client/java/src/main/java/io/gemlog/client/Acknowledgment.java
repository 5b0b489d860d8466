package io.gemlog.client;

import io.gemlog.protocol.LogCursor;

/**
 * The outcome of a write that took effect and is durable.
 *
 * @param firstEntryNumber the first new entry; {@code lastEntryNumber + 1} if the write added none
 * @param lastEntryNumber the log's last entry number after the write
 * @param copyCount the number of servers that held the write when it was acknowledged
 * @param cursor the position after {@code lastEntryNumber}
 * @param firstRetainedNumber the first entry that no trim or delete had removed, at the write or
 *     later
 */
public record Acknowledgment(
    long firstEntryNumber,
    long lastEntryNumber,
    int copyCount,
    LogCursor cursor,
    long firstRetainedNumber) {
  /**
   * Creates the acknowledgment of a write to the first log of its name, before any trim or
   * recovery.
   */
  public Acknowledgment(long firstEntryNumber, long lastEntryNumber, int copyCount) {
    this(
        firstEntryNumber,
        lastEntryNumber,
        copyCount,
        LogCursor.of(lastEntryNumber, /* atLogStart= */ false, 0),
        /* firstRetainedNumber= */ 1);
  }
}
