package io.gemlog.http.transport;

import static io.gemlog.http.transport.AcceptQueue.MAX_STARTS_PER_ITERATION;
import static io.gemlog.http.transport.AcceptQueue.MAX_WAIT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A connection is the time at which its client gives it up. */
class AcceptQueueTest implements AcceptQueue.Handler<Long> {
  private static final long ITERATION_NANOS = MILLISECONDS.toNanos(100);
  private static final long TAB_TIMEOUT_NANOS = SECONDS.toNanos(4);

  private long nowNanos;
  private final AcceptQueue<Long> queue = new AcceptQueue<>(() -> nowNanos, this);
  private final List<Long> started = new ArrayList<>();

  @Override
  public void startConnection(Long deadlineNanos) {
    started.add(deadlineNanos);
  }

  @Override
  public boolean discardIfAbandoned(Long deadlineNanos) {
    return nowNanos >= deadlineNanos;
  }

  private void runOverloadedIteration() {
    nowNanos += ITERATION_NANOS;
    for (int count = 0; count < 4 * MAX_STARTS_PER_ITERATION; count++) {
      queue.addConnection(nowNanos + TAB_TIMEOUT_NANOS);
    }
    started.clear();
    queue.startConnections();
  }

  @Test
  void keepsTheOrderWithoutABacklog() {
    List.of(1L, 2L, 3L).forEach(queue::addConnection);
    assertThat(queue.startConnections()).isFalse();
    assertThat(started).containsExactly(1L, 2L, 3L);
  }

  @Test
  void underOverloadEachTurnGoesToAClientThatHasItsWholeTimeoutLeft() {
    for (int iteration = 0; iteration < 300; iteration++) {
      runOverloadedIteration();
      assertThat(started)
          .hasSize(MAX_STARTS_PER_ITERATION)
          .containsOnly(nowNanos + TAB_TIMEOUT_NANOS);
    }
    nowNanos += TAB_TIMEOUT_NANOS;
    started.clear();
    assertThat(queue.startConnections()).isFalse();
    assertThat(started).isEmpty();
  }

  @Test
  void aClientWithoutATimeoutWaitsForABoundedTime() {
    queue.addConnection(Long.MAX_VALUE);
    while (nowNanos < MAX_WAIT_NANOS) {
      runOverloadedIteration();
    }
    assertThat(started).contains(Long.MAX_VALUE);
  }

  @Test
  void holdsNoMoreThanTheLimitOnConnectionsLeavesButAlwaysOneIteration() {
    assertThat(queue.hasCapacity(/* freeCount= */ 0)).isTrue();
    runOverloadedIteration();
    assertThat(queue.hasCapacity(3 * MAX_STARTS_PER_ITERATION)).isFalse();
    assertThat(queue.hasCapacity(3 * MAX_STARTS_PER_ITERATION + 1)).isTrue();
  }
}
