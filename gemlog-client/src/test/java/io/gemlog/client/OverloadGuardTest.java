package io.gemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OverloadGuardTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final OverloadGuard guard = new OverloadGuard();

  @Test
  void lastingSaturationLimitsTheWaitToAQuarterOfTheTimeout() {
    runInterval(100, true);
    runInterval(100, true);
    assertThat(guard.isOverloaded()).isTrue();
    assertThat(guard.findRejection(250, TIMEOUT_NANOS)).isNull();
    assertThat(guard.findRejection(300, TIMEOUT_NANOS))
        .contains("expectedWaitMillis=3000", "timeoutMillis=10000");

    for (int check = 0; check < OverloadGuard.OVERLOADED_CHECKS; check++) {
      runInterval(100, false);
    }
    assertThat(guard.isOverloaded()).isFalse();
  }

  @Test
  void outageIsNotOverload() {
    runInterval(100, false);
    runInterval(0, true);
    runInterval(0, true);
    runInterval(3, true);
    assertThat(guard.isOverloaded()).isFalse();
  }

  private void runInterval(int completedCount, boolean delayed) {
    for (int index = 0; index < completedCount; index++) {
      guard.recordCompletion();
    }
    guard.endInterval(delayed);
  }
}
