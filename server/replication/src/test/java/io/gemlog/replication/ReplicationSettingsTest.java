package io.gemlog.replication;

import static io.gemlog.replication.ReplicationSettings.FAILURE_TIMEOUT;
import static io.gemlog.replication.ReplicationSettings.SOLE_FAILURE_TIMEOUT;
import static io.gemlog.replication.ReplicationSettings.STALL_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.gemlog.runtime.Settings;
import org.junit.jupiter.api.Test;

class ReplicationSettingsTest {
  @Test
  void refusesATimeoutAboveThatOfASoleMember() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReplicationSettings.from(Settings.DEFAULTS.with(FAILURE_TIMEOUT, "8s")))
        .withMessageContaining("failure-timeout=8000ms exceeds sole-failure-timeout=1500ms");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReplicationSettings.from(Settings.DEFAULTS.with(STALL_TIMEOUT, "6s")))
        .withMessageContaining("stall-timeout=6000ms exceeds sole-stall-timeout=5000ms");
  }

  @Test
  void longFailureTimeoutDoesNotDelayHeartbeats() {
    Settings settings =
        Settings.DEFAULTS.with(FAILURE_TIMEOUT, "8s").with(SOLE_FAILURE_TIMEOUT, "8s");

    assertThat(ReplicationSettings.from(settings).getHeartbeatIntervalNanos())
        .isEqualTo(100_000_000);
  }
}
