package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.cli.RawConnection;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A reader has entry 2 of the original cluster, and the restored one reuses that number. */
@Timeout(180)
final class CursorAfterRestoreTest {
  @RegisterExtension static final ClusterExtension ORIGINAL = new ClusterExtension(1, 1);
  @RegisterExtension static final ClusterExtension RESTORED = new ClusterExtension(1, 1);

  @BeforeAll
  static void restoreBackup(@TempDir Path directory) {
    String backup = directory.resolve("backup").toString();
    runCommand(ORIGINAL, "append", "doc", "exported");
    runCommand(ORIGINAL, "backup", "export", backup);
    runCommand(ORIGINAL, "append", "doc", "lost");
    runCommand(RESTORED, "backup", "restore", backup);
    runCommand(RESTORED, "append", "doc", "second");
    runCommand(RESTORED, "append", "doc", "third");
  }

  @Test
  void storedOffsetIsRefused() {
    String offset = HttpApi.getHeader(readLog(ORIGINAL, "-1"), "Stream-Next-Offset");

    HttpApi.assertError(readLog(RESTORED, offset), 410, "another cluster");
  }

  @Test
  void storedEntryNumberSkipsNoEntry() throws Exception {
    String entryNumber = HttpApi.getHeader(readLog(ORIGINAL, "-1"), "Gemlog-Last-Entry");

    assertThat(readLog(RESTORED, entryNumber).body()).isNotEqualTo("third");
    HttpApi.assertError(readLog(RESTORED, entryNumber), 410, "confirm-cursor-reset");
    RESTORED.getCluster().kill();
    RESTORED.getCluster().start();
    HttpApi.assertError(readLog(RESTORED, entryNumber), 410, "confirm-cursor-reset");
    String offset = HttpApi.getHeader(readLog(RESTORED, "0"), "Stream-Next-Offset");
    assertThat(readLog(RESTORED, offset).statusCode()).isEqualTo(200);
    String bootstrap = "--bootstrap=" + RESTORED.getCluster().getServer(1).getAddress();
    CommandResult.runCommand("read", "doc", bootstrap).assertSuccess();
    CommandResult.runCommand("read", "doc", "--from=3", bootstrap)
        .assertFailure(1, "confirm-cursor-reset");
    CommandResult.runCommand("read", "doc", "--before=3", bootstrap)
        .assertFailure(1, "confirm-cursor-reset");
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(http, RESTORED.getCluster().getServer(1).getHttpUrl());
      HttpApi.assertError(
          api.send("POST", "/v1/trim/doc?before=3", ""), 410, "confirm-cursor-reset");
    }
    assertThat(greetAsVersion2()).isInstanceOf(Goodbye.class);

    try (GemlogClient client = RESTORED.createClientBuilder().build()) {
      assertThatThrownBy(() -> client.read("doc", 3, 1).join())
          .hasMessageContaining("confirm-cursor-reset");

      CommandResult.runCommand("admin", "confirm-cursor-reset", "--yes", bootstrap).assertSuccess();

      while (client.awaitsCursorReset() || readLog(RESTORED, entryNumber).statusCode() == 410) {
        Thread.sleep(10);
      }
      assertThat(client.read("doc", 3, 1).join().entries()).hasSize(1);
    }
    assertThat(readLog(RESTORED, entryNumber).body()).isEqualTo("third");
    assertThat(greetAsVersion2()).isInstanceOf(Hello.class);
  }

  /** Returns the answer to a client of release 0.2.0 without a cluster id. */
  private static SessionMessage greetAsVersion2() throws IOException {
    try (var connection = RawConnection.open(RESTORED.getCluster().getServer(1).getAddress())) {
      return connection
          .send(new Hello(2, "", Role.CLIENT, 1, 0, 0, ""))
          .receive(SessionMessage.class);
    }
  }

  private static void runCommand(ClusterExtension cluster, String... arguments) {
    cluster
        .runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--timeout=60")).toArray(String[]::new))
        .assertSuccess();
  }

  private static HttpResponse<String> readLog(ClusterExtension cluster, String offset) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return new HttpApi(client, cluster.getCluster().getServer(1).getHttpUrl())
          .send("GET", "/v1/stream/doc?offset=" + offset, "");
    }
  }
}
