package io.gemlog.verification.scenario.clock;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.Change;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.WallClocks;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wall clock that is wrong by a year, and the expiry of logs and sessions. */
final class WrongClockScenarioTest extends ShardScenario {
  WrongClockScenarioTest() {
    super(3, SERVER_SETTINGS.with(ReplicationSettings.DEDUPLICATION_HORIZON, "10s"));
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void logExpiresOnTimeDespiteThePrimarysClock(int skewDays) {
    setExpiryInThirtySeconds();
    primary.getMachine().getClock().jumpWallClock(ofDays(skewDays));

    runFor(ofSeconds(28));
    assertEntries("a");
    runFor(ofSeconds(3));
    assertThat(awaitResult(client.getState(LOG)).exists()).isFalse();
  }

  @Test
  void machineWithAWrongClockDeletesNothingDuringAnOutageOfTheNetwork() {
    setExpiryInThirtySeconds();
    List<ClusterNode> others = advanceClocksOfOneMachine();

    others.forEach(node -> network.partition(List.of(node.getMachine())));
    runFor(ofSeconds(7));
    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(2));
    network.healAllLinks();

    assertEntryNumber(append, 2);
    assertEntries("a", "b");
  }

  @Test
  void machineWithAWrongClockDeletesNothingAfterStartingBesideOneController() {
    setExpiryInThirtySeconds();
    advanceClocksOfOneMachine();
    powerOff(backup1, backup2);
    waitForMembers(primary);
    cutLinks(primary, List.of(findController(ControllerRole.FOLLOWER)));

    powerOff(primary);
    restart(primary);

    assertEntries("a");
    runFor(ofSeconds(30));
    assertThat(awaitResult(client.getState(LOG)).exists()).isFalse();
  }

  /** Sets the clocks of the primary and one controller ahead, and returns the other nodes. */
  private List<ClusterNode> advanceClocksOfOneMachine() {
    List<ClusterNode> skewed = List.of(primary, findController(ControllerRole.LEADER));
    skewed.forEach(node -> node.getMachine().getClock().jumpWallClock(ofDays(1)));
    runFor(ofSeconds(2));
    return cluster.getNodes().stream().filter(node -> !skewed.contains(node)).toList();
  }

  @Test
  void soleMemberThatStartsWithAWrongClockDeletesNothing() {
    setExpiryInThirtySeconds();
    powerOff(backup1, backup2);
    waitForMembers(primary);
    primary.getMachine().getClock().jumpWallClock(ofDays(365));
    powerOff(primary);
    restart(primary);

    assertEntries("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void sessionsExpireOnTimeDespiteThePrimarysClock(int skewDays) {
    primary.getMachine().getClock().jumpWallClock(ofDays(skewDays));
    var refusals = messages.select(Refusal.class);
    var writes = messages.select(Write.class);
    Caller writer = connectToPrimary();
    var results = messages.select(WriteResult.class).drop();
    var retried = writer.client().append(LOG, encode("b"));
    runFor(ofSeconds(8));
    results.stopDropping();
    network.resetConnections(writer.machine(), primary.getMachine());

    assertEntryNumber(retried, 2);
    assertThat(getTrueMillis() - writes.getSent().getLast().createdMillis()).isBetween(0L, 10_000L);
    assertThat(refusals.getSent()).isEmpty();
    primary.getMachine().getClock().synchronize();
    assertNewSessionExpires();
  }

  @Test
  void sessionsExpireAfterAllClocksHaveMovedTheHorizonAhead() {
    WallClocks.jumpAllClocks(this, ofDays(365));
    runFor(ofSeconds(10));
    WallClocks.jumpAllClocks(this, ofDays(-365));
    failOver(backup1);

    assertNewSessionExpires();
  }

  private void assertNewSessionExpires() {
    runFor(ofSeconds(20));
    append("new");
    var expiries =
        messages
            .select(Replicate.class)
            .where(message -> message.record().change() instanceof Change.SessionExpiry);
    runFor(ofSeconds(9));
    assertThat(expiries.wasSent()).isFalse();
    runFor(ofSeconds(8));
    assertThat(expiries.wasSent()).isTrue();
  }

  private void setExpiryInThirtySeconds() {
    LogProperties updates =
        LogProperties.of(Map.of(EXPIRES_AT_MILLIS, Long.toString(getTrueMillis() + 30_000)));
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), updates));
  }

  private long getTrueMillis() {
    return caller.machine().getProcess().getClockMillis();
  }
}
