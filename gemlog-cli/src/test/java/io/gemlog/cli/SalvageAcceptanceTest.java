package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.LogName;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The operator's commands of last resort, on real processes. */
@Timeout(180)
final class SalvageAcceptanceTest {
  private static final int SHARD = LogName.of("doc").getShard(120);

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  @Test
  void losingTheOnlyCopyOfAnEntrySealsTheShardInsteadOfReusingItsNumber()
      throws IOException, InterruptedException {
    CLUSTER.runCommand("append", "doc", "on three disks").assertSuccess();
    List<LocalNode> members = CLUSTER.getMembers("doc");
    LocalNode primary = members.getFirst();
    members.get(1).kill();
    members.get(2).kill();
    CLUSTER.runCommand("append", "doc", "on one disk").assertSuccess();
    primary.kill();
    CLUSTER.runCommand("cluster", "start", "--node=" + members.get(1)).assertSuccess();
    CLUSTER.runCommand("cluster", "start", "--node=" + members.get(2)).assertSuccess();

    CLUSTER.waitForStatus("gemlog admin declare-lost " + primary);
    assertThat(CLUSTER.runCommand("admin", "salvage", "--all", "--yes").assertSuccess())
        .isEqualTo("salvaged 0 shards\n");
    CLUSTER.waitForStatus("and [0-9]+ more +waiting for the disk of " + primary);
    CLUSTER.runCommand("admin", "declare-lost", primary.toString(), "--yes").assertSuccess();
    CLUSTER.waitForStatus("gemlog admin salvage " + SHARD + "\\b");
    CLUSTER.waitForStatus("(?s)(server-\\d +\\S+ +up .*){2}");

    assertThat(
            CLUSTER.runCommand("admin", "salvage", String.valueOf(SHARD), "--yes").assertSuccess())
        .contains("sealed");
    assertThat(CLUSTER.runCommand("read", "doc").assertSuccess()).isEqualTo("on three disks\n");
    CommandResult append = CLUSTER.runCommand("append", "doc", "would reuse number 2");
    assertThat(append.exitStatus()).isEqualTo(1);
    assertThat(append.error()).contains("closed to writes");

    CLUSTER.waitForStatus("read-only: " + SHARD + "\n");
    assertThat(CLUSTER.runCommand("admin", "status", "--json").assertSuccess())
        .contains("\"sealedShardCount\":1");
    CLUSTER.waitForStatus(" 119 blocked");
    assertThat(CLUSTER.runCommand("admin", "salvage", "--all", "--yes").assertSuccess())
        .endsWith("salvaged 119 shards\n");
    CLUSTER.waitForStatus(" 0 blocked");
  }
}
