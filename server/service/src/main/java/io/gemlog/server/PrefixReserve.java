package io.gemlog.server;

import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.storage.ShardStorage;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * What the primaries of a server may still add to one full log index. A prefix of one segment gets
 * no more of it than stays free, and a deeper one half as much for each further segment. The tenant
 * that has filled the index thus leaves room to the others. Owned by the loop. See
 * journal/tenant-filled-the-log-index.md.
 */
final class PrefixReserve {
  private static final int MAX_SEGMENT_COUNT = 4;

  /** The overhead of a summary that no other log shares. */
  private static final int SUMMARY_BYTES = 150;

  private final long capacityBytes;
  private final Long2LongHashMap usedBytesByPrefixHash =
      new Long2LongHashMap(/* missingValue= */ 0);
  private long usedBytes;

  PrefixReserve(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the most that a log in {@code state} takes of an index. */
  static long estimateBytes(LogState state) {
    LogProperties summary = PropertySummary.summarizeProperties(state.properties());
    return (long) ShardStorage.INDEX_BYTES_PER_LOG
        + (summary.isEmpty() ? 0 : SUMMARY_BYTES + summary.estimateBytes())
        + (LifecycleProperties.needsTimer(state) ? ShardStorage.INDEX_BYTES_PER_TIMER : 0);
  }

  /** A name without a prefix belongs to no tenant, and has no share. */
  boolean hasCapacity(LogName name, long bytes) {
    long[] prefixHashes = computePrefixHashes(name);
    long shareBytes = capacityBytes - usedBytes - bytes;
    for (long hash : prefixHashes) {
      if (usedBytesByPrefixHash.get(hash) + bytes > shareBytes) {
        return false;
      }
      shareBytes /= 2;
    }
    return prefixHashes.length > 0;
  }

  void addBytes(LogName name, long bytes) {
    usedBytes += bytes;
    for (long hash : computePrefixHashes(name)) {
      usedBytesByPrefixHash.put(hash, usedBytesByPrefixHash.get(hash) + bytes);
    }
  }

  /** Returns the hashes of the prefixes that end with a slash, shortest first. */
  private static long[] computePrefixHashes(LogName name) {
    String log = name.getOwner().toString();
    return IntStream.iterate(log.indexOf('/'), end -> end >= 0, end -> log.indexOf('/', end + 1))
        .limit(MAX_SEGMENT_COUNT)
        .mapToLong(end -> LogName.of(log.substring(0, end + 1)).getHash())
        .toArray();
  }
}
