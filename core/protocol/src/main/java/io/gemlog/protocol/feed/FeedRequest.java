package io.gemlog.protocol.feed;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;

/**
 * Selects changes from the change feed.
 *
 * @param partitionIndex from 0. The partitions divide the logs by the hash of their names
 * @param cursor that of the previous page with this prefix and partition, {@link #START} or {@link
 *     #NOW}
 * @param maxChanges limits a page
 */
public record FeedRequest(
    String prefix, int partitionIndex, int partitionCount, String cursor, int maxChanges) {
  /** The cursor of a feed that begins with the existing logs. */
  public static final String START = "";

  /** The cursor of a feed that has only the changes after its first page. */
  public static final String NOW = "now";

  public static final int MAX_CHANGES = 10_000;
  public static final int MAX_PARTITION_COUNT = Limits.MAX_SHARD_COUNT;

  /** Selects all logs whose names start with {@code prefix}, beginning with the existing ones. */
  public static FeedRequest ofPrefix(String prefix) {
    return new FeedRequest(prefix, 0, 1, START, MAX_CHANGES);
  }

  public FeedRequest withCursor(String replacement) {
    return new FeedRequest(prefix, partitionIndex, partitionCount, replacement, maxChanges);
  }

  public FeedRequest withPartition(int index, int count) {
    return new FeedRequest(prefix, index, count, cursor, maxChanges);
  }

  /** Takes the form {@code INDEX/COUNT}, or throws {@link IllegalArgumentException}. */
  public FeedRequest withPartition(String text) {
    checkArgument(
        text.matches("[0-9]{1,9}/[0-9]{1,9}"), "partition=\"%s\" is not INDEX/COUNT", text);
    int slash = text.indexOf('/');
    return withPartition(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  public FeedRequest withMaxChanges(int replacement) {
    return new FeedRequest(prefix, partitionIndex, partitionCount, cursor, replacement);
  }

  public HashRange getPartitionRange() {
    return HashRange.ofIndex(partitionIndex, partitionCount);
  }

  /** Throws {@link IllegalArgumentException} if a component other than the cursor is invalid. */
  public void validate() {
    if (!prefix.isEmpty()) {
      LogName.of(prefix).validate();
    }
    Limits.checkMinimum("partition count", partitionCount, 1);
    Limits.checkLimit("partition count", partitionCount, MAX_PARTITION_COUNT);
    Limits.checkMinimum("partition index", partitionIndex, 0);
    Limits.checkLimit("partition index", partitionIndex, partitionCount - 1);
    Limits.checkMinimum("changes per page", maxChanges, 1);
    Limits.checkLimit("changes per page", maxChanges, MAX_CHANGES);
  }
}
