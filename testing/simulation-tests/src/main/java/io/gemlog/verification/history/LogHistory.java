package io.gemlog.verification.history;

import static io.gemlog.verification.history.Invariant.INTEGRITY;
import static io.gemlog.verification.history.Invariant.OUTCOME_HONESTY;
import static io.gemlog.verification.history.Invariant.P1_DURABILITY;
import static io.gemlog.verification.history.Invariant.P2_DENSITY;
import static io.gemlog.verification.history.Invariant.P3_CONDITION;
import static io.gemlog.verification.history.Invariant.P4_LINEARIZABILITY;
import static io.gemlog.verification.history.Invariant.P4_SUBSCRIPTION_ORDER;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.DeletedException;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.producer.Producer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks every answer about one log as it arrives.
 *
 * <p>The first and last entry numbers of a log only rise. So an answer is linearizable if it
 * reaches the {@link Bounds} that completed answers had established when its request began, and
 * shows only the effects of writes that have been called and have not definitely failed.
 */
public final class LogHistory {
  /** The property in which appends may record their id. */
  public static final String WRITER_PROPERTY = "writer";

  /** The {@code beforeEntryNumber} that stands for a delete. */
  public static final long DELETE = Long.MAX_VALUE;

  /** What any request that begins now must see at least. */
  public record Bounds(long firstEntryNumber, long lastEntryNumber, long createdAfter) {}

  /** One call of a trim or a delete. */
  public static final class Removal {
    private final Bounds boundsAtCall;
    private long beforeEntryNumber;

    private Removal(Bounds boundsAtCall, long beforeEntryNumber) {
      this.boundsAtCall = boundsAtCall;
      this.beforeEntryNumber = beforeEntryNumber;
    }
  }

  private final String name;
  private final EntryHistory entries;
  private final TimeHistory times;
  private final List<Removal> removals = new ArrayList<>();

  /** The appends with a TTL that were called so recently that it cannot have passed. */
  private final List<Append> unexpiredAppends = new ArrayList<>();

  /** The entry numbers after which the log is known to have been deleted, and 0. */
  private final NavigableSet<Long> deletePoints = new TreeSet<>(List.of(0L));

  /** The entry numbers that a subscription has delivered together with the next one. */
  private final Set<Long> continuedEntryNumbers = new HashSet<>();

  /**
   * The first entry numbers that reads saw, which were called so recently that no TTL has passed.
   */
  private final List<Long> unexpiredReads = new ArrayList<>();

  private boolean expiryPossible;
  private long firstEntryNumber = 1;
  private boolean deletePossible;
  private boolean appendCalled;
  private boolean salvaged;

  public LogHistory(String name) {
    this.name = name;
    this.entries = new EntryHistory(name);
    this.times = new TimeHistory(name);
  }

  public String getName() {
    return name;
  }

  public Bounds getBounds() {
    return new Bounds(firstEntryNumber, entries.getLastEntryNumber(), deletePoints.last());
  }

  /** Returns a number that no entry of this log can exceed. */
  public long getSubmittedEntryCount() {
    return entries.getSubmittedEntryCount();
  }

  /**
   * Records a salvage, after which only the appends in {@code intactTags} must keep their numbers.
   * The bounds remain, so a successful read must still show every entry that anyone has seen.
   */
  public void markSalvaged() {
    salvaged = true;
    entries.markSalvaged();
  }

  public boolean isSalvaged() {
    return salvaged;
  }

  /** Checks that only a salvaged log is reported as sealed, and the entries that come with that. */
  public void observeFailure(Throwable failure) {
    if (failure instanceof RejectedException rejected && rejected.getReason() == Reason.SEALED) {
      P1_DURABILITY.check(salvaged, "log=%s was not salvaged, but %s", name, failure);
    }
    if (failure instanceof IncompleteLogException incomplete) {
      incomplete.getSurvivingSlice().entries().forEach(this::observeEntry);
    }
  }

  public Append beginAppend(int clientId, int entryCount, int fillerBytes, long expectedLast) {
    return beginAppend(clientId, entryCount, fillerBytes, expectedLast, null);
  }

  /** Records the call of an append that may apply only if {@code predecessor} does. */
  public Append beginAppend(
      int clientId,
      int entryCount,
      int fillerBytes,
      long expectedLast,
      @Nullable Append predecessor) {
    appendCalled = true;
    return entries.addAppend(clientId, entryCount, fillerBytes, expectedLast, predecessor);
  }

  /** Records an append that must follow the lower epochs and sequences of {@code writerId}. */
  public Append beginProducerAppend(
      int writerId, Producer producer, int entryCount, int fillerBytes) {
    Append append = beginAppend(writerId, entryCount, fillerBytes, WriteCondition.ANY_ENTRY_NUMBER);
    append.rank = producer.epoch() << Integer.SIZE | producer.sequence();
    return append;
  }

  /** Records that {@code append} has had no effect, and never will. */
  public void recordDefiniteFailure(Append append, Throwable failure) {
    append.definiteFailure = failure;
    entries.checkOutcome(append);
  }

