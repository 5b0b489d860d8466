package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.ClientMessage.ReadFeed;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingFeedSubscriber;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each request of a feed's consumer takes 100 ms, as in the queue of a saturated server, while logs
 * of all 240 shards change.
 */
final class FeedLagScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 240;
  private static final Duration REQUEST_DELAY = ofMillis(100);
  private static final Duration MAX_LAG = REQUEST_DELAY.multipliedBy(10);

  private final GemlogClient writer = createCaller(cluster.getServerAddresses()).client();
  private final Caller consumer = createCaller(cluster.getServerAddresses());
  private final RecordingFeedSubscriber subscriber =
      new RecordingFeedSubscriber(consumer.client(), FeedRequest.ofPrefix("doc/"));

  FeedLagScenarioTest() {
    super(/* serverCount= */ 6, SHARD_COUNT, Settings.DEFAULTS, Settings.DEFAULTS);
  }

  @BeforeEach
  void delayTheConsumer() {
    waitUntil(() -> subscriber.pages.stream().anyMatch(FeedPage::upToDate));
    for (ClusterNode server : cluster.getServers()) {
      network.setExtraDelay(consumer.machine(), server.getMachine(), REQUEST_DELAY);
    }
    runFor(ofSeconds(3));
  }

  @Test
  void fewChangesPerShardArriveWithinTenRoundTrips() {
    assertThat(measureLag(/* logCount= */ 16 * SHARD_COUNT)).isLessThan(MAX_LAG);
  }

  @Test
  void manyChangesPerShardArriveWithinTenRoundTrips() {
    assertThat(measureLag(/* logCount= */ 64 * SHARD_COUNT)).isLessThan(MAX_LAG);
  }

  @Test
  void unansweredProbesDoNotHoldUpALargeOne() {
    long endHash = HashRange.ALL.end() / 4;
    messages
        .select(ReadFeed.class)
        .where(read -> read.mode() != ReadFeed.Mode.WATCH && read.position().startHash() >= endHash)
        .drop();
    List<String> logs =
        IntStream.range(0, 64 * SHARD_COUNT).mapToObj(index -> "doc/" + index).toList();
    long expectedCount =
        logs.stream().filter(log -> LogName.of(log).getRoutingHash() < endHash).count();

    logs.stream().map(log -> writer.append(log, encode("a"))).toList().forEach(this::awaitResult);
    runFor(MAX_LAG);

    assertThat((long) countChanges()).isEqualTo(expectedCount);
  }

  /** Returns the time from the last acknowledgment to the delivery of the last change. */
  private Duration measureLag(int logCount) {
    IntStream.range(0, logCount)
        .mapToObj(index -> writer.append("doc/" + index, encode("a")))
        .toList()
        .forEach(this::awaitResult);
    long startNanos = simulation.getNowNanos();
    if (!simulation.tryRunUntil(() -> countChanges() >= logCount, ofSeconds(60))) {
      throw new IllegalStateException(
          "changes=" + countChanges() + " is below logCount=" + logCount);
    }
    return ofNanos(simulation.getNowNanos() - startNanos);
  }

  private int countChanges() {
    return subscriber.pages.stream().mapToInt(page -> page.changes().size()).sum();
  }
}
