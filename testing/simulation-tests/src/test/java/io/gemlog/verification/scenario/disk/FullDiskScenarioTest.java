package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.PeerMessage.SpaceReport;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that fill up to {@code disk-reserve}. */
public final class FullDiskScenarioTest {
  private static final String BULK_LOG = "bulk";
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 10_000;
  private static final int CAPACITY_ENTRIES = CAPACITY_BYTES / ENTRY_BYTES;
  public static final Settings SETTINGS =
      ClusterScenario.SERVER_SETTINGS
          .with(StorageSettings.WAL_SEGMENT_SIZE, "32KiB")
          .with(StorageSettings.MEMTABLE_SIZE, "64KiB")
          .with(StorageSettings.DISK_RESERVE, "1MiB");

  @Nested
  final class WithoutSpareServer extends ShardScenario {
    WithoutSpareServer() {
      super(/* serverCount= */ 3, SETTINGS);
    }

    @Test
    void fullClusterRefusesAppendsUntilADelete() {
      fillDisks(primary, backup1, backup2);

      assertEntries("a");
      assertRecoveryAfter(client.delete(BULK_LOG));
    }

    @Test
    void appendWaitsWhileAnotherProcessHasFilledEveryDisk() {
      var processes =
          cluster.getServers().stream().map(node -> node.getMachine().getProcess()).toList();
      cluster.getServers().forEach(server -> server.getDisk().setCapacityBytes(0));
      var append = client.append(BULK_LOG, Incompressible.createBytes(0, 512 << 10));
      // A new leader asks the servers to store their votes.
      crash(findController(ControllerRole.LEADER));
      runFor(ofSeconds(5));
      assertThat(append).isNotDone();

      cluster.getServers().forEach(server -> server.getDisk().setCapacityBytes(1L << 40));

      assertThat(awaitResult(append).lastEntryNumber()).isOne();
      assertThat(processes).allMatch(process -> process.getFailure() == null);
      assertEntries("a");
    }

    @Test
    void clusterWithoutInodesRefusesAppendsAsFull() {
      var processes =
          cluster.getServers().stream().map(node -> node.getMachine().getProcess()).toList();
      cluster.getServers().forEach(server -> server.getDisk().setInodesExhausted(true));
      for (int count = 0; count < 40; count++) {
        var _ = client.append(BULK_LOG, Incompressible.createBytes(count, ENTRY_BYTES));
      }
      runFor(ofSeconds(10));

      assertThat(awaitRejection(connectToPrimary().client()).getReason())
          .isEqualTo(RejectedException.Reason.STORAGE_FULL);

      cluster.getServers().forEach(server -> server.getDisk().setInodesExhausted(false));
      runFor(ofSeconds(5));
      waitForMembers(primary, backup1, backup2);
      assertThat(append("b").copyCount()).isEqualTo(3);
      assertThat(processes).allMatch(process -> process.getFailure() == null);
    }

    @Test
    void controllerWithAFullDiskStopsAtOnce() {
      ClusterNode controller = findController(ControllerRole.FOLLOWER);
      SimulatedProcess process = controller.getMachine().getProcess();
      controller.getDisk().setCapacityBytes(0);
      removeBackup2();

      controller.setDowntime(ofSeconds(3));
      controller.getMachine().stopNode();
      runFor(ofSeconds(2));

      assertThat(process.isRunning()).isFalse();
      assertThat(process.getFailure()).isNull();
      controller.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      recoverCluster();
      assertEntries("a");
    }

    @Test
    void fullBackupRefusesAppendsUntilATrim() {
      fillDisks(backup2);

      assertThat(awaitRejection(client))
          .hasMessageContaining("the disk of " + backup2 + " is full");
      assertRecoveryAfter(client.trim(BULK_LOG, 50));
    }

