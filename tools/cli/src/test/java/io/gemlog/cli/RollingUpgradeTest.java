package io.gemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.gemlog.check.checker.HistoryChecker;
import io.gemlog.check.workload.Workload;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.cluster.Polling;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ClusterView;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Upgrades a cluster of the previous release, while the clients of both builds load it and check
 * every response.
 */
@EnabledIfSystemProperty(
    named = "gemlog.release",
    matches = ".+",
    disabledReason = "run .ci/test-upgrade")
final class RollingUpgradeTest {
  private static final String RELEASE_CLASS_PATH = System.getProperty("gemlog.release") + "/lib/*";
  private static final Duration TIMEOUT = LocalCluster.DEFAULT_HEALTH_TIMEOUT;

  @TempDir Path directory;

  @ParameterizedTest(name = "{0} first")
  @EnumSource(Role.class)
  @Timeout(600)
  void promisesHoldThroughAnUpgradeAndAFailover(Role firstRole) throws Exception {
    try (TemporaryCluster temporary =
            TemporaryCluster.start(
                directory,
                ClusterLayout.onFreePorts(4, 3).withShardCount(16),
                new LaunchOptions().setClassPath(RELEASE_CLASS_PATH));
        Workload workload =
            new Workload(temporary.getCluster().createClientBuilder(), List.of(), 1)) {
      LocalCluster release = temporary.getCluster();
      LocalCluster upgraded = LocalCluster.open(release.getDirectory());
      String servers =
          release.getBootstrapAddresses().stream()
              .map(Address::toString)
              .collect(Collectors.joining(","));
      Path source = Path.of(getClass().getResource("/upgrade/ReleaseLoad.java").toURI());
      Process releaseLoad = startReleaseProgram(source.toString(), servers);
      try {
        assertThat(releaseLoad.inputReader(UTF_8).readLine()).isEqualTo("started");
        workload.startUsers(8);

        upgradeNodes(upgraded, firstRole);
        failOverAndRefuseDowngrade(upgraded, release, workload);

        assertThat(
                readOutput(
                    startReleaseProgram(
                        GemlogCommand.class.getName(),
                        "admin",
                        "status",
                        "--bootstrap=" + servers)))
            .contains("0 blocked", "server-4");
        assertThat(readOutput(releaseLoad)).contains("allLogsWritable=true violations=[]");
        assertThat(
                HistoryChecker.findViolations(
                    workload.finishHistory(List.of()), /* minReplicas= */ 1))
            .isEmpty();
      } finally {
        releaseLoad.destroyForcibly();
      }
    }
  }

  private static void upgradeNodes(LocalCluster cluster, Role firstRole) throws IOException {
    List<LocalNode> nodes =
        firstRole == Role.SERVER ? cluster.getNodes() : cluster.getNodes().reversed();
    for (LocalNode node : nodes) {
      ClusterStatus status = waitForStatus(cluster, RollingUpgradeTest::hasAllControllers);
      assertThat(status.featureLevel()).isEqualTo(1);
      if (firstRole == Role.CONTROLLER && node.getId().role() == Role.SERVER) {
        assertThat(status.outdatedNodes()).contains(node.toString());
      }
      // Every other node crashes, so that mixed versions also handle failovers.
      if (node.getId().number() % 2 == 0) {
        node.kill();
      } else {
        node.stop();
      }
      cluster.startNode(node.getId());
      cluster.waitUntilHealthy(TIMEOUT);
      if (node.equals(nodes.getFirst()) && firstRole == Role.SERVER) {
        reconnectYjsProvider(node, nodes.get(1));
      }
    }
    waitForStatus(cluster, status -> status.featureLevel() == 2 && hasAllControllers(status));
  }

  /** The stock provider disconnects with a close, and then starts at sequence 0 again. */
  private static void reconnectYjsProvider(LocalNode upgradedServer, LocalNode releaseServer) {
    String path = "/v1/stream/app/docs/a";
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi upgraded = new HttpApi(client, upgradedServer.getHttpUrl());
      HttpApi release = new HttpApi(client, releaseServer.getHttpUrl());
      upgraded.send("PUT", path, "", "Content-Type", "text/plain");
      upgraded.appendAsProducer(path, "one ", "a-1", 0, 0);
      upgraded.appendAsProducer(path, "", "a-1", 0, 1, "Stream-Closed", "true");
      release.appendAsProducer(path, "two", "a-1", 0, 0);
      assertThat(upgraded.send("GET", path, "").body()).isEqualTo("one two");
    }
  }

  private static void failOverAndRefuseDowngrade(
      LocalCluster upgraded, LocalCluster release, Workload workload) throws IOException {
    LocalNode primary;
    try (AdminClient admin = upgraded.connectAdmin(TIMEOUT)) {
      ClusterView view = admin.getView().join();
      int shard = LogName.of(workload.getLogs().getFirst()).getShard(view.getShardCount());
      primary = upgraded.getServer(view.getShard(shard).getPrimary().serverId());
    }
    primary.kill();
    workload.probeLogs(workload.getLogs(), TIMEOUT);

    Directories.deleteTree(primary.getDataDirectory());
    // The refusal may end the process before or after it is seen to listen.
    var _ = catchThrowable(() -> release.startNode(primary.getId()));
    assertThat(Polling.waitUntil(TIMEOUT, () -> !primary.isRunning())).isTrue();
    assertThat(primary.getLogFile())
        .content()
        .contains("protocolVersion=1 is below the cluster's featureLevel=2");

    upgraded.startNode(primary.getId());
    upgraded.waitUntilHealthy(TIMEOUT);
    assertThat(upgraded.getNodes()).allMatch(LocalNode::isRunning);
  }

  private static boolean hasAllControllers(ClusterStatus status) {
    return status.controllers().stream()
        .map(ControllerStatus::role)
        .allMatch(role -> role == ControllerRole.LEADER || role == ControllerRole.FOLLOWER);
  }

  private static ClusterStatus waitForStatus(LocalCluster cluster, Predicate<ClusterStatus> goal)
      throws IOException {
    try (AdminClient admin = cluster.connectAdmin(TIMEOUT)) {
      assertThat(Polling.waitUntil(TIMEOUT, () -> goal.test(admin.getStatus().join()))).isTrue();
      return admin.getStatus().join();
    }
  }

  private static Process startReleaseProgram(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "@" + System.getProperty("gemlog.release") + "/lib/common.jvm-options",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                RELEASE_CLASS_PATH));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Ends the input of {@code process}, and returns its remaining output once it has succeeded. */
  private static String readOutput(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    String output = process.inputReader(UTF_8).readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
