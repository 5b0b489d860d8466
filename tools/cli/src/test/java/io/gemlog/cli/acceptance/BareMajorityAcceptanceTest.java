package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cluster.LocalCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Real processes, with one of three controllers stopped for good. */
@Timeout(180)
final class BareMajorityAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 3);

  @Test
  void clusterRestartsWithoutOneControllerAndOneServer() throws IOException, InterruptedException {
    LocalCluster cluster = CLUSTER.getCluster();
    CLUSTER.waitForStatus("Arbiters: server-1, server-2, server-3");
    CLUSTER.runCommand("append", "log", "a").assertSuccess();

    cluster.kill();
    cluster.startNodes(
        cluster.getNodes().stream().filter(node -> node.getId().number() > 1).toList());

    CLUSTER.runCommand("append", "log", "b", "--timeout=60").assertSuccess();
    assertThat(CLUSTER.runCommand("read", "log").assertSuccess()).isEqualTo("a\nb\n");
    CLUSTER.waitForStatus("(?s)controller-1 .* unreachable +unknown.* follower +0");
    CLUSTER
        .runCommand("admin", "remove-controller", "1")
        .assertFailure(1, "start its replacement first");
    CLUSTER.runCommand("admin", "remove-controller", "controller-2").assertFailure(1, "is running");
  }
}
