package io.gemlog.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.EventLoop;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HandoffAdmissionTest {
  private record QueuedTask(long dueMillis, Runnable task) {}

  private final Queue<QueuedTask> tasks = new ArrayDeque<>();
  private long nowMillis;
  private long readWaitMillis;
  private long subscriptionsPerShard;
  private long subscriptionCount;
  private final HandoffAdmission admission =
      new HandoffAdmission(createLoop(), () -> subscriptionCount);

  @Test
  void idleServerAcceptsInProportionToItsReplicas() {
    assertThat(countAdmissions(/* seconds= */ 1, /* urgent= */ false)).isEqualTo(20);

    admission.onTick(/* replicaCount= */ 640, /* flushesBehind= */ false);

    assertThat(countAdmissions(/* seconds= */ 1, /* urgent= */ false)).isEqualTo(200);
  }

  @Test
  void waitingReadsReduceTheRateToAMinimum() {
    readWaitMillis = 20;
    assertThat(countAdmissions(/* seconds= */ 10, /* urgent= */ false)).isEqualTo(50);

    readWaitMillis = 60_000;
    assertThat(countAdmissions(/* seconds= */ 10, /* urgent= */ false)).isBetween(10, 12);
  }

  @Test
  void arrivingSubscriptionsReduceTheRate() {
    subscriptionsPerShard = 5_000;

    assertThat(countAdmissions(/* seconds= */ 3, /* urgent= */ false)).isEqualTo(10);
  }

  @Test
  void flushBacklogDelaysAllButUrgentOffers() {
    admission.onTick(/* replicaCount= */ 1, /* flushesBehind= */ true);

    assertThat(countAdmissions(/* seconds= */ 1, /* urgent= */ true)).isEqualTo(20);
    assertThat(countAdmissions(/* seconds= */ 2, /* urgent= */ false)).isZero();
    assertThat(countAdmissions(/* seconds= */ 1, /* urgent= */ false)).isEqualTo(20);
  }

  /** Makes one offer in each millisecond. */
  private int countAdmissions(int seconds, boolean urgent) {
    int admittedCount = 0;
    for (long endMillis = nowMillis + 1000L * seconds; nowMillis < endMillis; nowMillis++) {
      while (!tasks.isEmpty() && tasks.element().dueMillis() <= nowMillis) {
        tasks.remove().task().run();
      }
      if (admission.tryAdmitHandoff(urgent)) {
        admittedCount++;
        subscriptionCount += subscriptionsPerShard;
      }
    }
    return admittedCount;
  }

  /** Returns a loop whose fair tasks wait for {@link #readWaitMillis}. */
  private EventLoop createLoop() {
    return (EventLoop)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getNanoTime" -> TimeUnit.MILLISECONDS.toNanos(nowMillis);
                  case "executeFairly" ->
                      tasks.add(
                          new QueuedTask(
                              nowMillis + readWaitMillis,
                              (Runnable) arguments[arguments.length - 1]));
                  default -> throw new AssertionError("unexpected method=" + method);
                });
  }
}
