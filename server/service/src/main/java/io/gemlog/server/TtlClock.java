package io.gemlog.server;

import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The time against which a primary measures TTLs. It stops while no client can restart a TTL,
 * because the shard is stalled or this process is paused. It then stays stopped for as long again,
 * in which the clients reconnect. Owned by the loop. See journal/HC2-ttl-during-outage.md.
 */
final class TtlClock {
  /** A longer interval between two ticks is a pause. */
  private static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final long MAX_GRACE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private long tickNanos;
  private long elapsedNanos;

  /** For how long the clock stays stopped after {@link #tickNanos}, if the stall has ended. */
  private long graceNanos;

  /** Continues from the {@code elapsedNanos} that earlier primaries have recorded. */
  TtlClock(EventLoop loop, long elapsedNanos) {
    this.loop = loop;
    this.elapsedNanos = elapsedNanos;
    this.tickNanos = loop.getNanoTime();
  }

  /** Returns a time that never falls. */
  long getNanos() {
    long runningNanos = Math.min(loop.getNanoTime() - tickNanos, MAX_TICK_NANOS);
    return elapsedNanos + Math.max(0, runningNanos - graceNanos);
  }

  /** Skips an interval without ticks, in which the shard had no TTL. */
  void resume() {
    advanceTime(/* available= */ true);
  }

  void onTick(boolean stalled) {
    advanceTime(!stalled && loop.getNanoTime() - tickNanos <= MAX_TICK_NANOS);
  }

  private void advanceTime(boolean available) {
    long nowNanos = loop.getNanoTime();
    long intervalNanos = nowNanos - tickNanos;
    elapsedNanos = getNanos();
    tickNanos = nowNanos;
    graceNanos =
        Math.clamp(graceNanos + (available ? -intervalNanos : intervalNanos), 0, MAX_GRACE_NANOS);
  }
}
