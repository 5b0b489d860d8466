package io.gemlog.server;

import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Paces the expiries and prefix deletions of all of a server's shards by the snapshots that they
 * delete. One record deletes up to 10,000, so a limit on logs bounds neither the work of a tick nor
 * the queue to the backups. Owned by the loop. See journal/expiry-of-many-versions.md.
 */
final class SlotDeletePacer {
  /** The limits on logs allow for this many slots in each. */
  private static final int UNPACED_SLOT_COUNT = 8;

  private static final long NANOS_PER_SLOT = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The deletes of clients do not wait, and could otherwise leave a pause of any length. */
  private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private long debtEndNanos;

  SlotDeletePacer(EventLoop loop) {
    this.loop = loop;
    this.debtEndNanos = loop.getNanoTime();
  }

  boolean isPaused() {
    return debtEndNanos - loop.getNanoTime() >= BURST_NANOS;
  }

  /** Notes one record that changes {@code slotCount} slots. */
  void recordSlotChanges(int slotCount) {
    if (slotCount > UNPACED_SLOT_COUNT) {
      long nowNanos = loop.getNanoTime();
      long debtNanos = Math.max(0, debtEndNanos - nowNanos) + slotCount * NANOS_PER_SLOT;
      debtEndNanos = nowNanos + Math.min(debtNanos, MAX_DEBT_NANOS);
    }
  }
}
