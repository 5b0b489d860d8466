package io.gemlog.protocol;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a log retains. The primary trims whatever is beyond either limit.
 *
 * @param maxEntries at least 1, or null for any number
 * @param maxAge at least a second, and rounded up to whole seconds, or null for any age
 */
public record Retention(@Nullable Long maxEntries, @Nullable Duration maxAge) {
  public static final Retention ALL = new Retention(null, null);

  public static Retention ofEntries(long maxEntries) {
    return new Retention(maxEntries, null);
  }

  public static Retention ofAge(Duration maxAge) {
    return new Retention(null, maxAge);
  }

  /** Returns the updates that set both limits, or throws {@link IllegalArgumentException}. */
  public LogProperties toPropertyUpdates() {
    String entries = "";
    String seconds = "";
    if (maxEntries != null) {
      Limits.checkMinimum("maxEntries", maxEntries, 1);
      entries = maxEntries.toString();
    }
    if (maxAge != null) {
      Limits.checkMinimum("maxAge seconds", maxAge.toSeconds(), 1);
      seconds = Long.toString(maxAge.minusNanos(1).toSeconds() + 1);
    }
    return LogProperties.of(
        Map.of(
            LifecycleProperties.RETAIN_ENTRIES,
            entries,
            LifecycleProperties.RETAIN_SECONDS,
            seconds));
  }
}
