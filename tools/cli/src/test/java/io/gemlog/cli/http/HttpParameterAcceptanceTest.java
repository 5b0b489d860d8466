package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.cli.HttpApi.getHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each parameter and header of a request takes effect, or the request is refused. */
@Timeout(120)
final class HttpParameterAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);
  private static final String[] BINARY = {"Content-Type", "application/octet-stream"};

  private final String log = "documents/" + UUID.randomUUID();
  private final String path = "/v1/stream/" + log;
  private final HttpApi api =
      new HttpApi(HttpClient.newHttpClient(), CLUSTER.getCluster().getServer(1).getHttpUrl());

  @BeforeEach
  void createLog() {
    assertThat(api.send("PUT", path, "a", BINARY).statusCode()).isEqualTo(201);
  }

  @AfterEach
  void closeClient() {
    api.client().shutdownNow();
  }

  @Test
  void timeBeforeTheRetainedEntriesIsReportedAsTrimmed() {
    api.send("POST", path, "b", BINARY);
    api.send("POST", "/v1/trim/" + log + "?before=2", "");

    assertError(api.send("GET", path + "?until=1&last=0", ""), 410, "trimmed");
    assertError(api.send("GET", path + "?since=1&limit=0", ""), 410, "trimmed");
    assertThat(api.send("GET", path + "?since=1", "").body()).isEqualTo("b");
    assertThat(api.send("GET", path + "?since=1&live=long-poll", "").body()).isEqualTo("b");
  }

  @Test
  void retentionAndFenceAddressTheAwarenessLog() {
    String query = "?awareness=default";
    assertThat(api.send("POST", path + query, "x", BINARY).statusCode()).isEqualTo(204);

    api.send("PUT", "/v1/retention/" + log + query, "", "Gemlog-Retain-Entries", "1");
    api.send("POST", "/v1/fence/" + log + query, "");

    assertThat(api.send("HEAD", path, "").headers().firstValue("Gemlog-Retain-Entries")).isEmpty();
    assertThat(api.send("POST", path, "b", BINARY).statusCode()).isEqualTo(204);
    assertThat(getHeader(api.send("HEAD", path + query, ""), "Gemlog-Retain-Entries"))
        .isEqualTo("1");
    assertError(api.send("POST", path + query, "y", BINARY), 412, "fenced");
  }

  @Test
  void putMarksAnExistingLogAsSnapshotted() {
    assertThat(putSnapshotted().statusCode()).isEqualTo(200);

    try (var client = CLUSTER.createClientBuilder().build()) {
      assertThat(client.getState(log).join().properties().getValue("snapshotted"))
          .isEqualTo("true");
    }
    assertThat(api.send("GET", path, "").body()).isEqualTo("a");
  }

  @Test
  void putThatCannotMarkAFencedLogIsRefused() {
    api.send("POST", "/v1/fence/" + log, "");

    assertError(putSnapshotted(), 412, "fenced");
    assertThat(api.send("PUT", path, "", BINARY).statusCode()).isEqualTo(200);
  }

  private HttpResponse<String> putSnapshotted() {
    return api.send("PUT", path, "", BINARY[0], BINARY[1], "Gemlog-Snapshotted", "true");
  }
}
