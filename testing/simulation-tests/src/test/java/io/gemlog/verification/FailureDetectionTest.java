package io.gemlog.verification;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.cluster.Topology;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a cluster with default settings reacts to partial failures, in simulated time. */
class FailureDetectionTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final SimulatedMachine clientMachine = simulation.addMachine("client");
  private SimulatedCluster cluster;
  private GemlogClient client;
  private ClusterNode primary;
  private ClusterNode backup;
  private long initialVersion;
  private long lastEntryNumber;

  /** Returns three servers with one shard, on a fast network and fast disks. */
  static Topology createTopology(Settings serverSettings) {
    return new Topology(
        3,
        3,
        1,
        Delay.ofMicros(50, 500),
        Delay.ofMicros(200, 1_000),
        1 << 20,
        serverSettings.with(StorageSettings.WAL_SEGMENT_SIZE, "64KiB"),
        Settings.DEFAULTS);
  }

  @BeforeEach
  void startCluster() {
    cluster = new SimulatedCluster(simulation, createTopology(Settings.DEFAULTS));
    cluster.start();
    SimulatedProcess process = clientMachine.startProcess();
    client =
        GemlogClient.builder(cluster.getServerAddresses()).build(process, process.getNetwork());
    appendFor(ofSeconds(2));
    primary = cluster.getServer(getShard().getPrimary().serverId());
    backup = cluster.getServer(getShard().getBackups().getFirst().serverId());
    initialVersion = getShard().version();
  }

  @Test
  void relaysClientThatIsCutOffFromThePrimary() {
    cutBothWays(clientMachine, primary.getMachine());

    assertThat(appendFor(ofSeconds(10))).isLessThan(ofMillis(1_100));
    assertThat(getShard().version()).isEqualTo(initialVersion);
  }

  @Test
  void stopsRelayingToPrimaryThatHasRecovered() {
    for (Member member : getShard().members()) {
      SimulatedProcess process = cluster.getServer(member.serverId()).getMachine().getProcess();
      process.pause();
      assertThat(appendFor(ofSeconds(2))).isLessThan(ofMillis(700));
      process.resume();
      appendFor(ofSeconds(8));
      assertThat(getShard().getPrimary().serverId()).isEqualTo(primary.getId());
    }
  }

  @Test
  void leavesRelayThatHasPaused() {
    ClusterNode otherBackup = cluster.getServer(getShard().getBackups().getLast().serverId());
    cutBothWays(clientMachine, primary.getMachine());
    cutBothWays(clientMachine, otherBackup.getMachine());
    appendFor(ofSeconds(5));
    network.healAllLinks();
    appendFor(ofSeconds(5));

    backup.getMachine().getProcess().pause();

    assertThat(appendFor(ofSeconds(5))).isLessThan(ofMillis(1_100));
  }

  @Test
  void removesBackupWhileThePrimaryIsCutOffFromTheControllers() {
    cluster
        .getControllers()
        .forEach(controller -> cutBothWays(controller.getMachine(), primary.getMachine()));
    appendFor(ofSeconds(5));
    assertThat(getShard().version()).isEqualTo(initialVersion);

    backup.getMachine().getProcess().pause();

    assertThat(appendFor(ofSeconds(5))).isLessThan(ofMillis(700));
    assertThat(getShard().getLearners()).containsExactly(backup.getId());
  }

  @Test
  void resolvesOneWayCutWithOneRemoval() {
    network.cutLink(backup.getMachine(), primary.getMachine());

    assertThat(appendFor(ofSeconds(5))).isLessThan(ofMillis(700));
    assertThat(getShard().members()).hasSize(2);
    assertThat(getShard().version()).isEqualTo(initialVersion + 1);

    // The third server becomes the primary, and adds the removed one again.
    assertThat(appendFor(ofSeconds(15))).isLessThan(ofMillis(700));
    assertThat(getShard().members()).hasSize(3);
    long repairedVersion = getShard().version();
    appendFor(ofSeconds(20));
    assertThat(getShard().version()).isEqualTo(repairedVersion);
  }

  @Test
  void replacesPrimaryWhoseDiskKeepsStalling() {
    primary.getDisk().stall(ofSeconds(2));
    assertThat(appendFor(ofSeconds(4))).isLessThan(ofMillis(600));

    for (int stall = 0; stall < 10; stall++) {
      primary.getDisk().stall(ofSeconds(2));
      assertThat(appendFor(ofSeconds(4))).isLessThan(ofMillis(20));
    }
    assertThat(getShard().getLearners()).containsExactly(primary.getId());
    simulation.runUntil(() -> cluster.getUnconvergedShards().isEmpty(), ofSeconds(15));
  }

  @Test
  void removesPersistentlySlowDisk() {
    backup.getDisk().setLatency(Delay.ofMicros(80_000, 81_000));

    appendFor(ofSeconds(10));

    assertThat(getShard().getLearners()).containsExactly(backup.getId());
  }

  @Test
  void shortStallsDelayNoLongerThanTheyLastAndEndAtFullStrength() {
    network.setDatagramFaults(0.05, 0);
    for (int round = 0; round < 20; round++) {
      backup.getDisk().stall(ofMillis(150));
      assertThat(appendFor(ofMillis(1_150))).isLessThan(ofMillis(155));
      assertThat(cluster.getUnconvergedShards()).isEmpty();
      assertThat(getShard().getPrimary().serverId()).isEqualTo(primary.getId());
      appendFor(ofMillis(850));
    }

    assertThat(getShard().version()).isEqualTo(initialVersion);
  }

  @Test
  void removesNobodyForShortStallsCommonStallsOrLostHeartbeats() {
    network.setDatagramFaults(0.05, 0);
    for (int round = 0; round < 20; round++) {
      backup.getDisk().stall(ofMillis(150));
      appendFor(ofSeconds(2));
      cluster.getServers().forEach(server -> server.getDisk().stall(ofSeconds(2)));
      appendFor(ofSeconds(3));
    }

    assertThat(getShard().version()).isEqualTo(initialVersion);
  }

  @Test
  void removesNobodyForCommonStallsOrLostHeartbeats() {
    network.setDatagramFaults(0.05, 0);
    for (int round = 0; round < 20; round++) {
      appendFor(ofSeconds(2));
      cluster.getServers().forEach(server -> server.getDisk().stall(ofSeconds(2)));
      appendFor(ofSeconds(3));
    }

    assertThat(getShard().version()).isEqualTo(initialVersion);
  }

  @Test
  void removesNobodyWhenAllServersPauseDuringAReadConfirmation() {
    backup.getMachine().getProcess().pause();
    var read = client.getLastEntryNumber("doc");
    simulation.runFor(ofMillis(5));
    cluster.getServers().forEach(server -> server.getMachine().getProcess().pause());
    simulation.runFor(ofSeconds(8));
    cluster.getServers().forEach(server -> server.getMachine().getProcess().resume());

    assertThat(simulation.awaitResult(read, ofSeconds(5))).isEqualTo(lastEntryNumber);
    appendFor(ofSeconds(2));
    assertThat(getShard().version()).isEqualTo(initialVersion);
  }

  @Test
  void restartedServerIgnoresHeartbeatsForItsPreviousProcess() {
    appendFor(ofSeconds(30));
    network.setExtraDelay(primary.getMachine(), backup.getMachine(), ofMillis(300));
    appendFor(ofMillis(400));
    backup.getMachine().crash();
    network.setExtraDelay(primary.getMachine(), backup.getMachine(), Duration.ZERO);
    appendFor(ofSeconds(3));
    long version = getShard().version();

    appendFor(ofSeconds(5));

    assertThat(cluster.getUnconvergedShards()).isEmpty();
    assertThat(getShard().version()).isEqualTo(version);
  }

  @Test
  void stopsReadmittingServerThatKeepsPausing() {
    int delayedRoundCount = 0;
    for (int round = 0; round < 20; round++) {
      SimulatedProcess process = backup.getMachine().getProcess();
      process.pause();
      delayedRoundCount += appendFor(ofSeconds(1)).compareTo(ofMillis(100)) > 0 ? 1 : 0;
      process.resume();
      appendFor(ofSeconds(3));
    }

    assertThat(delayedRoundCount).isBetween(1, 5);
    simulation.runUntil(() -> cluster.getUnconvergedShards().isEmpty(), ofSeconds(40));
  }

  /** Appends every 10 ms, checks the entry numbers, and returns the longest save. */
  private Duration appendFor(Duration duration) {
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    long longestNanos = 0;
    while (simulation.getNowNanos() < endNanos) {
      long startNanos = simulation.getNowNanos();
      var acknowledgment =
          simulation.awaitResult(client.append("doc", new byte[30]), ofSeconds(10));
      assertThat(acknowledgment.lastEntryNumber()).isEqualTo(++lastEntryNumber);
      longestNanos = Math.max(longestNanos, simulation.getNowNanos() - startNanos);
      simulation.runFor(ofMillis(10));
    }
    return Duration.ofNanos(longestNanos);
  }

  private void cutBothWays(SimulatedMachine first, SimulatedMachine second) {
    network.cutLink(first, second);
    network.cutLink(second, first);
  }

  private ShardConfiguration getShard() {
    return cluster.getMonitor().getView().getShard(0);
  }
}
