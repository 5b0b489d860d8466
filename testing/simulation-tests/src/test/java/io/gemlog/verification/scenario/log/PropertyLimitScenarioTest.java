package io.gemlog.verification.scenario.log;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.Retention;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pipelined writes of a distant client to a log that has no room for another key. */
final class PropertyLimitScenarioTest extends ShardScenario {
  private static final int VALUE_BYTES = 128 << 10;

  private final Caller writer = connectToPrimary();

  @BeforeEach
  void fillProperties() {
    for (int index = 0; index < Limits.MAX_NEW_KEY_PROPERTIES_BYTES / VALUE_BYTES; index++) {
      LogProperties update = LogProperties.of(Map.of("large-" + index, "v".repeat(VALUE_BYTES)));
      awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), update));
    }
    network.setExtraDelay(primary.getMachine(), writer.machine(), ofMillis(20));
  }

  @Test
  void otherAppendsSucceedAmongAStreamOfRefusedOnes() {
    List<CompletableFuture<?>> refused = new ArrayList<>();
    List<CompletableFuture<?>> accepted = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      refused.add(appendWithProperty("key-" + index, "v"));
      if (index % 100 == 99) {
        accepted.add(writer.client().append("other", encode("b")));
      }
      runFor(ofMillis(1));
    }

    accepted.forEach(this::awaitResult);

    assertThat(refused)
        .extracting(append -> ((RejectedException) append.exceptionNow()).getReason())
        .containsOnly(RejectedException.Reason.INVALID);
  }

  @Test
  void appendSucceedsBehindARemovalThatMakesRoom() {
    var refused = appendWithProperty("first", "v");
    var removal = appendWithProperty("large-0", "");
    var addition = appendWithProperty("second", "v");

    assertFails(refused, RejectedException.class);
    assertEntryNumber(removal, 2);
    assertEntryNumber(addition, 3);
  }

  @Test
  @ExpectedToFail(
      value = "a retention counts against the limit of properties",
      withExceptions = OpenBugError.class)
  void logAtItsLimitOfPropertiesAcceptsARetention() {
    // Each refusal halves valueBytes, until no further key fits.
    for (int valueBytes = VALUE_BYTES, index = 0; valueBytes > 0; index++) {
      if (!tryUpdateProperty("filler-" + index, "v".repeat(valueBytes))) {
        valueBytes /= 2;
      }
    }

    var retention = client.setRetention(LOG, Retention.ofEntries(1_000_000));
    Throwable failure = awaitResult(retention.handle((_, error) -> error));

    if (failure != null) {
      assertThat(failure).hasMessageContaining("limit of " + Limits.MAX_LOG_PROPERTIES_BYTES);
    }
    checkOpenBug(() -> assertThat(failure).isNull());
  }

  private boolean tryUpdateProperty(String key, String value) {
    return awaitResult(submitProperty(key, value).handle((_, failure) -> failure == null));
  }

  private CompletableFuture<Acknowledgment> appendWithProperty(String key, String value) {
    return writer
        .client()
        .appendBatchIf(
            LOG, WriteCondition.NONE, List.of(encode("b")), LogProperties.of(Map.of(key, value)));
  }
}
