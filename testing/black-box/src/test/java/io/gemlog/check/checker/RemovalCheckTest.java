package io.gemlog.check.checker;

import static io.gemlog.check.checker.HistoryBuilder.createSlice;
import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Outcome.Acknowledged;
import io.gemlog.check.history.Outcome.Slice;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.Request.Delete;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a delete with an unknown outcome can and cannot explain. */
final class RemovalCheckTest {
  private static final Outcome UNKNOWN = new Outcome.Unknown("timeout");

  private final HistoryBuilder history = new HistoryBuilder().addAppend(1, 1);

  @Test
  void acceptsDeleteThatAppliesLate() {
    history.addOperation(new Delete(), UNKNOWN).addRead(createSlice(1, 1));
    history.switchClient().addAppend(2, 2).addRead(createSlice(1, 1, 2)).addAppend(3, 3);
    assertThat(history.checkWithFinalRead(createSlice(3, 3))).isEmpty();
  }

  @Test
  void acceptsDeleteJustBeforeTheNextWriteOfItsClient() {
    history.addOperation(new Delete(1), UNKNOWN).addAppend(2, 2);
    assertThat(history.checkWithFinalRead(createSlice(2, 2))).isEmpty();
  }

  @Test
  void acceptsDeleteAfterARejectedWriteOfItsClient() {
    history.addOperation(new Delete(), UNKNOWN).addAppend(9, new Outcome.Rejected("timeout"));
    assertThat(history.switchClient().addAppend(2, 2).checkWithFinalRead(createSlice(3))).isEmpty();
  }

  @Test
  void acceptsDeletesThatApplyInReverseOrder() {
    history.addOperation(new Delete(), UNKNOWN).switchClient().addOperation(new Delete(1), UNKNOWN);
    history.addRead(createSlice(2)).addAppend(2, 2);
    assertThat(history.checkWithFinalRead(createSlice(3))).isEmpty();
  }

  @Test
  void detectsRemovalBeforeTheCall() {
    history.addRead(createSlice(2)).addOperation(new Delete(), UNKNOWN);
    assertRemovalViolation(createSlice(2));
  }

  @Test
  void detectsDeleteThatAppliesTwice() {
    history.addOperation(new Delete(), UNKNOWN).addRead(createSlice(2));
    history.switchClient().addAppend(2, 2);
    assertRemovalViolation(createSlice(3));
  }

  @Test
  void detectsDeleteAfterALaterWriteOfItsClient() {
    history.addOperation(new Delete(), UNKNOWN).addAppend(2, 2);
    assertRemovalViolation(createSlice(3));
  }

  @Test
  void detectsDeleteBeforeAnEarlierWriteOfItsClient() {
    history.addAppend(2, UNKNOWN).addOperation(new Delete(), UNKNOWN);
    assertRemovalViolation(createSlice(2, 2));
  }

  @Test
  void detectsDeleteThatKeepsAnAcknowledgedEntry() {
    history.addAppend(2, 2).switchClient().addOperation(new Delete(), UNKNOWN);
    assertRemovalViolation(createSlice(2, 2));
  }

  @Test
  void detectsDeleteUnderFalseCondition() {
    history.addOperation(new Delete(1), UNKNOWN).switchClient().addAppend(2, 2);
    assertRemovalViolation(createSlice(3));
  }

  @Test
  void detectsDeleteInsideABatch() {
    history.addOperation(new Delete(), UNKNOWN).switchClient();
    history.addOperation(new Request.Append(2, 2, UNCONDITIONAL, false), new Acknowledged(2, 3));
    assertRemovalViolation(createSlice(3, 3));
  }

  @Test
  void detectsLossOfEntriesThatWereReadWithLaterOnes() {
    history.addOperation(new Delete(), UNKNOWN).switchClient().addAppend(2, 2);
    history.addRead(createSlice(1, 1, 2));
    assertRemovalViolation(createSlice(2, 2));
  }

  @Test
  void detectsLogThatReturnsWithoutAnAppend() {
    history.addOperation(new Delete(), UNKNOWN).addRead(createSlice(2));
    assertRemovalViolation(new Slice(true, 2, 1, List.of()));
  }

  private void assertRemovalViolation(Slice finalState) {
    assertThat(history.checkWithFinalRead(finalState)).containsExactly(Promise.REMOVAL);
  }
}
