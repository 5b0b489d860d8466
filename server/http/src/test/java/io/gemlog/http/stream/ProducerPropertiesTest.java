package io.gemlog.http.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Servers learn of a new feature level at different times, and must agree on each position. */
class ProducerPropertiesTest {
  private LogState state = LogState.NEVER_WRITTEN;

  @Test
  void featureLevel1WritesWhatVersion1ReadsAndNeverEvicts() {
    state = state.withProperties(LogProperties.of(Map.of("producer-minute/id", "1")));
    appendAfterRead(createProperties("ann", 0, 1));
    assertThat(state.properties().values()).isEqualTo(Map.of("producer/id", "0:0"));
  }

  @Test
  void serverAtTheOldLevelSeesWhatOneAtTheNewLevelAccepted() {
    appendAfterRead(createProperties("ann", 0, 1));
    assertThat(createProperties("ann", 1, 2).findAccepted(state)).isEqualTo(createProducer(0));
    appendAfterRead(createProperties("ann", 1, 2));

    ProducerProperties retry = createProperties("ann", 1, 1);
    Map<String, String> expected = new TreeMap<>();
    retry.expectPrevious(expected);
    assertThat(state.properties().matches(LogProperties.of(expected))).isFalse();
    assertThat(retry.findAccepted(state)).isEqualTo(createProducer(1));

    appendAfterRead(createProperties("ann", 2, 1));
    assertThat(createProperties("ann", 2, 2).findAccepted(state)).isEqualTo(createProducer(2));
  }

  private void appendAfterRead(ProducerProperties properties) {
    Map<String, String> updates = new TreeMap<>();
    properties.expectUnchanged(state, new TreeMap<>());
    properties.addUpdates(updates);
    state = state.withProperties(state.properties().merge(LogProperties.of(updates)));
  }

  private static ProducerProperties createProperties(String subject, int sequence, int level) {
    return new ProducerProperties(createProducer(sequence), subject, () -> level);
  }

  private static Producer createProducer(int sequence) {
    return new Producer("id", 0, sequence);
  }
}
