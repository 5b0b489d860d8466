package io.gemlog.verification.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.MemoryAudit;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Records that cannot commit fill the memory of one server. The limits have their default ratio.
 */
final class UncommittedMemoryScenarioTest extends ClusterScenario {
  private static final int ENTRY_BYTES = 20 << 10;

  private final ClusterNode server = cluster.getServer(1);
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  UncommittedMemoryScenarioTest() {
    super(
        /* serverCount= */ 9,
        /* shardCount= */ 180,
        SERVER_SETTINGS
            .with(ReplicationSettings.MAX_PENDING_BYTES, "256KiB")
            .with(StorageSettings.MAX_UNFLUSHED_BYTES, "1536KiB"),
        Settings.DEFAULTS);
  }

  @Test
  void removedBackupCatchesUp() {
    messages.select(Acknowledge.class).from(server).drop();
    messages.select(SnapshotResult.class).drop();
    var appends =
        selectLogsWithBackup(server, 300).stream()
            .map(log -> client.append(log, new byte[ENTRY_BYTES]))
            .toList();
    appends.forEach(this::awaitResult);
    powerOff(server);
    MemoryAudit.scheduleChecks(simulation, List.of(server), ENTRY_BYTES);

    recoverCluster();

    assertThat(wasLogged("Discarding the stream")).isTrue();
  }
}
