package io.gemlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What {@link OperatorCommandsTest} cannot assert, since a suspension may follow any command. */
@Timeout(180)
final class QuietClusterCommandsTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(4, 1, ClusterExtension.createStallTolerantOptions());

  @Test
  void waitReturnsOnlyWhenEveryShardHasThreeMembers() throws IOException {
    CLUSTER.getCluster().getServer(3).kill();
    CLUSTER.runCommand("admin", "wait", "--limit=0").assertFailure(1, "server-3 is down");
    CLUSTER.runCommand("cluster", "start", "--node=server-3").assertSuccess();

    CLUSTER.runCommand("admin", "wait").assertSuccess();

    assertThat(CLUSTER.runCommand("admin", "status").assertSuccess()).contains(" 0 degraded");
    assertThat(CLUSTER.runCommand("admin", "describe", "doc", "--json").parseJson().get("backups"))
        .hasSizeGreaterThanOrEqualTo(2);
  }
}
