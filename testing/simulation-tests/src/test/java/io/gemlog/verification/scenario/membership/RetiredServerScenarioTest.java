package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.RejectedException;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.disk.FullDiskScenarioTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of three once had a fourth server. */
final class RetiredServerScenarioTest extends ShardScenario {
  private static final int CYCLE_COUNT = 14;

  private final ClusterNode retired = listSpareServers().getFirst();

  RetiredServerScenarioTest() {
    super(/* serverCount= */ 4, FullDiskScenarioTest.SETTINGS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatKeepsFailingStaysOut(boolean pauses) {
    awaitResult(cluster.getAdmin().decommission(retired.getId()));
    powerOff(retired);
    runFor(ofSeconds(5));
    SimulatedProcess process = backup2.getMachine().getProcess();
    int delayedCycleCount = 0;

    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      if (pauses) {
        process.pause();
        simulation.schedule(ofSeconds(2), process::resume);
      } else {
        backup2.getDisk().stall(ofSeconds(2));
      }
      var append = client.append(LOG, encode("b"));
      runFor(ofMillis(200));
      delayedCycleCount += append.isDone() ? 0 : 1;
      runFor(ofMillis(3_800));
    }

    assertThat(delayedCycleCount).isBetween(1, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullMemberStaysSinceNoServerCanTakeItsReplica(boolean decommissioned) {
    var admin = cluster.getAdmin();
    awaitResult(
        decommissioned ? admin.decommission(retired.getId()) : admin.drain(retired.getId()));
    SimulatedDisk disk = backup2.getDisk();

    disk.setCapacityBytes(disk.getUsedBytes() + (900 << 10));
    runFor(ofSeconds(10));

    assertThat(getMembers()).contains(backup2);
    assertFails(client.append(LOG, encode("b")), RejectedException.class);
  }
}
