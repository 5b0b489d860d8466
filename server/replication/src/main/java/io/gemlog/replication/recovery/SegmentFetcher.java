package io.gemlog.replication.recovery;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.witness.SegmentCallback;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads the segments of one shard, one at a time, from this server or another. Owned by the loop.
 */
final class SegmentFetcher {
  /** A fetch is repeated at each tick, so this many failures take about 10 s. */
  static final int MAX_FAILURES = 100;

  /** A segment as the process {@code holder} described it. */
  record Source(Member holder, SegmentRange range) {}

  /** Reads the page of a segment that follows {@code afterSequence}. */
  interface PageReader {
    void readPage(Source source, long afterSequence, SegmentCallback callback);
  }

  private final PageReader reader;
  private boolean fetching;
  private boolean closed;
  private long highestSequence;

  /** How often each holder has replied that it cannot read a segment. Silence does not count. */
  private final Map<Source, Integer> failureCounts = new LinkedHashMap<>();

  SegmentFetcher(PageReader reader) {
    this.reader = reader;
  }

  boolean isFetching() {
    return fetching;
  }

  /** Returns the ids of the servers that keep failing to read a segment. */
  List<Integer> getDamagedServerIds() {
    return failureCounts.entrySet().stream()
        .filter(entry -> entry.getValue() >= MAX_FAILURES)
        .map(entry -> entry.getKey().holder().serverId())
        .toList();
  }

  /**
   * Passes the records of {@code source} after {@code afterSequence} to {@code consumer}, and then
   * runs {@code onComplete}. After a failure it only stops.
   */
  void fetchSegment(
      Source source, long afterSequence, Consumer<ShardRecord> consumer, Runnable onComplete) {
    fetchSegment(source, afterSequence, _ -> true, consumer, onComplete);
  }

  /** Also stops before a record that {@code admission} refuses. */
  void fetchSegment(
      Source source,
      long afterSequence,
      Predicate<ShardRecord> admission,
      Consumer<ShardRecord> consumer,
      Runnable onComplete) {
    if (afterSequence > highestSequence) {
      // Another segment may have supplied the damaged records.
      highestSequence = afterSequence;
      failureCounts.clear();
    }
    fetching = afterSequence < source.range().tail().sequence();
    if (!fetching) {
      onComplete.run();
      return;
    }
    reader.readPage(
        source,
        afterSequence,
        new SegmentCallback() {
          @Override
          public void onResult(List<ShardRecord> records) {
            if (!closed) {
              for (ShardRecord record : records) {
                if (!admission.test(record)) {
                  fetching = false;
                  return;
                }
                consumer.accept(record);
              }
              fetchSegment(source, records.getLast().sequence(), admission, consumer, onComplete);
            }
          }

          @Override
          public void onUnavailable(String reason) {
            fetching = false;
          }

          @Override
          public void onUnreadable() {
            fetching = false;
            failureCounts.merge(source, 1, Integer::sum);
          }
        });
  }

  void close() {
    closed = true;
  }
}
