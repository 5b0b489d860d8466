package io.gemlog.bench.driver;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A log store on one thread of its own, into which a test can plant one kind of wrong answer. */
public final class InMemoryDriver implements FullDriver {
  /** A defect strikes at every {@link #DEFECT_PERIOD}th opportunity. */
  public enum Defect {
    LOST_APPEND,
    DUPLICATED_APPEND,
    REJECTED_APPEND_STORED,
    SUBSTITUTED_ENTRY,
    CORRUPTED_ENTRY,
    IGNORED_CONDITION,
    FALSE_CONFLICT,
    STALE_READ,
    EMPTY_READ,
    SKIPPED_DELIVERY,
    REPEATED_DELIVERY,
    SILENT_SUBSCRIPTION
  }

  private static final int DEFECT_PERIOD = 50;

  private volatile CompletableFuture<?> readRelease = CompletableFuture.completedFuture(true);
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Map<String, Log> logs = new HashMap<>();
  private final AtomicInteger restartCount = new AtomicInteger();
  private volatile Defect defect;
  private volatile boolean unreliable;
  private int opportunityCount;
  private int appendCount;

  public void plantDefect(Defect planted) {
    defect = planted;
  }

  /** Makes some appends fail in every way that is not a violation. */
  public void failSomeAppends() {
    unreliable = true;
  }

  /** Delays every answer until {@code release} completes. */
  public void blockUntil(CompletableFuture<?> release) {
    thread.execute(release::join);
  }

  /** Delays the answers to reads until {@code release} completes. */
  public void blockReadsUntil(CompletableFuture<?> release) {
    readRelease = release;
  }

  public int countTrimmedLogs() {
    return CompletableFuture.supplyAsync(
            () -> (int) logs.values().stream().filter(log -> log.first > 1).count(), thread)
        .join();
  }

  private boolean isTriggered(Defect candidate) {
    return defect == candidate && ++opportunityCount % DEFECT_PERIOD == 0;
  }

  private Log getLog(String name) {
    return logs.computeIfAbsent(name, _ -> new Log());
  }

  @Override
  public CompletableFuture<Long> openLog(int clientIndex, String log) {
    return CompletableFuture.supplyAsync(() -> (long) getLog(log).entries.size(), thread);
  }

  @Override
  public void append(int clientIndex, String log, byte[] data, Consumer<AppendOutcome> callback) {
    appendIf(clientIndex, log, -1, data, callback);
  }

  @Override
  public void appendIf(
      int clientIndex, String log, long expected, byte[] data, Consumer<AppendOutcome> callback) {
    thread.execute(() -> callback.accept(applyAppend(getLog(log), expected, data)));
  }

  private AppendOutcome applyAppend(Log log, long expected, byte[] data) {
    int last = log.entries.size();
    if (expected >= 0
        && (expected == last
            ? isTriggered(Defect.FALSE_CONFLICT)
            : !isTriggered(Defect.IGNORED_CONDITION))) {
      return AppendOutcome.ofConflict(last);
    }
    int failureMode = unreliable ? appendCount++ % 20 : -1;
    if (failureMode == 0) {
      return AppendOutcome.ofRejection("rejected");
    }
    if (failureMode == 1) {
      return AppendOutcome.ofUnknown("unknown and not stored");
    }
    if (isTriggered(Defect.LOST_APPEND)) {
      return AppendOutcome.ofAcknowledgment(last + 1, 3);
    }
    byte[] stored = data.clone();
    if (isTriggered(Defect.CORRUPTED_ENTRY)) {
      stored[stored.length - 1] ^= 1;
    } else if (last > 0 && isTriggered(Defect.SUBSTITUTED_ENTRY)) {
      stored = log.entries.getLast().data();
    }
    log.addEntry(stored);
    if (isTriggered(Defect.DUPLICATED_APPEND)) {
      log.addEntry(stored);
    }
    if (failureMode == 2) {
      return AppendOutcome.ofUnknown("unknown and stored");
    }
    return isTriggered(Defect.REJECTED_APPEND_STORED)
        ? AppendOutcome.ofRejection("rejected")
        : AppendOutcome.ofAcknowledgment(last + 1, failureMode == 3 ? 2 : 3);
  }

  @Override
  public CompletableFuture<?> appendBatch(int clientIndex, String log, List<byte[]> entries) {
    return CompletableFuture.runAsync(() -> entries.forEach(getLog(log)::addEntry), thread);
  }

  @Override
  public CompletableFuture<LogSlice> read(int clientIndex, String name, long from, int maxEntries) {
    return readRelease.thenApplyAsync(
        _ -> {
          Log log = getLog(name);
          int last = Math.max(0, log.entries.size() - (isTriggered(Defect.STALE_READ) ? 1 : 0));
          long first = Math.max(log.first, from == 0 ? last - maxEntries + 1 : from);
          List<Entry> entries =
              first > last || isTriggered(Defect.EMPTY_READ)
                  ? List.of()
                  : log.entries.subList(
                      (int) first - 1, (int) Math.min(last, first - 1 + maxEntries));
          return new LogSlice(
              new LogState(last > 0, log.first, last, LogProperties.EMPTY), List.copyOf(entries));
        },
        thread);
  }

  @Override
  public Flow.Publisher<Entry> subscribe(int clientIndex, String name, long fromEntryNumber) {
    return subscriber ->
        thread.execute(
            () -> {
              Cursor cursor = new Cursor(getLog(name), subscriber, (int) fromEntryNumber - 1);
              subscriber.onSubscribe(cursor);
              if (!isTriggered(Defect.SILENT_SUBSCRIPTION)) {
                cursor.log.cursors.add(cursor);
                cursor.deliverEntries();
              }
            });
  }

  @Override
  public CompletableFuture<?> trim(int clientIndex, String log, long beforeEntryNumber) {
    return CompletableFuture.runAsync(() -> getLog(log).first = beforeEntryNumber, thread);
  }

  @Override
  public void restartClient(int clientIndex) {
    restartCount.incrementAndGet();
  }

  public int getRestartCount() {
    return restartCount.get();
  }

  @Override
  public void close() {
    thread.close();
  }

  private static final class Log {
    final List<Entry> entries = new ArrayList<>();
    final List<Cursor> cursors = new ArrayList<>();
    long first = 1;

    void addEntry(byte[] data) {
      entries.add(new Entry(entries.size() + 1, 0, data));
      cursors.forEach(Cursor::deliverEntries);
    }
  }

  private final class Cursor implements Flow.Subscription {
    final Log log;
    final Flow.Subscriber<? super Entry> subscriber;
    int nextIndex;
    long demand;
    volatile boolean cancelled;

    Cursor(Log log, Flow.Subscriber<? super Entry> subscriber, int nextIndex) {
      this.log = log;
      this.subscriber = subscriber;
      this.nextIndex = nextIndex;
    }

    void deliverEntries() {
      for (; !cancelled && demand > 0 && nextIndex < log.entries.size(); nextIndex++, demand--) {
        if (!isTriggered(Defect.SKIPPED_DELIVERY)) {
          subscriber.onNext(log.entries.get(nextIndex));
        }
        if (isTriggered(Defect.REPEATED_DELIVERY)) {
          subscriber.onNext(log.entries.get(nextIndex));
        }
      }
    }

    @Override
    public void request(long count) {
      demand = count;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
