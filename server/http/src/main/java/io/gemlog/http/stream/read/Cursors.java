package io.gemlog.http.stream.read;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** The cursors of live reads. */
final class Cursors {
  private static final long CURSOR_INTERVAL_MILLIS = 20_000;
  private static final int MAX_CURSOR_JITTER = 180;

  private Cursors() {}

  /** Returns the value that a live reader echoes, so that a cache never sees the same URL twice. */
  static long getCurrentCursor(EventLoop loop) {
    return loop.getClockMillis() / CURSOR_INTERVAL_MILLIS;
  }

  /** Returns a cursor above {@code echoedCursor} if that is not in the past, and otherwise 0. */
  static long computeMinimumCursor(EventLoop loop, @Nullable String echoedCursor) {
    long echoed =
        echoedCursor != null && StreamHeaders.isNumber(echoedCursor)
            ? Long.parseLong(echoedCursor)
            : 0;
    return echoed < getCurrentCursor(loop)
        ? 0
        : echoed + 1 + loop.getRandom().nextInt(MAX_CURSOR_JITTER);
  }
}
