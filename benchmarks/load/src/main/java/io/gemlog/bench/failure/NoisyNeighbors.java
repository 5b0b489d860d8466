package io.gemlog.bench.failure;

import io.gemlog.bench.load.TaskWindow;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Entry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Scenarios in which one more client misbehaves. Its own latencies are not measured. */
final class NoisyNeighbors {
  private static final String LOG_NAME = "bench/noisy";
  private static final int FLOOD_WINDOW = 50_000;
  private static final int FLOOD_ENTRY_BYTES = 256;
  private static final int STALLED_SUBSCRIPTION_COUNT = 1000;
  private static final int STALLED_ENTRY_BYTES = 1024;
  private static final Duration STALLED_APPEND_INTERVAL = Duration.ofMillis(10);

  private NoisyNeighbors() {}

  /** Appends to one log as fast as its primary allows. */
  static void floodLog(FailureRun run) throws InterruptedException {
    TaskWindow window = new TaskWindow("flooding a log", FLOOD_WINDOW);
    byte[] data = new byte[FLOOD_ENTRY_BYTES];
    run.beginFault();
    long endNanos = System.nanoTime() + run.workload.duration().toNanos();
    long appendCount = 0;
    for (; System.nanoTime() - endNanos < 0; appendCount++) {
      window.startTask(1, () -> run.client.append(LOG_NAME, data));
    }
    window.waitUntilEmpty();
    run.putFigure(Figure.HOT_LOG_RATE, appendCount * 1e9 / run.workload.duration().toNanos());
    run.putFigure(
        Figure.VIOLATIONS, run.client.getLastEntryNumber(LOG_NAME).join() == appendCount ? 0 : 1);
  }

  /** Blocks the thread of a client with many subscriptions, so that it stops reading its socket. */
  static void stallSubscribers(FailureRun run) throws InterruptedException {
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    try (GemlogClient stalled = GemlogClient.builder(run.cluster.getBootstrapAddresses()).build()) {
      try {
        for (int index = 0; index < STALLED_SUBSCRIPTION_COUNT; index++) {
          stalled.subscribe(LOG_NAME, 1).subscribe(new BlockingSubscriber(released));
        }
        run.beginFault();
        long endNanos = System.nanoTime() + run.workload.duration().toNanos();
        while (System.nanoTime() - endNanos < 0) {
          run.client.append(LOG_NAME, new byte[STALLED_ENTRY_BYTES]).join();
          Thread.sleep(STALLED_APPEND_INTERVAL);
        }
        run.endLoad();
      } finally {
        released.complete(true);
      }
    }
  }

  private record BlockingSubscriber(CompletableFuture<?> released)
      implements Flow.Subscriber<Entry> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(Entry entry) {
      released.join();
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onComplete() {}
  }
}
