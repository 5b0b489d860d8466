package io.gemlog.protocol;

import java.util.Map;

/**
 * A property that rises when a snapshot of the log is discarded, and when a write that expects it
 * changes the retention. A write that expects it thus cannot take effect after it has been undone.
 * See journal/late-duplicate-writes.md.
 */
public final class LogRevision {
  public static final String KEY = "gemlog-revision";

  private LogRevision() {}

  /** Returns 0 if the log has no such property. */
  public static long getRevision(LogState state) {
    return Math.max(0, LifecycleProperties.getNumber(state, KEY));
  }

  /** Returns the update that sets {@code revision}, which is also the condition that expects it. */
  public static LogProperties toProperty(long revision) {
    return LogProperties.of(Map.of(KEY, revision == 0 ? "" : Long.toString(revision)));
  }
}
