package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new shard falls below {@code min-replicas} before its first commit. */
final class UncommittedShardFeedScenarioTest extends ClusterScenario {
  UncommittedShardFeedScenarioTest() {
    super(
        /* serverCount= */ 3,
        /* shardCount= */ 1,
        SERVER_SETTINGS.with(ReplicationSettings.MIN_REPLICAS, 3),
        Settings.DEFAULTS);
  }

  @Override
  public void prepareMachines() {
    messages.select(Acknowledge.class).drop();
  }

  @Test
  void feedContinuesAfterTheFirstCommit() {
    ClusterNode backup =
        cluster.getServer(cluster.getMonitor().getShardOf("log").getBackups().getLast().serverId());
    powerOff(backup);
    runFor(ofSeconds(1));
    messages.stopDropping();
    GemlogClient client = createCaller(cluster.getServerAddresses()).client();
    var firstPage = client.readChanges(FeedRequest.ofPrefix(""));
    runFor(ofSeconds(2));

    restart(backup);
    awaitResult(client.append("log", encode("a")));

    var page = awaitResult(firstPage);
    var nextPage =
        awaitResult(client.readChanges(FeedRequest.ofPrefix("").withCursor(page.cursor())));
    assertThat(Stream.of(page, nextPage).flatMap(result -> result.changes().stream()))
        .map(ChangedLog::log)
        .containsExactly("log");
  }
}
