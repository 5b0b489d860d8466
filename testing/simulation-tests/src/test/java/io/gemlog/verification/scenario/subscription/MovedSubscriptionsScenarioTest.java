package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingSubscriber;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MovedSubscriptionsScenarioTest extends ClusterScenario {
  private static final int LOG_COUNT = 500;

  MovedSubscriptionsScenarioTest() {
    super(/* serverCount= */ 4, /* shardCount= */ 1, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void deposedPrimaryRedirectsItsSubscriptionsInSteps() {
    Caller reader = createCaller(cluster.getServerAddresses());
    GemlogClient writer = createCaller(cluster.getServerAddresses()).client();
    List<RecordingSubscriber> subscribers =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> RecordingSubscriber.subscribe(reader.client(), "log/" + index, 1))
            .toList();
    runFor(ofSeconds(1));
    ClusterNode primary =
        cluster.getServer(cluster.getMonitor().getShardOf("log/0").getPrimary().serverId());
    // Only the redirects tell the reader of the change.
    messages.select(ViewUpdate.class).toMachine(reader.machine()).drop();
    messages.select(Unsubscribe.class).drop();
    var redirects = messages.select(Refusal.class).from(primary).toMachine(reader.machine());
    primary.getMachine().getProcess().pause();
    for (int index = 0; index < LOG_COUNT; index++) {
      awaitResult(writer.append("log/" + index, encode("a")));
    }

    primary.getMachine().getProcess().resume();
    simulation.runUntil(redirects::wasSent, ofSeconds(5));

    assertThat(redirects.getSent()).hasSizeBetween(1, LOG_COUNT / 5);
    runFor(ofSeconds(1));
    assertThat(redirects.getSent()).extracting(Refusal::requestId).doesNotHaveDuplicates();
    assertThat(redirects.getSent()).hasSizeGreaterThanOrEqualTo(LOG_COUNT);
    messages.stopDropping();
    network.resetConnections(reader.machine(), primary.getMachine());
    waitUntil(() -> subscribers.stream().noneMatch(subscriber -> subscriber.entries.isEmpty()));
    assertThat(subscribers)
        .allSatisfy(subscriber -> assertThat(decode(subscriber.entries)).containsExactly("a"));
  }
}
