package io.gemlog.cli.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A salvage that cannot tell whether an append was acknowledged or replaced, on real processes. */
@Timeout(240)
final class UnconfirmedEntriesAcceptanceTest {
  private static final int SHARD = LogName.of("doc").getRangeIndex(120);
  private static final String TIMEOUT_OPTION = "--timeout=" + ClusterExtension.TIMEOUT.toSeconds();

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 3);

  @Test
  void unconfirmedAppendIsReadableOnlyInTheLogThatTheErrorNames()
      throws IOException, InterruptedException {
    LocalNode survivor = salvageABackupWithoutACommit();

    CommandResult read = CLUSTER.runCommand("read", "doc", TIMEOUT_OPTION);
    assertThat(read.output()).asString().isEqualTo("first\n");
    Matcher name = Pattern.compile("are in log=(\\S+)").matcher(read.error());
    assertThat(name.find()).as(read.error()).isTrue();
    String unconfirmed = name.group(1);
    CommandResult readUnconfirmed =
        CLUSTER.runCommand("read", unconfirmed, "--json", TIMEOUT_OPTION);
    assertThat(readUnconfirmed.output()).asString().contains("\"number\":2", "second");
    assertThat(readUnconfirmed.error()).contains("could not confirm");

    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      List<Entry> entries =
          IncompleteLogException.acceptSurviving(client.read(unconfirmed, 1, 10), _ -> {})
              .join()
              .entries();
      assertThat(entries).singleElement().extracting(Entry::data).isEqualTo(encode("second"));
    }
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, survivor.getHttpUrl());
      HttpApi.assertError(api.send("GET", "/v1/stream/doc", ""), 423, unconfirmed);
      assertThat(api.send("GET", "/v1/stream/doc?paged=true", "").body()).isEqualTo("first");
      assertThat(api.send("GET", "/v1/stream/" + unconfirmed + "?paged=true", "").body())
          .isEqualTo("second");
    }
  }

  /**
   * Returns a backup that stopped before the commit of an append. Its disk is the only one left of
   * the servers, and neither it nor the surviving controller knows that the shard continued without
   * it.
   */
  private static LocalNode salvageABackupWithoutACommit() throws IOException, InterruptedException {
    CLUSTER.runCommand("append", "doc", "first", TIMEOUT_OPTION).assertSuccess();
    List<LocalNode> members;
    List<LocalNode> controllers = CLUSTER.getCluster().getNodes(NodeId.Role.CONTROLLER);
    try (GemlogClient writer = CLUSTER.createClientBuilder().build()) {
      writer.getState("doc").join();
      members = CLUSTER.waitForThreeMembers("doc");
      // Without controllers, the append waits for the paused member beyond the failure timeout.
      for (LocalNode controller : controllers) {
        controller.pause();
      }
      members.get(2).pause();
      var append = writer.append("doc", encode("second"));
      waitUntilStored(members.get(1), "second");
      members.get(1).kill();
      for (LocalNode node : List.of(members.get(2), controllers.get(0), controllers.get(1))) {
        node.resume();
      }
      assertThat(append.join().lastEntryNumber()).isEqualTo(2);
    }
    CLUSTER.runCommand("append", "doc", "lost", TIMEOUT_OPTION).assertSuccess();

    LocalNode.killAll(CLUSTER.getCluster().getNodes());
    for (LocalNode node :
        List.of(members.get(0), members.get(2), controllers.get(0), controllers.get(1))) {
      Directories.deleteTree(node.getDataDirectory());
    }
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      CLUSTER.runCommand("cluster", "start", "--node=" + node).assertSuccess();
    }
    String lost = "--lost=" + members.get(0) + "," + members.get(2);
    CLUSTER.runCommand("admin", "force-recovery", lost, "--yes", TIMEOUT_OPTION).assertSuccess();
    assertThat(waitForBlockedShard().reason()).contains("may have continued the shard");
    CLUSTER
        .runCommand("admin", "salvage", String.valueOf(SHARD), "--yes", TIMEOUT_OPTION)
        .assertSuccess();
    return members.get(1);
  }

  /** Returns the status of the shard once it waits for a decision rather than for a server. */
  private static BlockedShard waitForBlockedShard() throws IOException, InterruptedException {
    try (AdminClient admin = CLUSTER.getCluster().connectAdmin(ClusterExtension.TIMEOUT)) {
      while (true) {
        for (BlockedShard blocked : admin.getStatus().join().blockedShards()) {
          if (blocked.shard() == SHARD && !blocked.command().equals(BlockedShard.WAIT_COMMAND)) {
            return blocked;
          }
        }
        Thread.sleep(Duration.ofMillis(500));
      }
    }
  }

  private static void waitUntilStored(LocalNode server, String text)
      throws IOException, InterruptedException {
    while (true) {
      try (DirectoryStream<Path> segments =
          Files.newDirectoryStream(server.getDataDirectory(), "wal-*")) {
        for (Path segment : segments) {
          if (Files.readString(segment, ISO_8859_1).contains(text)) {
            return;
          }
        }
      }
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
