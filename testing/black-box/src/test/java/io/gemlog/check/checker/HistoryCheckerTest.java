package io.gemlog.check.checker;

import static io.gemlog.check.checker.HistoryBuilder.LOG;
import static io.gemlog.check.checker.HistoryBuilder.createSlice;
import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Outcome.Acknowledged;
import io.gemlog.check.history.Outcome.Conflict;
import io.gemlog.check.history.Outcome.Slice;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.Request.Append;
import io.gemlog.check.history.SubscriptionTrace;
import io.gemlog.protocol.ReadRange;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds the checker a violating history for each promise, and legal ones that resemble them. */
final class HistoryCheckerTest {
  private static final Outcome UNKNOWN = new Outcome.Unknown("timeout");
  private static final Outcome REJECTED = new Outcome.Rejected("timeout");
  private static final SubscriptionTrace.Ending OPEN = new SubscriptionTrace.Open();

  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsEveryOutcomeOfACorrectLog() {
    history.addListing().addAppend(1, 1).addAppend(7, REJECTED).addAppend(8, UNKNOWN);
    history.addOperation(new Append(9, 1, 0, false), new Conflict(1));
    history.addOperation(new Append(2, 2, 1, false), new Acknowledged(2, 3));
    history.addOperation(new Append(4, 1, 3, true), new Acknowledged(4, 4));
    history.addSubscription(OPEN, 1, 2, 3, 4).addListing(LOG).addFault(Set.of(), Set.of(LOG), true);
    history.addOperation(new Request.Trim(3), new Acknowledged(5, 4));
    assertThat(history.checkWithFinalRead(createSlice(3, 3, 4))).isEmpty();
  }

  @Test
  void acceptsUnknownAppendThatAppliesLate() {
    history.addAppend(2, UNKNOWN).addRead(createSlice(1)).switchClient().addAppend(1, 1);
    assertThat(history.checkWithFinalValues(1, 2)).isEmpty();
  }

  @Test
  void acceptsUnknownAppendThatIsDeletedUnseen() {
    history.addAppend(1, UNKNOWN).addOperation(new Request.Delete(), new Acknowledged(2, 1));
    assertThat(history.addListing().checkWithFinalRead(createSlice(2))).isEmpty();
  }

  @Test
  void acceptsConcurrentReadThatMissesAnAppend() {
    history.addAppend(1, 1).overlapPrevious().addRead(createSlice(1));
    assertThat(history.checkWithFinalValues(1)).isEmpty();
  }

  @Test
  void detectsLostAppend() {
    history.addAppend(1, 1).addAppend(2, 2);
    assertThat(history.checkWithFinalValues(1)).contains(Promise.DURABILITY);
  }

  @Test
  void acceptsDuplicateOfAnEarlierEntry() {
    history.addAppend(1, new Outcome.Duplicate(2)).overlapPrevious().switchClient().addAppend(2, 2);
    assertThat(history.checkWithFinalValues(1, 2)).isEmpty();
  }

  @Test
  void acceptsDuplicateThatWasReadBeforeADelete() {
    history.addAppend(1, new Outcome.Duplicate(1)).addRead(createSlice(1, 1));
    history.addOperation(new Request.Delete(), new Acknowledged(2, 1));
    assertThat(history.checkWithFinalRead(createSlice(2))).isEmpty();
  }

  @Test
  void detectsDuplicateThatNobodyReadBeforeADelete() {
    history.addAppend(1, 1).addAppend(2, new Outcome.Duplicate(1)).addRead(createSlice(1, 1));
    history.addOperation(new Request.Delete(), new Acknowledged(2, 1));
    assertThat(history.checkWithFinalRead(createSlice(2))).containsExactly(Promise.DURABILITY);
  }

  @Test
  void detectsDuplicateThatDisappearsWithoutADelete() {
    history.addAppend(1, new Outcome.Duplicate(1)).addRead(createSlice(1, 1));
    assertThat(history.checkWithFinalRead(createSlice(2))).containsExactly(Promise.REMOVAL);
  }

