package io.gemlog.storage.wal;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.runtime.BootMarker;
import io.gemlog.storage.checkpoint.ServerImage;
import java.util.random.RandomGenerator;

/**
 * The server's {@link BootMarker}: the nonce and the durable position of the write-ahead log. A log
 * that reaches that position holds everything that the marker's <i>first complete incarnation</i>
 * and all later ones have synced to it. Owned by the loop.
 */
public final class WalMarker {
  private static final int NONCE_INDEX = 0;
  private static final int POSITION_INDEX = 1;
  private static final int FIRST_COMPLETE_INCARNATION_INDEX = 2;
  private static final int NEXT_NONCE_INDEX = 3;

  /** Set in the first complete incarnation while {@link #isOtherCopy}. */
  private static final long OTHER_COPY_FLAG = 1L << 62;

  /** These bits of a nonce are those of its disk's id, so that the marker also names the disk. */
  private static final long DISK_ID_MASK = (1L << 24) - 1;

  private final BootMarker marker;

  public WalMarker(BootMarker marker) {
    this.marker = marker;
  }

  /**
   * Returns the nonce of a new log. It is never 0, which a segment's initial contents would match.
   */
  public static long createNonce(long diskId, RandomGenerator random) {
    return (random.nextLong() & ~DISK_ID_MASK) | (diskId & DISK_ID_MASK) | 1;
  }

  /** Returns how far the log with {@code walNonce} has been durable, or 0 after a reboot. */
  public long getPosition(long walNonce) {
    return describesLog(walNonce) ? marker.getValue(POSITION_INDEX) : 0;
  }

  /** Records a sync. It must precede every acknowledgment that depends on that sync. */
  void setPosition(long durablePosition) {
    marker.setValue(POSITION_INDEX, durablePosition);
  }

  public long getFirstCompleteIncarnation() {
    return marker.getValue(FIRST_COMPLETE_INCARNATION_INDEX) & ~OTHER_COPY_FLAG;
  }

  /**
   * Returns whether another copy of this disk has run here since this one was taken, and no
   * incarnation has begun since.
   */
  public boolean isOtherCopy() {
    return (marker.getValue(FIRST_COMPLETE_INCARNATION_INDEX) & OTHER_COPY_FLAG) != 0;
  }

  /** Records that the controllers have accepted this disk. */
  public void markRegistered() {
    marker.setValue(FIRST_COMPLETE_INCARNATION_INDEX, getFirstCompleteIncarnation());
  }

  /**
   * Keeps the marker valid if the process crashes while it saves a checkpoint with {@code
   * nextNonce}.
   */
  public void prepareLog(long previousNonce, long nextNonce) {
    if (describesLog(previousNonce)) {
      marker.setValue(NONCE_INDEX, previousNonce);
      marker.setValue(NEXT_NONCE_INDEX, nextNonce);
    }
  }

  /**
   * Switches from the replayed log, with {@code previousNonce}, to the one that follows the durable
   * image {@code recovered}. An incarnation that is unproven now stays so at every later start.
   */
  public void beginLog(long previousNonce, ServerImage recovered) {
    DiskState disk = recovered.disk();
    long firstCompleteIncarnation = disk.incarnation() + (disk.cleanShutdown() ? 0 : 1);
    boolean otherCopy =
        describesLog(previousNonce)
            ? isOtherCopy()
            : previousNonce != 0
                && ((marker.getValue(NONCE_INDEX) ^ recovered.walNonce()) & DISK_ID_MASK) == 0;
    if (describesLog(previousNonce) && !disk.damaged()) {
      firstCompleteIncarnation = Math.min(firstCompleteIncarnation, getFirstCompleteIncarnation());
    } else {
      // It describes no log, but a crash in this method keeps the name of the disk.
      marker.setValue(NONCE_INDEX, marker.getValue(NONCE_INDEX) & DISK_ID_MASK);
      marker.setValue(NEXT_NONCE_INDEX, 0);
    }
    marker.setValue(POSITION_INDEX, disk.logPosition());
    marker.setValue(
        FIRST_COMPLETE_INCARNATION_INDEX,
        firstCompleteIncarnation | (otherCopy ? OTHER_COPY_FLAG : 0));
    marker.setValue(NONCE_INDEX, recovered.walNonce());
  }

  private boolean describesLog(long walNonce) {
    return walNonce != 0
        && (marker.getValue(NONCE_INDEX) == walNonce
            || marker.getValue(NEXT_NONCE_INDEX) == walNonce);
  }
}
