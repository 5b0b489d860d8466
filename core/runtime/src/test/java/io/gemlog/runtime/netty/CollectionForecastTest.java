package io.gemlog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CollectionForecastTest {
  private static final long EDEN_BYTES = 400 << 20;
  private static final long TICK_NANOS = 25_000_000;

  private long usedBytes;
  private long nowNanos;
  private long pauseMillis = 30;
  private long totalPauseMillis;
  private final CollectionForecast forecast =
      new CollectionForecast(
          () -> new MemoryUsage(0, usedBytes, EDEN_BYTES, -1), () -> totalPauseMillis);

  @Test
  void expectsEachCollectionOnlyInTheLastTicksBeforeIt() {
    for (int cycle = 0; cycle < 3; cycle++) {
      List<Boolean> forecasts = fillEden(/* bytesPerTick= */ 4 << 20);

      assertThat(forecasts.subList(0, 90)).containsOnly(false);
      assertThat(forecasts.subList(96, 100)).containsOnly(true);
    }
  }

  @Test
  void expectsNothingAtALowRate() {
    assertThat(fillEden(/* bytesPerTick= */ 128 << 10)).containsOnly(false);
  }

  @Test
  void expectsNothingAfterTwoShortPausesUntilTheNextLongOne() {
    fillEden(/* bytesPerTick= */ 4 << 20);
    pauseMillis = 6;
    assertThat(fillEden(/* bytesPerTick= */ 4 << 20)).contains(true);
    assertThat(fillEden(/* bytesPerTick= */ 4 << 20)).contains(true);
    assertThat(fillEden(/* bytesPerTick= */ 4 << 20)).containsOnly(false);
    pauseMillis = 14;
    assertThat(fillEden(/* bytesPerTick= */ 4 << 20)).containsOnly(false);
    assertThat(fillEden(/* bytesPerTick= */ 4 << 20)).contains(true);
  }

  @Test
  void expectsALongPauseAfterManyLongLivedObjects() {
    pauseMillis = 6;
    for (int cycle = 0; cycle < 3; cycle++) {
      fillEden(/* bytesPerTick= */ 4 << 20);
    }
    usedBytes = 0;
    forecast.expectsCollection(nowNanos);

    for (int count = 0; count <= CollectionForecast.MAX_LONG_LIVED_OBJECTS; count++) {
      forecast.recordLongLivedObject();
    }

    assertThat(fillEden(/* bytesPerTick= */ 4 << 20)).contains(true);
    assertThat(fillEden(/* bytesPerTick= */ 4 << 20)).containsOnly(false);
  }

  @Test
  void predictsTwiceTheLastPause() {
    fillEden(/* bytesPerTick= */ 4 << 20);
    fillEden(/* bytesPerTick= */ 4 << 20);
    usedBytes = EDEN_BYTES;

    assertThat(forecast.predictPauseNanos(nowNanos)).isEqualTo(2 * pauseMillis * 1_000_000);
  }

  private List<Boolean> fillEden(long bytesPerTick) {
    List<Boolean> forecasts = new ArrayList<>();
    for (usedBytes = bytesPerTick; usedBytes <= EDEN_BYTES; usedBytes += bytesPerTick) {
      nowNanos += TICK_NANOS;
      forecasts.add(forecast.expectsCollection(nowNanos));
    }
    totalPauseMillis += pauseMillis;
    return forecasts;
  }
}
