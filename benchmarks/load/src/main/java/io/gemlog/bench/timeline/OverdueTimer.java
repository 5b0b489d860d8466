package io.gemlog.bench.timeline;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** Times one wait for a peer, and traces each candidate threshold that it reaches. */
final class OverdueTimer {
  static final List<Integer> THRESHOLDS_MILLIS = List.of(10, 20, 30, 50, 100);

  private final TraceFile trace;
  private final EventType type;
  private final int peerId;
  private boolean running;
  private long startNanos;
  private int reachedCount;

  OverdueTimer(TraceFile trace, EventType type, int peerId) {
    this.trace = trace;
    this.type = type;
    this.peerId = peerId;
  }

  /** Starts the timer and returns true, unless it is running. */
  boolean tryStart() {
    if (running) {
      return false;
    }
    running = true;
    startNanos = System.nanoTime();
    return true;
  }

  void stop() {
    if (reachedCount > 0) {
      trace.addEvent(type, peerId, 0);
    }
    running = false;
    reachedCount = 0;
  }

  /** The last {@code stallNanos}, in which this server was itself held up, do not count. */
  void onTick(long nowNanos, long stallNanos) {
    startNanos = Math.min(nowNanos, startNanos + stallNanos);
    long waitMillis = running ? TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) : 0;
    while (reachedCount < THRESHOLDS_MILLIS.size()
        && waitMillis >= THRESHOLDS_MILLIS.get(reachedCount)) {
      trace.addEvent(type, peerId, THRESHOLDS_MILLIS.get(reachedCount++));
    }
  }
}
