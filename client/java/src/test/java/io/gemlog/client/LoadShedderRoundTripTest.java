package io.gemlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A server of a fixed capacity, behind a link whose round trip changes. Rates are per second. */
class LoadShedderRoundTripTest {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int CAPACITY = 5000;

  private record Response(long queuedAtMillis, long dueMillis) {}

  private final LoadShedder shedder =
      new LoadShedder(
          new LoadShedder.Group(() -> MILLISECONDS.toNanos(this.nowMillis), new AtomicInteger()));
  private final Deque<Long> serverQueue = new ArrayDeque<>();
  private final Deque<Response> responses = new ArrayDeque<>();
  private long nowMillis;
  private int pendingCount;
  private int rejectionCount;
  private int resultCount;
  private long maxLatencyMillis;

  @CartesianTest
  void risingRateAfterALongerRoundTripIsNotRejected(
      @Values(ints = {260, 350, 600, 950, 1500, 3000}) int roundTripMillis,
      @Values(ints = {20, 200}) int initialRate,
      @Values(ints = {0, 400, 1100, 3050, 9900}) int delayMillis) {
    runLoad(5100, initialRate, 100);
    runLoad(delayMillis, initialRate, roundTripMillis);
    runLoad(15_000, 4000, roundTripMillis);

    assertThat(rejectionCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {260, 350, 600, 1500})
  void rejectionsEndAfterTheRoundTripGrewDuringAnOverload(int roundTripMillis) {
    runLoad(20_000, 2 * CAPACITY, 1);
    runLoad(20_000, 2 * CAPACITY, roundTripMillis);
    runLoad(20_000, CAPACITY / 2, roundTripMillis);
    rejectionCount = 0;

    runLoad(20_000, CAPACITY / 2, roundTripMillis);

    assertThat(rejectionCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 260, 350, 600, 1500})
  void overloadOnALongLinkKeepsTheServerBusy(int roundTripMillis) {
    runLoad(5000, 1000, 100);
    runLoad(5000, 1000, roundTripMillis);
    resultCount = 0;

    runLoad(60_000, 2 * CAPACITY, roundTripMillis);

    assertThat(resultCount).isGreaterThan(45 * CAPACITY);
    assertThat(maxLatencyMillis).isLessThan(TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {5100, 5250, 5500})
  void slightOverloadIsShedBeforeTheTimeout(int rate) {
    runLoad(600_000, rate, 1);

    assertThat(maxLatencyMillis).isLessThan(TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {350, 600, 1500})
  void overloadStaysLimitedAfterTheRoundTripGrew(int roundTripMillis) {
    runLoad(20_000, 2 * CAPACITY, 1);
    maxLatencyMillis = 0;

    runLoad(60_000, 2 * CAPACITY, roundTripMillis);

    assertThat(maxLatencyMillis).isLessThan(3L * roundTripMillis);
  }

  private void runLoad(int durationMillis, int rate, int roundTripMillis) {
    for (int step = 0; step < durationMillis; step++) {
      nowMillis++;
      for (long index = (nowMillis - 1) * rate / 1000; index < nowMillis * rate / 1000; index++) {
        submitRequest();
      }
      for (int index = 0; index < CAPACITY / 1000 && !serverQueue.isEmpty(); index++) {
        responses.add(new Response(serverQueue.remove(), nowMillis + roundTripMillis));
      }
      while (!responses.isEmpty() && responses.element().dueMillis() <= nowMillis) {
        long queuedAtMillis = responses.remove().queuedAtMillis();
        maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - queuedAtMillis);
        resultCount++;
        pendingCount--;
        shedder.recordQueueLength(pendingCount + 1, pendingCount);
        shedder.recordResult(pendingCount, MILLISECONDS.toNanos(queuedAtMillis));
      }
    }
  }

  private void submitRequest() {
    if (shedder.rejectsRequest(pendingCount)) {
      shedder.recordRejection();
      rejectionCount++;
    } else {
      shedder.recordDeadline(MILLISECONDS.toNanos(nowMillis + TIMEOUT_MILLIS));
      shedder.recordQueueLength(pendingCount, pendingCount + 1);
      pendingCount++;
      serverQueue.add(nowMillis);
    }
  }
}
