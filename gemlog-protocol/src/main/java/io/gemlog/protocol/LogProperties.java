package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Key-value metadata of a log, which an append can test and update atomically with its entries.
 *
 * <p>The empty string stands for an absent key: as an update it removes the key, and as a condition
 * it requires that the key is absent.
 */
public record LogProperties(SortedMap<String, String> values) {
  public static final LogProperties EMPTY = new LogProperties(Collections.emptySortedMap());

  public static LogProperties of(Map<String, String> values) {
    return values.isEmpty()
        ? EMPTY
        : new LogProperties(Collections.unmodifiableSortedMap(new TreeMap<>(values)));
  }

  public boolean isEmpty() {
    return values.isEmpty();
  }

  /** Returns the value of {@code key}, or the empty string. */
  public String getValue(String key) {
    return values.getOrDefault(key, "");
  }

  /** Returns whether every key of {@code expected} has the same value here. */
  public boolean matches(LogProperties expected) {
    if (!expected.isEmpty()) {
      for (Map.Entry<String, String> property : expected.values.entrySet()) {
        if (!getValue(property.getKey()).equals(property.getValue())) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns these properties with {@code updates} applied. */
  public LogProperties merge(LogProperties updates) {
    if (updates.isEmpty()) {
      return this;
    }
    SortedMap<String, String> merged = new TreeMap<>(values);
    merged.putAll(updates.values);
    merged.values().removeIf(String::isEmpty);
    return of(merged);
  }

  /** Returns the encoded size, or 0 if there is no property. */
  public int estimateBytes() {
    return isEmpty() ? 0 : ByteWriter.encode(this::writeTo).length;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(values.size());
    if (!isEmpty()) {
      values.forEach((key, value) -> writer.writeString(key).writeString(value));
    }
  }

  public static LogProperties readFrom(ByteReader reader) {
    int count = reader.readCount();
    if (count == 0) {
      return EMPTY;
    }
    SortedMap<String, String> values = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      values.put(reader.readString(), reader.readString());
    }
    return new LogProperties(Collections.unmodifiableSortedMap(values));
  }
}
