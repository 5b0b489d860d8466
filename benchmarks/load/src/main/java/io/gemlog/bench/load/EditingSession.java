package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.check.CheckedLog.PendingAppend;
import io.gemlog.bench.check.Payloads;
import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.driver.FullDriver;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.workload.EntrySizes;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.WriteCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One user of a document, who reads its tail, subscribes and then saves edits. Thread-safe: the
 * scheduler supplies the edits, and the answers arrive on the driver's threads.
 */
final class EditingSession {
  /** The size of a read. An application has a snapshot of what precedes the page that it opens. */
  private static final int PAGE_ENTRIES = 1000;

  /** Marks the append id of an offline edit, so that subscribers can time it separately. */
  private static final long OFFLINE_BIT = 1L << 62;

  enum Role {
    VIEWER,
    STALLED_VIEWER,
    /** Pipelines an unconditional append for each edit. */
    EDITOR,
    /** Does the same with edits that are all due when the session starts. */
    OFFLINE_EDITOR,
    /** Composes its unsaved edits into one conditional append, and rebases after a conflict. */
    CONDITIONAL_EDITOR
  }

  private record Edit(long dueNanos, int sizeBytes) {}

  private final FullDriver driver;
  private final Metrics metrics;
  private final Payloads payloads;
  private final CheckedLog document;
  private final int clientIndex;
  private final Role role;
  private final List<Edit> unsentEdits = new ArrayList<>();
  private @Nullable LiveSubscriber subscriber;
  private long lastSeenNumber;
  private int outstandingCount;
  private boolean left;
  private boolean aborted;

  EditingSession(LoadContext context, CheckedLog document, int clientIndex, Role role) {
    driver = context.getFullDriver();
    metrics = context.metrics();
    payloads = context.checker().getPayloads();
    this.document = document;
    this.clientIndex = clientIndex;
    this.role = role;
  }

  int getClientIndex() {
    return clientIndex;
  }

  synchronized int countOutstanding() {
    return outstandingCount;
  }

  synchronized Stream<LiveSubscriber> streamSubscriber() {
    return Stream.ofNullable(subscriber);
  }

  synchronized boolean hasLeft() {
    return left;
  }

  synchronized boolean isFinished() {
    return left && outstandingCount == 0 && (subscriber == null || !subscriber.isLagging());
  }

  synchronized void openDocument(long dueNanos) {
    readPage(
        0,
        () -> {
          metrics.recordLatency(Latency.OPEN, dueNanos);
          if (!left) {
            subscribeToDocument();
          }
        });
  }

  synchronized void addEdit(long dueNanos, int sizeBytes) {
    unsentEdits.add(new Edit(dueNanos, sizeBytes));
    sendEdits();
  }

  /** Ends the session once its edits are saved and the entries known by now are delivered. */
  synchronized void leaveDocument() {
    if (!left && subscriber != null) {
      subscriber.cancelWhenCaughtUp();
    }
    left = true;
  }

  /** Ends the session at once, as for a restart. Requests that then fail are not errors. */
  synchronized void abortRequests() {
    left = true;
    aborted = true;
    streamSubscriber().forEach(LiveSubscriber::cancel);
  }

  private void subscribeToDocument() {
    subscriber =
        new LiveSubscriber(
            metrics,
            document,
            lastSeenNumber + 1,
            role == Role.STALLED_VIEWER,
            payload ->
                (Payloads.getAppendId(payload) & OFFLINE_BIT) == 0
                    ? Latency.EDIT_DELIVERY
                    : Latency.FLUSH_DELIVERY);
    driver.subscribe(clientIndex, document.getName(), lastSeenNumber + 1).subscribe(subscriber);
  }

  private void readPage(long fromEntryNumber, Runnable onCompletion) {
    long knownLast = document.getKnownLast();
    outstandingCount++;
    driver
        .read(clientIndex, document.getName(), fromEntryNumber, PAGE_ENTRIES)
        .whenComplete(
            (page, failure) ->
                completeRequest(
                    () -> {
                      if (failure == null) {
                        document.checkRead(knownLast, fromEntryNumber, PAGE_ENTRIES, page);
                        applyPage(page);
                      } else if (!aborted) {
                        metrics.recordError(Counter.OTHER_ERRORS, failure.toString());
                        abortRequests();
                      }
                      onCompletion.run();
                    }));
  }

  private void applyPage(LogSlice page) {
    if (!page.entries().isEmpty()) {
      lastSeenNumber = page.entries().getLast().number();
    }
  }

  private synchronized void completeRequest(Runnable answerHandler) {
    answerHandler.run();
    outstandingCount--;
    sendEdits();
  }

  private void sendEdits() {
    boolean pipelining = role != Role.CONDITIONAL_EDITOR && subscriber != null;
    if (unsentEdits.isEmpty() || (outstandingCount > 0 && !pipelining)) {
      return;
    }
    List<Edit> edits = List.copyOf(unsentEdits);
    unsentEdits.clear();
    if (aborted) {
      recordWaits(edits);
    } else if (role == Role.CONDITIONAL_EDITOR) {
      appendEntry(edits, getLastSeenNumber());
    } else {
      edits.forEach(edit -> appendEntry(List.of(edit), WriteCondition.ANY_ENTRY_NUMBER));
    }
  }

  private long getLastSeenNumber() {
    return Math.max(lastSeenNumber, subscriber == null ? 0 : subscriber.getNextNumber() - 1);
  }

  private void appendEntry(List<Edit> edits, long expectedLast) {
    long appendId =
        ThreadLocalRandom.current().nextLong(OFFLINE_BIT)
            | (role == Role.OFFLINE_EDITOR ? OFFLINE_BIT : 0);
    long sizeBytes = edits.stream().mapToLong(Edit::sizeBytes).sum();
    byte[] payload =
        payloads.createPayload(
            document.getName(),
            (int) Math.min(sizeBytes, EntrySizes.MAX_BYTES),
            appendId,
            edits.getFirst().dueNanos);
    PendingAppend pending = document.beginAppendIf(appendId, expectedLast);
    Consumer<AppendOutcome> callback =
        outcome -> {
          document.checkAppend(pending, outcome);
          completeRequest(() -> applyOutcome(edits, expectedLast, outcome));
        };
    outstandingCount++;
    if (role == Role.CONDITIONAL_EDITOR) {
      driver.appendIf(clientIndex, document.getName(), expectedLast, payload, callback);
    } else {
      driver.append(clientIndex, document.getName(), payload, callback);
    }
  }

  private void applyOutcome(List<Edit> edits, long expectedLast, AppendOutcome outcome) {
    if (!aborted) {
      metrics.countSessionAppend(outcome);
    }
    // If the store has lost an entry that this session has seen, every repetition would conflict.
    if (aborted
        || outcome.status() != AppendOutcome.Status.CONFLICT
        || outcome.lastEntryNumber() < expectedLast) {
      lastSeenNumber = Math.max(lastSeenNumber, outcome.lastEntryNumber());
      recordWaits(edits);
      return;
    }
    unsentEdits.addAll(0, edits);
    long seenNumber = getLastSeenNumber();
    if (seenNumber < outcome.lastEntryNumber()) {
      readPage(seenNumber + 1, () -> {});
    }
  }

  /** A failed or abandoned edit counts too, since omitting it would hide the longest waits. */
  private void recordWaits(List<Edit> edits) {
    Latency latency = role == Role.OFFLINE_EDITOR ? Latency.FLUSH : Latency.EDIT;
    edits.forEach(edit -> metrics.recordLatency(latency, edit.dueNanos));
  }
}