  @Test
  void detectsDuplicateThatWasNeverStored() {
    history.addAppend(1, 1).addAppend(2, new Outcome.Duplicate(1));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.DURABILITY);
  }

  @Test
  void detectsDuplicateThatWasStoredAfterItsAnswer() {
    history.addAppend(1, 1).addAppend(2, new Outcome.Duplicate(1));
    assertThat(history.checkWithFinalValues(1, 2)).containsExactly(Promise.DURABILITY);
  }

  @Test
  void detectsReusedEntryNumber() {
    history.addAppend(1, UNKNOWN).addRead(createSlice(1, 1)).addAppend(2, UNKNOWN);
    assertThat(history.checkWithFinalValues(2)).contains(Promise.AGREEMENT);
  }

  @Test
  void detectsChangedTimestamp() {
    history.addAppend(1, 1).addRead(new Slice(true, 1, 1, List.of(new ObservedEntry(1, 99, 1))));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.AGREEMENT);
  }

  @Test
  void detectsSkippedEntryNumberBehindATrim() {
    history.addAppend(1, 1).addAppend(2, 3).addOperation(new Request.Trim(3), UNKNOWN);
    assertThat(history.checkWithFinalRead(createSlice(3, 2)))
        .containsExactly(Promise.DENSE_NUMBERS);
  }

  @Test
  void detectsCorruptEntry() {
    history.addAppend(1, UNKNOWN);
    assertThat(history.checkWithFinalValues(ObservedEntry.CORRUPT))
        .containsExactly(Promise.INTEGRITY);
  }

  @Test
  void detectsDoubledRetry() {
    assertThat(history.addAppend(1, 2).checkWithFinalValues(1, 1)).contains(Promise.AT_MOST_ONCE);
  }

  @Test
  void detectsPartialBatch() {
    history.addOperation(new Append(1, 2, UNCONDITIONAL, false), UNKNOWN);
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.ATOMIC_BATCH);
  }

  @Test
  void detectsAppendUnderFalseCondition() {
    history.addAppend(1, 1).addOperation(new Append(2, 1, 0, false), UNKNOWN);
    assertThat(history.checkWithFinalValues(1, 2)).containsExactly(Promise.CONDITION);
  }

  @Test
  void detectsConflictUnderTrueCondition() {
    history.addOperation(new Append(1, 1, 0, false), new Conflict(0));
    assertThat(history.checkWithFinalValues()).containsExactly(Promise.CONDITION);
  }

  @Test
  void detectsEffectOfRejectedAppend() {
    assertThat(history.addAppend(1, REJECTED).checkWithFinalValues(1))
        .contains(Promise.REFUSAL_HAS_NO_EFFECT);
  }

  @Test
  void detectsRetryThatConflictsWithItself() {
    history.addOperation(new Append(1, 1, 0, false), new Conflict(1));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.REFUSAL_HAS_NO_EFFECT);
  }

  @Test
  void detectsUnknownAppendAfterALaterOneOfItsClient() {
    history.addAppend(1, UNKNOWN).addAppend(2, 1);
    assertThat(history.checkWithFinalValues(2, 1)).containsExactly(Promise.CALL_ORDER);
  }

  @Test
  void detectsPipelineThatContinuesAnotherWriter() {
    history.addAppend(1, 1).switchClient();
    history.addOperation(new Append(2, 1, 0, false), new Conflict(1));
    history.addOperation(new Append(3, 1, 1, true), new Acknowledged(2, 2));
    assertThat(history.checkWithFinalValues(1, 3)).containsExactly(Promise.PIPELINE_PREFIX);
  }

  @Test
  void detectsStaleRead() {
    history.addAppend(1, 1).addRead(createSlice(1));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.LINEARIZABILITY);
  }

  @Test
  void detectsDeliveredEntryThatDisappears() {
    history.addAppend(1, UNKNOWN).addSubscription(OPEN, 1);
    assertThat(history.checkWithFinalValues()).containsExactly(Promise.LINEARIZABILITY);
  }

  @Test
  void detectsFallingTimestamp() {
    history.addAppend(1, 1).addAppend(2, 2);
    var entries = List.of(new ObservedEntry(1, 20, 1), new ObservedEntry(2, 10, 2));
    assertThat(history.checkWithFinalRead(new Slice(true, 1, 2, entries)))
        .containsExactly(Promise.TIMESTAMP_ORDER);
  }

  @Test
  void detectsWrongResultOfReadByTime() {
    var entries = List.of(new ObservedEntry(1, 10, 1), new ObservedEntry(2, 20, 2));
    var whole = new Slice(true, 1, 2, entries);
    var read = new Request.ReadBounded(ReadRange.ALL.withBefore(3).withSince(20), 5);
    history.addAppend(1, 1).addAppend(2, 2);
    history.addOperation(read, new Slice(true, 1, 2, entries.subList(1, 2)));
    assertThat(history.checkWithFinalRead(whole)).isEmpty();

    history.addOperation(read, new Outcome.Entries(List.of()));
    assertThat(history.checkWithFinalRead(whole)).containsExactly(Promise.READ_RANGE);
  }

  @Test
  void detectsReadByTimeThatNeedlesslyReportsATrim() {
    var retained = new Slice(true, 2, 2, List.of(new ObservedEntry(2, 20, 2)));
    history.addAppend(1, 1).addAppend(2, 2);
    history.addOperation(new Request.Trim(2), new Acknowledged(3, 2));
    history.addOperation(
        new Request.ReadBounded(ReadRange.ALL.withUntil(20), 5), new Outcome.Trimmed(2));
    assertThat(history.checkWithFinalRead(retained)).isEmpty();

    history.addOperation(
        new Request.ReadBounded(ReadRange.ALL.withUntil(21), 5), new Outcome.Trimmed(2));
    assertThat(history.checkWithFinalRead(retained)).containsExactly(Promise.READ_RANGE);
  }

  @Test
  void detectsReadByTimeThatReportsATrimOfAnUntrimmedLog() {
    history.addAppend(1, 1).addAppend(2, 2);
    history.addOperation(
        new Request.ReadBounded(ReadRange.ALL.withUntil(0), 5), new Outcome.Trimmed(2));
    assertThat(history.checkWithFinalValues(1, 2)).contains(Promise.REMOVAL);
  }

  @Test
  void detectsReadThatOmitsEntries() {
    history.addAppend(1, 1).addRead(new Slice(true, 1, 1, List.of()));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.READ_RANGE);
  }

  @Test
  void detectsLossDisguisedAsATrim() {
    history.addAppend(1, 1).addAppend(2, 2);
    assertThat(history.checkWithFinalRead(createSlice(2, 2))).containsExactly(Promise.REMOVAL);
  }

  @Test
  void detectsLostDelete() {
    history.addAppend(1, 1).addOperation(new Request.Delete(), new Acknowledged(2, 1));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.REMOVAL);
  }

  @Test
  void detectsLostTrim() {
    history.addAppend(1, 1).addOperation(new Request.Trim(2), new Acknowledged(2, 1));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.REMOVAL);
  }

  @Test
  void detectsDeleteUnderFalseCondition() {
    history.addAppend(1, 1).addOperation(new Request.Delete(0), new Acknowledged(2, 1));
    assertThat(history.checkWithFinalRead(createSlice(2))).containsExactly(Promise.CONDITION);
  }

  @Test
  void detectsTrimThatConflictsUnderTrueCondition() {
    history.addAppend(1, 1).addOperation(new Request.Trim(2, 1), new Conflict(1));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.CONDITION);
  }

  @Test
  void acceptsPropertyOfTheLastAppendThatSetIt() {
    history.addAppend(4, 1).addAppend(8, 2).addAppend(9, 3);
    history.addOperation(new Request.ReadProperty(), new Outcome.Property(true, 1, 3, 8));
    assertThat(history.checkWithFinalValues(4, 8, 9)).isEmpty();
  }

  @Test
  void detectsStaleProperty() {
    history.addAppend(4, 1).addAppend(8, 2).addAppend(9, 3);
    history.addOperation(new Request.ReadProperty(), new Outcome.Property(true, 1, 3, 4));
    assertThat(history.checkWithFinalValues(4, 8, 9)).containsExactly(Promise.PROPERTIES);
  }

  @Test
  void detectsPropertyThatSurvivesADelete() {
    history.addAppend(4, 1).addOperation(new Request.Delete(), new Acknowledged(2, 1));
    history.addOperation(new Request.ReadProperty(), new Outcome.Property(false, 2, 1, 4));
    assertThat(history.checkWithFinalRead(createSlice(2))).containsExactly(Promise.PROPERTIES);
  }

  @Test
  void detectsSubscriptionGap() {
    history.addAppend(1, 1).addAppend(2, 2).addAppend(3, 3).addSubscription(OPEN, 1, 3);
    assertThat(history.checkWithFinalValues(1, 2, 3)).containsExactly(Promise.SUBSCRIPTION_ORDER);
  }

  @Test
  void detectsSubscriptionThatContinuesAfterADelete() {
    history.addAppend(1, 1).addOperation(new Request.Delete(), new Acknowledged(2, 1));
    history.addAppend(2, 2).addSubscription(new SubscriptionTrace.Deleted(2, 1_000), 1);
    assertThat(history.checkWithFinalRead(createSlice(2, 2)))
        .doesNotContain(Promise.SUBSCRIPTION_ORDER, Promise.SUBSCRIPTION_PROGRESS);

    history.addSubscription(OPEN, 1, 2);
    assertThat(history.checkWithFinalRead(createSlice(2, 2)))
        .containsExactly(Promise.SUBSCRIPTION_ORDER);
  }

  @Test
  void detectsDeletedEndingWithoutADelete() {
    history.addAppend(1, 1).addSubscription(new SubscriptionTrace.Deleted(2, 1_000), 1);
    assertThat(history.checkWithFinalValues(1)).contains(Promise.SUBSCRIPTION_PROGRESS);
  }

  @Test
  void detectsStalledSubscription() {
    history.addAppend(1, 1).addAppend(2, 2).addSubscription(OPEN, 1);
    assertThat(history.checkWithFinalValues(1, 2)).containsExactly(Promise.SUBSCRIPTION_PROGRESS);
  }

  @Test
  void detectsListingThatOmitsALog() {
    assertThat(history.addAppend(1, 1).addListing().checkWithFinalValues(1))
        .containsExactly(Promise.LISTING);
  }

  @Test
  void detectsListingOfADeletedLog() {
    history.addAppend(1, 1).addOperation(new Request.Delete(), new Acknowledged(2, 1));
    assertThat(history.addListing(LOG).checkWithFinalRead(createSlice(2)))
        .containsExactly(Promise.LISTING);
  }

  @Test
  void detectsOversizedBatchThatIsNotRejected() {
    history.addOperation(new Append(1, (1 << 20) + 1, UNCONDITIONAL, false), UNKNOWN);
    assertThat(history.checkWithFinalValues()).containsExactly(Promise.BATCH_LIMIT);
  }

  @Test
  void detectsReadWithUnknownOutcome() {
    assertThat(history.addRead(UNKNOWN).checkWithFinalValues())
        .containsExactly(Promise.DOCUMENTED_OUTCOME);
  }

  @Test
  void detectsAcknowledgmentWithoutMembers() {
    history.addAppend(1, 1).addFault(Set.of(LOG), Set.of(), true);
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.NO_ANSWER_WITHOUT_MEMBERS);
  }

  @Test
  void detectsOutageDespiteARunningMember() {
    history.addAppend(1, REJECTED).addFault(Set.of(), Set.of(LOG), true);
    assertThat(history.checkWithFinalValues()).containsExactly(Promise.AVAILABILITY);
  }

  @Test
  void detectsAcknowledgmentBelowMinReplicas() {
    history.setMinReplicas(3).addAppend(1, new Acknowledged(1, 1, 2));
    assertThat(history.checkWithFinalValues(1)).containsExactly(Promise.COPY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false", "3, true"})
  void requiresTwoCopiesWhileTwoServersRun(int copyCount, boolean violates) {
    // The first operation starts together with the fault, and so is not within it.
    history.addRead(REJECTED);
    history.addAppend(1, new Acknowledged(1, 1, copyCount)).addFault(Set.of(), Set.of(LOG), true);
    assertThat(history.checkWithFinalValues(1))
        .isEqualTo(violates ? List.of(Promise.COPY_COUNT) : List.of());
  }

  @Test
  void detectsClusterThatStaysDegraded() {
    assertThat(history.addFault(Set.of(), Set.of(), false).checkWithFinalValues())
        .containsExactly(Promise.RECOVERY);
  }

  @Test
  void detectsLogThatStaysUnreadable() {
    assertThat(history.addAppend(1, 1).checkWithFinalRead(REJECTED))
        .containsExactly(Promise.RECOVERY);
  }
}
