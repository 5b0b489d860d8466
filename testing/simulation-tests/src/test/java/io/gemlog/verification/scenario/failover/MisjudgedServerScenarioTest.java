package io.gemlog.verification.scenario.failover;

import static io.gemlog.verification.scenario.failover.MisjudgmentError.checkJudgment;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.TimedLoadScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that the detectors of silence and slowness misjudge. Times are simulated. */
final class MisjudgedServerScenarioTest extends TimedLoadScenario {
  private final ClusterNode first = cluster.getServer(2);
  private final ClusterNode second = cluster.getServer(3);
  private final Duration maxP99 = measureAppends(ofSeconds(1)).getLatency(99).multipliedBy(2);

  MisjudgedServerScenarioTest() {
    super(/* serverCount= */ 6, /* shardCount= */ 24, Settings.DEFAULTS);
  }

  @BeforeEach
  void verifyAllServersAreMembers() {
    assertThat(removedServerIds).isEmpty();
  }

  /** A collection that starts a marking takes 10 to 40 ms, and is not announced. */
  @Test
  @ExpectedToFail(
      value = "an unannounced pause cannot be told from a failure",
      withExceptions = MisjudgmentError.class)
  void briefPauseSuspendsNobody() {
    first.getMachine().stallCpu(ofMillis(40));
    runFor(ofSeconds(1));

    assertThat(removedServerIds).isSubsetOf(first.getId());
    checkJudgment(() -> assertThat(removedServerIds).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "retransmissions on several links look like one server's silence",
      withExceptions = MisjudgmentError.class)
  void lossOnAllLinksSuspendsNobody() {
    for (int percent = 5; percent < 10; percent++) {
      TimedLoadScenario scenario =
          percent == 5 ? this : new TimedLoadScenario(6, 24, Settings.DEFAULTS);
      scenario.setPacketLossOfAllServers(percent / 100.0);
      scenario.runFor(ofSeconds(2));

      assertThat(scenario.wasLogged("The slow servers are now")).isFalse();
      checkJudgment(() -> assertThat(scenario.removedServerIds).isEmpty());
    }
  }

  @Test
  @ExpectedToFail(
      value = "a shard lacks at most one slow member",
      withExceptions = MisjudgmentError.class)
  void secondSlowServerStopsMatteringWithinOneSecond() {
    delayOutput(first, ofMillis(50));
    runFor(ofSeconds(1));
    if (measureAppends(ofMillis(500)).getLatency(99).compareTo(maxP99) >= 0) {
      throw new IllegalStateException(first + " still delays appends");
    }

    delayOutput(second, ofMillis(50));

    assertLatencyRecoversWithinOneSecond();
  }

  @Test
  @ExpectedToFail(
      value = "a delay below slow-peer-delay is tolerated",
      withExceptions = MisjudgmentError.class)
  void delayOf30MillisStopsMatteringWithinOneSecond() {
    delayOutput(first, ofMillis(30));

    assertLatencyRecoversWithinOneSecond();
  }

  /** The stalls stand for the start of a process on a crowded machine. */
  @Test
  @ExpectedToFail(
      value = "a verdict of slowness ends only after 10 s without an overdue probe",
      withExceptions = MisjudgmentError.class)
  void slownessOfAStartEndsWithinFiveSeconds() {
    for (int period = 0; period < 25; period++) {
      first.getMachine().stallCpu(ofMillis(170));
      runFor(ofMillis(200));
    }
    assertThat(listSlowServerIds()).containsExactly(first.getId());

    runFor(ofSeconds(5));

    List<Integer> slowServerIds = listSlowServerIds();
    assertThat(slowServerIds).isSubsetOf(first.getId());
    checkJudgment(() -> assertThat(slowServerIds).isEmpty());
  }

  private List<Integer> listSlowServerIds() {
    return awaitResult(cluster.getAdmin().getStatus()).servers().stream()
        .filter(server -> server.slowCause() != null)
        .map(server -> server.info().id())
        .toList();
  }

  private void delayOutput(ClusterNode server, Duration delay) {
    simulation
        .getMachines()
        .forEach(target -> network.setExtraDelay(server.getMachine(), target, delay));
  }

  private void assertLatencyRecoversWithinOneSecond() {
    runFor(ofSeconds(1));
    Measurement measurement = measureAppends(ofSeconds(2));
    assertThat(measurement.getMinCopyCount()).isEqualTo(3);
    assertThat(removedServerIds).isSubsetOf(first.getId(), second.getId());
    Duration p99 = measurement.getLatency(99);
    checkJudgment(() -> assertThat(p99).isLessThan(maxP99));
  }
}
