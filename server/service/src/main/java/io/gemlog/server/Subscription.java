package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.SharedDelivery;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.SubscribedLog;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor into one log, with a credit. At the tail it gets entries as they commit. Behind the tail
 * it reads the storage, so a slow subscriber holds no entries in memory and delays no other
 * subscriber.
 */
final class Subscription implements ShardStorage.Callback<List<Entry>> {
  /**
   * The subscription, its condition and name without their bytes, a feed, and entries in two maps.
   */
  private static final int OVERHEAD_BYTES = 400;

  private enum Phase {
    NEW,
    /** The subscription is in its feed, and its condition has yet to be tested. */
    STARTING,
    DELIVERING,
    ENDED
  }

  // The JVM keeps this order, so what a delivery reads is in the object's first 64 bytes.
  private final ClientSession session;
  private final ShardFeeds feeds;
  private Phase phase = Phase.NEW;

  /** The task that waits for its turn or reads the storage, or null. */
  private @Nullable Runnable readTask;

  private final ShardStorage storage;
  private final SealedLogs logs;
  private final long requestId;

  /** From {@link #start} on it is the feed's instance, so a collection copies only this object. */
  private LogName name;

  /** The index among the subscriptions of its log, which {@link LogFeed} maintains. */
  int feedIndex;

  /** Null before {@link #start}. */
  private @Nullable LogFeed feed;

  private WriteCondition condition;

  /** As in {@link LogIdentity}. Unknown before {@link #start}, or for a client before version 3. */
  private long maxCreatedAfter;

  /** Null unless a resumed subscription is starting. */
  private @Nullable MissedViolationSearch violationSearch;

  private long nextEntryNumber;
  private long creditBytes;
  private boolean waitingForCredit;

  /** Whether a property update that no entry will report has followed the latest delivery. */
  private boolean observationDue;

  Subscription(ClientSession session, ShardFeeds feeds, Subscribe request) {
    this.session = session;
    this.feeds = feeds;
    this.storage = feeds.storage;
    this.logs = feeds.sealedLogs;
    this.requestId = request.requestId();
    this.name = request.name();
    this.condition =
        request.condition().equals(WriteCondition.NONE) ? WriteCondition.NONE : request.condition();
    this.maxCreatedAfter = request.identity().maxCreatedAfter();
    this.violationSearch =
        !isConditional() || request.observation().equals(Subscribe.Observation.NONE)
            ? null
            : new MissedViolationSearch(storage, name, condition, request.observation());
    this.nextEntryNumber = request.fromEntryNumber();
    this.creditBytes = request.creditBytes();
  }

  ClientSession getSession() {
    return session;
  }

  boolean hasEnded() {
    return phase == Phase.ENDED;
  }

  /** Returns whether this has ended, or only awaits its redirect. It then uses no storage. */
  private boolean isStopped() {
    return phase == Phase.ENDED || feeds.isStopped();
  }

  private boolean isDelivering() {
    return phase == Phase.DELIVERING && !feeds.isStopped();
  }

  int estimateBytes() {
    return OVERHEAD_BYTES
        + name.getBytes().length
        + condition.expectedProperties().estimateBytes() / 4 * 5;
  }

  void start() {
    if (phase == Phase.NEW) {
      phase = Phase.STARTING;
      if (isUnbound()) {
        // The primary had the next entry. The client derives the same from its first delivery.
        maxCreatedAfter = nextEntryNumber - 1;
      }
      feed = feeds.addSubscription(name, this);
      name = feed.name;
      testCondition();
    }
  }

  /** Returns whether {@link #bindToLog} would rely on a {@code state} that may be stale. */
  boolean needsCurrentState(LogState state) {
    return isUnbound() && nextEntryNumber > state.lastEntryNumber();
  }

  /** Selects the log in the confirmed {@code state}, unless the next entry identifies one. */
  void bindToLog(LogState state) {
    if (phase == Phase.NEW && needsCurrentState(state)) {
      maxCreatedAfter = state.createdAfter();
      session.send(new SubscribedLog(requestId, state.createdAfter()));
    }
  }

  boolean isUnbound() {
    return maxCreatedAfter == LogIdentity.ANY_CREATED_AFTER && session.getProtocolVersion() >= 3;
  }

  boolean isDeletedIn(LogState state) {
    return LogIdentity.ofCreatedAfter(maxCreatedAfter).isDeletedIn(state);
  }

  boolean isTrimmedIn(LogState state) {
    return nextEntryNumber < state.firstEntryNumber();
  }

