package io.gemlog.replication.recovery;

import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.recovery.SegmentFetcher.PageReader;
import io.gemlog.replication.recovery.SegmentFetcher.Source;
import io.gemlog.replication.witness.SegmentCallback;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads damaged segments for a salvage. An unreadable record comes from another of the {@code
 * sources}, or else is replaced by one without effect.
 */
record SurvivingRecords(PageReader reader, List<Source> sources) implements PageReader {
  @Override
  public void readPage(Source source, long afterSequence, SegmentCallback callback) {
    Stream<Source> others =
        sources.stream()
            .filter(other -> !other.equals(source))
            .filter(other -> other.range().start().sequence() <= afterSequence)
            .filter(other -> other.range().tail().sequence() > afterSequence);
    readFromNext(
        source, Stream.concat(Stream.of(source), others).iterator(), afterSequence, callback);
  }

  private void readFromNext(
      Source requested, Iterator<Source> candidates, long afterSequence, SegmentCallback callback) {
    if (!candidates.hasNext()) {
      callback.onResult(List.of(new ShardRecord(0, afterSequence + 1, null, Change.NONE)));
      return;
    }
    Source source = candidates.next();
    reader.readPage(
        source,
        afterSequence,
        new SegmentCallback() {
          @Override
          public void onResult(List<ShardRecord> records) {
            List<ShardRecord> valid =
                records.stream()
                    .takeWhile(record -> isValidFor(requested, source, record))
                    .toList();
            if (valid.isEmpty()) {
              onUnreadable();
            } else {
              callback.onResult(valid);
            }
          }

          @Override
          public void onUnavailable(String reason) {
            callback.onUnavailable(reason);
          }

          @Override
          public void onUnreadable() {
            readFromNext(requested, candidates, afterSequence, callback);
          }
        });
  }

  /** Returns whether {@code record} is committed, or both segments end in the same epoch. */
  private static boolean isValidFor(Source requested, Source source, ShardRecord record) {
    return record.sequence() <= source.range().commit().sequence()
        || source.range().tail().epoch() == requested.range().tail().epoch();
  }
}
