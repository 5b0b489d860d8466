package io.gemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OverloadGuardTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final OverloadGuard guard = new OverloadGuard(() -> this.nowNanos);
  private final Deque<Long> queuedIds = new ArrayDeque<>();
  private final List<String> rejections = new ArrayList<>();
  private long nowNanos;
  private long lastId;
  private int longestQueue;

  /** The longest queue that a write joined after the first rejection. */
  private int longestLimitedQueue;

  @Test
  void twofoldOverloadSettlesAtAQuarterOfTheTimeout() {
    runQueue(20_000, /* arrivalsPerMilli= */ 2, /* completionsPerMilli= */ 1);
    assertThat(longestQueue).isBetween(7000, 8000);
    assertThat(longestLimitedQueue).isEqualTo(2500);
    assertThat(queuedIds.size()).isBetween(2400, 2500);
    assertThat(rejections.getFirst()).contains("expectedWaitMillis=", "timeoutMillis=10000");
  }

  @Test
  void queueShrinksAfterItHasOvershot() {
    runQueue(5000, 8, 1);
    runQueue(20_000, 2, 1);
    assertThat(queuedIds.size()).isLessThanOrEqualTo(2500);
  }

  @Test
  void burstIsNotRejected() {
    runQueue(500, 10, 1);
    runQueue(5000, 0, 1);
    assertThat(rejections).isEmpty();
  }

  @Test
  void fixedWindowIsNotRejected() {
    runQueue(1, 5000, 0);
    runQueue(20_000, 1, 1);
    assertThat(rejections).isEmpty();
  }

  @Test
  void slowdownWithShortWaitsIsNotOverload() {
    runQueue(600, 1, 0);
    runQueue(3000, 1, 1);
    runQueue(500, 10, 1);
    assertThat(rejections).isEmpty();
  }

  @Test
  void backlogThatClearsWithinTheTimeoutIsNotRejected() {
    runQueue(5000, 2, 1);
    runQueue(6000, 1, 2);
    assertThat(rejections).isEmpty();
  }

  @Test
  void outageIsNotOverload() {
    runQueue(1000, 1, 2);
    runQueue(5000, 1, 0);
    runQueue(6000, 1, 2);
    assertThat(rejections).isEmpty();
  }

  private void runQueue(int millis, int arrivalsPerMilli, int completionsPerMilli) {
    for (int step = 0; step < millis; step++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      for (int index = 0; index < arrivalsPerMilli; index++) {
        String rejection =
            guard.checkRequest(++lastId, queuedIds.size() + 1, nowNanos + TIMEOUT_NANOS);
        if (rejection == null) {
          queuedIds.add(lastId);
          if (!rejections.isEmpty()) {
            longestLimitedQueue = Math.max(longestLimitedQueue, queuedIds.size());
          }
        } else {
          rejections.add(rejection);
        }
      }
      longestQueue = Math.max(longestQueue, queuedIds.size());
      for (int index = 0; index < completionsPerMilli && !queuedIds.isEmpty(); index++) {
        guard.recordCompletion(queuedIds.remove(), queuedIds.size() + 1);
      }
    }
  }
}
