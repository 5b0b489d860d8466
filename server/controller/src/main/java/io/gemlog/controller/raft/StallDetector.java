package io.gemlog.controller.raft;

import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a follower's log stays behind its leader's without growing.
 *
 * <p>MicroRaft does not repair a follower that has lost acknowledged entries, or whose snapshot is
 * newer than the one that the leader offers, and it searches a long divergent log one entry per
 * round trip.
 */
final class StallDetector {
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private LogEnd lastLogEnd = LogEnd.NONE;
  private long progressNanos;

  /** Returns true once per timeout of a stall. {@code leader} is null if none responds. */
  boolean detectStall(LogEnd logEnd, @Nullable ProbeResult leader, long nowNanos) {
    boolean stalled =
        leader != null && leader.logEnd().compareTo(logEnd) > 0 && logEnd.equals(lastLogEnd);
    if (stalled && nowNanos - progressNanos < STALL_TIMEOUT_NANOS) {
      return false;
    }
    lastLogEnd = logEnd;
    progressNanos = nowNanos;
    return stalled;
  }
}
