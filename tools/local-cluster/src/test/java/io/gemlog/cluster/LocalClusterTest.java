package io.gemlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cluster.NodeId.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What needs no running node. The tests of {@code gemlog-cli} cover the rest. */
final class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void addedServersPersistAndMoveNoPort() throws IOException {
    LocalCluster cluster = createCluster();

    LocalCluster.open(directory).addServers(2);

    LocalCluster reopened = LocalCluster.open(directory);
    assertThat(reopened.getClusterId()).isEqualTo(cluster.getClusterId());
    assertThat(reopened.getControllerAddresses()).isEqualTo(cluster.getControllerAddresses());
    assertThat(reopened.getBootstrapAddresses())
        .hasSize(5)
        .containsAll(cluster.getBootstrapAddresses());
    assertThat(reopened.getNodes()).map(LocalNode::getAddress).doesNotHaveDuplicates();
    assertThatThrownBy(this::createCluster).hasMessageContaining("already holds a cluster");
  }

  @Test
  void reusedPidCountsAsDown() throws IOException {
    LocalNode server = createCluster().getServer(1);
    Path nodeDirectory = Files.createDirectory(directory.resolve("server-1"));

    Files.writeString(nodeDirectory.resolve("pid"), ProcessHandle.current().pid() + "\n");

    assertThat(server.findProcess()).isEmpty();
  }

  @Test
  void failedStartQuotesTheNode() throws IOException {
    LocalCluster cluster = createCluster();
    cluster.getLaunchOptions().addJvmOptions(Role.SERVER, List.of("-XX:+NoSuchOption"));

    assertThatThrownBy(() -> cluster.startNode(NodeId.ofServer(2)))
        .hasMessageContainingAll("server-2 failed to start", "NoSuchOption");
  }

  @Test
  void launchOptionsApplyToTheirNodeAndRole() {
    NodeId id = NodeId.ofServer(2);
    LaunchOptions options =
        new LaunchOptions()
            .pinServers(List.of(4, 5, 6, 7), 2)
            .putSetting(Role.SERVER, "host", "rack")
            .putEnvironmentVariable(id, "GEMLOG_ZONE", "b")
            .addJvmOptions(Role.SERVER, List.of("-XX:+UseZGC"));

    ProcessBuilder server = options.createCommand(id, "-Dmarker", Map.of("host", "default"));
    ProcessBuilder controller = options.createCommand(NodeId.ofController(2), "-Dmarker", Map.of());

    assertThat(server.command())
        .startsWith("taskset", "--cpu-list", "6,7")
        .contains("-XX:+UseZGC")
        .doesNotContain("-XX:+UseG1GC")
        .endsWith("server", "--host=rack");
    assertThat(server.environment()).containsEntry("GEMLOG_ZONE", "b");
    assertThat(controller.command())
        .doesNotContain("taskset", "-XX:+UseZGC")
        .endsWith("controller");
  }

  @Test
  void layoutRefusesPortsBeyondTheRange() {
    assertThatThrownBy(() -> ClusterLayout.of(3, 3, 65_530))
        .hasMessage("base-port=65530 is not between 1 and 65527");
  }

  @Test
  void reservedRangesDoNotOverlapAlthoughNothingListens() {
    // Without the reservation, two of these would overlap with a probability above 99%.
    Stream<Integer> ports =
        Stream.generate(() -> FreePorts.findRange(50))
            .limit(40)
            .flatMap(first -> IntStream.range(first, first + 50).boxed());

    assertThat(ports).doesNotHaveDuplicates();
  }

  private LocalCluster createCluster() throws IOException {
    return LocalCluster.create(directory, ClusterLayout.onFreePorts(3, 3), new LaunchOptions());
  }
}
