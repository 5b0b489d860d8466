package io.gemlog.server;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Bounds the client requests that one iteration of the event loop reads, and reads no writes from
 * busy connections while earlier ones are backlogged. Under overload the busiest connections take
 * turns, so the excess waits in the clients, and heartbeats, replication and quiet clients are
 * still served promptly. Owned by the loop. See journal/overload.md.
 */
final class InputScheduler {
  /** The limit of an iteration with few connections. */
  static final int MAX_REQUESTS_PER_ITERATION = 1024;

  /**
   * Each connection costs system calls that only a batch repays. With a fixed limit, one pause of
   * the collector made many moderate clients take turns, at a lower rate than they arrived.
   */
  static final int REQUESTS_PER_CONNECTION = 64;

  private static final int MAX_COUNTED_CONNECTIONS = 96;

  /**
   * A connection is paused only after this many requests in an iteration, or writes in a backlog.
   */
  static final int MIN_REQUESTS_TO_PAUSE = 16;

  /** The other iterations read peer links, each of which carries the writes of many clients. */
  private static final int ITERATIONS_PER_TURN = 4;

  /** A waiting client cannot get its pings through, and would conclude that the path is broken. */
  private static final long PONG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long BACKLOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final BooleanSupplier isBacklogged;
  private final ClusterView view;
  private final DeferredTask iterationTask;
  private final List<Input> activeInputs = new ArrayList<>();
  private final Deque<Input> pausedInputs = new ArrayDeque<>();
  private int iterationsSinceTurn;
  private long nextPongNanos;
  private boolean iterationScheduled;

  /** Rises with each iteration that ends without a backlog, and so identifies the next backlog. */
  private long backlogId;

  /** The input of one client connection. */
  final class Input {
    private final Connection connection;
    private int requestCount;

    /** The writes since the start of the backlog {@link #countedBacklogId}. */
    private int backlogWriteCount;

    private long countedBacklogId;

    /** The requests of the iteration that paused it, or 0 while it is not paused. */
    private int turnSize;

    private Input(Connection connection) {
      this.connection = connection;
    }

    void countWrite() {
      backlogWriteCount = countedBacklogId == backlogId ? backlogWriteCount + 1 : 1;
      countedBacklogId = backlogId;
    }

    private boolean isFeedingBacklog() {
      return countedBacklogId == backlogId && backlogWriteCount >= MIN_REQUESTS_TO_PAUSE;
    }

    void countRequest() {
      if (requestCount++ == 0) {
        activeInputs.add(this);
        iterationTask.request();
      }
    }
  }

  InputScheduler(EventLoop loop, ClusterView view, BooleanSupplier isBacklogged) {
    this.isBacklogged = isBacklogged;
    this.view = view;
    this.loop = loop;
    this.iterationTask = new DeferredTask(loop, this::endIteration);
  }

  Input createInput(Connection connection) {
    return new Input(connection);
  }

  private void endIteration() {
    int requestCount = 0;
    for (Input input : activeInputs) {
      requestCount += input.requestCount;
    }
    boolean overloaded =
        requestCount > getRequestLimit(activeInputs.size()) || !pausedInputs.isEmpty();
    boolean backlogged = isBacklogged.getAsBoolean();
    backlogId += backlogged ? 0 : 1;
    for (Input input : activeInputs) {
      boolean busy =
          input.isFeedingBacklog() || (overloaded && input.requestCount >= MIN_REQUESTS_TO_PAUSE);
      if (busy && input.turnSize == 0) {
        input.turnSize = input.requestCount;
        input.connection.setReadEnabled(false);
        pausedInputs.add(input);
      }
      input.requestCount = 0;
    }
    activeInputs.clear();
    if (pausedInputs.isEmpty()) {
      return;
    }
    if (++iterationsSinceTurn >= ITERATIONS_PER_TURN) {
      if (!backlogged) {
        startTurn();
      }
      sendPongsIfDue();
    }
    if (!iterationScheduled) {
      iterationScheduled = true;
      loop.schedule(backlogged ? BACKLOG_POLL_NANOS : 0, this::onNextIteration);
    }
  }

  private static int getRequestLimit(int connectionCount) {
    return MAX_REQUESTS_PER_ITERATION
        + REQUESTS_PER_CONNECTION * Math.min(connectionCount, MAX_COUNTED_CONNECTIONS);
  }

  private void onNextIteration() {
    iterationScheduled = false;
    iterationTask.request();
  }

  private void startTurn() {
    iterationsSinceTurn = 0;
    for (int budget = getRequestLimit(pausedInputs.size()) / 2;
        budget > 0 && !pausedInputs.isEmpty(); ) {
      Input input = pausedInputs.remove();
      budget -= input.turnSize;
      input.turnSize = 0;
      input.connection.setReadEnabled(true);
    }
  }

  private void sendPongsIfDue() {
    if (loop.getNanoTime() >= nextPongNanos) {
      nextPongNanos = loop.getNanoTime() + PONG_INTERVAL_NANOS;
      pausedInputs.forEach(input -> input.connection.send(new Pong(view.getIndex())));
    }
  }
}