  /** Starts to deliver if the condition holds, after reading any properties that it needs. */
  private void testCondition() {
    if (!tryLoadState()) {
      return;
    }
    LogState state = logs.getLogState(name);
    LogProperties properties =
        PropertySummary.coversCondition(state.properties(), condition)
            ? state.properties()
            : storage.findProperties(name);
    if (properties == null) {
      startRead(this::loadProperties);
    } else if (!condition.isSatisfiedBy(state.withProperties(properties))
        || !condition.identity().matchesBranch(feeds.historyMark.get().branchId())) {
      endWithConflict();
    } else if (!MissedViolationSearch.isRestorable(condition) && isDeletedIn(state)) {
      endAsDeleted(state);
    } else if (!MissedViolationSearch.isRestorable(condition) || logs.isSealed(name)) {
      startDeliveries();
    } else if (violationSearch != null && violationSearch.isNeeded()) {
      startRead(this::searchForViolation);
    } else if (violationSearch != null && violationSearch.isInconclusive()) {
      endAsUnverifiable(state);
    } else if (isDeletedIn(state)) {
      endAsDeleted(state);
    } else {
      sendObservation();
      startDeliveries();
    }
  }

  /** Returns false if this is stopped, or has now ended because its log's state is unreadable. */
  private boolean tryLoadState() {
    if (!isStopped() && !storage.tryLoadLogState(name)) {
      endAsUnreadable();
    }
    return !isStopped();
  }

  void endAsUnreadable() {
    endWithRefusal(RefusalCode.UNAVAILABLE, 0, ClientSession.describeUnreadableState(name));
  }

  private void endAsUnverifiable(LogState state) {
    if (isTrimmedIn(state)) {
      endAsTrimmed(state);
    } else {
      endWithRefusal(
          RefusalCode.INVALID,
          0,
          "the condition of the subscription to log=%s cannot be verified: property updates during its interruption were compacted after a trim or delete"
              .formatted(name));
    }
  }

  private void endAsDeleted(LogState state) {
    endWithRefusal(CursorQuery.createDeletedRefusal(requestId, name, state));
  }

  private void endAsTrimmed(LogState state) {
    endWithRefusal(CursorQuery.createTrimmedRefusal(requestId, name, nextEntryNumber, state));
  }

  /** Tells the client that the condition has held so far. */
  private void sendObservation() {
    observationDue = false;
    if (tryLoadState()) {
      sendDelivery(List.of(), logs.getLogState(name).lastEntryNumber(), feeds.historyMark.get());
    }
  }

  /** Keeps {@code append}, which satisfied the condition, from counting as missed later. */
  void observeAppend(LogChange.Append append) {
    if (!append.propertyUpdates().isEmpty()
        && !condition.expectedProperties().isEmpty()
        && (append.entries().count() == 0 || append.getLastEntryNumber() < nextEntryNumber)) {
      observationDue = true;
      readIfBehind();
    }
  }

  private void startDeliveries() {
    violationSearch = null;
    phase = Phase.DELIVERING;
    deliverFromMemory();
    readIfBehind();
  }

  /**
   * Closes a short gap without waiting for a turn, during which a busy log would open the next. See
   * journal/catch-up-after-a-failover.md.
   */
  private void deliverFromMemory() {
    QueryScheduler queries = session.getQueries();
    if (!isDelivering()
        || creditBytes <= 0
        || !queries.admitsBypass()
        || !storage.tryLoadLogState(name)) {
      return;
    }
    LogState state = logs.getLogState(name);
    long lastEntryNumber = state.lastEntryNumber();
    if (nextEntryNumber > lastEntryNumber || isTrimmedIn(state) || logs.isSealed(name)) {
      return;
    }
    List<Entry> found =
        storage.findEntriesInMemory(name, nextEntryNumber, lastEntryNumber, getMaxPageBytes());
    List<Entry> entries = found == null ? List.of() : logs.cutAtLostEntry(found);
    if (!entries.isEmpty() && queries.isWritable(Entry.getCostBytes(entries))) {
      advancePast(entries);
      sendDelivery(entries, lastEntryNumber, feeds.historyMark.get());
    }
  }

  private int getMaxPageBytes() {
    return (int) Math.min(creditBytes, session.getQueries().getMaxDeliveryBytes());
  }

  private void searchForViolation() {
    if (!tryLoadState()) {
      finishRead(0);
      return;
    }
    requireNonNull(violationSearch)
        .readPage(
            this::isConditionViolatedBy,
            withResultHandler(
                violation -> {
                  if (violation.isPresent() && tryLoadState()) {
                    endWithConflict(violation.get().lastEntryNumber());
                  }
                  finishRead(0);
                  testCondition();
                }));
  }

  private void loadProperties() {
    if (isStopped()) {
      finishRead(0);
      return;
    }
    storage.loadProperties(
        name,
        withResultHandler(
            _ -> {
              finishRead(0);
              testCondition();
            }));
  }

