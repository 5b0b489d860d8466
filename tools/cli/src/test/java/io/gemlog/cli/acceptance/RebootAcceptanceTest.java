package io.gemlog.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.DirectoryFiles;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Crashes, reboots and old disks on real processes. A reboot deletes the node's boot marker. */
@EnabledOnOs(OS.LINUX)
@Timeout(240)
@TestMethodOrder(OrderAnnotation.class)
final class RebootAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 3);

  private final LocalCluster cluster = CLUSTER.getCluster();
  private final List<LocalNode> controllers = cluster.getNodes(Role.CONTROLLER);
  private final List<LocalNode> servers = cluster.getNodes(Role.SERVER);

  @TempDir private Path snapshotDirectory;

  @Test
  void oneServerSufficesAfterEveryProcessIsKilled() throws IOException {
    appendEntry("killed", "a");
    cluster.kill();
    cluster.startNodes(controllers);
    cluster.startNodes(servers.subList(0, 1));

    assertNextEntryNumber("killed", 2);
  }

  @Test
  void twoOldDisksWaitForTheThird() throws IOException, InterruptedException {
    List<LocalNode> oldServers = servers.subList(0, 2);
    appendEntry("late", "a");
    CLUSTER.waitUntilSettled();
    // Stopped controllers record no disk position that would reveal the rollback.
    LocalNode.killAll(controllers);
    saveDisks(oldServers);
    appendEntry("late", "b");
    rebootNodes(servers);
    restoreDisks(oldServers);
    cluster.startNodes(controllers);
    cluster.startNodes(oldServers);

    assertWaitsFor(servers.getLast(), "late");
    cluster.start();
    assertNextEntryNumber("late", 3);
  }

  @Test
  void lastDiskWaitsForTheOperatorAfterAReboot() throws IOException, InterruptedException {
    appendEntry("last", "a");
    CLUSTER.waitUntilSettled();
    rebootNodes(servers);
    startWithOnlyFirstDisk();

    assertUnavailable("last");
    CLUSTER.runCommand("admin", "reopen", "0").assertFailure(1, "restored", "--yes");

    assertThat(CLUSTER.runCommand("admin", "reopen", "--all", "--yes").assertSuccess())
        .endsWith("reopened 120 shards\n");
    assertNextEntryNumber("last", 2);
  }

  @Test
  void oldControllersWaitForTheOnlyInformedServer() throws IOException, InterruptedException {
    appendEntry("informed", "a");
    CLUSTER.waitUntilSettled();
    saveDisks(controllers);
    CLUSTER.waitUntilSettled();
    List<LocalNode> members = CLUSTER.waitForThreeMembers("informed");
    List<LocalNode> backups = members.subList(1, 3);
    LocalNode.killAll(backups);
    appendEntry("informed", "b");
    // Every shard has then replaced the backups.
    CLUSTER.runCommand("list").assertSuccess();
    members.getFirst().stop();
    rebootNodes(controllers);
    restoreDisks(controllers);
    cluster.startNodes(controllers);
    cluster.startNodes(backups);

    assertWaitsFor(members.getFirst(), "informed");
    cluster.startNodes(members.subList(0, 1));
    while (!CLUSTER.runCommand("admin", "status").error().contains("force-recovery")) {
      Thread.sleep(200);
    }
    CLUSTER.runCommand("admin", "force-recovery", "--yes").assertSuccess();
    // The adopted view lacks the latest starts of the backups, which halt until a restart.
    LocalNode.killAll(backups);
    cluster.startNodes(backups);
    assertNextEntryNumber("informed", 3);
  }

  /** It runs last, since it seals every shard. */
  @Test
  @Order(Integer.MAX_VALUE)
  void restoredLastDiskIsSalvagedInsteadOfReusingANumber()
      throws IOException, InterruptedException {
    appendEntry("restored", "a");
    CLUSTER.waitUntilSettled();
    LocalNode.killAll(controllers);
    saveDisks(servers.subList(0, 1));
    appendEntry("restored", "b");
    rebootNodes(servers);
    restoreDisks(servers.subList(0, 1));
    startWithOnlyFirstDisk();

    assertThat(CLUSTER.runCommand("admin", "salvage", "--all", "--yes").assertSuccess())
        .isEqualTo("salvaged 0 shards\n");
    assertThat(
            CLUSTER.runCommand("admin", "salvage", "--all", "--restored", "--yes").assertSuccess())
        .endsWith("salvaged 120 shards\n");
    CLUSTER.waitForStatus(" 0 blocked");
    CLUSTER.runCommand("append", "restored", "next").assertFailure(1, "is sealed");
  }

  /** Starts every node, all servers but the first with an empty directory, until shards block. */
  private void startWithOnlyFirstDisk() throws IOException, InterruptedException {
    for (LocalNode server : servers.subList(1, 3)) {
      deleteFiles(server);
    }
    cluster.startNodes(cluster.getNodes());
    CLUSTER.waitForStatus("(?s)(server-\\d +\\S+ +up .*){3}gemlog admin reopen ");
  }

  private static void appendEntry(String log, String data) {
    CLUSTER.runCommand("append", log, data).assertSuccess();
  }

  private static void assertNextEntryNumber(String log, long expectedNumber) {
    assertThat(CLUSTER.runCommand("append", log, "next", "--timeout=90").assertSuccess())
        .isEqualTo(expectedNumber + "\n");
  }

  private static void assertWaitsFor(LocalNode absent, String log) throws InterruptedException {
    CLUSTER.waitForStatus(
        "(?s)(server-\\d +\\S+ +up .*){2}waiting for the disk of " + absent + ":");
    assertUnavailable(log);
  }

  private static void assertUnavailable(String log) {
    assertThat(CLUSTER.runCommand("read", log, "--timeout=5").exitStatus()).isNotZero();
  }

  private static void rebootNodes(List<LocalNode> nodes) throws IOException {
    LocalNode.killAll(nodes);
    for (LocalNode node : nodes) {
      byte[] path = node.getDataDirectory().toRealPath().toString().getBytes(UTF_8);
      Files.delete(
          Path.of(
              "/dev/shm",
              "gemlog-" + Files.getOwner(node.getDataDirectory()).getName(),
              UUID.nameUUIDFromBytes(path).toString()));
    }
  }

  private void saveDisks(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      node.pause();
      DirectoryFiles.createArchive(
          node.getDataDirectory(), snapshotDirectory.resolve(node + ".zip"));
      node.resume();
    }
  }

  private void restoreDisks(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      deleteFiles(node);
      DirectoryFiles.extractArchive(
          snapshotDirectory.resolve(node + ".zip"), node.getDataDirectory());
    }
  }

  private static void deleteFiles(LocalNode node) throws IOException {
    for (Path file : DirectoryFiles.listFiles(node.getDataDirectory())) {
      Files.delete(file);
    }
  }
}
