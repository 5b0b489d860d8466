package io.gemlog.server.producer;

import io.gemlog.protocol.LogProperties;
import java.util.Map;
import java.util.TreeMap;

/** Collects the property updates of one append. Its lookups see them. */
final class PropertyEditor {
  private final LogProperties stored;
  private final Map<String, String> updates = new TreeMap<>();

  /** {@code stored} must not be a partial summary. */
  PropertyEditor(LogProperties stored) {
    this.stored = stored;
  }

  /** Returns the properties without the updates. */
  LogProperties getStored() {
    return stored;
  }

  String getValue(String key) {
    String updated = updates.get(key);
    return updated == null ? stored.getValue(key) : updated;
  }

  /** Returns the first number in the value of {@code key}, or 0. */
  long getNumber(String key) {
    long[] fields = ProducerState.parseFields(getValue(key));
    return fields.length == 0 ? 0 : fields[0];
  }

  void putValue(String key, String value) {
    updates.put(key, value);
  }

  /** Returns whether {@code key} existed. */
  boolean removeKey(String key) {
    boolean existed = !getValue(key).isEmpty();
    if (existed) {
      updates.put(key, "");
    }
    return existed;
  }

  LogProperties getUpdates() {
    return updates.isEmpty() ? LogProperties.EMPTY : LogProperties.of(updates);
  }
}
