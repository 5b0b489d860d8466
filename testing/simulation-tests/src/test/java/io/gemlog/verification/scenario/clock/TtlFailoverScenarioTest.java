package io.gemlog.verification.scenario.clock;

import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A TTL continues across changes of the primary. Reading a log's state does not restart it. */
final class TtlFailoverScenarioTest extends ShardScenario {
  private static final Duration TTL = ofSeconds(100);

  private long accessNanos;

  @BeforeEach
  void setTtl() {
    accessNanos = simulation.getNowNanos();
    var updates = LogProperties.of(Map.of(TTL_SECONDS, Long.toString(TTL.toSeconds())));
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), updates));
  }

  @Test
  void ttlContinuesThroughRepeatedFailovers() {
    for (int count = 0; count < 4; count++) {
      runFor(ofSeconds(20));
      restartPrimary();
    }
    assertExpiryWithinATenth();
  }

  @Test
  void frequentFailoversLoseLittleOfALongTtl() {
    updateProperty(TTL_SECONDS, "1000");
    var samples =
        messages
            .select(Replicate.class)
            .where(message -> message.record().change() instanceof Change.TtlTime);

    for (int count = 0; count < 5; count++) {
      restartPrimary();
      runFor(ofSeconds(2));
    }

    assertThat(samples.getSent())
        .extracting(message -> ((Change.TtlTime) message.record().change()).elapsedMillis())
        .last(InstanceOfAssertFactories.LONG)
        .isGreaterThan(9_000L);
  }

  @Test
  void ttlRunsWhileSlowCommitsSucceed() {
    updateProperty(TTL_SECONDS, "10");
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(800, 900)));

    appendToOtherLog(ofSeconds(30));

    assertThat(awaitResult(client.getState(LOG)).exists()).isFalse();
  }

  @Test
  void slowCommitsDelayATtlByAtMostTenSecondsAfterEachAccess() {
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(800, 900)));
    appendToOtherLog(TTL.multipliedBy(3).dividedBy(4));
    readEntries();

    appendToOtherLog(TTL.minus(getIdleTime()));
    assertThat(awaitResult(client.getState(LOG)).exists()).isTrue();
    appendToOtherLog(ofSeconds(10 + 3));
    assertThat(awaitResult(client.getState(LOG)).exists()).isFalse();
  }

  @Test
  void logInUseOutlastsSlowCommitsAndAnOutageAmongThem() {
    updateProperty(TTL_SECONDS, "1");
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(800, 900)));

    for (int count = 0; count < 30; count++) {
      if (count == 20) {
        cluster.getServers().forEach(server -> server.getDisk().stall(ofSeconds(15)));
      }
      awaitResult(client.append("other", encode("a")));
      assertEntries("a");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a new primary does not know the time that short stalls have skipped",
      withExceptions = OpenBugError.class)
  void slowCommitsDelayATtlByAtMostTenSecondsAcrossAFailover() {
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(800, 900)));
    appendToOtherLog(TTL.multipliedBy(3).dividedBy(4));
    long failoverNanos = simulation.getNowNanos();
    failOver(getMembers().get(1));
    awaitResult(client.append("other", encode("a")));
    // An outage stops the TTL for twice its duration.
    Duration outage = Duration.ofNanos(simulation.getNowNanos() - failoverNanos);
    assertThat(outage).isLessThan(ofSeconds(10));

    appendToOtherLog(TTL.plusSeconds(10 + 3).plus(outage.multipliedBy(2)).minus(getIdleTime()));

    boolean exists = awaitResult(client.getState(LOG)).exists();
    checkOpenBug(() -> assertThat(exists).isFalse());
  }

  private void appendToOtherLog(Duration duration) {
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    while (simulation.getNowNanos() < endNanos) {
      awaitResult(client.append("other", encode("a")));
    }
  }

  @Test
  void readJustBeforeAFailoverRestartsTheTtl() {
    runFor(ofSeconds(70));
    readEntries();
    restartPrimary();
    runFor(ofSeconds(50));
    restartPrimary();
    assertExpiryWithinATenth();
  }

  @Test
  void readRestartsTheTtlOnReplicasThatAreCopiedAfterACompaction() {
    runFor(ofSeconds(70));
    readEntries();
    runFor(ofSeconds(1));
    for (ClusterNode server : List.of(primary, backup1, backup2)) {
      awaitResult(cluster.getAdmin().eraseRemovedData(List.of(1, 2, 3), ofSeconds(30)));
      wipe(server);
      recoverCluster();
    }
    assertExpiryWithinATenth();
  }

  @Test
  void readWithinTheMarginOfAWriteRestartsTheTtl() {
    runFor(ofSeconds(2));
    readEntries();
    runFor(ofSeconds(50));
    restartPrimary();
    assertExpiryWithinATenth();
  }

  @Test
  void trimWithoutEffectRestartsTheTtl() {
    runFor(ofSeconds(70));
    accessNanos = simulation.getNowNanos();
    awaitResult(client.trim(LOG, 1));
    restartPrimary();
    assertExpiryWithinATenth();
  }

  @Test
  void readWaitsUntilItsAccessIsDurable() {
    runFor(ofSeconds(70));
    backup1.getDisk().stall(ofMillis(200));
    var read = client.read(LOG, 1, 1);
    runFor(ofMillis(150));
    assertThat(read).isNotDone();
    assertThat(decode(awaitResult(read).entries())).containsExactly("a");
  }

  @Test
  void frequentReadsWriteFewRecords() {
    var changes =
        messages
            .select(Replicate.class)
            .to(backup1)
            .where(message -> message.record().change() instanceof LogChange);
    for (int count = 0; count < 1000; count++) {
      readEntries();
      runFor(TTL.dividedBy(1000));
    }
    assertThat(changes.getSent()).hasSizeBetween(20, 40);
  }

  @Test
  void jumpOfAllWallClocksExpiresNothing() {
    runFor(ofSeconds(40));
    cluster.getNodes().forEach(node -> node.getMachine().getClock().jumpWallClock(ofDays(1)));
    runFor(ofSeconds(10));
    restartPrimary();
    assertExpiryWithinATenth();
  }

  @Test
  void ttlSurvivesAStopOfAllServersAndExcludesIt() {
    ClusterNode[] nodes = cluster.getNodes().toArray(ClusterNode[]::new);
    runFor(ofSeconds(60));
    long outageStartNanos = simulation.getNowNanos();
    powerOff(nodes);
    runFor(TTL.multipliedBy(2));
    restart(nodes);
    awaitResult(client.append("other", encode("b")));
    accessNanos += simulation.getNowNanos() - outageStartNanos - ofSeconds(1).toNanos();
    assertExpiryWithinATenth();
  }

  private void readEntries() {
    accessNanos = simulation.getNowNanos();
    assertEntries("a");
  }

  private void restartPrimary() {
    ClusterNode failed = getMembers().getFirst();
    failOver(getMembers().get(1));
    restart(failed);
    waitUntil(() -> getMembers().size() == 3);
  }

  private void assertExpiryWithinATenth() {
    while (awaitResult(client.getState(LOG)).exists()
        && getIdleTime().compareTo(TTL.multipliedBy(2)) < 0) {
      runFor(ofMillis(200));
    }
    assertThat(getIdleTime()).isBetween(TTL, TTL.plus(TTL.dividedBy(10)));
  }

  private Duration getIdleTime() {
    return Duration.ofNanos(simulation.getNowNanos() - accessNanos);
  }
}
