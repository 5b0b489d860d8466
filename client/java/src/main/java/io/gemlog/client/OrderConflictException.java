package io.gemlog.client;

import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.producer.OrderVerdict;
import java.util.List;

/** A call of {@link GemlogClient#appendInOrder} had no effect, for the cause in its verdict. */
public final class OrderConflictException extends ConflictException {
  private static final long serialVersionUID = 1;

  private final transient OrderVerdict verdict;
  private final long branchId;

  OrderConflictException(String message, OrderVerdict verdict, long branchId) {
    super(message, verdict.state().lastEntryNumber());
    this.verdict = verdict;
    this.branchId = branchId;
  }

  public OrderVerdict getVerdict() {
    return verdict;
  }

  /** Returns the state of the verdict, as a read without entries at that instant would. */
  public LogSlice getSlice() {
    return new LogSlice(
        verdict.state(),
        List.of(),
        branchId,
        new EntryRange(getLastEntryNumber() + 1, getLastEntryNumber()));
  }
}
