package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.admin.ClusterReport.ServerRow;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FullDiskReportScenarioTest extends ShardScenario {
  FullDiskReportScenarioTest() {
    super(/* serverCount= */ 3, FullDiskScenarioTest.SETTINGS);
  }

  @Test
  void reportNamesAFullDiskUntilItHasRoom() {
    SimulatedDisk disk = cluster.getServer(2).getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + (900 << 10));
    assertThat(listStates()).containsExactly("up", "up,disk-full", "up");

    disk.setCapacityBytes(1L << 40);
    assertThat(listStates()).containsOnly("up");
  }

  private List<String> listStates() {
    runFor(ofSeconds(3));
    return awaitResult(cluster.getAdmin().getReport()).servers().stream()
        .map(ServerRow::state)
        .toList();
  }
}
