package io.gemlog.cli.acceptance;

import static io.gemlog.cli.acceptance.FailoverAcceptanceTest.encodeEntry;
import static io.gemlog.cli.acceptance.FailoverAcceptanceTest.verifyEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills members of one shard of 5 servers. A suspension would change which servers those are. */
@Timeout(300)
final class KilledMembersAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(5, 3, ClusterExtension.createStallTolerantOptions());

  @Test
  void appendsContinueWithTwoOfThreeMembersKilled() throws IOException {
    String log = "two-killed";
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      assertThat(client.append(log, encodeEntry(log, 1)).join().copyCount()).isEqualTo(3);

      LocalNode.killAll(CLUSTER.getMembers(log).subList(0, 2));
      for (long number = 2; number <= 20; number++) {
        Acknowledgment acknowledgment = client.append(log, encodeEntry(log, number)).join();
        assertThat(acknowledgment.lastEntryNumber()).isEqualTo(number);
      }

      assertThat(verifyEntries(client, log)).isEqualTo(20);
    }
  }

  @Test
  void appendsFailWithAllMembersKilledAndResumeAfterRestart() throws IOException {
    String log = "all-killed";
    assertThat(CLUSTER.runCommand("append", log, "saved").assertSuccess()).isEqualTo("1\n");

    LocalNode.killAll(CLUSTER.getMembers(log));
    CLUSTER.runCommand("append", log, "refused", "--timeout=3").assertFailure(1, "gemlog: ");
    CLUSTER.runCommand("read", log, "--timeout=1").assertFailure(1, "gemlog: ");

    CLUSTER.getCluster().start();
    assertThat(CLUSTER.runCommand("append", log, "resumed").assertSuccess()).isEqualTo("2\n");
    assertThat(CLUSTER.runCommand("read", log).assertSuccess()).isEqualTo("saved\nresumed\n");
  }
}
