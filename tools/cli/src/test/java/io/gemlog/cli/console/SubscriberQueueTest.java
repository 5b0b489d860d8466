package io.gemlog.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class SubscriberQueueTest {
  private long demand;

  @ParameterizedTest
  @CsvSource({"1, 64", "5000000, 1"})
  void queueIsLimitedByCountAndBytes(int entryBytes, int expectedCount)
      throws InterruptedException {
    SubscriberQueue<Entry> queue = SubscriberQueue.ofEntries();
    Entry entry = new Entry(1, 0, new byte[entryBytes]);
    queue.onSubscribe(
        new Flow.Subscription() {
          @Override
          public void request(long count) {
            demand += count;
          }

          @Override
          public void cancel() {}
        });

    for (int round = 0; round < 3; round++) {
      for (; demand > 0; demand--) {
        queue.onNext(entry);
      }
      assertThat(queue.takeItems()).extracting(Entry::number).hasSize(expectedCount);
    }
  }
}
