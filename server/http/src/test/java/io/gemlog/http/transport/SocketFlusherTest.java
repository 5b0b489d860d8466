package io.gemlog.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SocketFlusherTest {
  private static final class ManualLoop implements EventLoop {
    private record Timer(long dueNanos, Runnable task) {}

    private final Queue<Timer> timers =
        new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
    private long nowNanos;

    void runForMillis(long millis) {
      long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
      while (!timers.isEmpty() && timers.element().dueNanos <= endNanos) {
        nowNanos = timers.element().dueNanos;
        timers.remove().task.run();
      }
      nowNanos = endNanos;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void executeFairly(Runnable task) {
      execute(task);
    }

    @Override
    public boolean shouldYield() {
      return false;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timers.add(new Timer(nowNanos + delayNanos, task));
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getClockMillis() {
      return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    @Override
    public RandomGenerator getRandom() {
      return new SplittableRandom(1);
    }
  }

  private final ManualLoop loop = new ManualLoop();
  private final DeliveryDelay delay = new DeliveryDelay();
  private final SocketFlusher flusher = new SocketFlusher(loop, loop, delay);
  private final List<String> flushes = new ArrayList<>();

  private SocketFlusher.Handle createHandle(String name) {
    return flusher.new Handle(() -> flushes.add(name + "@" + loop.getClockMillis()));
  }

  private long getDelayAfter(double processShare, double writeShare) {
    for (int count = 0; count < 20; count++) {
      delay.adjust(processShare, writeShare);
    }
    return delay.getNanos();
  }

  @Test
  void deliveriesWaitOnlyWhileWritesTakeMuchOfALoopThatLacksTime() {
    assertThat(getDelayAfter(1, 0.2)).isEqualTo(DeliveryDelay.MAX_NANOS);
    assertThat(getDelayAfter(0.5, 0.2)).isZero();
    assertThat(getDelayAfter(0.1, 0.5)).isEqualTo(DeliveryDelay.MAX_NANOS);
    assertThat(getDelayAfter(1, 0.02)).isZero();
    createHandle("tab").requestFlush(/* mayWait= */ true);
    loop.runForMillis(100);
    assertThat(flushes).containsExactly("tab@0");
  }

  @Test
  void delayedDeliveriesShareAFlushAndAResponseTakesThemAlong() {
    getDelayAfter(1, 0.2);
    SocketFlusher.Handle viewer = createHandle("viewer");
    SocketFlusher.Handle editor = createHandle("editor");
    viewer.requestFlush(/* mayWait= */ true);
    editor.requestFlush(/* mayWait= */ true);
    loop.runForMillis(10);
    viewer.requestFlush(/* mayWait= */ true);
    editor.requestFlush(/* mayWait= */ false);
    createHandle("later").requestFlush(/* mayWait= */ true);
    loop.runForMillis(100);
    viewer.requestFlush(/* mayWait= */ true);
    loop.runForMillis(100);
    assertThat(flushes).containsExactly("editor@10", "viewer@40", "later@50", "viewer@150");
  }
}
