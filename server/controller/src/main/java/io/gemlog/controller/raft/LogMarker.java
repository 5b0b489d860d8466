package io.gemlog.controller.raft;

import io.gemlog.runtime.BootMarker;
import io.gemlog.runtime.FrameFile;
import java.util.random.RandomGenerator;

/**
 * The controller's {@link BootMarker}: the fingerprints of the last two frames of its log, and a
 * random <i>boot id</i>. The id changes at each start that cannot prove the log complete, as after
 * a reboot. After the start, it is owned by the log's worker.
 */
final class LogMarker implements FrameFile.WriteListener {
  private static final int BOOT_ID_INDEX = 0;
  private static final int DURABLE_FRAME_INDEX = 1;
  private static final int PENDING_FRAME_INDEX = 2;

  private final BootMarker marker;

  LogMarker(BootMarker marker) {
    this.marker = marker;
  }

  /** Returns the boot id for a log whose last frame has {@code fingerprint}. */
  long resumeLog(long fingerprint, RandomGenerator random) {
    boolean complete =
        fingerprint != 0
            && (fingerprint == marker.getValue(DURABLE_FRAME_INDEX)
                || fingerprint == marker.getValue(PENDING_FRAME_INDEX));
    if (!complete) {
      marker.setValue(BOOT_ID_INDEX, random.nextLong());
    }
    afterSync(fingerprint);
    beforeWrite(fingerprint);
    return marker.getValue(BOOT_ID_INDEX);
  }

  @Override
  public void beforeWrite(long fingerprint) {
    marker.setValue(PENDING_FRAME_INDEX, fingerprint);
  }

  @Override
  public void afterSync(long fingerprint) {
    marker.setValue(DURABLE_FRAME_INDEX, fingerprint);
  }
}
