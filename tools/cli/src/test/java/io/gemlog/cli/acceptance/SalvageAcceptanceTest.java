package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.LogName;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The operator's commands of last resort, on real processes. */
@Timeout(180)
final class SalvageAcceptanceTest {
  private static final int SHARD = LogName.of("doc").getRangeIndex(120);

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  @Test
  void losingTheOnlyCopyOfAnEntrySealsTheShardInsteadOfReusingItsNumber()
      throws IOException, InterruptedException {
    CLUSTER.runCommand("append", "doc", "on three disks").assertSuccess();
    CLUSTER.waitUntilSettled();
    List<LocalNode> members = CLUSTER.waitForThreeMembers("doc");
    LocalNode primary = members.getFirst();
    members.get(1).kill();
    members.get(2).kill();
    CLUSTER.runCommand("append", "doc", "on one disk").assertSuccess();
    // A takeover needs more decisions than that append. A listing waits for every shard.
    CLUSTER.runCommand("list").assertSuccess();
    primary.kill();
    CLUSTER.runCommand("cluster", "start", "--node=" + members.get(1)).assertSuccess();
    CLUSTER.runCommand("cluster", "start", "--node=" + members.get(2)).assertSuccess();

    assertThat(
            CommandResult.runCommand(
                    new byte[0],
                    "dump",
                    String.valueOf(SHARD),
                    "--data-directory=" + primary.getDataDirectory(),
                    "--cluster-id=" + CLUSTER.getCluster().getClusterId(),
                    "--id=" + primary.getId().number(),
                    "--address=" + primary.getAddress(),
                    "--controllers=" + primary.getAddress())
                .assertSuccess()
                .lines())
        .hasSize(2)
        .last()
        .asString()
        .contains("\"log\":\"doc\"", "\"number\":2", "on one disk");
    CLUSTER.waitForStatus("waiting for the disk of " + primary);
    CLUSTER.runCommand("admin", "wait", "--limit=1").assertFailure(1, "shards degraded");
    assertThat(CLUSTER.runCommand("admin", "salvage", "--all", "--yes").assertSuccess())
        .isEqualTo("salvaged 0 shards\n");
    CLUSTER.waitForStatus("and [0-9]+ more +waiting for the disk of " + primary);
    CLUSTER.runCommand("admin", "declare-lost", primary.toString(), "--yes").assertSuccess();
    CLUSTER.waitForStatus("gemlog admin salvage " + SHARD + "\\b");
    CLUSTER.waitForStatus("(?s)(server-\\d +\\S+ +up .*){2}");

    assertThat(
            CLUSTER.runCommand("admin", "salvage", String.valueOf(SHARD), "--yes").assertSuccess())
        .contains("sealed");
    CommandResult read = CLUSTER.runCommand("read", "doc");
    assertThat(read.output()).asString().isEqualTo("on three disks\n");
    assertThat(read.exitStatus()).isEqualTo(1);
    assertThat(read.error()).contains("may have lost entries");
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, members.get(1).getHttpUrl());
      HttpApi.assertError(api.send("GET", "/v1/stream/doc", ""), 423, "paged=true");
      HttpResponse<String> page = api.send("GET", "/v1/stream/doc?paged=true", "");
      assertThat(page.body()).isEqualTo("on three disks");
      assertThat(HttpApi.getHeader(page, "Stream-Up-To-Date")).isEmpty();
      HttpApi.assertError(
          api.send(
              "GET", "/v1/stream/doc?offset=" + HttpApi.getHeader(page, "Stream-Next-Offset"), ""),
          423,
          "may have lost entries");
    }
    CommandResult append = CLUSTER.runCommand("append", "doc", "would reuse number 2");
    assertThat(append.exitStatus()).isEqualTo(1);
    assertThat(append.error()).contains("is sealed");

    CLUSTER.waitForStatus("read-only: " + SHARD + "\n");
    assertThat(CLUSTER.runCommand("admin", "status", "--json").assertSuccess())
        .contains("\"sealedShardCount\":1");
    CLUSTER.runCommand("admin", "accept-loss", "--all", "--yes").assertSuccess();
    CLUSTER.runCommand("append", "doc", "new").assertFailure(1, "until it is deleted");
    CLUSTER.runCommand("delete", "doc").assertSuccess();
    assertThat(CLUSTER.runCommand("append", "doc", "new").assertSuccess())
        .isEqualTo("1000000000001\n");

    // The 40 shards that the lost server already led wrote no record alone, except for this one.
    CLUSTER.waitForStatus(" 80 blocked");
    assertThat(CLUSTER.runCommand("admin", "salvage", "--all", "--yes").assertSuccess())
        .endsWith("salvaged 80 shards\n");
    CLUSTER.waitForStatus(" 0 blocked");

    CommandResult listing = CLUSTER.runCommand("list");
    assertThat(listing.output()).asString().isEqualTo("doc\n");
    assertThat(listing.exitStatus()).isEqualTo(1);
    assertThat(listing.error()).contains("may have lost logs");
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, members.get(1).getHttpUrl());
      HttpApi.assertError(api.send("GET", "/v1/streams", ""), 423, "may have lost logs");
      assertThat(api.send("GET", "/v1/streams?surviving=true", "").body()).isEqualTo("[\"doc\"]");
    }
  }
}
