package io.gemlog.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.NodeId;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Forks whose bodies exceed {@code http-buffer-size}. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ConcurrentForksAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(3, 1, createOptions());

  private final HttpApi api =
      new HttpApi(
          HttpClient.newHttpClient(),
          CLUSTER.getCluster().getServer(1).getHttpUrl(),
          HttpClient.Version.HTTP_1_1);

  private static LaunchOptions createOptions() {
    LaunchOptions options = new LaunchOptions();
    options.putSetting(NodeId.Role.SERVER, "http-buffer-size", "8MiB");
    options.putSetting(NodeId.Role.SERVER, "http-operation-timeout", "60s");
    return options;
  }

  @AfterEach
  void closeClient() {
    api.client().shutdownNow();
  }

  @Test
  void forksWithBodiesComplete() {
    String source = "/v1/stream/template";
    String inherited = "a".repeat(1 << 20);
    String body = "b".repeat(500 << 10);
    api.send("PUT", source, "", "Content-Type", "text/plain");
    for (int count = 0; count < 3; count++) {
      api.send("POST", source, inherited, "Content-Type", "text/plain");
    }

    var forks =
        IntStream.range(0, 16)
            .mapToObj(
                index ->
                    api.sendAsync(
                        "PUT", "/v1/stream/copy/" + index, body, "Stream-Forked-From", source))
            .toList();

    assertThat(forks.stream().map(CompletableFuture::join).toList())
        .allSatisfy(
            (HttpResponse<String> response) -> {
              assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
              assertThat(HttpApi.getHeader(response, "Gemlog-Last-Entry")).isEqualTo("4");
            });
  }
}
