package io.gemlog.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.SilentPeer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailurePolicyTest {
  private static final int SERVER_COUNT = 6;
  private static final int THRESHOLD_MILLIS = 20;

  private final FailurePolicy policy = new FailurePolicy();
  private long nowMillis;

  @Test
  void serverThatRespondsIsSuspendedOnlyIfMostPeersMissItForLonger() {
    report(6, 0);
    report(1, 2 * THRESHOLD_MILLIS, 6);
    report(2, 2 * THRESHOLD_MILLIS, 6);
    report(3, THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).isEmpty();
    report(3, 2 * THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).containsExactly(6);
  }

  @Test
  void twoObserversSuspend() {
    report(1, THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).isEmpty();
    report(2, THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).containsExactly(6);
  }

  @Test
  void oneObserverSuspendsAfterAnUnansweredProbe() {
    report(1, THRESHOLD_MILLIS, 6);
    assertThat(selectActions().probes()).containsExactly(createMember(6));
    nowMillis += THRESHOLD_MILLIS;
    report(1, 2 * THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).containsExactly(6);
  }

  @Test
  void answeredProbeRefutesOneObserver() {
    report(1, THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).isEmpty();
    nowMillis += THRESHOLD_MILLIS;
    report(6, 0);
    report(1, 2 * THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).isEmpty();
  }

  @Test
  void withdrawnAndOutdatedReportsDoNotCount() {
    report(1, THRESHOLD_MILLIS, 6);
    nowMillis += 100;
    report(2, THRESHOLD_MILLIS, 6);
    report(2, 0);
    report(3, THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).isEmpty();
  }

  @Test
  void observersThatMissMostPeersDoNotCount() {
    report(1, THRESHOLD_MILLIS, 4, 5, 6);
    report(2, THRESHOLD_MILLIS, 6);
    assertThat(suspendServers()).isEmpty();
  }

  @Test
  void silenceOfHalfTheServersSuspendsNobody() {
    report(1, THRESHOLD_MILLIS, 4, 5);
    report(2, THRESHOLD_MILLIS, 5, 6);
    report(3, THRESHOLD_MILLIS, 4, 6);
    assertThat(suspendServers()).isEmpty();
  }

  @Test
  void suspensionRaisesTheThresholdOfOtherServers() {
    assertThat(reportFromTwoServers(THRESHOLD_MILLIS, 6)).containsExactly(6);
    nowMillis += 1000;
    assertThat(reportFromTwoServers(2 * THRESHOLD_MILLIS, 5)).isEmpty();
    assertThat(reportFromTwoServers(3 * THRESHOLD_MILLIS, 5)).containsExactly(5);
  }

  @Test
  void needlessSuspensionRaisesEveryThresholdForSomeTime() {
    assertThat(reportFromTwoServers(THRESHOLD_MILLIS, 6)).containsExactly(6);
    nowMillis += 80;
    report(6, 0);

    nowMillis += 5000;
    assertThat(reportFromTwoServers(2 * THRESHOLD_MILLIS, 5)).isEmpty();
    nowMillis += 60_000;
    assertThat(reportFromTwoServers(THRESHOLD_MILLIS, 5)).containsExactly(5);
  }

  @Test
  void oneLongSilenceAtMostTriplesTheThreshold() {
    assertThat(reportFromTwoServers(THRESHOLD_MILLIS, 6)).containsExactly(6);
    nowMillis += 300;
    report(6, 0);

    nowMillis += 3000;
    assertThat(reportFromTwoServers(3 * THRESHOLD_MILLIS, 5)).containsExactly(5);
  }

  @Test
  void realFaultRaisesNoThresholdBeyondItsFailover() {
    assertThat(reportFromTwoServers(THRESHOLD_MILLIS, 6)).containsExactly(6);
    nowMillis += 3000;
    report(6, 0);

    assertThat(reportFromTwoServers(THRESHOLD_MILLIS, 5)).containsExactly(5);
  }

  @Test
  void suspendedServerIsNeitherPrimaryNorWitness() {
    report(6, 0);
    report(3, 0);
    nowMillis += 100;
    assertThat(reportFromTwoServers(THRESHOLD_MILLIS, 6)).containsExactly(6);

    assertThat(policy.getUsablePeers(createMember(6), getNowNanos())).isEmpty();
    assertThat(policy.getUsablePeers(createMember(3), getNowNanos()))
        .extracting(Member::serverId)
        .containsExactly(1, 2, 4, 5);
  }

  private List<Integer> reportFromTwoServers(int silenceMillis, int silentId) {
    report(1, silenceMillis, silentId);
    report(2, silenceMillis, silentId);
    return suspendServers();
  }

  private void report(int senderId, int silenceMillis, Integer... silentIds) {
    List<Integer> silent = Arrays.asList(silentIds);
    policy.recordObservation(
        new PeerObservation(
            createMember(senderId),
            silent.stream()
                .map(
                    id ->
                        new SilentPeer(
                            createMember(id),
                            MILLISECONDS.toNanos(silenceMillis),
                            MILLISECONDS.toNanos(THRESHOLD_MILLIS)))
                .toList(),
            IntStream.rangeClosed(1, SERVER_COUNT)
                .filter(id -> id != senderId && !silent.contains(id))
                .mapToObj(FailurePolicyTest::createMember)
                .toList(),
            List.of()),
        getNowNanos());
  }

  /** Decides once the probes have had time for a response. */
  private List<Integer> suspendServers() {
    selectActions();
    nowMillis += 2;
    List<Member> suspensions = selectActions().suspensions();
    suspensions.forEach(server -> policy.recordSuspension(server, getNowNanos()));
    return suspensions.stream().map(Member::serverId).toList();
  }

  private FailurePolicy.Actions selectActions() {
    return policy.selectActions(SERVER_COUNT, getNowNanos());
  }

  private long getNowNanos() {
    return MILLISECONDS.toNanos(nowMillis);
  }

  private static Member createMember(int serverId) {
    return new Member(serverId, 1);
  }
}