  public void acknowledgeAppend(Append append, Acknowledgment result) {

    append.acknowledged = true;
    P2_DENSITY.check(
        result.lastEntryNumber() - result.firstEntryNumber() + 1 == append.entryCount,
        "log=%s answered %s with %s",
        name,
        append,
        result);
    entries.observeAppend(append, result.firstEntryNumber());
  }

  public void failAppend(Append append, Throwable failure) {

    if (!(failure instanceof OutcomeUnknownException)) {
      recordDefiniteFailure(append, failure);
    }
    if (failure instanceof ConflictException conflict) {
      long last = conflict.getLastEntryNumber();
      observeLastEntryNumber(last, new Bounds(1, append.lastEntryNumberAtCall, 0));
      P3_CONDITION.check(
          append.isConditional()
              && (last != append.expectedLastEntryNumber || append.predecessor != null),
          "log=%s reported a conflict at lastEntryNumber=%d for %s",
          name,
          last,
          append);
    }
  }

  /** Records that {@code append} sets a TTL, and that no expiry may remove its entries yet. */
  public void forbidExpiry(Append append) {
    unexpiredAppends.add(append);
  }

  /** Records that the TTL of {@code append} may have passed. */
  public void permitExpiry(Append append) {
    unexpiredAppends.remove(append);
    expiryPossible = true;
    deletePossible = true;
  }

  /** Records that a read has restarted the TTL of the log in {@code state}. */
  public void forbidExpiry(LogState state) {
    unexpiredReads.add(state.firstEntryNumber());
  }

  /** Records that the TTL may have passed since the read that returned {@code state}. */
  public void permitExpiry(LogState state) {
    unexpiredReads.remove(Long.valueOf(state.firstEntryNumber()));
  }

  /** Records the call of a trim, or of a delete if {@code beforeEntryNumber} is {@link #DELETE}. */
  public Removal beginRemoval(long beforeEntryNumber) {
    Removal removal = new Removal(getBounds(), beforeEntryNumber);
    removals.add(removal);
    deletePossible |= beforeEntryNumber == DELETE;
    return removal;
  }

  public void acknowledgeRemoval(Removal removal, Acknowledgment result) {
    observeLastEntryNumber(result.lastEntryNumber(), removal.boundsAtCall);
    if (removal.beforeEntryNumber == DELETE) {
      observeDeletePoint(result.lastEntryNumber());
    }
    removal.beforeEntryNumber = Math.min(removal.beforeEntryNumber, result.lastEntryNumber() + 1);
    observeFirstEntryNumber(removal.beforeEntryNumber);
  }

  public void failRemoval(Removal removal, Throwable failure) {
    if (!(failure instanceof OutcomeUnknownException)) {
      removals.remove(removal);
      OUTCOME_HONESTY.check(
          isRemovalPossible(firstEntryNumber),
          "log=%s starts at entry=%d through a removal that the client reported as %s",
          name,
          firstEntryNumber,
          failure);
    }
  }

  public void observeEntry(Entry entry) {
    if (salvaged) {
      entries.observeSurvivingEntry(entry);
    } else {
      entries.observeEntry(entry);
    }
  }

  /** Returns the call that appended {@code entry}, without assigning a number to it. */
  public Append identifyAppend(Entry entry) {
    return entries.identifyAppend(entry);
  }

  /** Records that one subscription has delivered {@code entryNumber} and the next entry. */
  public void observeContinuation(long entryNumber) {
    continuedEntryNumbers.add(entryNumber);
    checkNoContinuation(entryNumber);
  }

  private void observeDeletePoint(long entryNumber) {
    deletePoints.add(entryNumber);
    checkNoContinuation(entryNumber);
  }

  private void checkNoContinuation(long entryNumber) {
    P4_SUBSCRIPTION_ORDER.check(
        !deletePoints.contains(entryNumber) || !continuedEntryNumbers.contains(entryNumber),
        "log=%s was deleted after entry=%d, and a subscription continued",
        name,
        entryNumber);
  }

  /** Checks the error of a subscription to a log that existed at or after {@code createdAfter}. */
  public void observeDeletion(DeletedException deletion, long createdAfter) {
    P4_SUBSCRIPTION_ORDER.check(
        deletePossible && deletion.getFirstEntryNumber() - 1 > createdAfter,
        "log=%s with createdAfter=%d ended a subscription with %s",
        name,
        createdAfter,
        deletion);
    observeFirstEntryNumber(deletion.getFirstEntryNumber());
  }

  private void observeCreatedAfter(LogState state, Bounds boundsAtCall) {
    long createdAfter = state.createdAfter();
    P4_LINEARIZABILITY.check(
        createdAfter >= boundsAtCall.createdAfter
            && (createdAfter == 0 || deletePossible || salvaged)
            && (state.exists()
                ? createdAfter < state.firstEntryNumber()
                : createdAfter == state.lastEntryNumber()),
        "log=%s has %s after %s",
        name,
        state,
        boundsAtCall);
    observeDeletePoint(createdAfter);
  }

  public void observeFirstEntryNumber(long number) {
    P1_DURABILITY.check(
        isRemovalPossible(number),
        "log=%s lacks entries below %d that nobody removed and that cannot have expired",
        name,
        number);
    firstEntryNumber = Math.max(firstEntryNumber, number);
  }

