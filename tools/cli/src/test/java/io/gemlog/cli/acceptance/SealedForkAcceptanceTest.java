package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.LogName;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A salvage seals the source of a fork, on real processes. */
@Timeout(180)
final class SealedForkAcceptanceTest {
  private static final String SHARD = String.valueOf(LogName.of("doc").getRangeIndex(120));

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  @Test
  void httpDeleteReturnsTheNameToService() throws IOException, InterruptedException {
    CLUSTER.runCommand("append", "doc", "on three disks").assertSuccess();
    List<LocalNode> members = CLUSTER.waitForThreeMembers("doc");
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, members.getFirst().getHttpUrl());
      assertThat(
              api.send("PUT", "/v1/stream/copy", "", "Stream-Forked-From", "/v1/stream/doc")
                  .statusCode())
          .isEqualTo(201);
    }
    members = CLUSTER.waitForThreeMembers("doc");
    salvageAfterALoss(members.getFirst(), members.subList(1, 3));

    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, members.get(1).getHttpUrl());
      HttpApi.assertError(api.send("DELETE", "/v1/stream/doc", ""), 423, "accept-loss");
      CLUSTER.runCommand("admin", "accept-loss", SHARD, "--yes").assertSuccess();
      CLUSTER.runCommand("append", "doc", "new").assertFailure(1, "is sealed");

      assertThat(api.send("DELETE", "/v1/stream/doc", "").statusCode()).isEqualTo(204);
      assertThat(api.send("PUT", "/v1/stream/doc", "new").statusCode()).isEqualTo(201);
    }
  }

  private static void salvageAfterALoss(LocalNode primary, List<LocalNode> backups)
      throws IOException, InterruptedException {
    for (LocalNode backup : backups) {
      backup.kill();
    }
    CLUSTER.runCommand("append", "doc", "on one disk").assertSuccess();
    primary.kill();
    for (LocalNode backup : backups) {
      CLUSTER.runCommand("cluster", "start", "--node=" + backup).assertSuccess();
    }
    CLUSTER.waitForStatus("waiting for the disk of " + primary);
    CLUSTER.runCommand("admin", "declare-lost", primary.toString(), "--yes").assertSuccess();
    CLUSTER.waitForStatus("gemlog admin salvage " + SHARD + "\\b");
    CLUSTER.runCommand("admin", "salvage", SHARD, "--yes").assertSuccess();
    assertThat(CLUSTER.runCommand("read", "doc").error()).contains("may have lost entries");
  }
}
