package io.gemlog.verification.history;

import static io.gemlog.protocol.WriteCondition.ANY_ENTRY_NUMBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that each invariant can fail. */
class LogHistoryTest {
  private final LogHistory log = new LogHistory("doc/1");

  @Test
  void acceptsUnknownOutcomeThatTookEffect() {
    Append append = beginAppend(1, ANY_ENTRY_NUMBER);
    log.failAppend(append, new OutcomeUnknownException("timeout"));

    log.observeEntry(createEntry(1, append));

    assertThat(log.getBounds().lastEntryNumber()).isEqualTo(1);
  }

  @Test
  void detectsOverwrittenAcknowledgedEntry() {
    Append competingAppend = beginAppend(2, ANY_ENTRY_NUMBER);
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 1);

    assertViolates(
        Invariant.P1_DURABILITY, () -> log.observeEntry(createEntry(1, competingAppend)));
  }

  @Test
  void detectsEntriesThatNobodyRemoved() {
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 1);

    assertViolates(
        Invariant.P1_DURABILITY, () -> log.observeState(createState(2, 1), log.getBounds()));
  }

  @Test
  void detectsReadersThatDisagree() {
    Append competingAppend = beginAppend(2, ANY_ENTRY_NUMBER);
    log.observeEntry(createEntry(1, beginAppend(1, ANY_ENTRY_NUMBER)));

    assertViolates(Invariant.P2_AGREEMENT, () -> log.observeEntry(createEntry(1, competingAppend)));
  }

  @Test
  void detectsSalvagedLogThatIsPresentedAsComplete() {
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 1);
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 2);
    log.markSalvaged();

    assertViolates(
        Invariant.P4_LINEARIZABILITY, () -> log.observeState(createState(1, 1), log.getBounds()));
  }

  @Test
  void detectsSalvageThatReplacesAnEntry() {
    Append competingAppend = beginAppend(2, ANY_ENTRY_NUMBER);
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 1);
    log.markSalvaged();

    assertViolates(Invariant.P2_AGREEMENT, () -> log.observeEntry(createEntry(1, competingAppend)));
  }

  @Test
  void detectsGapInRead() {
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 1);
    LogSlice slice = new LogSlice(createState(1, 1), List.of());

    assertViolates(Invariant.P2_DENSITY, () -> log.observeSlice(slice, 1L, 10, log.getBounds()));
  }

  @Test
  void detectsIgnoredCondition() {
    acknowledge(beginAppend(1, 0), 1);

    assertViolates(Invariant.P3_CONDITION, () -> acknowledge(beginAppend(2, 0), 2));
  }

  @Test
  void detectsPipelineThatContinuesAfterAnotherWriter() {
    Append successor = log.beginAppend(1, 1, 8, 1, beginAppend(1, 0));
    acknowledge(beginAppend(2, 0), 1);

    assertViolates(Invariant.P1_DURABILITY, () -> acknowledge(successor, 2));
  }

  @Test
  void detectsStaleRead() {
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 1);

    assertViolates(
        Invariant.P4_LINEARIZABILITY,
        () -> log.observeState(LogState.NEVER_WRITTEN, log.getBounds()));
  }

  @Test
  void detectsDoubledRetry() {
    Append append = beginAppend(1, ANY_ENTRY_NUMBER);
    acknowledge(append, 1);

    assertViolates(Invariant.EXACTLY_ONCE, () -> log.observeEntry(createEntry(2, append)));
  }

  @Test
  void detectsReorderedPipeline() {
    Append first = beginAppend(1, ANY_ENTRY_NUMBER);
    acknowledge(beginAppend(1, ANY_ENTRY_NUMBER), 1);

    assertViolates(Invariant.PIPELINE_ORDER, () -> acknowledge(first, 2));
  }

  @Test
  void detectsConflictThatTookEffect() {
    Append append = beginAppend(1, 0);
    log.failAppend(append, new ConflictException("conflict", 1));

    assertViolates(Invariant.OUTCOME_HONESTY, () -> log.observeEntry(createEntry(1, append)));
  }

  @Test
  void detectsCorruptPayload() {
    Entry entry = createEntry(1, beginAppend(1, ANY_ENTRY_NUMBER));
    entry.data()[Append.HEADER_BYTES] ^= 1;

    assertViolates(Invariant.INTEGRITY, () -> log.observeEntry(entry));
  }

  private Append beginAppend(int clientId, long expectedLastEntryNumber) {
    return log.beginAppend(clientId, 1, 4, expectedLastEntryNumber);
  }

  private void acknowledge(Append append, long entryNumber) {
    log.acknowledgeAppend(append, new Acknowledgment(entryNumber, entryNumber, 3));
  }

  private static Entry createEntry(long number, Append append) {
    return new Entry(number, 0, append.createPayload(0));
  }

  private static LogState createState(long firstEntryNumber, long lastEntryNumber) {
    return new LogState(true, firstEntryNumber, lastEntryNumber, LogProperties.EMPTY);
  }

  private static void assertViolates(Invariant invariant, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOf(AssertionError.class)
        .hasMessageStartingWith(invariant.name());
  }
}
