package io.gemlog.controller.tenant;

import io.gemlog.protocol.HashRange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of routing hashes, which does not depend on how splits divide them into shards. */
final class HashCoverage {
  /** The ends of the maximal ranges, by their starts. */
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  void addRange(HashRange range) {
    long start = range.start();
    long end = range.end();
    for (Map.Entry<Long, Long> other = endsByStart.floorEntry(end);
        other != null && other.getValue() >= start;
        other = endsByStart.floorEntry(end)) {
      start = Math.min(start, other.getKey());
      end = Math.max(end, other.getValue());
      endsByStart.remove(other.getKey());
    }
    endsByStart.put(start, end);
  }

  boolean containsRange(HashRange range) {
    Map.Entry<Long, Long> other = endsByStart.floorEntry(range.start());
    return other != null && other.getValue() >= range.end();
  }
}
