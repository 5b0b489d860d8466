package io.gemlog.protocol;

import io.gemlog.protocol.snapshot.SnapshotCatalog;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Whether a log's first retained entry is the first of its content. The entry numbers do not show
 * this, since a fork keeps those of its source. See journal/log-start.md.
 */
public enum LogStart {
  /** No entry is missing. */
  START,
  /** A trim of this log or of its source has removed entries. */
  TRIMMED,
  /** Release 0.3.0 or an earlier one stored the log, and its numbers fit both cases. */
  UNKNOWN;

  /** The property that records it. A read of all properties omits it. */
  public static final String KEY = "gemlog-log-start";

  /** The property keys of a read that returns all properties, including {@link #KEY}. */
  public static final List<String> ALL_KEYS = List.of(KEY + "+*");

  private static final LogProperties REMOVAL = LogProperties.of(Map.of(KEY, ""));

  /** Returns the value of the property, and of the HTTP header. */
  public String getValue() {
    return name().toLowerCase(Locale.ROOT);
  }

  public LogProperties toProperty() {
    return LogProperties.of(Map.of(KEY, getValue()));
  }

  /** {@code state} must have all properties. */
  public static LogStart of(LogState state) {
    for (LogStart start : values()) {
      if (state.properties().getValue(KEY).equals(start.getValue())) {
        return start;
      }
    }
    // A fork that began at its name's next number has inherited a snapshot for what it lacks.
    return state.firstEntryNumber() == 1
            || (state.firstEntryNumber() == state.createdAfter() + 1
                && new SnapshotCatalog(state.properties()).listUnnamedRows().isEmpty())
        ? START
        : UNKNOWN;
  }

  /** Returns the update that records this in a log that begins at {@code firstEntryNumber}. */
  public LogProperties toUpdate(long firstEntryNumber) {
    return firstEntryNumber == 1 ? LogProperties.EMPTY : toProperty();
  }

  public LogState recordIn(LogState state) {
    return state.withProperties(state.properties().merge(toProperty()));
  }

  public static LogProperties omitKey(LogProperties properties) {
    return properties.getValueBytes(KEY) == 0 ? properties : properties.merge(REMOVAL);
  }
}