    @Test
    void deleteSucceedsBehindAStreamOfRefusedAppends() {
      fillDisks(primary, backup1, backup2);
      Caller caller = connectToPrimary();
      network.setExtraDelay(primary.getMachine(), caller.machine(), Duration.ofMillis(20));
      List<CompletableFuture<?>> appends = new ArrayList<>();
      for (int count = 0; count < 2000; count++) {
        appends.add(caller.client().append(BULK_LOG, encode("b")));
        runFor(Duration.ofMillis(1));
      }

      awaitResult(caller.client().withTimeout(ofSeconds(5)).delete(BULK_LOG));

      assertThat(appends)
          .extracting(append -> ((RejectedException) append.exceptionNow()).getReason())
          .containsOnly(RejectedException.Reason.STORAGE_FULL);
    }

    @Test
    void newLinkRepeatsALostReportOfFreeSpace() {
      fillDisks(backup2);
      var reports =
          messages
              .select(SpaceReport.class)
              .to(primary)
              .where(report -> !report.space().isFull())
              .drop();
      backup2.getDisk().setCapacityBytes(1L << 40);
      waitUntil(reports::wasSent);
      runFor(Duration.ofMillis(10));
      reports.stopDropping();

      network.resetConnections(primary.getMachine(), backup2.getMachine());
      runFor(Duration.ofSeconds(1));

      assertThat(append("b").copyCount()).isEqualTo(3);
    }

    @Test
    void fullBackupsRestartBeforeTheirRemoval() {
      fillDisks(primary, backup1, backup2);
      selectProposals(primary).drop();
      powerOff(backup1, backup2);
      restart(backup1, backup2);
      runFor(ofSeconds(4));

      recoverCluster();

      assertEntries("a");
      assertRecoveryAfter(client.delete(BULK_LOG));
    }

    @Test
    void fullServersRecoverAfterExchangingSpaceReports() {
      fillDisks(primary, backup1, backup2);
      cluster.getServers().forEach(server -> selectProposals(server).drop());
      powerOff(primary, backup1, backup2);
      restart(primary, backup1, backup2);
      runFor(ofSeconds(4));

      recoverCluster();

      assertEntries("a");
      assertRecoveryAfter(client.delete(BULK_LOG));
    }

    @Test
    void fullClusterRestartsWithAllCopies() {
      fillDisks(primary, backup1, backup2);

      powerOff(primary, backup1, backup2);
      recoverCluster();

      assertEntries("a");
      assertRecoveryAfter(client.delete(BULK_LOG));
    }

    @Test
    void deleteIsNotHeldUpByEarlierAppendsOfItsClient() {
      fillDisks(primary);

      var append = client.append(BULK_LOG, new byte[1]);
      assertRecoveryAfter(client.delete(BULK_LOG));

      assertFails(append, RejectedException.class);
    }

    @Test
    void learnerStopsCopyingUntilItHasSpace() {
      removeBackup2();
      for (int count = 0; count < CAPACITY_ENTRIES; count++) {
        awaitResult(client.append(BULK_LOG, Incompressible.createBytes(count, ENTRY_BYTES)));
      }
      backup2.getDisk().setCapacityBytes(CAPACITY_BYTES);
      restart(backup2);
      SimulatedProcess learner = backup2.getMachine().getProcess();
      runFor(ofSeconds(20));
      assertThat(append("b").copyCount()).isEqualTo(2);

      backup2.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);

      waitForMembers(primary, backup1, backup2);
      assertThat(learner.getFailure()).isNull();
    }

    @Test
    void shardContinuesWithoutADiskThatAnotherProcessHasFilled() {
      backup2.getDisk().setCapacityBytes(backup2.getDisk().getUsedBytes() + (400 << 10));

      waitForMembers(primary, backup1);
      assertThat(append("b").copyCount()).isEqualTo(2);
      SimulatedProcess process = backup2.getMachine().getProcess();
      backup2.getDisk().setCapacityBytes(0);
      runFor(Duration.ofMinutes(1));

      backup2.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      waitForMembers(primary, backup1, backup2);
      assertThat(process.getFailure()).isNull();
    }

