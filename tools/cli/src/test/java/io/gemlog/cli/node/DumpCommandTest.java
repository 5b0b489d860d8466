package io.gemlog.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DumpCommandTest {
  private static final int SHARD_COUNT = 4;

  @TempDir private Path directory;

  @Test
  void reportsAnAbsentShardAndContinuesAfterADamagedPartition() throws IOException {
    try (TemporaryCluster temporary =
        TemporaryCluster.start(
            directory,
            ClusterLayout.onFreePorts(1, 1).withShardCount(SHARD_COUNT),
            new LaunchOptions().putSetting(Role.SERVER, "partitions", "2"))) {
      LocalCluster cluster = temporary.getCluster();
      int shard;
      String log;
      try (GemlogClient client =
              cluster.createClientBuilder().timeout(ClusterExtension.TIMEOUT).build();
          AdminClient admin = cluster.connectAdmin(ClusterExtension.TIMEOUT)) {
        ClusterView view = admin.getView().join();
        shard =
            IntStream.range(0, SHARD_COUNT)
                .filter(id -> view.getShard(id).findMember(Partitions.getId(1, 1)) != null)
                .findFirst()
                .orElseThrow();
        log = view.getShardMap().createProbeNames("log/").get(shard);
        client.append(log, "saved".getBytes(UTF_8)).join();
      }
      cluster.kill();

      dumpShard(cluster, SHARD_COUNT)
          .assertFailure(1, "holds nothing of shard=4", "shards=[0, 1, 2, 3]");

      Files.write(cluster.getServer(1).getDataDirectory().resolve("checkpoint"), new byte[100]);
      CommandResult result = dumpShard(cluster, shard);
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.error()).contains("partition=0", "is damaged");
      assertThat(new String(result.output(), UTF_8)).contains(log, "saved");

      Files.delete(
          PartitionLayout.getDirectory(cluster.getServer(1).getDataDirectory(), 1)
              .resolve("server-identity"));
      dumpShard(cluster, shard).assertFailure(1, "partition=1", "has no server-identity");
    }
  }

  private static CommandResult dumpShard(LocalCluster cluster, int shard) {
    LocalNode server = cluster.getServer(1);
    return CommandResult.runCommand(
        "dump",
        String.valueOf(shard),
        "--data-directory=" + server.getDataDirectory(),
        "--cluster-id=" + cluster.getClusterId(),
        "--id=1",
        "--address=" + server.getAddress(),
        "--controllers=" + server.getAddress());
  }
}
