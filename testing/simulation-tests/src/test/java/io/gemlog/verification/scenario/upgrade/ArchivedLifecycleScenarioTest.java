package io.gemlog.verification.scenario.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Opens the directories of release 0.3.0, with the states that its forks and deletes left. {@code
 * testing/simulation-tests/archive-lifecycle} wrote them.
 */
final class ArchivedLifecycleScenarioTest extends ClusterScenario {
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  ArchivedLifecycleScenarioTest() {
    super(/* serverCount= */ 4, /* shardCount= */ 4, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Override
  public void prepareMachines() {
    simulation.addMachine("127.0.0.1"); // The archived addresses refuse connections.
    cluster.getNodes().forEach(new DiskArchive("/releases/0.3.0-lifecycle.zip")::extractDisk);
  }

  private LogStart readStart(String log) {
    return LogStart.of(awaitResult(client.getState(log, LogStart.ALL_KEYS)));
  }

  private List<String> readEntries(String log) {
    return decode(awaitResult(client.read(log, 1, 10)).entries());
  }

  private List<Long> listPositions(String log) {
    return awaitResult(client.listSnapshots(log)).stream().map(SnapshotInfo::entryNumber).toList();
  }

  @Test
  void logThatWasForkedBackKeepsItsBaseBesideAConfirmedSnapshot() {
    awaitResult(client.putConfirmedSnapshot("back", LogCursor.ofEntryNumber(2), encode("b")));
    assertThat(readStart("back")).isEqualTo(LogStart.UNKNOWN);
    assertThat(listPositions("back")).containsExactly(1L, 2L);
    assertThat(readEntries("back")).containsExactly("b");
    awaitResult(client.fork("back", "second"));
    assertThat(listPositions("second")).containsExactly(1L);
  }

  @Test
  void forkOfARecreatedLogCanBeForked() {
    awaitResult(client.fork("copy", "second"));
    assertThat(readEntries("second")).containsExactly("b");
    assertThat(readStart("second")).isEqualTo(LogStart.UNKNOWN);
    assertThat(readStart("recreated")).isEqualTo(LogStart.START);
  }

  @Test
  void forkOfATrimmedLogHasItsSnapshot() {
    awaitResult(client.fork("trimmed", "second"));
    assertThat(readStart("second")).isEqualTo(LogStart.TRIMMED);
    assertThat(readEntries("second")).containsExactly("b");
    assertThat(awaitResult(client.getSnapshot("second")).orElseThrow().data())
        .isEqualTo(encode("base"));
  }

  @Test
  void logWhoseDeleteOnlyTrimmedHasNoSnapshotWithoutBytes() {
    LogCursor at = LogCursor.ofEntryNumber(1);
    assertThat(listPositions("undeleted")).isEmpty();
    awaitResult(client.putSnapshot("undeleted", at, encode("new"))); // Takes the version's slot.
    awaitResult(client.putNamedSnapshot("undeleted", "v", at, encode("version")));

    assertThat(awaitResult(client.getSnapshot("undeleted")).orElseThrow().data())
        .isEqualTo(encode("new"));
    assertThat(awaitResult(client.getSnapshot("undeleted", SnapshotId.ofName("v")))).isPresent();
    awaitResult(client.delete("undeleted"));
    assertThat(awaitResult(client.list("undeleted"))).isEmpty();
  }

  @Test
  void refusedForkIsAbsentAndBlocksNoWriter() {
    assertThat(awaitResult(client.getState("refused"))).isEqualTo(LogState.NEVER_WRITTEN);
    assertThat(awaitResult(client.append("refused", encode("own"))).lastEntryNumber()).isEqualTo(3);
    assertThat(readEntries("refused")).containsExactly("own");
    assertThat(readStart("refused")).isEqualTo(LogStart.START);
  }
}
