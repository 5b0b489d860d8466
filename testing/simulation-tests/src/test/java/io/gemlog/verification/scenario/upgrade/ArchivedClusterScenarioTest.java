package io.gemlog.verification.scenario.upgrade;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.StoredView;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Opens the data directories that real processes of earlier releases left after SIGKILL. Each
 * cluster has 4 servers, 4 shards, and 12 logs with the entries "a" and "b". In a degraded one,
 * server-1 was down during "b", which release 0.2.0 also stored on witnesses. A cluster of both
 * releases was upgraded from 0.1.0 to 0.2.0 between the two. {@code ArchiveCreationTest} wrote
 * them.
 */
final class ArchivedClusterScenarioTest {
  static final List<String> HEALTHY =
      List.of("0.1.0-crashed", "0.2.0-crashed", "0.3.0-crashed", "both-crashed");
  static final List<String> DEGRADED =
      List.of("0.1.0-degraded", "0.2.0-degraded", "0.3.0-degraded", "both-degraded");
  private static final int LOG_COUNT = 12;
  private static final int SEED_COUNT = 8;
  private static final int CRASH_COUNT = 12;

  @ParameterizedTest
  @FieldSource({"HEALTHY", "DEGRADED"})
  void opensWithoutAnOperator(String archive) {
    new ArchivedCluster(archive, _ -> {}).assertWholeAndWritable();
  }

  @ParameterizedTest
  @FieldSource("DEGRADED")
  void opensOnceTheMissingServerReturns(String archive) {
    ArchivedCluster archived = new ArchivedCluster(archive, ArchivedCluster::keepFirstServerDown);
    archived.runFor(ofSeconds(30));

    archived.restart(archived.cluster.getServer(1));

    archived.assertWholeAndWritable();
  }

  @ParameterizedTest
  @FieldSource("DEGRADED")
  void opensOnceTheMissingServerIsDeclaredLost(String archive) {
    ArchivedCluster archived = new ArchivedCluster(archive, ArchivedCluster::keepFirstServerDown);
    archived.runFor(ofSeconds(5));

    archived.awaitResult(archived.cluster.getAdmin().declareLost(1));
    // The first start counts as a reboot, and in these archives a shard could depend on that disk.
    if (List.of("0.1.0-degraded", "both-degraded").contains(archive)) {
      archived.reopenBlockedShards();
    }

    archived.assertWholeAndWritable();
  }

  @ParameterizedTest
  @FieldSource("HEALTHY")
  void opensWithAnEmptyControllerDisk(String archive) {
    new ArchivedCluster(
            archive, archived -> archived.cluster.getControllers().getFirst().getDisk().wipe())
        .assertWholeAndWritable();
  }

  @ParameterizedTest
  @FieldSource({"HEALTHY", "DEGRADED"})
  void interruptedMigrationResumes(String archive) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      new ArchivedCluster(archive, archived -> archived.schedulePowerCuts(random))
          .assertWholeAndWritable();
    }
  }

  /** The controllers record their boots only after the migration, and so after a registration. */
  @Test
  void serverThatHasNotLearnedThatItIsReadyKeepsItsView() {
    ArchivedCluster archived =
        new ArchivedCluster("0.1.0-crashed", ArchivedCluster::delayReadiness);
    archived.runFor(ofSeconds(5));

    archived.assertWholeAndWritable();
  }

  /** A second migration would assign another bootstrap id, and then refuse every server. */
  @Test
  void controllerDisksFromBeforeTheMigrationNeedAForcedRecovery() {
    ArchivedCluster archived = new ArchivedCluster("0.1.0-crashed", _ -> {});
    archived.recoverCluster();

    archived.restartWithArchivedControllers();

    assertThatThrownBy(() -> archived.awaitResult(archived.cluster.getAdmin().getStatus()))
        .hasMessageContaining("force-recovery");
    archived.awaitResult(archived.cluster.getAdmin().forceRecovery());
    archived.assertWholeAndWritable();
  }

  private static final class ArchivedCluster extends ClusterScenario {
    private final DiskArchive archive;
    private final Consumer<ArchivedCluster> beforeStart;

    ArchivedCluster(String name, Consumer<ArchivedCluster> beforeStart) {
      this.archive = new DiskArchive("/releases/" + name + ".zip");
      this.beforeStart = beforeStart;
      super(/* serverCount= */ 4, /* shardCount= */ 4, SERVER_SETTINGS, Settings.DEFAULTS);
    }

    @Override
    public void prepareMachines() {
      simulation.addMachine("127.0.0.1"); // The archived addresses refuse connections.
      cluster.getNodes().forEach(archive::extractDisk);
      beforeStart.accept(this);
    }

    void keepFirstServerDown() {
      cluster.getServer(1).setDowntime(Duration.ofDays(1));
    }

    /** Drops the views of each server from its first report until it has shown its stored one. */
    void delayReadiness() {
      for (ClusterNode server : cluster.getServers()) {
        var reports = messages.select(Report.class).from(server);
        var views = messages.select(StoredView.class).from(server);
        messages
            .select(ViewUpdate.class)
            .to(server)
            .where(_ -> reports.wasSent() && !views.wasSent())
            .drop();
        simulation.schedule(ofSeconds(4), () -> resetControllerConnections(server));
      }
    }

    /** Each cut hits about half of the nodes, within the time that a migration takes. */
    void schedulePowerCuts(Random random) {
      for (int count = 0; count < CRASH_COUNT; count++) {
        List<ClusterNode> victims =
            cluster.getNodes().stream().filter(_ -> random.nextBoolean()).toList();
        simulation.schedule(
            Duration.ofNanos((long) Math.pow(10, random.nextDouble(5, 9.3))),
            () -> victims.forEach(node -> node.getMachine().losePower()));
      }
    }

    void restartWithArchivedControllers() {
      cluster.getNodes().forEach(this::powerOff);
      network.removeObserver(cluster.getMonitor());
      cluster.getControllers().forEach(this::wipe);
      cluster.getControllers().forEach(archive::extractDisk);
      cluster.getNodes().forEach(this::restart);
      runFor(ofSeconds(10));
    }

    void assertWholeAndWritable() {
      GemlogClient client = createCaller(cluster.getServerAddresses()).client();
      for (int index = 0; index < LOG_COUNT; index++) {
        String log = "log/" + index;
        awaitResult(client.append(log, encode("c")));
        assertThat(decode(awaitResult(client.read(log, 1, 10)).entries()))
            .as("log=%s", log)
            .containsExactly("a", "b", "c");
      }
      runFor(ofSeconds(5));
      assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards()).isEmpty();
    }
  }
}
