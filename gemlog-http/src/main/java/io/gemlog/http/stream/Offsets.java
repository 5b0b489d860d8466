package io.gemlog.http.stream;

import io.gemlog.http.transport.HttpError;
import io.gemlog.runtime.EventLoop;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's offsets and cursors. An offset is the number of the last entry before a position,
 * padded so that offsets sort as text.
 */
final class Offsets {
  private static final String START = "0000000000000000_0000000000000000";
  private static final Pattern OFFSET = Pattern.compile("(?:0{16}_)?([0-9]{1,16})");
  private static final long CURSOR_INTERVAL_MILLIS = 20_000;
  private static final int MAX_CURSOR_JITTER = 180;

  private Offsets() {}

  static String formatOffset(long entryNumber) {
    String digits = Long.toString(entryNumber);
    return START.substring(0, START.length() - digits.length()) + digits;
  }

  /** Accepts an offset or a plain entry number. */
  static long parseOffset(String parameter, String text) {
    Matcher matcher = OFFSET.matcher(text);
    if (!matcher.matches()) {
      throw HttpError.ofInvalid(
          parameter + "=\"" + text + "\" is neither an offset nor an entry number");
    }
    return Long.parseLong(matcher.group(1));
  }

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
