package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.NodeId;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.Operation;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The metrics and the diagnosis of the real processes of a secure cluster. */
@Timeout(120)
final class MonitoringAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(1, 1, new LaunchOptions().enableSecurity());

  private final LocalCluster cluster = CLUSTER.getCluster();
  private final HttpApi server = HttpApi.connectSecurely(cluster, HttpClient.Version.HTTP_1_1);
  private final HttpApi controller =
      new HttpApi(
          server.client(), "https://" + cluster.getNode(NodeId.parse("controller-1")).getAddress());

  @AfterEach
  void closeClient() {
    server.client().shutdownNow();
  }

  @Test
  void controllerServesHealthToAnyoneAndMetricsToAnAdministrator() {
    assertThat(controller.send("GET", "/health", "").body()).isEqualTo("ok\n");
    assertThat(controller.send("GET", "/status", "").statusCode()).isEqualTo(404);
    assertThat(controller.send("GET", "/metrics", "").statusCode()).isEqualTo(401);
    assertThat(send(controller, "GET", "/metrics", "", Operation.READ).statusCode()).isEqualTo(403);

    for (int scrape = 0; scrape < 3; scrape++) {
      assertThat(send(controller, "GET", "/metrics", "", Operation.ADMIN).body().lines())
          .contains(
              "gemlog_controller_leader 1.0",
              "gemlog_controller_has_leader 1.0",
              "gemlog_controller_unavailable_shards 0.0")
          .anyMatch(line -> line.startsWith("jvm_memory_used_bytes{area=\"heap\"}"));
    }
  }

  @Test
  void serverCountsReadsAndHttpResponses() {
    send(server, "PUT", "/v1/stream/counted", "entry", Operation.APPEND);
    send(server, "GET", "/v1/stream/counted", "", Operation.READ);
    send(server, "GET", "/v1/stream/absent", "", Operation.READ);

    assertThat(send(server, "GET", "/metrics", "", Operation.ADMIN).body())
        .contains(
            "gemlog_http_responses_total{status=\"201\"} 1.0",
            "gemlog_http_responses_total{status=\"404\"} 1.0",
            "gemlog_http_write_latency_seconds_count 1\n",
            "jvm_gc_collection_seconds_sum")
        .containsPattern("gemlog_read_latency_seconds_count [1-9]")
        .containsPattern("gemlog_read_bytes_total [1-9]");
  }

  @Test
  void diagnosisNeedsAnAdministrator() {
    CLUSTER.runCommand("append", "diagnosed", "entry").assertSuccess();

    assertThat(CLUSTER.runCommand("admin", "diagnose", "diagnosed").assertSuccess())
        .containsPattern("server-1 +1 +0 +0");
    assertThat(send(server, "GET", "/diagnose?log=diagnosed", "", Operation.ADMIN).body())
        .contains("\"lastEntryNumber\":1");
    assertThat(send(server, "GET", "/diagnose?log=diagnosed", "", Operation.READ).statusCode())
        .isEqualTo(403);
  }

  private HttpResponse<String> send(
      HttpApi api, String method, String target, String body, Operation operation) {
    Instant expiry = Instant.now().plus(Duration.ofHours(1));
    String token =
        cluster
            .getCredentials()
            .issueToken(new AccessToken("user", List.of(operation), List.of(""), expiry));
    return api.send(method, target, body, "Authorization", "Bearer " + token);
  }
}
