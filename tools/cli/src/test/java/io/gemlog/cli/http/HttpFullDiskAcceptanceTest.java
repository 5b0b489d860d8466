package io.gemlog.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import java.net.http.HttpClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One server, which restarts with a {@code disk-reserve} that exceeds its disk. */
@Timeout(180)
final class HttpFullDiskAcceptanceTest {
  private static final LaunchOptions OPTIONS = new LaunchOptions();

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(1, 1, OPTIONS);

  @Test
  void putConfirmsAnExistingLogAndCreatesNone() throws Exception {
    LocalNode server = CLUSTER.getCluster().getServer(1);
    try (var client = CLUSTER.createClientBuilder().build()) {
      client.append("plain", new byte[1]).join();
      client.append("yjs/document", new byte[1]).join();
    }
    server.stop();
    OPTIONS.putSetting(NodeId.Role.SERVER, "disk-reserve", "1000000GiB");
    CLUSTER.getCluster().start();

    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(http, server.getHttpUrl());
      assertThat(sendPut(api, "absent")).isEqualTo(507);
      assertThat(sendPut(api, "plain")).isEqualTo(200);
      // Its prefix implies a mark, which the server cannot store.
      assertThat(sendPut(api, "yjs/document")).isEqualTo(200);
    }
  }

  /** Repeats the request while the server is starting. */
  private static int sendPut(HttpApi api, String log) throws InterruptedException {
    int status;
    while ((status = api.send("PUT", "/v1/stream/" + log, "").statusCode()) == 503
        || status == 504) {
      Thread.sleep(100);
    }
    return status;
  }
}
