package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.storage.ShardStorage;
import java.util.List;

/**
 * A cursor into one log, with a credit. At the tail it gets entries as they commit. Behind the tail
 * it reads the storage, so a slow subscriber holds no entries in memory and delays no other
 * subscriber.
 */
final class Subscription implements ShardStorage.Callback<List<Entry>> {
  private final ClientSession session;
  private final int shard;
  private final ShardStorage storage;
  private final long requestId;
  private final LogName name;
  private final WriteCondition condition;

  /** The index among the subscriptions of its log, which {@link Subscriptions} maintains. */
  int listIndex;

  private long nextEntryNumber;
  private long creditBytes;
  private boolean waitingForCredit = true;
  private boolean reading;
  private boolean ended;

  Subscription(ClientSession session, int shard, ShardStorage storage, Subscribe request) {
    this.session = session;
    this.shard = shard;
    this.storage = storage;
    this.requestId = request.requestId();
    this.name = request.name();
    this.condition = request.condition();
    this.nextEntryNumber = request.fromEntryNumber();
  }

  int getShard() {
    return shard;
  }

  ClientSession getSession() {
    return session;
  }

  LogName getName() {
    return name;
  }

  /** Returns whether the committed state of the log satisfies the subscriber's condition. */
  boolean isConditionSatisfied() {
    return condition.equals(WriteCondition.NONE)
        || condition.isSatisfiedBy(storage.getLogState(name));
  }

  /** Returns whether an append without property updates can make the condition false. */
  boolean dependsOnAppends() {
    return condition.existence() == WriteCondition.Existence.ABSENT
        || condition.expectedLastEntryNumber() != WriteCondition.ANY_ENTRY_NUMBER;
  }

  void endWithConflict() {
    long lastEntryNumber = storage.getLogState(name).lastEntryNumber();
    String message = "log=" + name + " does not satisfy the condition of the subscription";
    session.send(new Refusal(requestId, RefusalCode.CONDITION_FAILED, lastEntryNumber, message));
    session.removeSubscription(requestId);
  }

  void addCredit(int bytes) {
    creditBytes += bytes;
    // Otherwise only a pending FanOut can be ahead of this cursor, and that is cheaper than a read.
    if (waitingForCredit) {
      readIfBehind();
    }
  }

  /** Returns whether this is at the tail, and has the credit for an append of {@code costBytes}. */
  boolean canReceive(long firstEntryNumber, long costBytes) {
    return !reading && firstEntryNumber == nextEntryNumber && costBytes <= creditBytes;
  }

  /** Receives the entries of a committed append, for which {@link #canReceive} is true. */
  void onAppend(List<Entry> entries, long costBytes) {
    if (session.getQueries().isWritable()) {
      deliverEntries(entries, costBytes);
    } else {
      readIfBehind();
    }
  }

  /** Receives what it lacks of consecutive {@code entries}, which committed some time ago. */
  void offerEntries(List<Entry> entries, long costBytes) {
    long knownCount = nextEntryNumber - entries.getFirst().number();
    if (ended || knownCount >= entries.size()) {
      return;
    }
    if (knownCount > 0) {
      List<Entry> rest = entries.subList((int) knownCount, entries.size());
      offerEntries(rest, Entry.getCostBytes(rest));
    } else if (canReceive(entries.getFirst().number(), costBytes)) {
      onAppend(entries, costBytes);
    } else {
      readIfBehind();
    }
  }

  private void deliverEntries(List<Entry> entries, long costBytes) {
    creditBytes -= costBytes;
    nextEntryNumber += entries.size();
    session.sendDelivery(requestId, entries);
  }

  void readIfBehind() {
    waitingForCredit = creditBytes <= 0;
    if (!reading
        && !ended
        && !waitingForCredit
        && nextEntryNumber <= storage.getLogState(name).lastEntryNumber()) {
      reading = true;
      session.getQueries().addDelivery(this::readStorage);
    }
  }

  private void readStorage() {
    if (ended) {
      finishRead(0);
      return;
    }
    LogState state = storage.getLogState(name);
    if (nextEntryNumber < state.firstEntryNumber()) {
      String message =
          "entryNumber=%d of log=%s is trimmed: firstEntryNumber=%d"
              .formatted(nextEntryNumber, name, state.firstEntryNumber());
      endWithRefusal(
          new Refusal(requestId, RefusalCode.TRIMMED, state.firstEntryNumber(), message));
    } else {
      int maxBytes = (int) Math.min(creditBytes, session.getQueries().getMaxDeliveryBytes());
      storage.readEntries(name, nextEntryNumber, state.lastEntryNumber(), maxBytes, this);
    }
  }

  @Override
  public void onResult(List<Entry> entries) {
    long costBytes = Entry.getCostBytes(entries);
    if (!ended) {
      deliverEntries(entries, costBytes);
    }
    finishRead(costBytes);
  }

  @Override
  public void onUnavailable(String reason) {
    endWithRefusal(new Refusal(requestId, RefusalCode.UNAVAILABLE, 0, reason));
  }

  private void endWithRefusal(Refusal refusal) {
    if (!ended) {
      session.send(refusal);
      session.removeSubscription(requestId);
    }
    finishRead(0);
  }

  private void finishRead(long costBytes) {
    reading = false;
    session.getQueries().finishDelivery(costBytes);
    readIfBehind();
  }

  /** Sends the subscriber to the next primary. */
  void endWithRedirect() {
    session.redirectRequest(requestId);
    session.removeSubscription(requestId);
  }

  void markEnded() {
    ended = true;
  }
}
