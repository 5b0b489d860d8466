package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.Presence;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingFeedSubscriber;
import io.gemlog.verification.scenario.RecordingSubscriber;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every server is at {@code max-subscriptions}, so none has capacity for those of a failed one. */
final class SubscriptionLimitScenarioTest extends ClusterScenario {
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final List<Throwable> presenceFailures = new ArrayList<>();

  SubscriptionLimitScenarioTest() {
    super(
        /* serverCount= */ 3,
        /* shardCount= */ 3,
        Settings.DEFAULTS.with(Setting.ofCount("max-subscriptions", "1", ""), 10),
        Settings.DEFAULTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void acceptedSubscriptionsWaitForCapacity(int serverIndex) {
    var feed = new RecordingFeedSubscriber(client, FeedRequest.ofPrefix("log"));
    watchPresence();
    runFor(ofSeconds(5));
    Map<String, RecordingSubscriber> subscribers = new LinkedHashMap<>();
    for (int index = 0; index < 100; index++) {
      subscribers.put("log" + index, RecordingSubscriber.subscribe(client, "log" + index, 1));
    }
    runFor(ofSeconds(1));
    subscribers.values().removeIf(subscriber -> subscriber.completion.isDone());
    assertThat(subscribers).hasSize(26);

    ClusterNode server = cluster.getServers().get(serverIndex);
    powerOff(server);
    runFor(ofSeconds(2));
    subscribers.keySet().forEach(log -> awaitResult(client.append(log, encode("a"))));
    runFor(ofSeconds(2));
    restart(server);
    runFor(ofSeconds(60));

    assertThat(presenceFailures).isEmpty();
    assertThat(feed.completion).isNotDone();
    assertThat(feed.listLogs()).containsAll(subscribers.keySet());
    assertThat(subscribers.values())
        .allSatisfy(subscriber -> assertThat(decode(subscriber.entries)).containsExactly("a"));
  }

  private void watchPresence() {
    var _ =
        client.presence(
            "room",
            new Presence.Listener() {
              @Override
              public void onChanges(List<PresenceState> changes) {}

              @Override
              public void onError(Throwable failure) {
                presenceFailures.add(failure);
              }
            });
  }
}
