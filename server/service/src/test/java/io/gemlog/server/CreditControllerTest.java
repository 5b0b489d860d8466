package io.gemlog.server;

import static io.gemlog.protocol.message.ClientMessage.RequestCredit.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A loop that handles 2,000 requests in each interval. */
final class CreditControllerTest {
  private static final Duration INTERVAL = Duration.ofNanos(CreditController.TARGET_DELAY_NANOS);
  private static final int REQUESTS_PER_INTERVAL = 2_000;

  private final Simulation simulation = new Simulation(1);
  private final CreditController controller =
      new CreditController(simulation.addMachine("server").startProcess());

  @Test
  void oneLateIntervalLimitsNothing() {
    runInterval(/* connectionCount= */ 500, Duration.ofSeconds(1));
    runInterval(/* connectionCount= */ 500, Duration.ZERO);
    runInterval(/* connectionCount= */ 500, Duration.ofSeconds(1));

    assertThat(controller.getCredit()).isEqualTo(UNLIMITED);
  }

  @Test
  void creditsAddUpToTheRequestsOfTheTargetDelay() {
    overloadLoop(/* connectionCount= */ 100);
    assertThat(controller.getCredit()).isBetween(18, 22);

    overloadLoop(/* connectionCount= */ 500);
    assertThat(controller.getCredit()).isEqualTo(4);
  }

  @Test
  void loopThatIsLateAnywayKeepsAMinimum() {
    for (int count = 0; count < 100; count++) {
      runInterval(/* connectionCount= */ 2, INTERVAL.multipliedBy(2));
    }

    assertThat(controller.getCredit()).isEqualTo(64);
  }

  @Test
  void countsTheConnectionsThatWaitForALaterInterval() {
    runInterval(/* connectionCount= */ 10, INTERVAL.multipliedBy(20));
    runInterval(/* connectionCount= */ 10, INTERVAL.multipliedBy(20));

    assertThat(controller.getCredit()).isEqualTo(10);
  }

  @Test
  void creditEndsAfterTheOverload() {
    overloadLoop(/* connectionCount= */ 1_000);

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(controller.getCredit()).isEqualTo(UNLIMITED);
  }

  /** Each connection uses all of its credit, up to 100 requests. */
  private void overloadLoop(int connectionCount) {
    for (int count = 0; count < 20; count++) {
      long waitingCount = (long) connectionCount * Math.min(100, controller.getCredit());
      runInterval(
          connectionCount, INTERVAL.multipliedBy(waitingCount).dividedBy(REQUESTS_PER_INTERVAL));
    }
  }

  private void runInterval(int connectionCount, Duration delay) {
    long[] intervalNumbers = new long[connectionCount];
    for (int request = 0; request < REQUESTS_PER_INTERVAL; request++) {
      int index = request % connectionCount;
      intervalNumbers[index] = controller.recordRequest(delay.toNanos(), intervalNumbers[index]);
    }
    simulation.runFor(INTERVAL.plusMillis(1));
  }
}
