package io.gemlog.cli.node;

import java.lang.management.MemoryUsage;
import java.util.function.LongConsumer;

/**
 * Faults in the pages that the heap will use next, for the {@link HeapSizer}. On a virtual machine,
 * the first write to a huge page stops the loop or the collector for 2 to 15 ms. G1 takes young
 * regions from the end of the heap, and all others from its start. See
 * journal/collection-pauses.md.
 */
final class HeapPrefaulter {
  /** A call blocks the changes of other mappings, so each covers one huge page. */
  static final long STEP_BYTES = 2 << 20;

  /** Lasts for several polls at the peak load. */
  private static final long LOOKAHEAD_BYTES = 64 << 20;

  private final long heapBytes;
  private final LongConsumer faultPage;
  private long youngBytes;
  private long oldBytes;

  /** {@code faultPage} gets the offset in the heap of {@link #STEP_BYTES}. */
  HeapPrefaulter(long heapBytes, LongConsumer faultPage) {
    this.heapBytes = heapBytes;
    this.faultPage = faultPage;
  }

  void prefaultAhead(MemoryUsage eden, long oldUsedBytes) {
    long youngLimitBytes = Math.min(eden.getUsed() + LOOKAHEAD_BYTES, eden.getCommitted());
    long oldLimitBytes = Math.min(oldUsedBytes + LOOKAHEAD_BYTES, heapBytes - STEP_BYTES);
    youngBytes = Math.max(youngBytes, eden.getUsed());
    for (; youngBytes < youngLimitBytes; youngBytes += STEP_BYTES) {
      faultPage.accept(heapBytes - youngBytes - STEP_BYTES);
    }
    for (; oldBytes < oldLimitBytes; oldBytes += STEP_BYTES) {
      faultPage.accept(oldBytes);
    }
  }
}