  public void observeState(LogState state, Bounds boundsAtCall) {
    observeLastEntryNumber(state.lastEntryNumber(), boundsAtCall);
    observeFirstEntryNumber(state.firstEntryNumber());
    observeCreatedAfter(state, boundsAtCall);
    P4_LINEARIZABILITY.check(
        state.firstEntryNumber() >= boundsAtCall.firstEntryNumber,
        "log=%s has %s after entries below %d were removed",
        name,
        state,
        boundsAtCall.firstEntryNumber);
    boolean empty = state.firstEntryNumber() == state.lastEntryNumber() + 1;
    INTEGRITY.check(
        state.lastEntryNumber() == 0
            ? !state.exists()
            : state.exists() || (deletePossible && empty),
        "log=%s has the impossible %s",
        name,
        state);
  }

  /** Checks the state of a log to which every append writes {@link #WRITER_PROPERTY}. */
  public void observeWriterProperty(LogState state) {
    String writer = state.properties().getValue(WRITER_PROPERTY);
    INTEGRITY.check(writer.isEmpty() != state.exists(), "log=%s has %s", name, state);
    if (state.exists()) {
      Append append = entries.getAppend(Integer.parseInt(writer));
      entries.observeAppend(append, state.lastEntryNumber() - append.entryCount + 1);
    }
  }

  /** Checks a read from {@code fromEntryNumber}, or of the last entries if that is null. */
  public void observeSlice(
      LogSlice slice, @Nullable Long fromEntryNumber, int maxEntries, Bounds boundsAtCall) {
    LogState state = slice.state();
    observeState(state, boundsAtCall);
    long from =
        fromEntryNumber == null ? state.lastEntryNumber() - maxEntries + 1 : fromEntryNumber;
    long first = Math.max(from, state.firstEntryNumber());
    long expectedCount = Math.clamp(state.lastEntryNumber() - first + 1, 0, maxEntries);
    P2_DENSITY.check(
        slice.entries().size() == expectedCount,
        "log=%s returned entryCount=%d from entry=%d with maxEntries=%d and %s",
        name,
        slice.entries().size(),
        from,
        maxEntries,
        state);
    observeConsecutiveEntries(slice.entries(), first);
  }

  public void observeBoundedSlice(
      LogSlice slice, ReadRange request, int maxEntries, Bounds boundsAtCall) {
    observeState(slice.state(), boundsAtCall);
    P2_DENSITY.check(
        slice.entries().size() == Math.min(maxEntries, slice.range().getEntryCount()),
        "log=%s returned entryCount=%d of %s with maxEntries=%d",
        name,
        slice.entries().size(),
        slice.range(),
        maxEntries);
    observeConsecutiveEntries(slice.entries(), slice.range().firstEntryNumber());
    if (!salvaged) {
      times.observeRange(slice, request);
    }
  }

  /**
   * Returns the timestamp of the entry if a read has returned it, and otherwise an earlier time.
   */
  public long estimateTimestampMillis(long entryNumber) {
    return times.getMinTimestampMillis(entryNumber);
  }

  private void observeConsecutiveEntries(List<Entry> page, long firstNumber) {
    long expectedNumber = firstNumber;
    for (Entry entry : page) {
      P2_DENSITY.check(
          entry.number() == expectedNumber,
          "log=%s returned entry=%d in place of entry=%d",
          name,
          entry.number(),
          expectedNumber);
      observeEntry(entry);
      expectedNumber++;
    }
    if (!salvaged) {
      times.observeEntries(page);
    }
  }

  /** Checks whether a listing that has just completed includes this log. */
  public void observeListing(boolean listed, Bounds boundsAtCall) {
    P4_LINEARIZABILITY.check(
        listed ? appendCalled : deletePossible || salvaged || boundsAtCall.lastEntryNumber == 0,
        "log=%s has listed=%b with %s",
        name,
        listed,
        boundsAtCall);
  }

  private void observeLastEntryNumber(long number, Bounds boundsAtCall) {
    P4_LINEARIZABILITY.check(
        number >= boundsAtCall.lastEntryNumber,
        "log=%s has lastEntryNumber=%d, but entry=%d was visible before the call",
        name,
        number,
        boundsAtCall.lastEntryNumber);
    entries.observeLastEntryNumber(number);
  }

  /** Returns whether a trim, a delete or an expiry may have removed the entries below a number. */
  public boolean isRemovalPossible(long beforeEntryNumber) {
    return beforeEntryNumber <= 1
        || removals.stream().anyMatch(removal -> removal.beforeEntryNumber >= beforeEntryNumber)
        || isExpiryPossible(beforeEntryNumber);
  }

  private boolean isExpiryPossible(long beforeEntryNumber) {
    return expiryPossible
        && unexpiredReads.stream().noneMatch(first -> first < beforeEntryNumber)
        && unexpiredAppends.stream()
            .noneMatch(
                append -> append.acknowledged && append.firstEntryNumber < beforeEntryNumber);
  }
}
