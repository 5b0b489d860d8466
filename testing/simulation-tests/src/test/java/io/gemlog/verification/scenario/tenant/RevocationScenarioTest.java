package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.GemlogException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.AdminException;
import io.gemlog.client.admin.TenantAdmin;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.tenant.WriteToken;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tokens a revocation covers, and when it may report success. */
final class RevocationScenarioTest extends ShardScenario {
  private static final String SUBJECT = "ada";

  private final TenantAdmin tenants = cluster.getAdmin().getTenants();

  @ParameterizedTest
  @ValueSource(ints = {0, 4, -4})
  void revocationCoversEarlierTokensAndSparesLaterOnes(int leaderSkewMinutes) {
    findController(ControllerRole.LEADER)
        .getMachine()
        .getClock()
        .jumpWallClock(ofMinutes(leaderSkewMinutes));
    GemlogClient earlier = bindCurrentToken();

    var revocation = tenants.revokeSubject(SUBJECT);
    while (!isRefused(earlier)) {
      runFor(ofMillis(20));
    }

    assertThat(isRefused(bindCurrentToken())).isFalse();
    awaitResult(revocation);
  }

  @Test
  void revocationCoversTheTokensOfACallerWithAFastClock() {
    caller.machine().getClock().jumpWallClock(ofSeconds(10));
    var process = caller.machine().getProcess();
    TenantAdmin issuer =
        new AdminClient(process, process.getNetwork(), cluster.getServerAddresses(), ofSeconds(10))
            .getTenants();
    GemlogClient earlier = bindCurrentToken();

    awaitResult(issuer.revokeSubject(SUBJECT));

    assertThat(isRefused(earlier)).isTrue();
    assertThat(isRefused(bindCurrentToken())).isFalse();
  }

  @Test
  void repeatedRevocationSparesLaterTokens() {
    Instant time = awaitResult(tenants.getRevocationTime());
    awaitResult(tenants.revokeSubject(SUBJECT, time));
    GemlogClient later = bindCurrentToken();
    runFor(ofSeconds(5));

    awaitResult(tenants.revokeSubject(SUBJECT, time));

    assertThat(isRefused(later)).isFalse();
    assertThatThrownBy(() -> awaitResult(tenants.revokeSubject(SUBJECT, time.plusSeconds(60))))
        .hasCauseInstanceOf(AdminException.class);
  }

  @Test
  void writeThatWaitedInAGatewayIsRefusedAfterTheRevocation() {
    var attempts = messages.select(Write.class).drop();
    var append = bindCurrentToken().append("tenant/doc", encode("late"));
    var neighbor = client.append(LOG, encode("b"));

    awaitResult(tenants.revokeSubject(SUBJECT));
    attempts.stopDropping();
    network.resetConnections(caller.machine(), primary.getMachine());

    assertFails(append, GemlogException.class);
    assertEntryNumber(neighbor, 2);
    assertThat(awaitResult(client.getState("tenant/doc")).exists()).isFalse();
  }

  @Test
  void writeIsRefusedAfterTheDeadlineOfItsToken() {
    GemlogClient writer =
        client.withWriteToken(new WriteToken(SUBJECT, 0, getTrueMillis() + 2_000));
    assertThat(isRefused(writer)).isFalse();
    runFor(ofSeconds(2));
    assertThat(isRefused(writer)).isTrue();
  }

  @Test
  void revocationFailsWhileAllMembersOfAShardMayLackIt() {
    cluster.getServers().forEach(server -> cutLinks(server, cluster.getControllers()));

    assertThatThrownBy(() -> awaitResult(tenants.revokeSubject(SUBJECT)))
        .hasCauseInstanceOf(AdminException.class);

    network.healAllLinks();
    runFor(ofSeconds(10));
    assertThat(awaitResult(tenants.revokeSubject(SUBJECT)).unconfirmedServerIds()).isEmpty();
  }

  @Test
  void refusedConnectionsDoNotProveThatServersAreStopped() {
    crash(primary, backup1, backup2);

    assertThatThrownBy(() -> awaitResult(tenants.revokeSubject(SUBJECT)))
        .hasMessageContaining("the revocation is stored");
  }

  @Test
  void revocationSucceedsWithoutTwoServers() {
    powerOff(backup1, backup2);
    waitForMembers(primary);

    assertThat(awaitResult(tenants.revokeSubject(SUBJECT)).unconfirmedServerIds()).hasSize(2);
  }

  @Test
  void gatewayLearnsOfARevocationBeforeALaterResult() {
    AtomicLong announcedIndex = new AtomicLong();
    var process = caller.machine().getProcess();
    GemlogClient gateway =
        GemlogClient.builder(cluster.getServerAddresses())
            .rulesIndexListener(index -> announcedIndex.accumulateAndGet(index, Math::max))
            .build(process, process.getNetwork());
    awaitResult(gateway.getState(LOG));
    assertThat(announcedIndex).hasValue(0);
    powerOff(backup2);

    awaitResult(tenants.revokeSubject(SUBJECT));
    awaitResult(gateway.getState(LOG));

    assertThat(announcedIndex).hasPositiveValue();
  }

  /** Returns a client with a token that an issuer with a right clock creates now. */
  private GemlogClient bindCurrentToken() {
    return client.withWriteToken(
        new WriteToken(SUBJECT, getTrueMillis() / 1000 * 1000, Long.MAX_VALUE));
  }

  private boolean isRefused(GemlogClient writer) {
    return awaitResult(
        writer
            .append("probe", encode("a"))
            .handle(
                (_, failure) ->
                    failure instanceof RejectedException rejection
                        && rejection.getReason() == RejectedException.Reason.FORBIDDEN));
  }

  private long getTrueMillis() {
    return caller.machine().getProcess().getClockMillis();
  }
}