  /** Returns whether {@code change}, which resulted in {@code state}, made the condition false. */
  boolean isConditionViolatedBy(LogChange change, LogState state) {
    LogProperties expected = condition.expectedProperties();
    return !condition.isSatisfiedIgnoringProperties(state)
        || switch (change) {
          case LogChange.Append append -> expected.contradicts(append.propertyUpdates());
          case LogChange.Reset reset -> !reset.state().properties().matches(expected);
          case LogChange.Trim _ -> false;
        };
  }

  boolean isConditional() {
    return !condition.equals(WriteCondition.NONE);
  }

  /** Returns whether an append without property updates can make the condition false. */
  boolean dependsOnAppends() {
    return condition.existence() == WriteCondition.Existence.ABSENT
        || condition.expectedLastEntryNumber() != WriteCondition.ANY_ENTRY_NUMBER;
  }

  /** Delivers what it can of the {@code recent} entries, which precede the violating commit. */
  void endAtViolation(List<Entry> recent) {
    deliverLastEntries(recent);
    endWithConflict();
  }

  /** Delivers what it can of the {@code recent} entries, which precede the delete. */
  void endAtDelete(List<Entry> recent, LogState deleted) {
    deliverLastEntries(recent);
    endAsDeleted(deleted);
  }

  private void deliverLastEntries(List<Entry> recent) {
    List<Entry> entries = selectRecentEntries(recent);
    if (!entries.isEmpty()) {
      // If only this delivery arrives, the client must not count the violation as observed.
      HistoryMark mark = feeds.historyMark.get();
      advancePast(entries);
      sendDelivery(
          entries,
          nextEntryNumber - 1,
          new HistoryMark(mark.branchId(), mark.epoch(), mark.sequence() - 1));
    }
  }

  private void endWithConflict() {
    endWithConflict(logs.getLogState(name).lastEntryNumber());
  }

  private void endWithConflict(long lastEntryNumber) {
    String message = "log=" + name + " does not satisfy the condition of the subscription";
    endWithRefusal(
        logs.isSealed(name)
            ? logs.createRefusal(requestId, name)
            : new Refusal(requestId, RefusalCode.CONDITION_FAILED, lastEntryNumber, message));
  }

  void addCredit(int bytes) {
    creditBytes += bytes;
    // Otherwise only its feed can be ahead of this cursor, and that is cheaper than a read.
    if (waitingForCredit) {
      readIfBehind();
    }
  }

  /** Returns whether {@code entries} continue this cursor, within its credit. */
  private boolean canReceive(List<Entry> entries) {
    return isDelivering()
        && readTask == null
        && Entry.getFirstNumber(entries) == nextEntryNumber
        && Entry.getCostBytes(entries) <= creditBytes;
  }

  /**
   * Returns what the caller must deliver of the log's {@code recent} entries. If that is nothing,
   * this reads what it lacks from the storage.
   */
  List<Entry> selectRecentEntries(List<Entry> recent) {
    long knownCount = recent.isEmpty() ? -1 : nextEntryNumber - Entry.getFirstNumber(recent);
    if (knownCount >= recent.size()) {
      return List.of();
    }
    List<Entry> missing = knownCount > 0 ? recent.subList((int) knownCount, recent.size()) : recent;
    if (knownCount >= 0
        && canReceive(missing)
        && session.getQueries().isWritable(Entry.getCostBytes(missing))) {
      return missing;
    }
    readIfBehind();
    return List.of();
  }

  /** Returns whether {@code other} can receive {@code entries} in the same message as this. */
  boolean canShareDelivery(@Nullable Subscription other, List<Entry> entries) {
    return other != null && other.session.equals(session) && other.canReceive(entries);
  }

  /** Delivers the selected {@code entries}, which end the log. */
  void deliverTail(List<Entry> entries) {
    advancePast(entries);
    sendDelivery(entries, nextEntryNumber - 1, feeds.historyMark.get());
  }

  /** Like {@link #deliverTail}, in one message for all {@code receivers}, which include this. */
  void deliverSharedTail(List<@Nullable Subscription> receivers, List<Entry> entries) {
    List<Long> requestIds = new ArrayList<>(receivers.size());
    for (Subscription receiver : receivers) {
      requireNonNull(receiver).advancePast(entries);
      requestIds.add(receiver.requestId);
    }
    session.getMetrics().recordDelivery(name, Entry.getCostBytes(entries), requestIds.size());
    session.sendDelivery(
        new SharedDelivery(requestIds, entries, nextEntryNumber - 1, feeds.historyMark.get()),
        (long) requestIds.size() * entries.size());
  }

