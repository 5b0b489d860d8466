package io.gemlog.client;

/**
 * The outcome of a write that took effect and is durable.
 *
 * @param firstEntryNumber the first new entry; {@code lastEntryNumber + 1} if the write added none
 * @param lastEntryNumber the log's last entry number after the write
 * @param copyCount the number of servers that held the write when it was acknowledged
 */
public record Acknowledgment(long firstEntryNumber, long lastEntryNumber, int copyCount) {}
