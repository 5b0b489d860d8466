package io.gemlog.storage.merge;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.run.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The names of one replica id that a shard on this server still holds. The other names are those of
 * shards that were split from it and then dropped, and their changes are obsolete.
 *
 * @param gaps the ranges of those other names, in order
 */
public record LiveRanges(List<HashRange> gaps) {
  public static LiveRanges of(List<HashRange> ranges) {
    List<HashRange> gaps = new ArrayList<>();
    long end = 0;
    for (HashRange range :
        ranges.stream().sorted(Comparator.comparingLong(HashRange::start)).toList()) {
      if (range.start() > end) {
        gaps.add(new HashRange(end, range.start()));
      }
      end = Math.max(end, range.end());
    }
    if (end < HashRange.ALL.end()) {
      gaps.add(new HashRange(end, HashRange.ALL.end()));
    }
    return new LiveRanges(gaps);
  }

  public boolean containsName(LogName name) {
    long hash = name.getRoutingHash();
    int index = BinarySearch.findBoundary(0, gaps.size(), probe -> gaps.get(probe).end() <= hash);
    return index == gaps.size() || !gaps.get(index).containsHash(hash);
  }

  /** Returns the gaps in which {@code section} may have a change, without reading the disk. */
  List<HashRange> listGapsIn(Run.Section section) {
    HashRange stored =
        new HashRange(
            section.firstHash() >>> Integer.SIZE,
            section.chunks().getLast().lastKey().name().getRoutingHash() + 1);
    return gaps.stream().filter(stored::overlaps).toList();
  }
}
