package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.RejectedException;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "quotas are opt-in, so one prefix can fill the log index",
      withExceptions = AssertionError.class)
  void otherTenantCanCreateALog() {
    var creation = client.append("small/1", encode("a"));
    runFor(ofSeconds(35));

    assertThat(creation).isCompleted();
  }
}
