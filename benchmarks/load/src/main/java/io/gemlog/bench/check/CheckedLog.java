package io.gemlog.bench.check;

import static io.gemlog.bench.workload.Hashes.hashPair;

import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.WriteCondition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the generator knows of one log, in constant space, and the checks against it. Thread-safe.
 *
 * <p>Acknowledgments are summed into a digest of (entry number, append id). The final read-back
 * subtracts the entries that it finds, and must reach zero. A lost, duplicated, renumbered or
 * rejected-yet-stored append leaves a remainder.
 */
public final class CheckedLog {
  /** Beyond this many appends with an unknown outcome, the log's digest is not checked. */
  private static final int MAX_UNKNOWN_OUTCOMES = 1 << 16;

  /**
   * An append in flight.
   *
   * @param expectedLast its condition, or {@link WriteCondition#ANY_ENTRY_NUMBER}
   * @param knownLast the highest entry number that was known when it began
   */
  public record PendingAppend(long appendId, long expectedLast, long knownLast) {}

  private final Checker checker;
  private final long logId;
  private final String name;
  private volatile long knownLast;
  private volatile int pendingCount;

  /** The hash of an entry number and an append id whose agreement has been checked. */
  private volatile long checkedPairHash;

  /** The last entry number if every pending append succeeds. */
  private long predictedLast;

  /** The highest entry number that the appends so far can have produced. */
  private volatile long possibleLast;

  /** Entries below this number predate the run or are being trimmed: no digest covers them. */
  private volatile long digestStart;

  /** With trimming, the older digest covers the entries below this number. */
  private long newerDigestStart;

  private long olderDigest;
  private long newerDigest;
  private @Nullable Set<Long> unknownAppendIds;

  /**
   * The appends that were acknowledged without a number, and that the read-back has yet to find.
   */
  private @Nullable Set<Long> unnumberedAppendIds;

  public CheckedLog(Checker checker, long logId, String name, long initialLast) {
    this.checker = checker;
    this.logId = logId;
    this.name = name;
    knownLast = initialLast;
    possibleLast = initialLast;
    digestStart = initialLast + 1;
    newerDigestStart = initialLast + 1;
  }

  public String getName() {
    return name;
  }

  /** Returns the highest entry number in any answer so far. Later reads must include it. */
  public long getKnownLast() {
    return knownLast;
  }

  /** Returns the highest entry number that the appends so far can have produced. */
  public long getPossibleLast() {
    return possibleLast;
  }

  public boolean hasPendingAppends() {
    return pendingCount > 0;
  }

  /** Returns the first entry number that the read-back must read. */
  public long getDigestStart() {
    return digestStart;
  }

  /**
   * Registers an append.
   *
   * @param contended whether its condition ignores the appends in flight
   */
  public synchronized PendingAppend beginAppend(
      long appendId, boolean conditional, boolean contended) {
    if (pendingCount == 0 || contended) {
      predictedLast = knownLast;
    }
    return beginAppendIf(appendId, conditional ? predictedLast : WriteCondition.ANY_ENTRY_NUMBER);
  }

  /** Registers an append whose condition the caller has chosen. */
  public synchronized PendingAppend beginAppendIf(long appendId, long expectedLast) {
    predictedLast++;
    possibleLast++;
    pendingCount++;
    return new PendingAppend(appendId, expectedLast, knownLast);
  }

  public synchronized void checkAppend(PendingAppend append, AppendOutcome outcome) {
    pendingCount--;
    long number = outcome.lastEntryNumber();
    switch (outcome.status()) {
      case ACKNOWLEDGED -> checkAcknowledgment(append, number);
      case CONFLICT -> checkConflict(append, number);
      case REJECTED -> forgetAppend();
      case UNKNOWN -> rememberUnknownOutcome(append.appendId());
    }
  }

  /** Registers the acknowledgment of a repeated request, which has no entry number. */
  public synchronized void checkUnnumberedAcknowledgment(PendingAppend append) {
    pendingCount--;
    checkLastEntryNumber("acknowledgment", append.knownLast() + 1, 1);
    if (unnumberedAppendIds == null) {
      unnumberedAppendIds = new HashSet<>();
    }
    unnumberedAppendIds.add(append.appendId());
  }

  private void checkAcknowledgment(PendingAppend append, long number) {
    long expectedLast = append.expectedLast();
    if (expectedLast != WriteCondition.ANY_ENTRY_NUMBER && number != expectedLast + 1) {
      checker.reportViolation(
          name, "append with expectedLastEntryNumber=%d got entryNumber=%d", expectedLast, number);
    }
    checkLastEntryNumber("acknowledgment", number, append.knownLast() + 1);
    checkAgreement(number, append.appendId());
    if (number >= newerDigestStart) {
      newerDigest += hashPair(number, append.appendId());
    } else if (number >= digestStart) {
      olderDigest += hashPair(number, append.appendId());
    }
  }

