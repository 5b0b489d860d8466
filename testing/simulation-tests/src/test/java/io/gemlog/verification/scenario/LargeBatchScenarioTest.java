package io.gemlog.verification.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TailSubscriber;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Limits;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

/** The largest entries and batches, during and after an upgrade from feature level 1. */
final class LargeBatchScenarioTest extends ClusterScenario {
  private static final String LOG = "log";

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  LargeBatchScenarioTest() {
    super(3, /* shardCount= */ 1, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Override
  void prepareMachines() {
    cluster.getControllers().getFirst().getMachine().setMaxProtocolVersion(1);
  }

  @Test
  void largestEntryNeedsTheUpgradeAndReachesAnEarlierClient() {
    byte[] entry = new byte[Limits.MAX_ENTRY_BYTES];
    assertThatThrownBy(() -> awaitResult(client.append(LOG, entry)))
        .hasCauseInstanceOf(RejectedException.class)
        .hasMessageContaining("limit of 1048576 until every node is upgraded");

    completeUpgrade();
    awaitResult(client.append(LOG, entry));

    Caller earlier = createCaller(cluster.getServerAddresses());
    earlier.machine().setMaxProtocolVersion(1);
    assertThat(awaitResult(earlier.client().read(LOG, 1, 2)).entries())
        .extracting(stored -> stored.data().length)
        .containsExactly(entry.length);
  }

  @Test
  void subscriberKnowsTheEndThroughoutALongBatch() {
    completeUpgrade();
    List<Long> knownEnds = new ArrayList<>();
    client
        .subscribe(LOG, 1)
        .subscribe(
            new TailSubscriber() {
              private long knownEnd;

              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onLastEntryNumber(long lastEntryNumber) {
                knownEnd = lastEntryNumber;
              }

              @Override
              public void onNext(Entry entry) {
                knownEnds.add(knownEnd);
              }

              @Override
              public void onError(Throwable failure) {}

              @Override
              public void onComplete() {}
            });
    awaitResult(client.append(LOG, encode("a")));

    awaitResult(client.appendBatch(LOG, Collections.nCopies(99_999, encode("b"))));

    waitUntil(() -> knownEnds.size() == 100_000);
    assertThat(knownEnds.removeFirst()).isEqualTo(1);
    assertThat(Set.copyOf(knownEnds)).containsExactly(100_000L);
  }

  private void completeUpgrade() {
    ClusterNode controller = cluster.getControllers().getFirst();
    powerOff(controller);
    controller.getMachine().setMaxProtocolVersion(2);
    restart(controller);
    waitUntil(() -> cluster.getMonitor().getView().getFeatureLevel() == 2);
    runFor(Duration.ofSeconds(1));
  }
}
