package io.gemlog.verification.scenario.clock;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.ReadRange;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.WallClocks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timestamps never fall within a log, whatever the clocks do. */
final class EntryTimestampScenarioTest extends ShardScenario {
  private static final String OTHER_LOG = "other";

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void oneWrongClockStampsNothing(int skewDays) {
    primary.getMachine().getClock().jumpWallClock(ofDays(skewDays));
    runFor(ofSeconds(2));

    append("b");

    assertIsCurrent(readTimestamps(LOG).getLast());
  }

  @Test
  void successorWithAnEarlierClockContinuesFromTheLastTimestamp() {
    primary.getMachine().getClock().jumpWallClock(ofMillis(900));
    backup1.getMachine().getClock().jumpWallClock(ofMillis(-900));
    append("b");

    failOver(backup1);
    append("c");

    assertThat(readTimestamps(LOG)).hasSize(3).isSorted();
  }

  @Test
  void learnerReceivesTheHighestTimestamp() {
    removeBackup2();
    appendWithAllClocksAhead();
    backup2.getDisk().wipe();
    restart(backup2);
    waitForMembers(primary, backup1, backup2);

    failOver(backup2);
    append("c");

    assertThat(readTimestamps(LOG)).hasSize(3).isSorted();
  }

  @Test
  void correctedClocksStampOtherLogsWithTheCurrentTime() {
    awaitResult(client.append(OTHER_LOG, encode("a")));
    appendWithAllClocksAhead();
    powerOff(primary, backup1, backup2);
    List.of(primary, backup1, backup2).forEach(this::restart);

    var appends =
        List.of(LOG, OTHER_LOG, LOG, OTHER_LOG, "new").stream()
            .map(log -> client.append(log, encode("later")))
            .toList();
    appends.forEach(this::awaitResult);

    List<Long> timestamps = readTimestamps(LOG);
    assertThat(timestamps).hasSize(4).isSorted();
    assertIsCurrent(readTimestamps(OTHER_LOG).getLast());
    assertIsCurrent(readTimestamps("new").getLast());
    assertThat(awaitResult(client.read(LOG, ReadRange.ALL.withSince(timestamps.get(1)))).entries())
        .extracting(Entry::number)
        .containsExactly(2L, 3L, 4L);
  }

  @Test
  void trimOfAllEntriesKeepsTheTimestampAndDeleteResetsIt() {
    appendWithAllClocksAhead();
    long aheadMillis = readTimestamps(LOG).getLast();

    awaitResult(client.trim(LOG, 3));
    append("c");
    assertThat(readTimestamps(LOG)).containsExactly(aheadMillis);

    awaitResult(client.delete(LOG));
    append("d");
    assertIsCurrent(readTimestamps(LOG).getLast());
  }

  private void appendWithAllClocksAhead() {
    WallClocks.jumpAllClocks(this, ofDays(365));
    append("b");
    WallClocks.jumpAllClocks(this, ofDays(-365));
  }

  private void assertIsCurrent(long timestampMillis) {
    assertThat(caller.machine().getProcess().getClockMillis() - timestampMillis)
        .isBetween(-2_000L, 2_000L);
  }

  private List<Long> readTimestamps(String log) {
    return awaitResult(client.read(log, ReadRange.ALL)).entries().stream()
        .map(Entry::timestampMillis)
        .toList();
  }
}
