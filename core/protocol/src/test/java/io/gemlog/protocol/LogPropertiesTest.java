package io.gemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.management.ThreadMXBean;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LogPropertiesTest {
  private static final String[] KEY_PREFIXES = {"", "k", "\u00e9", "\uff01", "\ud83c\udfa8"};

  @Test
  void behavesLikeASortedMap() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Map<String, String> expected = new TreeMap<>();
      LogProperties actual = LogProperties.EMPTY;
      LogProperties allUpdates = LogProperties.EMPTY;
      for (int step = 0; step < 100; step++) {
        Map<String, String> values = createUpdates(random, 1 + 20 * seed);
        LogProperties updates = LogProperties.of(values);
        assertThat(actual.matches(updates))
            .as("seed=%d", seed)
            .isEqualTo(
                values.keySet().stream()
                    .allMatch(key -> expected.getOrDefault(key, "").equals(values.get(key))));
        expected.putAll(values);
        expected.values().removeIf(String::isEmpty);
        actual = actual.merge(updates);
        allUpdates = allUpdates.addUpdates(updates);

        assertThat(actual.matches(updates)).as("seed=%d", seed).isTrue();
        assertThat(actual.values()).as("seed=%d", seed).isEqualTo(expected);
        byte[] encoded = ByteWriter.encode(actual::writeTo);
        assertThat(LogProperties.readFrom(new ByteReader(encoded))).isEqualTo(actual);
        assertThat(actual.estimateBytes()).isEqualTo(expected.isEmpty() ? 0 : encoded.length);
      }
      assertThat(LogProperties.EMPTY.merge(allUpdates)).isEqualTo(LogProperties.of(expected));
    }
  }

  @Test
  void updateCopiesNeitherManyKeysNorALongNeighbor() {
    Map<String, String> values = new TreeMap<>(Map.of("m", "x".repeat(250_000)));
    for (int index = 0; index < 10_000; index++) {
      values.put("producer/" + index, "0:0");
    }
    LogProperties properties = LogProperties.of(values);
    assertThat(properties.estimateHeapBytes()).isLessThan(properties.estimateBytes() * 5L / 4);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (String key : List.of("l", "n", "producer/5000")) {
      LogProperties update = LogProperties.of(Map.of(key, "0:1"));
      assertThat(properties.merge(update).getValue(key)).isEqualTo("0:1");
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      boolean matches = properties.merge(update).matches(update);
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8192);
      assertThat(matches).isTrue();
    }
  }

  @Test
  void readsKeysInAnyOrder() {
    ByteWriter writer = new ByteWriter(0).writeVarLong(3);
    List.of("b", "1", "a", "2", "b", "3").forEach(writer::writeString);
    assertThat(LogProperties.readFrom(new ByteReader(writer.getArray())))
        .isEqualTo(LogProperties.of(Map.of("a", "2", "b", "3")));
  }

  @Test
  void summaryCoversOnlyTheValuesThatItHolds() {
    LogProperties json = LogProperties.of(Map.of("media-type", "application/json"));
    assertThat(PropertySummary.summarizeProperties(json)).isEqualTo(json);

    LogProperties summary =
        PropertySummary.summarizeProperties(
            json.merge(LogProperties.of(Map.of("closed", "x".repeat(257), "owner", "7"))));
    assertThat(PropertySummary.coversKeys(summary, List.of("media-type", "ttl-seconds"))).isTrue();
    assertThat(PropertySummary.coversKeys(summary, List.of("closed"))).isFalse();
    assertThat(PropertySummary.coversKeys(summary, List.of("owner"))).isFalse();
    assertThat(LifecycleProperties.isClosed(new LogState(true, 1, 0, summary))).isTrue();
    assertThatIllegalStateException().isThrownBy(() -> ByteWriter.encode(summary::writeTo));
  }

  private static Map<String, String> createUpdates(Random random, int keyCount) {
    Map<String, String> updates = new TreeMap<>();
    int removalPercent = random.nextInt(120);
    for (int remaining = random.nextInt(1 << random.nextInt(10)); remaining >= 0; remaining--) {
      int length = 1 + random.nextInt(random.nextInt(20) == 0 ? 1500 : 10);
      updates.put(
          KEY_PREFIXES[random.nextInt(KEY_PREFIXES.length)] + random.nextInt(keyCount),
          random.nextInt(100) < removalPercent ? "" : "v".repeat(length));
    }
    return updates;
  }
}
