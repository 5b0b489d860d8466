package io.gemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LoadShedder.Group group =
      new LoadShedder.Group(() -> this.nowNanos, new AtomicInteger());
  private final LoadShedder shedder = new LoadShedder(group);
  private final Deque<Long> arrivalTimes = new ArrayDeque<>();
  private final List<Long> rejections = new ArrayList<>();
  private long nowNanos;
  private long lastId;
  private int longestQueue;
  private int timeoutCount;

  /** The longest queue that a write joined after the first rejection. */
  private int longestLimitedQueue;

  @Test
  void twofoldOverloadSettlesAtAQuarterOfASecond() {
    runQueue(20_000, /* arrivalsPerMilli= */ 2, /* completionsPerMilli= */ 1);
    assertThat(longestQueue).isBetween(7000, 8000);
    assertThat(longestLimitedQueue).isEqualTo(250);
    assertThat(arrivalTimes.size()).isBetween(240, 250);
  }

  @Test
  void queueShrinksAfterItHasOvershot() {
    runQueue(5000, 8, 1);
    runQueue(20_000, 2, 1);
    assertThat(arrivalTimes.size()).isLessThanOrEqualTo(250);
  }

  @Test
  void queueShrinksAfterItsExcessHasTimedOut() {
    runQueueAllowingTimeouts(5000, 8, 1);
    runQueueAllowingTimeouts(20_000, 2, 1);
    assertThat(arrivalTimes.size()).isLessThanOrEqualTo(250);
  }

  @Test
  void burstIsAcceptedAgainSoonAfterAnOverload() {
    runQueue(20_000, 2, 1);
    runQueue(1500, 1, 2);
    rejections.clear();
    runQueue(500, 10, 1);
    assertThat(rejections).isEmpty();
  }

  @Test
  void burstIsAcceptedAfterAnOverloadAndAnIdlePeriod() {
    runQueue(20_000, 2, 1);
    runQueue(5000, 0, 1);
    rejections.clear();
    runQueue(1, 1000, 0);
    runQueue(500, 10, 1);
    assertThat(rejections).isEmpty();
  }

  @Test
  void fullBufferStartsSheddingBeforeTheTimeoutIsNear() {
    runQueue(2000, 2, 1);
    shedder.recordRejection();
    runQueue(3000, 2, 1);
    assertThat(arrivalTimes.size()).isBetween(240, 250);
  }

  @Test
  void shortQueuePassesAFloodedOne() {
    runQueue(10_000, 2, 1);
    assertThat(shedder.rejectsRequest(arrivalTimes.size())).isTrue();
    assertThat(shedder.rejectsRequest(10)).isFalse();
  }

  @Test
  void emptyQueuePassesAnyNumberOfOthers() {
    runQueue(10_000, 2, 1);
    for (int queue = 0; queue < 1000; queue++) {
      shedder.recordQueueLength(0, 1);
    }
    assertThat(shedder.rejectsRequest(1)).isTrue();
    assertThat(shedder.rejectsRequest(0)).isFalse();
  }

  @Test
  void slightOverloadIsShedLongBeforeTheTimeout() {
    runQueue(20_000, 6, 5);
    assertThat(longestQueue).isLessThan(2000 * 5);
    assertThat(arrivalTimes.size()).isBetween(240 * 5, 250 * 5);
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
  void outageOfOtherShardsIsNotOverload() {
    for (int length = 0; length < 100_000; length += 100) {
      shedder.recordQueueLength(length, length + 100);
      runQueue(10, 1, 1);
      assertThat(shedder.rejectsRequest(length)).isFalse();
    }
  }

  @Test
  void fixedWindowThatShiftsToOneServerIsNotRejected() {
    LoadShedder otherShedder = new LoadShedder(group);
    otherShedder.recordQueueLength(0, 10_000);
    for (int step = 0; step < 10_000; step++) {
      otherShedder.recordQueueLength(10_000 - step, 10_000 - step - 1);
      runQueue(1, 2, 1);
    }
    assertThat(rejections).isEmpty();
  }

  @Test
  void briefCollapseOfTheRateIsNotOverload() {
    runQueue(1000, 20, 30);
    runQueue(2000, 20, 1);
    runQueue(5000, 20, 30);
    assertThat(rejections).isEmpty();
  }

  @Test
  void backlogThatGrowsThroughAFailoverAndAReturnIsNotRejected() {
    for (int change = 0; change < 2; change++) {
      new LoadShedder(group).recordPrimaryChange();
      runQueue(6000, 5, 4);
    }
    runQueue(12_000, 3, 4);
    assertThat(rejections).isEmpty();
  }

  @Test
  void overloadIsShedAlthoughPrimariesKeepChanging() {
    for (int change = 0; change < 40; change++) {
      shedder.recordPrimaryChange();
      runQueue(1000, 3, 2);
    }
    assertThat(longestQueue).isLessThan(8000 * 2);
    assertThat(arrivalTimes.size()).isBetween(240 * 2, 250 * 2);
  }

  @Test
  void emptyQueueDoesNotPassWhileOtherShortQueuesWait() {
    runQueue(10_000, 2, 1);
    for (int queue = 0; queue < 1000; queue++) {
      shedder.recordQueueLength(0, 1);
    }
    shedder.recordResult(/* queueLength= */ 0, nowNanos - TimeUnit.SECONDS.toNanos(1));
    assertThat(shedder.rejectsRequest(0)).isTrue();

    runQueue(1000, 2, 1);
    assertThat(shedder.rejectsRequest(1)).isTrue();
    assertThat(shedder.rejectsRequest(0)).isFalse();
  }

  @Test
  void periodicBurstsEndTheLimit() {
    runQueue(20_000, 2, 1);
    for (int burst = 0; burst < 20; burst++) {
      rejections.clear();
      runQueue(1, 1000, 0);
      runQueue(800, 0, 100);
    }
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
    runQueueAllowingTimeouts(millis, arrivalsPerMilli, completionsPerMilli);
    assertThat(timeoutCount).as("timeoutCount").isZero();
  }

  private void runQueueAllowingTimeouts(int millis, int arrivalsPerMilli, int completionsPerMilli) {
    for (int step = 0; step < millis; step++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      for (int index = 0; index < arrivalsPerMilli; index++) {
        lastId++;
        if (!shedder.rejectsRequest(arrivalTimes.size())) {
          shedder.recordDeadline(nowNanos + TIMEOUT_NANOS);
          shedder.recordQueueLength(arrivalTimes.size(), arrivalTimes.size() + 1);
          arrivalTimes.add(nowNanos);
          if (!rejections.isEmpty()) {
            longestLimitedQueue = Math.max(longestLimitedQueue, arrivalTimes.size());
          }
        } else {
          shedder.recordRejection();
          rejections.add(lastId);
        }
      }
      while (!arrivalTimes.isEmpty() && nowNanos - arrivalTimes.element() > TIMEOUT_NANOS) {
        arrivalTimes.remove();
        timeoutCount++;
        shedder.recordQueueLength(arrivalTimes.size() + 1, arrivalTimes.size());
      }
      longestQueue = Math.max(longestQueue, arrivalTimes.size());
      for (int index = 0; index < completionsPerMilli && !arrivalTimes.isEmpty(); index++) {
        long queuedAtNanos = arrivalTimes.remove();
        shedder.recordQueueLength(arrivalTimes.size() + 1, arrivalTimes.size());
        shedder.recordResult(arrivalTimes.size(), queuedAtNanos);
      }
    }
  }
}
