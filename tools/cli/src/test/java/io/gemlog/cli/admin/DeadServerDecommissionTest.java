package io.gemlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The copy of a dead server's replica takes longer than the timeout of one request. */
@Timeout(300)
final class DeadServerDecommissionTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          4, 1, new LaunchOptions().putSetting(NodeId.Role.SERVER, "transfer-rate", "256KiB"));

  @Test
  void waitsForTheCopy() throws IOException, InterruptedException {
    Random random = new Random(1);
    byte[] entry = new byte[64 << 10];
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      for (int count = 0; count < 96; count++) {
        random.nextBytes(entry);
        client.append("log", entry).join();
      }
    }
    List<LocalNode> members = CLUSTER.waitForThreeMembers("log");
    List<Integer> memberIds = members.stream().map(member -> member.getId().number()).toList();
    LocalNode server = members.getLast();
    server.kill();

    CLUSTER.runCommand("admin", "decommission", server.getId().toString(), "--yes").assertSuccess();

    assertThat(CLUSTER.getMembers("log"))
        .as("the former spare has its copy")
        .anyMatch(member -> !memberIds.contains(member.getId().number()));
    assertThat(CLUSTER.waitForThreeMembers("log"))
        .map(LocalNode::getId)
        .doesNotContain(server.getId());
  }
}
