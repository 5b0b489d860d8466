package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Delivers one log's entries to many subscriptions, a slice per iteration of the loop, so that
 * other logs wait for one slice only. Entries that commit during a round share the next round, so
 * the cost per entry falls as the rate rises. Owned by the loop. journal/large-fan-out.md has the
 * measurements.
 */
final class FanOut {
  /** About 0.6 ms of work. With a quarter of it, other traffic left too little for deliveries. */
  private static final long SLICE_BYTES = 512 << 10;

  // The work of a message, and of a write to a socket, in bytes that take as long to send.
  private static final int MESSAGE_COST_BYTES = 64;
  private static final int CONNECTION_COST_BYTES = 8 << 10;

  /** Beyond this, subscriptions read the entries from the storage. */
  private static final long MAX_PENDING_BYTES = 1 << 20;

  private final EventLoop loop;
  private final Runnable onIdle;

  // The next round.
  private List<Subscription> subscriptions = List.of();
  private List<Entry> pendingEntries = new ArrayList<>();
  private long pendingBytes;

  // The current round.
  private final List<Subscription> recipients = new ArrayList<>();
  private int recipientIndex;
  private List<Entry> entries = List.of();
  private long costBytes;

  /** Starts after the current task, and runs {@code onIdle} once it has nothing left to deliver. */
  FanOut(EventLoop loop, Runnable onIdle) {
    this.loop = loop;
    this.onIdle = onIdle;
    loop.execute(this::deliverSlice);
  }

  /** Returns whether delivering an append at once would take longer than a slice. */
  static boolean exceedsSlice(int subscriptionCount, long costBytes) {
    return subscriptionCount > 1
        && subscriptionCount * (costBytes + MESSAGE_COST_BYTES) > SLICE_BYTES;
  }

  /**
   * Adds a committed append to the next round, which reads {@code logSubscriptions} at its start.
   */
  void addEntries(List<Subscription> logSubscriptions, List<Entry> appended, long appendedBytes) {
    subscriptions = logSubscriptions;
    if (!pendingEntries.isEmpty()
        && (pendingBytes > MAX_PENDING_BYTES
            || pendingEntries.getLast().number() + 1 != appended.getFirst().number())) {
      pendingEntries.clear();
      pendingBytes = 0;
    }
    pendingEntries.addAll(appended);
    pendingBytes += appendedBytes;
  }

  private void deliverSlice() {
    if (recipientIndex == recipients.size()) {
      startRound();
    }
    ClientSession session = null;
    for (long workBytes = 0; workBytes < SLICE_BYTES && recipientIndex < recipients.size(); ) {
      Subscription recipient = recipients.get(recipientIndex++);
      recipient.offerEntries(entries, costBytes);
      workBytes += costBytes + MESSAGE_COST_BYTES;
      if (!recipient.getSession().equals(session)) {
        session = recipient.getSession();
        workBytes += CONNECTION_COST_BYTES;
      }
    }
    if (recipientIndex == recipients.size() && pendingEntries.isEmpty()) {
      onIdle.run();
    } else {
      loop.schedule(0, this::deliverSlice);
    }
  }

  /** Orders the recipients by connection, so that a round writes to each socket about once. */
  private void startRound() {
    Map<ClientSession, List<Subscription>> bySession = new LinkedHashMap<>();
    for (Subscription subscription : subscriptions) {
      bySession
          .computeIfAbsent(subscription.getSession(), _ -> new ArrayList<>())
          .add(subscription);
    }
    recipients.clear();
    bySession.values().forEach(recipients::addAll);
    recipientIndex = 0;
    entries = pendingEntries;
    costBytes = pendingBytes;
    pendingEntries = new ArrayList<>();
    pendingBytes = 0;
  }
}
