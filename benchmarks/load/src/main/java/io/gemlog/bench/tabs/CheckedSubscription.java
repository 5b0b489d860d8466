package io.gemlog.bench.tabs;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.check.Payloads;
import io.gemlog.bench.result.Latency;
import io.gemlog.protocol.Entry;

/**
 * Checks the pages of a subscription to the last entries of a log, and times the entries that were
 * due after it had caught up. The loop owns it, and any thread may ask about its progress.
 */
final class CheckedSubscription {
  private final TabContext context;
  private final CheckedLog log;
  private final Latency latency;
  private final long knownLastAtStart;
  private final int replayedEntryCount;

  /** 0 until the first entry has arrived. */
  private volatile long nextNumber;

  private volatile boolean loaded;
  private long loadedNanos;

  /** {@code replayedEntryCount} is positive. */
  CheckedSubscription(TabContext context, CheckedLog log, int replayedEntryCount, Latency latency) {
    this.context = context;
    this.log = log;
    this.replayedEntryCount = replayedEntryCount;
    this.latency = latency;
    knownLastAtStart = log.getKnownLast();
  }

  String getStartPosition() {
    return "last=" + replayedEntryCount;
  }

  boolean isLoaded() {
    return loaded;
  }

  long getLastReceived() {
    return Math.max(0, nextNumber - 1);
  }

  boolean isLagging() {
    return getLastReceived() < log.getKnownLast();
  }

  String describeLag() {
    return "log=%s: a tab never got the entries from %d to %d"
        .formatted(log.getName(), getLastReceived() + 1, log.getKnownLast());
  }

  void checkPage(LivePage page) {
    for (Entry entry : page.entries()) {
      if (log.checkDelivery(nextNumber == 0 ? getFirstNumber(entry) : nextNumber, entry)
          && loaded) {
        long dueNanos = Payloads.getDueNanos(entry.data());
        if (dueNanos - loadedNanos >= 0) {
          context.metrics.recordLatency(latency, dueNanos);
        }
      }
      nextNumber = entry.number() + 1;
    }
    if (page.upToDate() && !loaded) {
      loadedNanos = System.nanoTime();
      loaded = true;
      if (getLastReceived() < knownLastAtStart) {
        context.checker.getViolations().add(describeLag() + ", although it was up to date");
      }
    }
  }

  /** Returns the number of {@code firstEntry} if the subscription may start there. */
  private long getFirstNumber(Entry firstEntry) {
    long maxNumber = loaded ? 1 : Math.max(1, log.getPossibleLast() - replayedEntryCount + 1);
    return Math.min(firstEntry.number(), maxNumber);
  }
}
