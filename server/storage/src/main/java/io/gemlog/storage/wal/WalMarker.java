package io.gemlog.storage.wal;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.runtime.BootMarker;
import io.gemlog.storage.checkpoint.ServerImage;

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

  private final BootMarker marker;

  public WalMarker(BootMarker marker) {
    this.marker = marker;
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
    return marker.getValue(FIRST_COMPLETE_INCARNATION_INDEX);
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
    if (describesLog(previousNonce) && !disk.damaged()) {
      firstCompleteIncarnation = Math.min(firstCompleteIncarnation, getFirstCompleteIncarnation());
    } else {
      marker.setValue(NONCE_INDEX, 0);
      marker.setValue(NEXT_NONCE_INDEX, 0);
    }
    marker.setValue(POSITION_INDEX, disk.logPosition());
    marker.setValue(FIRST_COMPLETE_INCARNATION_INDEX, firstCompleteIncarnation);
    marker.setValue(NONCE_INDEX, recovered.walNonce());
  }

  private boolean describesLog(long walNonce) {
    return walNonce != 0
        && (marker.getValue(NONCE_INDEX) == walNonce
            || marker.getValue(NEXT_NONCE_INDEX) == walNonce);
  }
}
