package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.witness.Segments;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.durability.DiskImage;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** As in {@link RestartingWitnessScenarioTest}, but {@code min-replicas} needs the witness. */
final class RequiredWitnessScenarioTest extends ClusterScenario {
  /** The limit of incarnations for so many shards per server. */
  private static final int MAX_SEGMENT_COUNT = 4;

  RequiredWitnessScenarioTest() {
    super(
        /* serverCount= */ 2,
        /* shardCount= */ 8_192,
        SERVER_SETTINGS.with(ReplicationSettings.MIN_REPLICAS, 2),
        Settings.DEFAULTS);
  }

  @Test
  void segmentsOfAWrittenShardAreLimited() {
    ClusterNode restarting = cluster.getServer(2);
    GemlogClient client = createCaller(cluster.getServerAddresses()).client();
    messages.select(FetchSnapshot.class).drop();
    messages.select(RequestStream.class).drop();

    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    for (int count = 0; count <= MAX_SEGMENT_COUNT; count++) {
      restarting.getMachine().crash();
      restart(restarting);
      appends.add(client.append("log", encode("a")));
      runFor(ofSeconds(2));
    }
    // The incarnation that was a member counts towards the limit.
    assertThat(appends.subList(0, MAX_SEGMENT_COUNT - 1))
        .allMatch(append -> append.state() == Future.State.SUCCESS);
    assertThat(appends.subList(MAX_SEGMENT_COUNT - 1, appends.size())).noneMatch(Future::isDone);

    Segments segments = new Segments(DiskImage.open(restarting).orElseThrow().storage(), 1 << 20);
    assertThat(segments.getRanges(cluster.getMonitor().getShardOf("log").shard()))
        .hasSizeLessThanOrEqualTo(MAX_SEGMENT_COUNT);

    messages.stopDropping();
    restart(restarting);
    assertThat(awaitResult(appends.getLast()))
        .isEqualTo(new Acknowledgment(appends.size(), appends.size(), /* copyCount= */ 2));
  }
}
