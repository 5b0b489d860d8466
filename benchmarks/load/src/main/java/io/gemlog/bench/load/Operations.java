package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.check.CheckedLog.PendingAppend;
import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.workload.Workload;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Issues one pacer's operations on its thread, and checks and times them on the driver's. */
final class Operations {
  private final LoadContext context;
  private final Workload workload;
  private final RandomGenerator random;
  final OutstandingCount writes;
  final OutstandingCount reads;

  Operations(LoadContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    workload = context.workload();
    int limit = Math.ceilDiv(workload.generator().maxOutstanding(), workload.generator().threads());
    writes = new OutstandingCount(limit);
    reads = new OutstandingCount(limit);
  }

  long countOutstanding() {
    return writes.getCount() + reads.getCount();
  }

  void append(DrivenLog log, long dueNanos) {
    Workload.Appends shape = workload.appends();
    CheckedLog checked = log.checked;
    // Unless appends contend, a pipeline stays on one client, which keeps it in order.
    if (shape.contended() || !checked.hasPendingAppends()) {
      log.writerIndex = selectClient();
    }
    boolean conditional = random.nextDouble() < shape.conditionalShare();
    // Each log has one pacer, so this id is unique within the log.
    long appendId = writes.recordStart();
    String name = checked.getName();
    byte[] payload =
        context
            .checker()
            .getPayloads()
            .createPayload(name, shape.sizes().sampleBytes(random), appendId, dueNanos);
    PendingAppend pending = checked.beginAppend(appendId, conditional, shape.contended());
    Consumer<AppendOutcome> callback =
        outcome -> {
          context.metrics().recordAppend(dueNanos, outcome);
          checked.checkAppend(pending, outcome);
          writes.recordCompletion();
        };
    if (conditional) {
      context
          .getFullDriver()
          .appendIf(log.writerIndex, name, pending.expectedLast(), payload, callback);
    } else {
      context.driver().append(log.writerIndex, name, payload, callback);
    }
    if (workload.logs().retainedEntries() > 0) {
      trimIfDue(log);
    }
  }

  private void trimIfDue(DrivenLog log) {
    long beforeEntryNumber = log.checked.beginTrim(workload.logs().retainedEntries());
    if (beforeEntryNumber > 1) {
      writes.recordStart();
      context
          .getFullDriver()
          .trim(log.writerIndex, log.checked.getName(), beforeEntryNumber)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  context.metrics().recordError(Counter.OTHER_ERRORS, failure.toString());
                }
                writes.recordCompletion();
              });
    }
  }

  void readTail(DrivenLog log, long dueNanos) {
    read(log.checked, 0, workload.reads().tailEntries(), dueNanos);
  }

  /** Reads from a uniformly random point of the entries that are not trimmed. */
  void readHistory(DrivenLog log, long dueNanos) {
    int entryCount = workload.reads().historyEntries();
    int retainedEntries = workload.logs().retainedEntries();
    long last = log.checked.getKnownLast();
    long lowest = retainedEntries == 0 ? 1 : Math.max(1, last - retainedEntries + 1);
    long highest = Math.max(lowest, last - entryCount + 1);
    read(log.checked, random.nextLong(lowest, highest + 1), entryCount, dueNanos);
  }

  private void read(CheckedLog log, long fromEntryNumber, int maxEntries, long dueNanos) {
    reads.recordStart();
    long knownLast = log.getKnownLast();
    context
        .getFullDriver()
        .read(selectClient(), log.getName(), fromEntryNumber, maxEntries)
        .whenComplete(
            (slice, failure) -> {
              if (failure == null) {
                context.metrics().recordLatency(Latency.READ, dueNanos);
                log.checkRead(knownLast, fromEntryNumber, maxEntries, slice);
              } else {
                context.metrics().recordError(Counter.OTHER_ERRORS, failure.toString());
              }
              reads.recordCompletion();
            });
  }

  private int selectClient() {
    return random.nextInt(context.getClientCount());
  }
}