    private void fillDisks(ClusterNode... servers) {
      var processes = Stream.of(servers).map(server -> server.getMachine().getProcess()).toList();
      Stream.of(servers).forEach(server -> server.getDisk().setCapacityBytes(CAPACITY_BYTES));
      runFor(ofSeconds(2));
      assertThat(awaitRejection(client).getReason())
          .isEqualTo(RejectedException.Reason.STORAGE_FULL);
      assertThat(processes).allMatch(process -> process.getFailure() == null);
    }

    private RejectedException awaitRejection(GemlogClient writer) {
      for (int count = 0; count < CAPACITY_ENTRIES; count++) {
        var append = writer.append(BULK_LOG, Incompressible.createBytes(count, ENTRY_BYTES));
        waitUntil(append::isDone);
        if (append.isCompletedExceptionally()) {
          return (RejectedException) append.exceptionNow();
        }
      }
      throw new AssertionError("no append was refused");
    }

    private void assertRecoveryAfter(CompletableFuture<?> removal) {
      long version = getConfiguration().version();
      awaitResult(removal);
      runFor(ofSeconds(5));
      assertThat(append("b").copyCount()).isEqualTo(3);
      assertThat(getConfiguration().version()).isEqualTo(version);
      assertEntries("a", "b");
    }
  }

  @Nested
  final class WithLowDisk extends ShardScenario {
    /** {@code disk-reserve}, and half as much headroom. */
    private static final int LOW_SPARE_BYTES = 3 << 19;

    WithLowDisk() {
      super(/* serverCount= */ 5, SETTINGS);
      for (int count = 0; count < CAPACITY_ENTRIES; count++) {
        awaitResult(client.append(BULK_LOG, Incompressible.createBytes(count, ENTRY_BYTES)));
      }
      runFor(ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void drainAvoidsALowServer(int spareIndex) {
      makeDiskLow(listSpareServers().get(spareIndex));
      ClusterNode ample = listSpareServers().get(1 - spareIndex);
      runFor(ofSeconds(3));

      awaitResult(cluster.getAdmin().drain(backup2.getId()));

      waitForMembers(primary, backup1, ample);
    }

    @Test
    void serverThatMissedADeleteDropsItsReplicaAndRejoins() {
      List<ClusterNode> spares = listSpareServers();
      makeDiskLow(backup2);
      removeBackup2();
      awaitResult(client.delete(BULK_LOG));
      waitUntil(() -> getMembers().size() == 3);
      spares.forEach(spare -> awaitResult(cluster.getAdmin().drain(spare.getId())));

      restart(backup2);

      waitForMembers(primary, backup1, backup2);
      assertEntries("a");
    }

    private void makeDiskLow(ClusterNode server) {
      SimulatedDisk disk = server.getDisk();
      long largestRunBytes = listRuns(server).stream().mapToLong(disk::getFileSize).max().orElse(0);
      disk.setCapacityBytes(disk.getUsedBytes() + largestRunBytes + LOW_SPARE_BYTES);
    }
  }

  @Nested
  final class WithSpareServer extends ClusterScenario {
    WithSpareServer() {
      super(/* serverCount= */ 4, /* shardCount= */ 12, SETTINGS, Settings.DEFAULTS);
    }

    @Test
    void fullServerIsReplacedAndNoAppendFails() {
      GemlogClient client = createCaller(cluster.getServerAddresses()).client();
      int fullId = cluster.getMonitor().getShardOf(BULK_LOG).getPrimary().serverId();
      ClusterNode full = cluster.getServer(fullId);
      SimulatedProcess process = full.getMachine().getProcess();
      full.getDisk().setCapacityBytes(CAPACITY_BYTES);
      runFor(ofSeconds(2));

      for (int count = 0; count < CAPACITY_ENTRIES; count++) {
        awaitResult(client.append(BULK_LOG, Incompressible.createBytes(count, ENTRY_BYTES)));
      }

      waitUntil(() -> full.getDisk().getUsedBytes() < CAPACITY_BYTES / 4);
      assertThat(awaitResult(client.append(BULK_LOG, new byte[1])).copyCount()).isEqualTo(3);
      assertThat(process.getFailure()).isNull();
    }
  }
}
