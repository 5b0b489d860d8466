package io.gemlog.verification.scenario.log;

import static io.gemlog.protocol.LifecycleProperties.RETAIN_ENTRIES;
import static io.gemlog.protocol.LifecycleProperties.RETAIN_SECONDS;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The primary trims what is beyond a log's retention. The log starts with the entry "a". */
final class RetentionScenarioTest extends ShardScenario {
  @Test
  void keepsTheLastEntriesThroughAFailover() {
    updateProperty(RETAIN_ENTRIES, "2");
    List.of("b", "c").forEach(this::append);
    runFor(ofSeconds(1));
    assertThat(readRetained()).containsExactly("b", "c");

    failOver(backup1);
    append("d");
    runFor(ofSeconds(1));

    assertThat(readRetained()).containsExactly("c", "d");
  }

  @Test
  void keepsEachEntryForItsTime() {
    updateProperty(RETAIN_SECONDS, "20");
    runFor(ofSeconds(10));
    append("b");

    runFor(ofSeconds(8));
    assertThat(readRetained()).containsExactly("a", "b");
    runFor(ofSeconds(4));
    assertThat(readRetained()).containsExactly("b");
    runFor(ofSeconds(10));
    assertThat(readRetained()).isEmpty();
  }

  @Test
  void newPrimaryTrimsALogThatGetsNoRequest() {
    updateProperty(RETAIN_SECONDS, "60");
    updateProperty("large", "x".repeat(2_000));
    failOver(backup1);

    runFor(ofMinutes(11));

    assertThat(readDisk(backup1)).isEmpty();
    assertThat(awaitResult(client.getState(LOG)).properties().getValue("large")).hasSize(2_000);
  }

  @Test
  void removedRetentionTrimsNothing() {
    updateProperty(RETAIN_SECONDS, "5");
    updateProperty(RETAIN_SECONDS, "");

    runFor(ofSeconds(10));

    assertThat(readRetained()).containsExactly("a");
  }

  @Test
  void snapshottedLogIsTrimmedOnlyThroughAConfirmedSnapshot() {
    List.of("b", "c", "d").forEach(this::append);
    awaitResult(client.putSnapshot(LOG, LogCursor.ofEntryNumber(4), encode("abcd")));
    updateProperty(RETAIN_ENTRIES, "1");
    runFor(ofSeconds(2));
    assertThat(readRetained()).containsExactly("a", "b", "c", "d");

    awaitResult(client.putConfirmedSnapshot(LOG, LogCursor.ofEntryNumber(2), encode("ab")));
    runFor(ofSeconds(2));
    assertThat(readRetained()).containsExactly("c", "d");

    awaitResult(client.putConfirmedSnapshot(LOG, LogCursor.ofEntryNumber(4), encode("abcd")));
    runFor(ofSeconds(2));
    assertThat(readRetained()).containsExactly("d");
  }

  @Test
  void markedLogIsNotTrimmedBeforeItsFirstSnapshot() {
    updateProperty(SnapshotCatalog.SNAPSHOTTED, "true");
    updateProperty(RETAIN_SECONDS, "1");

    runFor(ofSeconds(5));

    assertThat(readRetained()).containsExactly("a");
  }

  private List<String> readRetained() {
    return decode(awaitResult(client.read(LOG, 1, 100)).entries());
  }
}
