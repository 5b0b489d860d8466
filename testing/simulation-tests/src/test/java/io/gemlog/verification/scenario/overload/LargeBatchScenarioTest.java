package io.gemlog.verification.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.TailSubscriber;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Limits;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

/** The largest entries and batches. */
final class LargeBatchScenarioTest extends ClusterScenario {
  private static final String LOG = "log";

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  LargeBatchScenarioTest() {
    super(3, /* shardCount= */ 1, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void largestEntryIsStoredAndRead() {
    byte[] entry = new byte[Limits.MAX_ENTRY_BYTES];

    awaitResult(client.append(LOG, entry));

    assertThat(awaitResult(client.read(LOG, 1, 2)).entries())
        .extracting(stored -> stored.data().length)
        .containsExactly(entry.length);
  }

  @Test
  void subscriberKnowsTheEndThroughoutALongBatch() {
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
}
