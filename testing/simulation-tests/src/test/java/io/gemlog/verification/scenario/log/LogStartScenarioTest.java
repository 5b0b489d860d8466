package io.gemlog.verification.scenario.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tells trims, deletes and forks apart. The log has the entry "a" at the start of each test. */
final class LogStartScenarioTest extends ShardScenario {
  private LogStart readStart(String log) {
    return LogStart.of(awaitResult(client.getState(log, LogStart.ALL_KEYS)));
  }

  private List<Long> listPositions(String log) {
    return awaitResult(client.listSnapshots(log)).stream().map(SnapshotInfo::entryNumber).toList();
  }

  private void putSnapshot(String log, long entryNumber) {
    awaitResult(client.putSnapshot(log, LogCursor.ofEntryNumber(entryNumber), encode("state")));
  }

  @Test
  void logThatIsForkedBackStaysTrimmedAndKeepsItsBase() {
    putSnapshot(LOG, 1);
    awaitResult(client.trim(LOG, 2));
    awaitResult(client.fork(LOG, "archive"));
    awaitResult(client.delete(LOG));
    awaitResult(client.fork("archive", LOG));
    append("b");
    putSnapshot(LOG, 2);
    awaitResult(client.fork(LOG, "copy"));

    assertThat(listPositions(LOG)).containsExactly(1L, 2L);
    assertThat(listPositions("copy")).containsExactly(1L);
    forEachSoleMember(() -> assertThat(readStart(LOG)).isEqualTo(LogStart.TRIMMED));
  }

  @Test
  void forkOfARecreatedLogIsNotTrimmed() {
    awaitResult(client.delete(LOG));
    append("b");
    putSnapshot(LOG, 2);
    awaitResult(client.fork(LOG, "copy"));
    awaitResult(client.fork("copy", "second"));

    for (String log : List.of(LOG, "copy", "second")) {
      assertThat(readStart(log)).as(log).isEqualTo(LogStart.START);
    }
    awaitResult(client.trim("copy", 3));
    assertThat(readStart("copy")).isEqualTo(LogStart.TRIMMED);
  }

  @Test
  void trimAddsNoVisiblePropertyAndADeleteResetsTheStart() {
    awaitResult(client.trim(LOG, 2));
    assertThat(awaitResult(client.getState(LOG)).properties()).isEqualTo(LogProperties.EMPTY);
    awaitResult(client.delete(LOG));
    append("b");
    assertThat(readStart(LOG)).isEqualTo(LogStart.START);
  }

  @Test
  void trimThatDoesNotRepeatLongPropertiesIsRecorded() {
    updateProperty("long", "x".repeat(2000));
    awaitResult(client.trim(LOG, 2));
    forEachSoleMember(() -> assertThat(readStart(LOG)).isEqualTo(LogStart.TRIMMED));
  }

  @Test
  void manageResolvesAnUnknownStart() {
    awaitResult(client.trim(LOG, 2));
    updateProperty(LogStart.KEY, LogStart.UNKNOWN.getValue());
    assertThat(readStart(LOG)).isEqualTo(LogStart.UNKNOWN);
    updateProperty(LogStart.KEY, LogStart.TRIMMED.getValue());
    assertThat(readStart(LOG)).isEqualTo(LogStart.TRIMMED);
  }

  @Test
  void deleteThatKeepsLongLinksRemovesTheLog() {
    var links =
        LogProperties.of(
            Map.of(ForkProperties.LINKED, "true", ForkProperties.FORKS, "f".repeat(2000)));
    putSnapshot(LOG, 1);
    awaitResult(client.deleteKeeping(LOG, WriteCondition.NONE, links));

    assertThat(awaitResult(client.getState(LOG)).exists()).isFalse();
    assertThat(listPositions(LOG)).isEmpty();
  }
}
