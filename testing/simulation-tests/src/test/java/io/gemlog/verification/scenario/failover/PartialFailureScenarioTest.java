package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.ViewMarker;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One of four servers keeps sending heartbeats or reports, but cannot do its work. */
final class PartialFailureScenarioTest extends ShardScenario {
  private static final Duration MAX_REMOVAL_TIME = ofSeconds(7);
  private static final int JUMBO_FRAME_BYTES = 9_000;

  private final ClusterNode spare = listSpareServers().getFirst();

  PartialFailureScenarioTest() {
    super(
        /* serverCount= */ 4,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "16KiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "64B")
            .with(StorageSettings.READ_CACHE_SIZE, "1KiB"));
  }

  @Test
  void replacesIdlePrimaryWhoseConnectionsDeliverNothing() {
    for (ClusterNode other : listOtherServers(primary)) {
      network.stallStreams(primary.getMachine(), other.getMachine(), ofHours(1));
      network.stallStreams(other.getMachine(), primary.getMachine(), ofHours(1));
    }

    assertPrimaryIsReplaced();
  }

  @Test
  void replacesIdlePrimaryThatCannotConnect() {
    for (ClusterNode other : listOtherServers(primary)) {
      messages.select(ViewMarker.class).from(primary).to(other).drop();
      messages.select(ViewMarker.class).from(other).to(primary).drop();
      network.resetConnections(primary.getMachine(), other.getMachine());
    }

    assertPrimaryIsReplaced();
  }

  @Test
  void keepsOutServerWhoseLargeMessagesAreLost() {
    messages.select(Replicate.class).from(primary).drop();
    messages
        .select(LatencyProbe.class)
        .from(primary)
        .where(sent -> sent.paddingBytes() > JUMBO_FRAME_BYTES)
        .drop();
    for (ClusterNode other : listOtherServers(primary)) {
      messages
          .select(LatencyProbe.class)
          .to(primary)
          .from(other)
          .where(sent -> sent.paddingBytes() > JUMBO_FRAME_BYTES)
          .drop();
      network.resetConnections(primary.getMachine(), other.getMachine());
    }

    assertPrimaryIsReplaced();
  }

  @Test
  void replacesPrimaryWhoseFlushesStall() {
    primary.getDisk().stallWorker(Storage.FLUSH_WORKER_NAME, ofHours(1));
    awaitResult(client.append(LOG, Incompressible.createBytes(/* seed= */ 1, 20_000)));

    assertPrimaryIsReplaced();
  }

  @Test
  void replacesPrimaryWhoseReadsStall() {
    for (int count = 0; count < 4; count++) {
      awaitResult(client.append(LOG, Incompressible.createBytes(count, 20_000)));
      runFor(ofMillis(100));
    }
    primary.getDisk().stallWorker(Storage.READ_WORKER_NAME, ofHours(1));
    var read = client.read(LOG, 1, 1);

    assertPrimaryIsReplaced();
    assertThat(decode(awaitResult(read).entries())).containsExactly("a");
  }

  @Test
  void movesReplicaOffServerThatReachesOnlyTheControllers() {
    cutLinks(backup2, listOtherServers(backup2));
    runFor(ofSeconds(75));

    assertThat(getMembers()).containsExactly(primary, backup1, spare);
  }

  private void assertPrimaryIsReplaced() {
    runFor(MAX_REMOVAL_TIME);
    for (int second = 0; second < 30; second++) {
      assertThat(getMembers()).containsExactlyInAnyOrder(backup1, backup2);
      assertThat(append("later").copyCount()).isEqualTo(3);
      runFor(ofSeconds(1));
    }
  }
}
