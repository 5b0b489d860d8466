package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import java.util.List;

/**
 * Selects the first {@code maxNames} existing logs with {@code prefix} that follow {@code after},
 * in the order of their UTF-8 bytes. An empty {@code after} precedes every name.
 */
public record NameRange(String prefix, String after, int maxNames) {
  /** The first names of a range. It is empty only if {@code last}: no further name matches. */
  public record Page(List<LogName> names, boolean last) {}
}
