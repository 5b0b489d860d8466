package io.gemlog.cli.acceptance;

import static io.gemlog.cli.acceptance.FailoverAcceptanceTest.encodeEntry;
import static io.gemlog.cli.acceptance.FailoverAcceptanceTest.verifyEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills members of one shard of 5 servers. */
@Timeout(300)
final class KilledMembersAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(5, 3);

  @Test
  void appendsContinueWithTwoOfThreeMembersKilled() throws IOException, InterruptedException {
    String log = "two-killed";
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      AtomicLong lastNumber = new AtomicLong();
      CLUSTER.appendWithThreeCopies(
          log, () -> client.append(log, encodeEntry(log, lastNumber.incrementAndGet())));

      LocalNode.killAll(CLUSTER.waitForThreeMembers(log).subList(0, 2));
      for (long number = lastNumber.get() + 1; number <= 20; number++) {
        Acknowledgment acknowledgment = client.append(log, encodeEntry(log, number)).join();
        assertThat(acknowledgment.lastEntryNumber()).isEqualTo(number);
      }

      assertThat(verifyEntries(client, log)).isEqualTo(20);
    }
  }

  @Test
  void appendsFailWithAllMembersKilledAndResumeAfterRestart()
      throws IOException, InterruptedException {
    String log = "all-killed";
    assertThat(CLUSTER.runCommand("append", log, "saved").assertSuccess()).isEqualTo("1\n");

    killAllCopies(log);
    CLUSTER.runCommand("append", log, "refused", "--timeout=3").assertFailure(1, "gemlog: ");
    CLUSTER.runCommand("read", log, "--timeout=1").assertFailure(1, "gemlog: ");

    CLUSTER.getCluster().start();
    assertThat(CLUSTER.runCommand("append", log, "resumed").assertSuccess()).isEqualTo("2\n");
    assertThat(CLUSTER.runCommand("read", log).assertSuccess()).isEqualTo("saved\nresumed\n");
  }

  /** Starts over if a suspension has given another server a copy just before the kill. */
  private static void killAllCopies(String log) throws IOException, InterruptedException {
    while (true) {
      List<LocalNode> members = CLUSTER.waitForThreeMembers(log);
      LocalNode.killAll(members);
      ShardConfiguration configuration = CLUSTER.getConfiguration(log);
      if (CLUSTER.getCluster().getNodes(NodeId.Role.SERVER).stream()
          .noneMatch(
              server -> server.isRunning() && configuration.hasCopyOn(server.getId().number()))) {
        return;
      }
      CLUSTER.getCluster().start();
    }
  }
}
