package io.gemlog.http.stream;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds the <em>registered</em> producers of a log: those whose sequence 0 had no entry.
 * Forgetting one cannot double an append, because its retry then has a sequence gap. See
 * journal/browser-failover.md.
 */
final class ProducerEviction {
  /** Precedes a producer's key. The value is the log's last entry number at the registration. */
  private static final String PREFIX = "registered/";

  private static final int RETAINED_COUNT = 4096;
  private static final int REGISTRATIONS_PER_SWEEP = 128;

  /** Each key is in a write twice, and a character of a header takes up to three bytes. */
  private static final int MAX_EVICTED_KEY_CHARACTERS = Limits.MAX_PROPERTIES_BYTES / 6;

  private ProducerEviction() {}

  static void addRegistration(Map<String, String> updates, String producerKey, LogState state) {
    updates.put(PREFIX + producerKey, Long.toString(state.lastEntryNumber()));
  }

  /** Starts a sweep for a sample of producers. The next sweep makes up for one that fails. */
  static void handleRegistration(GemlogClient client, String log, Producer producer) {
    if (producer.id().hashCode() % REGISTRATIONS_PER_SWEEP == 0) {
      var _ = client.getState(log).thenAccept(state -> evictOldest(client, log, state));
    }
  }

  /** The condition spares a producer that has registered again since {@code state}. */
  private static void evictOldest(GemlogClient client, String log, LogState state) {
    Map<String, String> expected = new TreeMap<>();
    Map<String, String> removals = new TreeMap<>();
    int characterCount = 0;
    for (Map.Entry<String, String> registration : findExcessRegistrations(state)) {
      String key = registration.getKey();
      characterCount += key.length();
      if (characterCount > MAX_EVICTED_KEY_CHARACTERS) {
        break;
      }
      expected.put(key, registration.getValue());
      removals.put(key, "");
      String producerKey = key.substring(PREFIX.length());
      removals.put(producerKey, "");
      String rangeKey = ProducerProperties.RANGE_PREFIX + producerKey;
      if (!state.properties().getValue(rangeKey).isEmpty()) {
        removals.put(rangeKey, "");
      }
    }
    if (!removals.isEmpty()) {
      var condition =
          new WriteCondition(
              WriteCondition.ANY_ENTRY_NUMBER,
              WriteCondition.Existence.PRESENT,
              LogProperties.of(expected));
      var _ = client.appendBatchIf(log, condition, List.of(), LogProperties.of(removals));
    }
  }

  /** Returns the oldest first. */
  private static List<Map.Entry<String, String>> findExcessRegistrations(LogState state) {
    Comparator<Map.Entry<String, String>> byEntryNumber =
        Comparator.comparingLong(property -> Long.parseLong(property.getValue()));
    return state.properties().values().entrySet().stream()
        .filter(
            property ->
                property.getKey().startsWith(PREFIX + "producer")
                    && StreamHeaders.isNumber(property.getValue()))
        .sorted(byEntryNumber.reversed())
        .skip(RETAINED_COUNT)
        .toList()
        .reversed();
  }
}
