package io.gemlog.verification.history;

import static io.gemlog.verification.history.Invariant.EXACTLY_ONCE;
import static io.gemlog.verification.history.Invariant.INTEGRITY;
import static io.gemlog.verification.history.Invariant.OUTCOME_HONESTY;
import static io.gemlog.verification.history.Invariant.P1_DURABILITY;
import static io.gemlog.verification.history.Invariant.P2_AGREEMENT;
import static io.gemlog.verification.history.Invariant.P2_DENSITY;
import static io.gemlog.verification.history.Invariant.P3_CONDITION;
import static io.gemlog.verification.history.Invariant.P4_LINEARIZABILITY;
import static io.gemlog.verification.history.Invariant.PIPELINE_ORDER;

import io.gemlog.protocol.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which append holds which entry numbers of one log. Every acknowledgment, read and delivery adds
 * to this one assignment, and must agree with what it already says.
 */
final class EntryHistory {
  private final String name;
  private final List<Append> appends = new ArrayList<>();
  private final Map<Long, Append> appendsByEntryNumber = new HashMap<>();
  private final Map<Long, Long> timestampsByEntryNumber = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, Append>> appliedByClient = new HashMap<>();

  /** The assignment since the latest salvage. */
  private final Map<Long, Append> survivorsByEntryNumber = new HashMap<>();

  private long submittedEntryCount;
  private long lastEntryNumber;

  EntryHistory(String name) {
    this.name = name;
  }

  /** Returns the highest entry number that any client has seen committed. */
  long getLastEntryNumber() {
    return lastEntryNumber;
  }

  long getSubmittedEntryCount() {
    return submittedEntryCount;
  }

  Append addAppend(
      int clientId,
      int entryCount,
      int fillerBytes,
      long expectedLastEntryNumber,
      @Nullable Append predecessor) {
    Append append =
        new Append(
            name,
            appends.size(),
            clientId,
            entryCount,
            fillerBytes,
            expectedLastEntryNumber,
            predecessor,
            lastEntryNumber);
    appends.add(append);
    submittedEntryCount += entryCount;
    return append;
  }

  Append getAppend(int id) {
    INTEGRITY.check(id >= 0 && id < appends.size(), "log=%s shows unknown append id=%d", name, id);
    return appends.get(id);
  }

  void observeLastEntryNumber(long number) {
    P2_DENSITY.check(
        number <= submittedEntryCount,
        "log=%s has lastEntryNumber=%d, but submittedEntryCount=%d",
        name,
        number,
        submittedEntryCount);
    lastEntryNumber = Math.max(lastEntryNumber, number);
  }

  void observeEntry(Entry entry) {
    long number = entry.number();
    observeAppend(identifyAppend(entry), number - getBatchIndex(entry));
    long timestampMillis =
        timestampsByEntryNumber.computeIfAbsent(number, _ -> entry.timestampMillis());
    P2_AGREEMENT.check(
        timestampMillis == entry.timestampMillis(),
        "log=%s entry=%d has two timestamps",
        name,
        number);
  }

  void markSalvaged() {
    appendsByEntryNumber.forEach(survivorsByEntryNumber::putIfAbsent);
  }

  void observeSurvivingEntry(Entry entry) {
    Append append = identifyAppend(entry);
    Append expected = survivorsByEntryNumber.computeIfAbsent(entry.number(), _ -> append);
    P2_AGREEMENT.check(
        append.equals(expected),
        "the salvaged log=%s entry=%d was %s, and is now %s",
        name,
        entry.number(),
        expected,
        append);
  }

  Append identifyAppend(Entry entry) {
    long number = entry.number();
    INTEGRITY.check(
        entry.data().length >= Append.HEADER_BYTES, "log=%s entry=%d is too short", name, number);
    Append append = getAppend(ByteBuffer.wrap(entry.data()).getInt());
    int index = getBatchIndex(entry);
    INTEGRITY.check(
        index < append.entryCount && Arrays.equals(entry.data(), append.createPayload(index)),
        "log=%s entry=%d has data that nobody appended",
        name,
        number);
    return append;
  }

  private static int getBatchIndex(Entry entry) {
    return ByteBuffer.wrap(entry.data()).getInt(Integer.BYTES);
  }

  /** Records that {@code append} took effect at {@code firstEntryNumber}. */
  void observeAppend(Append append, long firstEntryNumber) {
    if (append.firstEntryNumber != 0) {
      EXACTLY_ONCE.check(
          append.firstEntryNumber == firstEntryNumber,
          "log=%s has %s also at entry=%d",
          name,
          append,
          firstEntryNumber);
      return;
    }
    append.firstEntryNumber = firstEntryNumber;
    for (long number = firstEntryNumber; number < firstEntryNumber + append.entryCount; number++) {
      Append existing = appendsByEntryNumber.put(number, append);
      if (existing != null) {
        throw (existing.acknowledged ? P1_DURABILITY : P2_AGREEMENT)
            .createViolation(
                "log=%s entry=%d was %s, and is now %s", name, number, existing, append);
      }
    }
    checkOutcome(append);
    P4_LINEARIZABILITY.check(
        firstEntryNumber > append.lastEntryNumberAtCall,
        "log=%s has %s, which was called after entry=%d was visible",
        name,
        append,
        append.lastEntryNumberAtCall);
    P3_CONDITION.check(
        !append.isConditional() || append.expectedLastEntryNumber == firstEntryNumber - 1,
        "log=%s has %s despite its condition",
        name,
        append);
    checkCallOrder(append);
    observeLastEntryNumber(firstEntryNumber + append.entryCount - 1);
    if (append.predecessor != null) {
      observeAppend(append.predecessor, append.predecessor.expectedLastEntryNumber + 1);
    }
  }

  void checkOutcome(Append append) {
    OUTCOME_HONESTY.check(
        append.firstEntryNumber == 0 || append.definiteFailure == null,
        "log=%s has %s, which the client reported as %s",
        name,
        append,
        append.definiteFailure);
  }

  private void checkCallOrder(Append append) {
    NavigableMap<Long, Append> applied =
        appliedByClient.computeIfAbsent(append.clientId, _ -> new TreeMap<>());
    applied.put(append.rank, append);
    Map.Entry<Long, Append> earlier = applied.lowerEntry(append.rank);
    Map.Entry<Long, Append> later = applied.higherEntry(append.rank);
    PIPELINE_ORDER.check(
        (earlier == null || earlier.getValue().firstEntryNumber < append.firstEntryNumber)
            && (later == null || later.getValue().firstEntryNumber > append.firstEntryNumber),
        "log=%s has %s out of the order of calls: earlier=%s, later=%s",
        name,
        append,
        earlier,
        later);
  }
}
