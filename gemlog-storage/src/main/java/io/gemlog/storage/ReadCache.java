package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of recent small reads that needed a worker, such as those of the last entry of a
 * document that is open but not being edited. Committed entries never change, so nothing is ever
 * invalidated. Direct-mapped, and owned by the loop.
 */
final class ReadCache {
  private static final int MAX_RESULT_BYTES = 1 << 10;

  private record Result(long replicaId, EntryRequest request, List<Entry> entries) {}

  private final @Nullable Result[] results;

  /** The entries that it holds cost at most {@code capacityBytes}, or one result. */
  ReadCache(long capacityBytes) {
    results = new Result[Math.clamp(capacityBytes / MAX_RESULT_BYTES, 1, 1 << 24)];
  }

  @Nullable List<Entry> findEntries(long replicaId, EntryRequest request) {
    Result result = results[getSlot(request)];
    return result != null && result.replicaId() == replicaId && result.request().equals(request)
        ? result.entries()
        : null;
  }

  void addEntries(long replicaId, EntryRequest request, List<Entry> entries) {
    if (Entry.getCostBytes(entries) <= MAX_RESULT_BYTES) {
      results[getSlot(request)] = new Result(replicaId, request, entries);
    }
  }

  /** A log has one slot, so its older tails do not displace other logs. */
  private int getSlot(EntryRequest request) {
    return Math.floorMod(request.name().hashCode(), results.length);
  }
}
