package io.gemlog.verification.scenario.clock;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.admin.AdminException;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.WallClocks;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The clocks of all nodes advance by more than any server has observed. */
final class ClockStepScenarioTest extends ShardScenario {
  @Test
  void logExpiresOnTimeAlthoughAllClocksJumpAhead() {
    setExpiryIn(ofSeconds(90));

    WallClocks.jumpAllClocks(this, ofDays(365));

    runFor(ofSeconds(85));
    assertEntries("a");
    assertThat(getStepSeconds()).isGreaterThan(ofDays(364).toSeconds());
    runFor(ofSeconds(6));
    assertExpired();
  }

  @Test
  void nodesThatAllStartWithWrongClocksDeleteNothing() {
    setExpiryIn(ofDays(1));
    stopAllNodes();

    WallClocks.jumpAllClocks(this, ofDays(365));
    recoverCluster();
    runFor(ofMinutes(2));

    assertEntries("a");
    WallClocks.jumpAllClocks(this, ofDays(-365));
    runFor(ofSeconds(3));
    assertThat(getStepSeconds()).isZero();
  }

  @Test
  void repeatedSmallJumpsDoNotAddUp() {
    setExpiryIn(ofMinutes(15));

    for (int count = 0; count < 20; count++) {
      WallClocks.jumpAllClocks(this, ofMinutes(1));
    }

    assertEntries("a");
  }

  @Test
  void logExpiresAfterALongOutageOnceTheTimeIsConfirmed() {
    setExpiryIn(ofMinutes(30));
    stopAllNodes();
    runFor(ofMinutes(60));
    recoverCluster();
    assertEntries("a");
    assertThat(getStepSeconds()).isBetween(3_500L, 3_700L);

    awaitResult(cluster.getAdmin().confirmTime(Instant.ofEpochMilli(getTrueMillis())));
    runFor(ofSeconds(1));

    assertExpired();
    assertThat(getStepSeconds()).isZero();
  }

  @Test
  void confirmationFromAFastClockIsRefused() {
    setExpiryIn(ofMinutes(60));

    assertThatThrownBy(
            () ->
                awaitResult(
                    cluster
                        .getAdmin()
                        .confirmTime(Instant.ofEpochMilli(getTrueMillis()).plus(ofDays(1)))))
        .hasCauseInstanceOf(AdminException.class);

    stopAllNodes();
    WallClocks.jumpAllClocks(this, ofHours(2));
    recoverCluster();
    assertEntries("a");
  }

  @Test
  void wrongStoredTimeIsLoweredOnceAllClocksAgree() {
    WallClocks.jumpAllClocks(this, ofDays(1));
    awaitResult(
        cluster.getAdmin().confirmTime(Instant.ofEpochMilli(getTrueMillis()).plus(ofDays(1))));
    WallClocks.jumpAllClocks(this, ofDays(-1));
    awaitResult(
        cluster.getAdmin().confirmTime(Instant.ofEpochMilli(getTrueMillis()).minus(ofDays(1))));
    assertThat(getStepSeconds()).isPositive();

    awaitResult(cluster.getAdmin().confirmTime(Instant.ofEpochMilli(getTrueMillis())));
    runFor(ofSeconds(2));

    assertThat(getStepSeconds()).isZero();
    append("b");
    assertThat(awaitResult(client.read(LOG, 2, 1)).entries().getFirst().timestampMillis())
        .isLessThanOrEqualTo(getTrueMillis());
    setExpiryIn(ofMinutes(60));
    WallClocks.jumpAllClocks(this, ofHours(2));
    assertEntries("a", "b");
  }

  @Test
  void shortOutageOfAllNodesNeedsNoConfirmation() {
    setExpiryIn(ofSeconds(30));
    stopAllNodes();
    runFor(ofSeconds(60));

    recoverCluster();

    assertExpired();
    assertThat(getStepSeconds()).isZero();
  }

  @Test
  void longOutageOfTheControllersNeedsNoConfirmation() {
    setExpiryIn(ofMinutes(4));
    cluster.getControllers().forEach(this::powerOff);
    runFor(ofMinutes(5));
    recoverCluster();
    runFor(ofSeconds(3));

    stopAllNodes();
    recoverCluster();

    assertExpired();
    assertThat(getStepSeconds()).isZero();
  }

  private void stopAllNodes() {
    runFor(ofSeconds(2));
    powerOff(cluster.getNodes().toArray(ClusterNode[]::new));
  }

  private void setExpiryIn(Duration delay) {
    String expiry = Long.toString(getTrueMillis() + delay.toMillis());
    LogProperties updates = LogProperties.of(Map.of(EXPIRES_AT_MILLIS, expiry));
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), updates));
  }

  private void assertExpired() {
    assertThat(awaitResult(client.getState(LOG)).exists()).isFalse();
  }

  private long getStepSeconds() {
    return awaitResult(cluster.getAdmin().getReport()).unconfirmedClockStepSeconds();
  }

  private long getTrueMillis() {
    return caller.machine().getProcess().getClockMillis();
  }
}
