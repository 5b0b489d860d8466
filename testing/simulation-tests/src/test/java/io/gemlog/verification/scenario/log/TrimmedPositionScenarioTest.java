package io.gemlog.verification.scenario.log;

import static io.gemlog.protocol.ReadRange.ALL;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.LogSlice;
import io.gemlog.client.TrimmedException;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Converts bounds to positions in a log with five entries, which are a second apart. */
final class TrimmedPositionScenarioTest extends ShardScenario {
  TrimmedPositionScenarioTest() {
    for (String entry : List.of("b", "c", "d", "e")) {
      append(entry);
      runFor(ofSeconds(1));
    }
  }

  private long getTimestampMillis(long entryNumber) {
    return awaitResult(client.read(LOG, entryNumber, 1)).entries().getFirst().timestampMillis();
  }

  @Test
  void timeBeforeTheRetainedEntriesHasNoPosition() {
    long trimmedMillis = getTimestampMillis(2);
    long retainedMillis = getTimestampMillis(5);
    awaitResult(client.trim(LOG, 4));

    assertFails(client.read(LOG, ALL.withUntil(trimmedMillis)), TrimmedException.class);
    assertFails(client.read(LOG, ALL.withUntil(trimmedMillis).withLast(0)), TrimmedException.class);
    assertFails(client.read(LOG, ALL.withSince(trimmedMillis), 0), TrimmedException.class);
    assertThat(decode(awaitResult(client.read(LOG, ALL.withSince(trimmedMillis))).entries()))
        .containsExactly("d", "e");
    assertPosition(awaitResult(client.read(LOG, ALL.withUntil(retainedMillis).withLast(0))), 4);
    assertPosition(awaitResult(client.read(LOG, ALL.withSince(retainedMillis), 0)), 4);
    assertPosition(awaitResult(client.read(LOG, ALL.withUntil(retainedMillis).withBefore(4))), 3);
  }

  @Test
  void entryNumberBeforeTheRetainedEntriesKeepsItsPosition() {
    awaitResult(client.trim(LOG, 5));

    LogSlice slice = awaitResult(client.read(LOG, ALL.withBefore(3)));

    assertPosition(slice, 2);
    assertFails(client.fork(LOG, "copy", slice.getCursor()), TrimmedException.class);
  }

  @Test
  void timeBeforeAnUntrimmedLogIsItsStart() {
    long deletedMillis = getTimestampMillis(2);
    awaitResult(client.delete(LOG));
    append("f");
    awaitResult(client.fork(LOG, "copy"));

    for (String log : List.of(LOG, "copy")) {
      assertPosition(awaitResult(client.read(log, ALL.withUntil(deletedMillis))), 5);
    }
  }

  private static void assertPosition(LogSlice slice, long expectedEntryNumber) {
    assertThat(slice.entries()).isEmpty();
    assertThat(slice.getCursor().entryNumber()).isEqualTo(expectedEntryNumber);
  }
}
