package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenant without a quota creates logs until it is refused. The index is scaled to 400 logs. */
final class SharedLogIndexScenarioTest extends ShardScenario {
  private static final int LOG_CAPACITY = 400;

  SharedLogIndexScenarioTest() {
    super(
        /* serverCount= */ 3,
        Settings.DEFAULTS.with(StorageSettings.LOG_INDEX_SIZE, 64 * LOG_CAPACITY + "B"));
  }

  @BeforeEach
  void createLogsUnderOnePrefix() {
    awaitResult(client.append("small/0", encode("a")));
    assertThatThrownBy(
            () ->
                IntStream.range(0, 2 * LOG_CAPACITY)
                    .forEach(index -> awaitResult(client.append("large/" + index, encode("a")))))
        .hasCauseInstanceOf(RejectedException.class);
    awaitResult(client.append("small/0", encode("b")));
  }

  @Test
  void otherTenantCanCreateALog() {
    var creation = client.append("small/1", encode("a"));
    runFor(ofSeconds(35));

    assertThat(creation).isCompleted();
    assertThatThrownBy(() -> awaitResult(client.append("large/more", encode("a"))))
        .hasCauseInstanceOf(RejectedException.class);
  }

  @Test
  void removalThatLeavesANewSummaryIsLimitedToo() {
    var values =
        Map.of(PropertySummary.MEDIA_TYPE, "a/b", PropertySummary.MEDIA_TYPE_PARAMETERS, "c=d");
    awaitResult(
        client.appendBatchIf("large/0", WriteCondition.NONE, List.of(), LogProperties.of(values)));
    setExpiriesUntilRefused();
    var removal = LogProperties.of(Map.of(PropertySummary.MEDIA_TYPE_PARAMETERS, ""));
    var ttlRemoval = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, ""));

    assertFails(
        client.appendBatchIf("large/0", WriteCondition.NONE, List.of(), removal),
        RejectedException.class);
    awaitResult(client.appendBatchIf("large/0", WriteCondition.NONE, List.of(), ttlRemoval));
  }

  @Test
  void retentionBesideATtlCanBeRemoved() {
    var retention = LogProperties.of(Map.of(LifecycleProperties.RETAIN_ENTRIES, "5"));
    awaitResult(client.appendBatchIf("large/0", WriteCondition.NONE, List.of(), retention));
    setExpiriesUntilRefused();
    var removal = LogProperties.of(Map.of(LifecycleProperties.RETAIN_ENTRIES, ""));

    awaitResult(client.appendBatchIf("large/0", WriteCondition.NONE, List.of(), removal));
  }

  @Test
  void expiriesOfTheLargeTenantLeaveTheReserve() {
    setExpiriesUntilRefused();

    assertThat(awaitResult(client.append("small/1", encode("a"))).lastEntryNumber()).isOne();
  }

  private void setExpiriesUntilRefused() {
    var ttl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1000"));
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < LOG_CAPACITY / 2; index++) {
                awaitResult(
                    client.appendBatchIf("large/" + index, WriteCondition.NONE, List.of(), ttl));
              }
            })
        .hasCauseInstanceOf(RejectedException.class);
  }
}
