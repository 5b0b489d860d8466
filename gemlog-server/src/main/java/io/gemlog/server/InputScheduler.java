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

/**
 * Bounds the client requests that one iteration of the event loop reads. Under overload the busiest
 * connections take turns, so the excess waits in the clients, and heartbeats, replication and quiet
 * clients are still served promptly. Owned by the loop. See journal/failure-detection.md.
 */
final class InputScheduler {
  static final int MAX_REQUESTS_PER_ITERATION = 1024;

  /** A connection that delivers fewer requests in an iteration is never paused. */
  static final int MIN_REQUESTS_TO_PAUSE = 16;

  /** The other iterations read peer links, each of which carries the writes of many clients. */
  private static final int ITERATIONS_PER_TURN = 4;

  /** A waiting client cannot get its pings through, and would conclude that the path is broken. */
  private static final long PONG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final ClusterView view;
  private final DeferredTask iterationTask;
  private final List<Input> activeInputs = new ArrayList<>();
  private final Deque<Input> pausedInputs = new ArrayDeque<>();
  private int iterationsSinceTurn;
  private long nextPongNanos;
  private boolean iterationScheduled;

  /** The input of one client connection. */
  final class Input {
    private final Connection connection;
    private int requestCount;

    /** The requests of the iteration that paused it, or 0 while it is not paused. */
    private int turnSize;

    private Input(Connection connection) {
      this.connection = connection;
    }

    void countRequest() {
      if (requestCount++ == 0) {
        activeInputs.add(this);
        iterationTask.request();
      }
    }
  }

  InputScheduler(EventLoop loop, ClusterView view) {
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
    boolean overloaded = requestCount > MAX_REQUESTS_PER_ITERATION || !pausedInputs.isEmpty();
    for (Input input : activeInputs) {
      if (overloaded && input.requestCount >= MIN_REQUESTS_TO_PAUSE && input.turnSize == 0) {
        input.turnSize = input.requestCount;
        input.connection.setReadEnabled(false);
        pausedInputs.add(input);
      }
      input.requestCount = 0;
    }
    activeInputs.clear();
    if (!pausedInputs.isEmpty() && ++iterationsSinceTurn >= ITERATIONS_PER_TURN) {
      startTurn();
    }
    if (!pausedInputs.isEmpty() && !iterationScheduled) {
      iterationScheduled = true;
      loop.schedule(0, this::onNextIteration);
    }
  }

  private void onNextIteration() {
    iterationScheduled = false;
    iterationTask.request();
  }

  private void startTurn() {
    iterationsSinceTurn = 0;
    for (int budget = MAX_REQUESTS_PER_ITERATION / 2; budget > 0 && !pausedInputs.isEmpty(); ) {
      Input input = pausedInputs.remove();
      budget -= input.turnSize;
      input.turnSize = 0;
      input.connection.setReadEnabled(true);
    }
    if (loop.getNanoTime() >= nextPongNanos) {
      nextPongNanos = loop.getNanoTime() + PONG_INTERVAL_NANOS;
      pausedInputs.forEach(input -> input.connection.send(new Pong(view.getIndex())));
    }
  }
}
