package io.gemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.runtime.EventLoop;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class CoalescerTest {
  private final ManualLoop loop = new ManualLoop();
  private final Coalescer coalescer = new Coalescer(loop);

  @Test
  void extendsIterationsOnlyWhileResponsesAreSlow() {
    completeRequests(/* responseNanos= */ 1_000_000);
    assertThat(loop.extensionNanos).isZero();
    completeRequests(/* responseNanos= */ 4_000_000);
    assertThat(loop.extensionNanos).isBetween(450_000L, 500_000L);
    completeRequests(/* responseNanos= */ 2_000_000_000);
    assertThat(loop.extensionNanos).isBetween(700_000L, 750_000L);
    completeRequests(/* responseNanos= */ 1_000_000);
    assertThat(loop.extensionNanos).isZero();
  }

  private void completeRequests(long responseNanos) {
    for (int index = 0; index < 20; index++) {
      Request request =
          new WriteRequest(
              null,
              0,
              LogName.of("doc"),
              WriteCondition.NONE,
              new WriteOperation.Delete(),
              AppendOrder.NONE);
      request.queue = new QueryQueue(loop, new RequestTable(), null, null);
      loop.extensionNanos = 0;
      coalescer.onRequestStarted(request);
      loop.nowNanos += responseNanos;
      request.queue = null;
      coalescer.onAnswerHandled();
    }
  }

  private static final class ManualLoop implements EventLoop {
    long nowNanos;
    long extensionNanos;

    @Override
    public void extendIteration(long nanos) {
      extensionNanos = nanos;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void executeFairly(Priority priority, Runnable task) {
      execute(task);
    }

    @Override
    public boolean shouldYield() {
      return false;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getClockMillis() {
      return 0;
    }

    @Override
    public RandomGenerator getRandom() {
      return new SplittableRandom(1);
    }
  }
}
