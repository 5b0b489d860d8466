package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.cli.HttpApi.getHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** No offset continues in a recreated log, or in a cluster whose disks were restored. */
@Timeout(180)
final class HttpIdentityAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(1, 1);
  private static final String[] TEXT = {"Content-Type", "text/plain"};
  private static final List<String> READ_MODES = List.of("", "&live=long-poll", "&live=sse");

  private final String log = UUID.randomUUID().toString();
  private final String path = "/v1/stream/" + log;
  private HttpApi api = connect();

  @AfterEach
  void closeClient() {
    api.client().shutdownNow();
  }

  @Test
  void offsetOfADeletedLogIsRefusedByItsSuccessor() {
    String end = getOffset(api.send("PUT", path, "old", TEXT));
    String tag = getHeader(api.send("GET", path, ""), "ETag");
    api.send("DELETE", path, "");
    assertError(api.send("GET", path + "?offset=" + end, ""), 404, "not-found");
    assertError(api.send("GET", path + "?absent=empty&offset=" + end, ""), 410, "deleted");

    String start = getOffset(api.send("PUT", path, "", TEXT));

    assertRefused(end, "deleted");
    assertError(appendIfMatch(tag, "spliced"), 410, "deleted");
    assertThat(
            List.of(
                api.send("HEAD", path, ""),
                api.send("GET", path, ""),
                api.send("PUT", path, "", TEXT)))
        .allMatch(response -> getOffset(response).equals(start));
    assertThat(getOffset(appendIfMatch('"' + start + '"', "new"))).isGreaterThan(start);
    assertThat(api.send("GET", path + "?offset=" + start, "").body()).isEqualTo("new");
    assertRefused(end, "deleted");
  }

  @Test
  void createdAfterIsAConditionThatSurvivesATrim() {
    api.send("PUT", path, "old", TEXT);
    api.send("DELETE", path, "");
    assertError(appendToLog("0", "?absent=empty"), 410, "deleted");
    assertThat(api.send("HEAD", path, "").statusCode()).isEqualTo(404);
    api.send("PUT", path, "new", TEXT);
    api.send("POST", "/v1/trim/" + log + "?before=3", "");

    assertThat(List.of("HEAD", "GET"))
        .allMatch(
            method -> getHeader(api.send(method, path, ""), "Gemlog-Created-After").equals("1"));
    assertError(appendToLog("0", ""), 410, "deleted");
    assertError(api.send("GET", path, "", "Gemlog-Created-After", "0"), 410, "deleted");
    assertError(api.send("DELETE", path, "", "Gemlog-Created-After", "0"), 410, "deleted");
    assertThat(appendToLog("1", "").statusCode()).isEqualTo(204);
  }

  @Test
  void caughtUpEventStreamEndsAtADeleteAndCannotResume() {
    api.send("PUT", path, "old", TEXT);
    String target = path + "?absent=empty&offset=-1&live=sse";
    Iterator<String> ids =
        api.openStream(target).body().filter(line -> line.startsWith("id:")).iterator();
    ids.next();
    String id = ids.next().substring("id:".length());

    api.send("DELETE", path, "");

    assertThat(ids.hasNext()).isFalse();
    api.send("PUT", path, "new", TEXT);
    assertError(api.send("GET", target, "", "Last-Event-ID", id), 410, "deleted");
  }

  @Test
  void offsetBeyondRestoredDisksIsRefused(@TempDir Path copy) throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    String kept = getOffset(api.send("PUT", path, "kept", TEXT));
    cluster.stop();
    for (LocalNode node : cluster.getNodes()) {
      Directories.copyTree(node.getDataDirectory(), copy.resolve(node.getId().toString()));
    }
    startCluster();
    String lost = getOffset(appendIfMatch(kept, "lost"));
    cluster.stop();
    for (LocalNode node : cluster.getNodes()) {
      Directories.deleteTree(node.getDataDirectory());
      Directories.copyTree(copy.resolve(node.getId().toString()), node.getDataDirectory());
    }
    cluster.startNodes(cluster.getNodes());
    // The boot markers show the rollback, where the machine has them.
    while (CLUSTER.runCommand("admin", "wait", "--limit=1").exitStatus() != 0) {
      CLUSTER.runCommand("admin", "reopen", "--all", "--yes");
    }
    startCluster();

    assertRefused(lost, "history-changed");
    String other = getOffset(appendIfMatch(kept, "other"));
    assertRefused(lost, "history-changed");
    assertError(appendIfMatch(kept, "stale"), 412, "lastEntryNumber=2");
    var page = api.send("GET", path + "?offset=" + kept, "");
    assertThat(List.of(page.body(), getOffset(page))).containsExactly("other", other);
  }

  private void startCluster() throws IOException {
    CLUSTER.getCluster().start();
    closeClient();
    api = connect();
  }

  private static HttpApi connect() {
    return new HttpApi(HttpClient.newHttpClient(), CLUSTER.getCluster().getServer(1).getHttpUrl());
  }

  private void assertRefused(String offset, String code) {
    for (String mode : READ_MODES) {
      assertError(api.send("GET", path + "?offset=" + offset + mode, ""), 410, code);
    }
    assertError(appendIfMatch(offset, "spliced"), 410, code);
    assertError(api.send("DELETE", path, "", "If-Match", offset), 410, code);
    assertError(
        api.send("POST", "/v1/trim/" + log + "?before=9", "", "If-Match", offset), 410, code);
  }

  private HttpResponse<String> appendIfMatch(String tag, String body) {
    return api.send("POST", path, body, "Content-Type", "text/plain", "If-Match", tag);
  }

  private HttpResponse<String> appendToLog(String createdAfter, String query) {
    return api.send(
        "POST",
        path + query,
        "x",
        "Content-Type",
        "text/plain",
        "Gemlog-Created-After",
        createdAfter);
  }

  private static String getOffset(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isLessThan(300);
    return getHeader(response, "Stream-Next-Offset");
  }
}
