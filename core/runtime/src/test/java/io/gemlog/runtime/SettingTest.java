package io.gemlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SettingTest {
  private static final Setting<Long> TIMEOUT = Setting.ofNanos("failure-timeout", "400ms", "");
  private static final Setting<Long> SIZE = Setting.ofBytes("cache-size", "64MiB", "");
  private static final Setting<Integer> COUNT = Setting.ofCount("count", null, "");

  @Test
  void parsesDefaultsAndValues() {
    assertThat(Settings.DEFAULTS.get(TIMEOUT)).isEqualTo(400_000_000L);
    assertThat(Settings.DEFAULTS.get(SIZE)).isEqualTo(64L << 20);
    assertThat(Settings.DEFAULTS.with(TIMEOUT, " 2 s ").get(TIMEOUT)).isEqualTo(2_000_000_000L);
    assertThat(Settings.DEFAULTS.with(COUNT, 7).get(COUNT)).isEqualTo(7);
    assertThat(TIMEOUT.getEnvironmentVariable()).isEqualTo("GEMLOG_FAILURE_TIMEOUT");
  }

  @Test
  void namesAMissingSetting() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Settings.DEFAULTS.get(COUNT))
        .withMessage("setting count is required");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "0", "ms", "-1s", "1.5s", "1x", "9999999999", "99999999999999999999h"})
  void namesTheSettingAndAnInvalidValue(String text) {
    for (Setting<?> setting : new Setting<?>[] {TIMEOUT, SIZE, COUNT}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Settings.DEFAULTS.with(setting, text).get(setting))
          .withMessageStartingWith("setting %s=\"%s\" is invalid", setting.name(), text);
    }
  }
}
