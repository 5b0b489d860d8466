package io.gemlog.verification.scenario.clock;

import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The shard has fewer copies than min-replicas, so it serves reads and commits nothing. */
final class TtlReadWithoutCommitScenarioTest extends ShardScenario {
  private static final String LOG_WITHOUT_TTL = "permanent";

  TtlReadWithoutCommitScenarioTest() {
    super(/* serverCount= */ 3, Settings.DEFAULTS.with(ReplicationSettings.MIN_REPLICAS, 3));
  }

  @BeforeEach
  void removeACopyAfterATenthOfTheTtl() {
    awaitResult(client.append(LOG_WITHOUT_TTL, encode("a")));
    updateProperty(TTL_SECONDS, "100");
    runFor(ofSeconds(10));
    removeBackup2();
    assertThat(decode(awaitResult(client.read(LOG_WITHOUT_TTL, 1, 1)).entries()))
        .containsExactly("a");
  }

  @Test
  @ExpectedToFail(
      value = "a read of an idle log with a TTL must first commit an empty change",
      withExceptions = OpenBugError.class)
  void idleLogWithATtlIsReadable() {
    var read = client.read(LOG, 1, 1);
    runFor(ofSeconds(35));

    if (read.isCompletedExceptionally()) {
      assertThat(read.exceptionNow()).hasMessageContaining("the restart of the TTL");
    }
    assertThat(read).isDone();
    OpenBugError.checkOpenBug(
        () -> assertThat(read).isCompletedWithValueMatching(slice -> slice.entries().size() == 1));
  }
}
