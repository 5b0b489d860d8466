package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "a plain entry number does not identify its cluster",
      withExceptions = AssertionError.class)
  void storedEntryNumberSkipsNoEntry() {
    String entryNumber = HttpApi.getHeader(readLog(ORIGINAL, "-1"), "Gemlog-Last-Entry");

    assertThat(readLog(RESTORED, entryNumber).body()).isNotEqualTo("third");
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
