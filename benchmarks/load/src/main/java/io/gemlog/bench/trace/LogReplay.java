package io.gemlog.bench.trace;

import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.driver.FullDriver;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Findings;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.Metrics;
import io.gemlog.protocol.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;

/** The replay of one trace into one log. The writer thread alone calls {@link #appendNext}. */
final class LogReplay {
  private static final int MAX_PIPELINE_DEPTH = 256;
  private static final int READ_PAGE_ENTRIES = 10_000;

  private final FullDriver driver;
  private final Metrics metrics;
  private final Findings violations;
  private final EditingTrace trace;
  private final String log;
  private final int writerIndex;
  private final long[] dueNanos;
  private final List<Editor> subscribers = new ArrayList<>();
  private final AtomicInteger completedCount = new AtomicInteger();
  private volatile int sentCount;
  private volatile boolean failed;

  LogReplay(
      FullDriver driver,
      Metrics metrics,
      Findings violations,
      EditingTrace trace,
      String log,
      int writerIndex) {
    this.driver = driver;
    this.metrics = metrics;
    this.violations = violations;
    this.trace = trace;
    this.log = log;
    this.writerIndex = writerIndex;
    dueNanos = new long[trace.transactions().size()];
  }

  void addSubscriber(int clientIndex) {
    Editor subscriber = new Editor("subscriber");
    subscribers.add(subscriber);
    driver.subscribe(clientIndex, log, 1).subscribe(subscriber);
  }

  int getTransactionCount() {
    return dueNanos.length;
  }

  int getCompletedCount() {
    return completedCount.get();
  }

  /** Returns whether every transaction is sent, or an append has failed. */
  boolean isSendingFinished() {
    return failed || sentCount == dueNanos.length;
  }

  boolean canAppend() {
    return !isSendingFinished() && sentCount - completedCount.get() < MAX_PIPELINE_DEPTH;
  }

  /** Returns whether no answer and no delivery is outstanding. */
  boolean isFinished() {
    return isSendingFinished()
        && completedCount.get() == sentCount
        && (failed || subscribers.stream().allMatch(Editor::isFinished));
  }

  /** Appends the next transaction conditionally, so that a failed append leaves no gap. */
  void appendNext(long appendDueNanos) {
    int index = sentCount;
    dueNanos[index] = appendDueNanos;
    sentCount = index + 1;
    driver.appendIf(
        writerIndex,
        log,
        index,
        trace.transactions().get(index),
        outcome -> {
          metrics.recordAppend(appendDueNanos, outcome);
          if (outcome.status() != AppendOutcome.Status.ACKNOWLEDGED) {
            failed = true;
          } else if (outcome.lastEntryNumber() != index + 1) {
            addViolation("transaction=" + (index + 1) + " has " + outcome);
          }
          completedCount.incrementAndGet();
        });
  }

  /** Checks the subscribers' documents, and one that a reader builds from the first entry on. */
  CompletableFuture<Void> verify(int readerIndex) {
    subscribers.forEach(Editor::checkEndContent);
    Editor reader = new Editor("reader");
    return readFrom(readerIndex, 1, reader)
        .handle(
            (_, failure) -> {
              if (failure != null) {
                metrics.recordError(Counter.OTHER_ERRORS, failure.toString());
              }
              reader.checkEndContent();
              return null;
            });
  }

  private CompletableFuture<?> readFrom(int readerIndex, long fromEntryNumber, Editor reader) {
    return driver
        .read(readerIndex, log, fromEntryNumber, READ_PAGE_ENTRIES)
        .thenComposeAsync(
            page -> {
              page.entries().forEach(reader::applyEntry);
              return page.isAtEnd() || reader.hasStopped()
                  ? CompletableFuture.completedFuture(null)
                  : readFrom(readerIndex, fromEntryNumber + page.entries().size(), reader);
            });
  }

  private void addViolation(String description) {
    violations.add("log=" + log + ": " + description);
  }

  /** Builds the document from entries, and stops at the first wrong one. */
  private final class Editor implements Flow.Subscriber<Entry> {
    private final String role;
    private final Document document = new Document(trace.startContent());
    private int appliedCount;
    private boolean stopped;

    Editor(String role) {
      this.role = role;
    }

    synchronized boolean hasStopped() {
      return stopped;
    }

    synchronized boolean isFinished() {
      return stopped || appliedCount == dueNanos.length;
    }

    synchronized boolean applyEntry(Entry entry) {
      if (stopped) {
        return false;
      }
      if (entry.number() != appliedCount + 1
          || appliedCount >= sentCount
          || !Arrays.equals(entry.data(), trace.transactions().get(appliedCount))) {
        addViolation(
            "%s got entryNumber=%d, which is not transaction=%d"
                .formatted(role, entry.number(), appliedCount + 1));
        stopped = true;
        return false;
      }
      document.applyTransaction(entry.data());
      appliedCount++;
      return true;
    }

    synchronized void checkEndContent() {
      if (appliedCount != dueNanos.length || !document.getContent().equals(trace.endContent())) {
        addViolation(
            "%s did not reproduce endContent; it applied %d of %d transactions"
                .formatted(role, appliedCount, dueNanos.length));
      }
      stopped = true;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(Entry entry) {
      if (applyEntry(entry)) {
        metrics.recordLatency(Latency.DELIVERY, dueNanos[(int) entry.number() - 1]);
      }
    }

    @Override
    public synchronized void onError(Throwable failure) {
      if (!stopped) {
        stopped = true;
        metrics.recordError(Counter.OTHER_ERRORS, failure.toString());
      }
    }

    @Override
    public void onComplete() {
      onError(new IllegalStateException("log=" + log + ": the subscription completed"));
    }
  }
}
