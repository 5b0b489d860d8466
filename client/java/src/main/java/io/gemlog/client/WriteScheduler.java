package io.gemlog.client;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.PriorityQueue;

/**
 * Sends the waiting writes of all shards to one server: oldest first, and no faster than the socket
 * and the {@link InputWindow} accept them. A write that must be repeated thus goes ahead of the
 * newer ones, which keeps the longest save short while a server works off a backlog. Owned by the
 * loop. See journal/failover-at-peak-load.md.
 */
final class WriteScheduler {
  /** With this much unsent, writes stay in their queues, where older ones can still pass them. */
  static final long MAX_QUEUED_BYTES = 256 << 10;

  /** Consecutive writes to one shard spare the servers cache misses. */
  private static final int MAX_WRITES_PER_TURN = 16;

  /** A queue's position in the order. It is void unless the queue still refers to it. */
  record Turn(long firstId, WriteQueue queue) implements Comparable<Turn> {
    @Override
    public int compareTo(Turn other) {
      return Long.compare(firstId, other.firstId);
    }
  }

  private final EventLoop loop;
  private final ServerConnection connection;
  private final PriorityQueue<Turn> turns = new PriorityQueue<>();
  private final DeferredTask sendTask;

  WriteScheduler(EventLoop loop, ServerConnection connection) {
    this.loop = loop;
    this.connection = connection;
    this.sendTask = new DeferredTask(loop, this::sendWrites);
  }

  /** Gives {@code queue} a turn for the write {@code firstId}, in this iteration if possible. */
  Turn addTurn(WriteQueue queue, long firstId) {
    Turn turn = new Turn(firstId, queue);
    turns.add(turn);
    sendTask.request();
    return turn;
  }

  /** Continues after the socket has accepted a backlog. */
  void sendWrites() {
    while (!turns.isEmpty() && hasCapacity()) {
      runNextTurn();
    }
    if (!turns.isEmpty() && !connection.inputWindow.hasCapacity()) {
      connection.measureRoundTrip(loop.getNanoTime());
    }
  }

  /** Continues after a response, which may have opened the window. */
  void resumeWrites() {
    if (!turns.isEmpty()) {
      sendTask.request();
    }
  }

  /** Lets one write precede a query, since queries alone could keep the socket full for ever. */
  void onQueryStarting() {
    if (!turns.isEmpty() && isSocketFull()) {
      runNextTurn();
    }
  }

  private void runNextTurn() {
    Turn turn = turns.remove();
    turn.queue().takeTurn(turn, MAX_WRITES_PER_TURN);
  }

  boolean hasTurns() {
    return !turns.isEmpty();
  }

  boolean hasCapacity() {
    return !isSocketFull() && connection.inputWindow.hasCapacity();
  }

  private boolean isSocketFull() {
    return connection.getQueuedBytes() >= MAX_QUEUED_BYTES;
  }

  /** Forgets all turns. The queues must abandon their attempts, and ask again. */
  void clear() {
    turns.clear();
  }
}
