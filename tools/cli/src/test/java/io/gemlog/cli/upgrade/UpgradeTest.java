package io.gemlog.cli.upgrade;

import static io.gemlog.cli.upgrade.EarlierRelease.VERSION_0_1_0;
import static io.gemlog.cli.upgrade.EarlierRelease.VERSION_0_2_0;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.gemlog.cli.DirectoryFiles;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.cluster.Polling;
import io.gemlog.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Upgrades running clusters of the earlier releases, by stopping and starting all nodes. */
@EnabledIfSystemProperty(
    named = EarlierRelease.DIRECTORY_PROPERTY,
    matches = ".+",
    disabledReason = "run .ci/test-upgrade")
@Timeout(600)
final class UpgradeTest {
  private static final Duration TIMEOUT = LocalCluster.DEFAULT_HEALTH_TIMEOUT;
  private static final String MIXED_RELEASES = "releases cannot be mixed";

  @TempDir private Path directory;
  private final List<Process> clients = new ArrayList<>();
  private LocalCluster upgraded;

  @BeforeEach
  void defineCluster() throws IOException {
    upgraded =
        LocalCluster.create(
            directory,
            ClusterLayout.onFreePorts(4, 3).withShardCount(16),
            // Half of the servers gain partitions, to which their replicas move under the load.
            EarlierRelease.createLaunchOptions()
                .putEnvironmentVariable(NodeId.ofServer(1), "GEMLOG_PARTITIONS", "3")
                .putEnvironmentVariable(NodeId.ofServer(2), "GEMLOG_PARTITIONS", "2"));
  }

  @AfterEach
  void killProcesses() throws IOException {
    clients.forEach(Process::destroy);
    upgraded.kill();
  }

  /**
   * The clients are those of the release, or of 0.2.0 if that is later. Each checks every response,
   * and then every log.
   */
  @ParameterizedTest(name = "{0} crashes={1}")
  @CsvSource({
    "VERSION_0_1_0, true",
    "VERSION_0_2_0, true",
    "VERSION_0_2_0, false",
    "VERSION_0_3_0, true",
    "VERSION_0_3_0, false"
  })
  void clientsContinueAndLoseNothing(EarlierRelease release, boolean crashes) throws Exception {
    LocalCluster earlier = release.startCluster(directory);
    startClient(createJavaLoad(release == VERSION_0_1_0 ? VERSION_0_2_0 : release));
    // Release 0.1.0 has no WebSocket.
    if (release != VERSION_0_1_0) {
      startClient(createBrowserLoad(release));
    }

    if (crashes) {
      earlier.kill();
    } else {
      earlier.stop();
    }
    upgraded.startNodes(upgraded.getNodes());
    upgraded.waitUntilHealthy(TIMEOUT);

    assertThat(VERSION_0_2_0.runCommand(upgraded, "admin", "status")).contains("0 blocked");
    for (Process client : clients) {
      String report = EarlierRelease.readOutput(client);
      System.out.printf("release=%s crashes=%b %s", release, crashes, report);
      assertThat(report).contains("violations=[]");
    }
    assertThat(upgraded.getNodes()).allMatch(LocalNode::isRunning);
  }

  @ParameterizedTest
  @EnumSource
  void releasesRefuseEachOtherAndChangeNoData(EarlierRelease release) throws Exception {
    LocalCluster earlier = release.startCluster(directory);
    release.runCommand(earlier, "append", "log", "a");
    LocalNode server = earlier.getServer(1);
    LocalNode controller = earlier.getNodes(Role.CONTROLLER).getFirst();
    List<LocalNode> nodes = List.of(server, controller);
    LocalNode.stopAll(nodes);
    assertRefusedWithoutChange(upgraded, server, MIXED_RELEASES);
    assertRefusedWithoutChange(upgraded, controller, MIXED_RELEASES);
    earlier.startNodes(nodes);
    release.runCommand(earlier, "append", "log", "b");

    earlier.stop();
    upgraded.start();
    assertThat(VERSION_0_2_0.runCommand(upgraded, "read", "log")).isEqualTo("a\nb\n");
    Process refused = VERSION_0_1_0.createCommand(upgraded, "read", "log").start();
    assertThat(refused.inputReader(UTF_8).readAllAsString()).contains("upgrade the client");

    LocalNode.stopAll(nodes);
    assertRefusedWithoutChange(earlier, server, "the data directory has format-version=4");
    assertRefusedWithoutChange(earlier, controller, "the data directory has formatVersion=4");

    Files.move(server.getDataDirectory(), directory.resolve("migrated-data"));
    startAndAwaitMessage(earlier, server, "has protocolVersion=4: " + MIXED_RELEASES);
  }

  private static void assertRefusedWithoutChange(
      LocalCluster cluster, LocalNode node, String message) throws IOException {
    Map<Path, String> expectedContents = DirectoryFiles.readContents(node.getDataDirectory());
    startAndAwaitMessage(cluster, node, message);
    assertThat(DirectoryFiles.readContents(node.getDataDirectory()).equals(expectedContents))
        .as("the directory of %s is unchanged", node)
        .isTrue();
  }

  /** Stops {@code node} once it has logged {@code message}. */
  private static void startAndAwaitMessage(LocalCluster cluster, LocalNode node, String message)
      throws IOException {
    Files.delete(node.getLogFile());
    // The refusal may end the process before or after it is seen to listen.
    var _ = catchThrowable(() -> cluster.startNode(node.getId()));
    Polling.waitUntil(TIMEOUT, () -> Files.readString(node.getLogFile()).contains(message));
    assertThat(node.getLogFile()).content().contains(message);
    node.stop();
  }

  private void startClient(ProcessBuilder builder) throws IOException {
    Process client = builder.redirectErrorStream(true).start();
    clients.add(client);
    assertThat(client.inputReader(UTF_8).readLine()).isEqualTo("started");
  }

  private ProcessBuilder createJavaLoad(EarlierRelease release) {
    return release.createProgram(
        "src/test/resources/upgrade/ReleaseLoad.java",
        upgraded.getBootstrapAddresses().stream().map(Address::toString).collect(joining(",")));
  }

  private ProcessBuilder createBrowserLoad(EarlierRelease release) {
    return new ProcessBuilder(
        "node",
        "../../target/web/upgrade-tab.js",
        release.getSourceDirectory().resolve("client/browser").toString(),
        upgraded.getNodes(Role.SERVER).stream().map(LocalNode::getHttpUrl).collect(joining(",")));
  }
}