  private void checkConflict(PendingAppend append, long number) {

    if (append.expectedLast() == WriteCondition.ANY_ENTRY_NUMBER
        || append.expectedLast() == number) {
      checker.reportViolation(
          name, "conflict although the condition held at lastEntryNumber=%d", number);
    }
    forgetAppend();
    checkLastEntryNumber("conflict", number, append.knownLast());
  }

  private synchronized void forgetAppend() {
    predictedLast--;
    possibleLast--;
  }

  private void rememberUnknownOutcome(long appendId) {
    if (unknownAppendIds == null) {
      unknownAppendIds = new HashSet<>();
    }
    if (unknownAppendIds.size() <= MAX_UNKNOWN_OUTCOMES) {
      unknownAppendIds.add(appendId);
    }
  }

  private void checkLastEntryNumber(String answer, long number, long minNumber) {
    if (number < minNumber || number > possibleLast) {
      checker.reportViolation(
          name,
          "%s has lastEntryNumber=%d, outside the possible range from %d to %d",
          answer,
          number,
          minNumber,
          possibleLast);
    } else if (number > knownLast) {
      synchronized (this) {
        knownLast = Math.max(knownLast, number);
      }
    }
  }

  /**
   * Returns the entry number before which to trim so that at least {@code retainedEntries} remain,
   * or 0 if no trim is due. Those entries leave the digest.
   */
  public synchronized long beginTrim(int retainedEntries) {
    if (knownLast - newerDigestStart + 1 < retainedEntries) {
      return 0;
    }
    digestStart = newerDigestStart;
    newerDigestStart = knownLast + 1;
    olderDigest = newerDigest;
    newerDigest = 0;
    return digestStart;
  }

  /**
   * Checks the answer to a read.
   *
   * @param knownLastAtStart {@link #getKnownLast} before the read began
   * @param fromNumber the first entry requested, or 0 for the last {@code maxEntries}
   */
  public void checkRead(long knownLastAtStart, long fromNumber, int maxEntries, LogSlice read) {
    long last = read.state().lastEntryNumber();
    long firstRetained = read.state().firstEntryNumber();
    checkLastEntryNumber("read", last, knownLastAtStart);
    if (firstRetained > digestStart) {
      checker.reportViolation(name, "entries before firstEntryNumber=%d vanished", firstRetained);
    }
    long first = Math.max(firstRetained, fromNumber == 0 ? last - maxEntries + 1 : fromNumber);
    long availableCount = Math.clamp(last - first + 1, 0, maxEntries);
    int count = read.entries().size();
    // A size limit may shorten an answer, but never to nothing.
    if (count > availableCount || (count == 0 && availableCount > 0)) {
      checker.reportViolation(
          name, "read from entryNumber=%d has %d of %d entries", first, count, availableCount);
    }
    for (int index = 0; index < count; index++) {
      checkNextEntry("read", first + index, read.entries().get(index));
    }
  }

  /** Checks a delivery, and returns whether the entry is intact and was appended by this run. */
  public boolean checkDelivery(long expectedNumber, Entry entry) {
    return checkNextEntry("subscriber", expectedNumber, entry);
  }

  private boolean checkNextEntry(String observer, long expectedNumber, Entry entry) {
    if (entry.number() != expectedNumber) {
      checker.reportViolation(
          name, "%s got entryNumber=%d instead of %d", observer, entry.number(), expectedNumber);
    }
    boolean fromThisRun = checker.checkContent(name, entry);
    if (fromThisRun) {
      checkAgreement(entry.number(), Payloads.getAppendId(entry.data()));
    }
    return fromThisRun;
  }

  /**
   * Most answers repeat the latest entry, and the checker's table would be a cache miss for each.
   */
  private void checkAgreement(long entryNumber, long appendId) {
    long pairHash = hashPair(entryNumber, appendId);
    if (pairHash != checkedPairHash) {
      checker.checkAgreement(logId, name, entryNumber, appendId);
      checkedPairHash = pairHash;
    }
  }

  /** Subtracts a page of the read-back, which {@link #checkRead} has checked, from the digest. */
  public synchronized void subtractFromDigest(List<Entry> entries) {
    for (Entry entry : entries) {
      long appendId = Payloads.getAppendId(entry.data());
      if (unnumberedAppendIds != null && unnumberedAppendIds.remove(appendId)) {
        continue;
      }
      if (unknownAppendIds == null
          || unknownAppendIds.size() > MAX_UNKNOWN_OUTCOMES
          || !unknownAppendIds.remove(appendId)) {
        newerDigest -= hashPair(entry.number(), appendId);
      }
    }
  }

  /** Ends the read-back, and returns false if too many unknown outcomes prevent the check. */
  public synchronized boolean checkDigest() {
    if (unknownAppendIds != null && unknownAppendIds.size() > MAX_UNKNOWN_OUTCOMES) {
      return false;
    }
    if (olderDigest + newerDigest != 0
        || (unnumberedAppendIds != null && !unnumberedAppendIds.isEmpty())) {
      checker.reportViolation(
          name,
          "the entries from %d to %d differ from the acknowledged appends",
          digestStart,
          knownLast);
    }
    return true;
  }
}
