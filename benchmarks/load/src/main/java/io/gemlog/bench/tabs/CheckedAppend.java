package io.gemlog.bench.tabs;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.driver.AppendOutcome;
import java.util.function.Consumer;

/** A tab's append of one entry, whose outcome is checked against the log. */
final class CheckedAppend {
  /** HTTP does not report the copies behind an acknowledgment. */
  private static final int UNKNOWN_COPY_COUNT = Integer.MAX_VALUE;

  final byte[] data;
  private final CheckedLog log;
  private final CheckedLog.PendingAppend pending;
  private final Consumer<AppendOutcome> outcomeHandler;

  CheckedAppend(
      TabContext context,
      CheckedLog log,
      int sizeBytes,
      long dueNanos,
      Consumer<AppendOutcome> outcomeHandler) {
    this.log = log;
    this.outcomeHandler = outcomeHandler;
    long appendId = context.lastAppendId.incrementAndGet();
    data =
        context.checker.getPayloads().createPayload(log.getName(), sizeBytes, appendId, dueNanos);
    pending = log.beginAppend(appendId, /* conditional= */ false, /* contended= */ false);
  }

  /** {@code entryNumber} is 0 if the response to a repeated request does not tell it. */
  void handleSave(long entryNumber) {
    AppendOutcome outcome = AppendOutcome.ofAcknowledgment(entryNumber, UNKNOWN_COPY_COUNT);
    if (entryNumber == 0) {
      log.checkUnnumberedAcknowledgment(pending);
    } else {
      log.checkAppend(pending, outcome);
    }
    outcomeHandler.accept(outcome);
  }

  void handleFailure(String message, boolean mayTakeEffect) {
    AppendOutcome outcome =
        mayTakeEffect ? AppendOutcome.ofUnknown(message) : AppendOutcome.ofRejection(message);
    log.checkAppend(pending, outcome);
    outcomeHandler.accept(outcome);
  }
}
