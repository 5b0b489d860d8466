package io.gemlog.bench.tabs;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.bench.result.Latency;
import io.gemlog.bench.workload.Workload;
import io.gemlog.cluster.ClientCredentials;
import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Plants wrong answers in the presence that a tab receives. */
class CheckedPresenceTest {
  private final TabContext context;
  private final CheckedPresence writer;
  private final CheckedPresence reader;

  CheckedPresenceTest() throws IOException {
    context =
        new TabContext(
            Workload.load("tabs", Map.of()).tabs(),
            new Endpoints(List.of(), List.of(), ClientCredentials.NONE));
    Room room = Room.create(context.checker, 0, false);
    writer = new CheckedPresence(context, room, Runnable::run);
    reader = new CheckedPresence(context, room, Runnable::run);
    reader.checkFrame(new PresenceFrame(true, true, List.of()), 0);
  }

  @Test
  void lagsUntilItHasTheLatestValueAndTheRemoval() {
    deliverValue(writer.createValue(System.nanoTime()));
    byte[] latest = writer.createValue(System.nanoTime());
    assertThat(reader.findLag()).isNotNull();
    deliverValue(latest);
    assertThat(reader.findLag()).isNull();
    writer.recordRemoval();
    assertThat(reader.findLag()).isNotNull();
    deliverValue(null);

    assertThat(reader.findLag()).isNull();
    assertThat(context.checker.getViolations().getDescriptions()).isEmpty();
    assertThat(context.metrics.collectInterval().getCount(Latency.PRESENCE_DELIVERY)).isEqualTo(2);
  }

  @Test
  void reportsOlderValue() {
    byte[] older = writer.createValue(0);
    deliverValue(writer.createValue(0));
    deliverValue(older);
    assertViolation("sequence=1 after 2");
  }

  @Test
  void reportsCorruptValue() {
    byte[] value = writer.createValue(0);
    value[value.length - 1]++;
    deliverValue(value);
    assertViolation("a corrupt or foreign value");
  }

  @Test
  void reportsValueOfAnotherTab() {
    deliverValue(writer.createValue(0));
    deliverValue(reader.createValue(0));
    assertViolation("the values of two tabs");
  }

  private void deliverValue(byte[] value) {
    var state = new PresenceState(/* connectionId= */ 1, 1, "", value);
    reader.checkFrame(new PresenceFrame(false, false, List.of(state)), 0);
  }

  private void assertViolation(String expectedText) {
    assertThat(context.checker.getViolations().getDescriptions())
        .singleElement()
        .asString()
        .contains(expectedText);
  }
}
