package io.gemlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.bench.result.LoadPoint;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  /** A system that is fast up to {@code fastRate}, and saturates at 300,000 appends/s. */
  private static RateSearch.Result searchSystem(double fastRate) throws InterruptedException {
    return RateSearch.findRates(
        rate -> new LoadPoint(rate, Math.min(rate, 300_000), 1, rate <= fastRate ? 5 : 50, 0),
        10_000,
        10);
  }

  @Test
  void findsBothRates() throws InterruptedException {
    RateSearch.Result result = searchSystem(130_000);

    assertThat(result.rateWithinLimit()).isBetween(119_000.0, 130_000.0);
    assertThat(result.peakRate()).isEqualTo(300_000);
  }

  @Test
  void searchesBelowTheFirstRate() throws InterruptedException {
    assertThat(searchSystem(4000).rateWithinLimit()).isBetween(2500.0, 4000.0);
  }

  @Test
  void reportsZeroIfNoRateIsWithinTheLimit() throws InterruptedException {
    assertThat(searchSystem(0).rateWithinLimit()).isZero();
  }
}
