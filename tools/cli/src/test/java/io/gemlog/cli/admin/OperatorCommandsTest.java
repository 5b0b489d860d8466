package io.gemlog.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cluster} and {@code admin} commands, against a real cluster. */
@Timeout(180)
final class OperatorCommandsTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(4, 1);

  @Test
  void statusFollowsKillAndRestartOfOneNode() throws IOException {
    LocalNode server = CLUSTER.getCluster().getServer(2);
    JsonNode node = getNodeStatus().get(1);
    assertThat(node.fieldNames())
        .toIterable()
        .containsExactly("id", "role", "pid", "address", "httpUrl", "dataDirectory");
    assertThat(node.get("id").asText()).isEqualTo("server-2");
    assertThat(node.get("pid").asLong()).isEqualTo(server.findProcess().orElseThrow().pid());
    assertThat(getNodeStatus().findValuesAsText("role"))
        .containsExactly("server", "server", "server", "server", "controller");

    server.kill();
    assertThat(getNodeStatus().get(1).get("pid").isNull()).isTrue();
    assertThat(CLUSTER.runCommand("cluster", "status").assertSuccess())
        .containsPattern("server-2 +down");

    CLUSTER.runCommand("cluster", "start", "--node=server-2").assertSuccess();
    assertThat(getNodeStatus().get(1).get("pid").isNumber()).isTrue();
  }

  @Test
  void directoryOfAStoppedClusterSelectsNoOtherOnItsPorts(@TempDir Path directory)
      throws IOException {
    LocalCluster stopped =
        LocalCluster.create(directory, CLUSTER.getCluster().getLayout(), new LaunchOptions());
    String[] options = {"--directory=" + directory, "--timeout=60"};
    CLUSTER.runCommand("append", "running", "entry").assertSuccess();

    CommandResult.runCommand("delete", "running", options[0], options[1])
        .assertFailure(1, stopped.getClusterId());
    CommandResult.runCommand("admin", "undrain", "server-1", options[0], options[1])
        .assertFailure(1, stopped.getClusterId());

    assertThat(CLUSTER.runCommand("read", "running").assertSuccess()).isEqualTo("entry\n");
  }

  @Test
  void waitFailsWhileAServerIsDownAndSucceedsOnceItHasCaughtUp()
      throws IOException, InterruptedException {
    CLUSTER.getCluster().getServer(3).kill();
    assertThat(CLUSTER.runCommand("admin", "wait", "--limit=0").error())
        .contains("limit=0 s has passed", "shards degraded", "server-3 is down");
    assertThat(CLUSTER.runCommand("admin", "status").assertSuccess())
        .containsPattern("and [0-9]+ more +2 of 3");

    CLUSTER.runCommand("cluster", "start", "--node=server-3").assertSuccess();

    assertThat(CLUSTER.runCommand("admin", "wait").assertSuccess()).contains("at full strength");
    CLUSTER.waitForStatus("(?s) 0 degraded.*COMMIT P99");
  }

  @Test
  void stopIsCleanAndKeepsTheData() throws IOException {
    CLUSTER.runCommand("append", "kept", "a").assertSuccess();
    CLUSTER.getCluster().getServer(1).pause();

    CLUSTER.runCommand("cluster", "stop").assertSuccess();

    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      assertThat(node.isRunning()).isFalse();
      assertThat(Files.readString(node.getLogFile())).contains(node + " stopped cleanly");
    }
    assertThat(CLUSTER.runCommand("cluster", "start").assertSuccess())
        .startsWith("GEMLOG_BOOTSTRAP=" + CLUSTER.getCluster().getServer(1).getAddress());
    assertThat(CLUSTER.runCommand("read", "kept").assertSuccess()).isEqualTo("a\n");
  }

  @Test
  void startRefusesAnotherLayoutAndUnknownNodes() {
    CLUSTER.runCommand("cluster", "start", "--shards=7").assertFailure(2, "--shards=7", "160");
    CLUSTER.runCommand("cluster", "start", "--servers=3").assertFailure(2, "--servers=3");
    CLUSTER.runCommand("cluster", "start", "--node=server-9").assertFailure(2, "server-9");
  }

  @Test
  void describeNamesTheMembers() throws IOException {
    JsonNode description = CLUSTER.runCommand("admin", "describe", "doc", "--json").parseJson();

    assertThat(description.fieldNames())
        .toIterable()
        .contains("shard", "version", "epoch", "primary", "backups", "learners");
    assertThat(description.get("primary").asText()).matches("server-[1-4]");
    assertThat(description.get("backups").size() + description.get("witnesses").size())
        .isGreaterThanOrEqualTo(2);
    assertThat(CLUSTER.runCommand("admin", "describe", "doc").assertSuccess()).contains("PRIMARY");
  }

  @Test
  void statusListsShardsAndNodes() throws IOException {
    JsonNode status = CLUSTER.runCommand("admin", "status", "--json").parseJson();

    assertThat(status.get("servingShardCount").asInt()).isEqualTo(160);
    assertThat(status.get("servers").findValuesAsText("state"))
        .isEqualTo(List.of("up", "up", "up", "up"));
    assertThat(CLUSTER.runCommand("admin", "status").assertSuccess())
        .containsPattern("controller-1 .* leader");
  }

  @Test
  void decommissionEmptiesTheServerAfterConfirmation() throws IOException {
    CLUSTER.runCommand("append", "moved", "moved text").assertSuccess();
    LocalNode primary = CLUSTER.getMembers("moved").getFirst();
    String id = primary.getId().toString();

    CLUSTER.runCommand("admin", "drain", id).assertSuccess();
    CLUSTER.runCommand("yes\r\n".getBytes(UTF_8), "admin", "decommission", id).assertSuccess();

    assertThat(CLUSTER.getMembers("moved")).map(LocalNode::getId).doesNotContain(primary.getId());
    assertThat(findFilesWith(primary, "moved text")).isEmpty();
    assertThat(CLUSTER.runCommand("read", "moved").assertSuccess()).isEqualTo("moved text\n");
    String neededId = CLUSTER.getMembers("moved").getLast().getId().toString();
    CLUSTER
        .runCommand("admin", "decommission", neededId, "--yes", "--timeout=1")
        .assertFailure(4, neededId + " still holds 160 replicas");
    CLUSTER.runCommand("admin", "wait").assertFailure(1, neededId + " have no other server");
    CLUSTER.runCommand("admin", "undrain", neededId).assertSuccess();
    CLUSTER.runCommand("admin", "undrain", id).assertSuccess();
  }

  @Test
  void eraseRemovesADeletedLogFromEveryFile() throws IOException {
    CLUSTER.runCommand("append", "erased", "confidential text").assertSuccess();
    CLUSTER.runCommand("delete", "erased").assertSuccess();
    assertThat(findFilesWith(CLUSTER.getMembers("erased").getFirst(), "confidential")).isNotEmpty();

    assertThat(CLUSTER.runCommand("admin", "erase").assertSuccess()).contains("on 4 servers");

    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      assertThat(findFilesWith(node, "confidential")).isEmpty();
    }
  }

  @Test
  void changeThatWasNeverSentHasAKnownOutcome() throws IOException {
    LocalNode controller = CLUSTER.getCluster().getNodes().getLast();
    controller.stop();

    CLUSTER.runCommand("admin", "drain", "1", "--timeout=1").assertFailure(1, "timeout=1000ms");
    CommandResult.runCommand(
            "admin", "drain", "1", "--timeout=1", "--bootstrap=" + controller.getAddress())
        .assertFailure(1, "timeout=1000ms");
  }

  @Test
  void destructiveCommandsNeedConfirmation() {
    byte[] refusal = "no\n".getBytes(UTF_8);
    CLUSTER.runCommand("admin", "decommission", "1").assertFailure(1, "server-1", "--yes");
    CLUSTER.runCommand("admin", "declare-lost", "server-1").assertFailure(1, "are lost", "--yes");
    CLUSTER.runCommand(refusal, "admin", "salvage", "0").assertFailure(1, "read-only", "--yes");
    CLUSTER.runCommand(refusal, "admin", "force-recovery").assertFailure(1, "lost", "--yes");
  }

  @Test
  void controllersRefuseRecoveryOfHealthyNodes() {
    CLUSTER.runCommand("admin", "declare-lost", "1", "--yes").assertFailure(1, "gemlog: ");
    CLUSTER.runCommand("admin", "salvage", "0", "--yes").assertFailure(1, "gemlog: ");
    CLUSTER.runCommand("admin", "bootstrap", "--servers=1").assertFailure(1, "160");
  }

  private static List<Path> findFilesWith(LocalNode node, String text) throws IOException {
    List<Path> matches = new ArrayList<>();
    try (var files = Files.newDirectoryStream(node.getDataDirectory())) {
      for (Path file : files) {
        try {
          if (Files.readString(file, ISO_8859_1).contains(text)) {
            matches.add(file);
          }
        } catch (NoSuchFileException _) {
          // The running node has deleted it since the listing.
        }
      }
    }
    return matches;
  }

  private static JsonNode getNodeStatus() throws IOException {
    return CLUSTER.runCommand("cluster", "status", "--json").parseJson().get("nodes");
  }
}
