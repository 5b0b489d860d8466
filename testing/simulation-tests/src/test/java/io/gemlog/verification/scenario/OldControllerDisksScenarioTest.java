package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every controller returns to a disk from before the primary continued alone with entry "b". */
final class OldControllerDisksScenarioTest extends DiskExchangeScenario {
  @BeforeEach
  void rollBackControllers() {
    List<ClusterNode> controllers = cluster.getControllers();
    List<Snapshot> oldDisks =
        controllers.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    powerOff(backup1, backup2);
    append("b");
    runFor(ofSeconds(5));
    powerOff(primary);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
  }

  @Test
  void restartedServerRevealsTheRollback() {
    startNodes(cluster.getServers());
    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().getStatus()))
        .hasMessageContaining("force-recovery");

    awaitResult(cluster.getAdmin().forceRecovery());

    assertEntries("a", "b");
  }

  @Test
  void lateServerKeepsItsEntries() {
    startNodes(List.of(backup1, backup2));
    awaitResult(createCaller(cluster.getServerAddresses()).client().append(LOG, encode("c")));

    startNodes(List.of(primary));

    assertThat(readDisk(primary)).containsExactly("a", "b");
    assertThat(getBlockedShards()).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "No running node knows the later decisions, so this equals a power cut",
      withExceptions = AssertionError.class)
  void entryNumberIsNotReusedWhileTheOnlyInformedServerIsDown() {
    startNodes(List.of(backup1, backup2));
    GemlogClient writer = createCaller(cluster.getServerAddresses()).client();

    boolean reused =
        awaitResult(
            writer
                .append(LOG, encode("c"))
                .handle((result, failure) -> failure == null && result.lastEntryNumber() == 2));

    assertThat(reused).isFalse();
  }
}