  private void advancePast(List<Entry> entries) {
    if (Entry.getFirstNumber(entries) != nextEntryNumber) {
      throw new IllegalStateException(
          "a delivery of log=%s starts at entryNumber=%d instead of nextEntryNumber=%d"
              .formatted(name, Entry.getFirstNumber(entries), nextEntryNumber));
    }
    creditBytes -= Entry.getCostBytes(entries);
    nextEntryNumber += entries.size();
    observationDue = false;
  }

  private void sendDelivery(List<Entry> entries, long lastEntryNumber, HistoryMark mark) {
    session.getMetrics().recordDelivery(name, Entry.getCostBytes(entries), 1);
    session.sendDelivery(new Delivery(requestId, entries, lastEntryNumber, mark), entries.size());
  }

  void readIfBehind() {
    waitingForCredit = creditBytes <= 0;
    if (readTask != null || !isDelivering()) {
      return;
    }
    if (!waitingForCredit
        && (!storage.tryLoadLogState(name)
            || nextEntryNumber <= logs.getLogState(name).lastEntryNumber()
            || logs.isSealed(name))) {
      startRead(this::readStorage);
    } else if (observationDue) {
      startRead(
          () -> {
            sendObservation();
            finishRead(0);
          });
    }
  }

  private void startRead(Runnable task) {
    readTask = task;
    requireNonNull(feed).addReader();
    session.getQueries().addDelivery(task);
  }

  private void readStorage() {
    if (!tryLoadState()) {
      finishRead(0);
      return;
    }
    LogState state = logs.getLogState(name);
    if (isTrimmedIn(state)) {
      endAsTrimmed(state);
      finishRead(0);
    } else if (nextEntryNumber > state.lastEntryNumber()) {
      onResult(List.of());
    } else {
      int maxBytes = getMaxPageBytes();
      List<Entry> shared =
          requireNonNull(feed)
              .findSharedEntries(
                  new EntryRequest(name, nextEntryNumber, state.lastEntryNumber(), maxBytes));
      if (shared == null) {
        storage.readEntries(name, nextEntryNumber, state.lastEntryNumber(), maxBytes, this);
      } else {
        deliverPage(shared);
      }
    }
  }

  @Override
  public void onResult(List<Entry> stored) {
    List<Entry> entries = logs.cutAtLostEntry(stored);
    requireNonNull(feed).shareEntries(entries);
    deliverPage(entries);
  }

  private void deliverPage(List<Entry> entries) {
    if (!storage.tryLoadLogState(name)) {
      onUnavailable(ClientSession.describeUnreadableState(name));
      return;
    }
    if (entries.isEmpty() && logs.isSealed(name)) {
      endWithRefusal(logs.createRefusal(requestId, name));
      finishRead(0);
      return;
    }
    long costBytes = Entry.getCostBytes(entries);

    if (!isStopped() && !entries.isEmpty() && session.getQueries().admitResult(costBytes)) {
      // The end of a sealed log is unknown, so no delivery reaches it.
      long endNumber = logs.getLogState(name).lastEntryNumber() + (logs.isSealed(name) ? 1 : 0);
      advancePast(entries);
      sendDelivery(entries, endNumber, feeds.historyMark.get());
      deliverFromMemory();
    }
    finishRead(costBytes);
  }

  @Override
  public void onUnavailable(String reason) {
    endWithRefusal(RefusalCode.UNAVAILABLE, 0, reason);
    finishRead(0);
  }

  void endWithRefusal(RefusalCode code, long value, String message) {
    endWithRefusal(new Refusal(requestId, code, value, message));
  }

  private void endWithRefusal(Refusal refusal) {
    if (feeds.isStopped()) {
      endWithRedirect();
    } else if (phase != Phase.ENDED) {
      session.send(refusal);
      session.getSubscriptions().removeSubscription(requestId);
    }
  }

  private void finishRead(long costBytes) {
    readTask = null;
    session.getQueries().finishDelivery(costBytes);
    readIfBehind();
    if (phase != Phase.ENDED) {
      requireNonNull(feed).removeReader(); // After the next read has begun, so the pages stay.
    }
  }

  /** Sends the subscriber to the next primary. */
  void endWithRedirect() {
    if (phase != Phase.ENDED) {
      session.redirectRequest(requestId);
      session.getSubscriptions().removeSubscription(requestId);
    }
  }

  /**
   * Its session calls this exactly once. A queue may still refer to this, so it drops the uncharged
   * condition.
   */
  void markEnded() {
    if (phase != Phase.NEW) {
      feeds.removeSubscription(requireNonNull(feed), this);
    }
    phase = Phase.ENDED;
    condition = WriteCondition.NONE;
    if (readTask != null) {
      session.getQueries().cancelDelivery(readTask);
      requireNonNull(feed).removeReader();
    }
  }
}
