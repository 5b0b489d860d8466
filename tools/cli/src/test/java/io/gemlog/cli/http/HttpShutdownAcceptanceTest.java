package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a balancer and an orchestrator see while servers stop and start. */
@Timeout(240)
final class HttpShutdownAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final String path = "/v1/stream/" + UUID.randomUUID();
  private final LocalCluster cluster = CLUSTER.getCluster();
  private final List<LocalNode> servers = cluster.getNodes(NodeId.Role.SERVER);
  private final HttpClient httpClient = HttpClient.newHttpClient();

  @AfterEach
  void closeClient() {
    httpClient.shutdownNow();
  }

  /** A proxy repeats such requests on another server, and the client then continues. */
  @Test
  void resumedServerDiscardsAbandonedPutAndDelete() throws Exception {
    LocalNode paused = servers.getFirst();
    HttpApi api = createApi(servers.getLast());
    createApi(paused).send("PUT", path, "saved", "Content-Type", "text/plain");
    URI url = URI.create(paused.getHttpUrl());

    paused.pause();
    try {
      for (String request : List.of("DELETE " + path, "PUT " + path + "/deleted")) {
        try (var socket = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort())) {
          socket.getOutputStream().write((request + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
        }
      }
    } finally {
      paused.resume();
    }
    Thread.sleep(Duration.ofSeconds(2));

    assertThat(createApi(paused).send("GET", path, "").body()).isEqualTo("saved");
    assertThat(api.send("GET", path + "/deleted", "").statusCode()).isEqualTo(404);
  }

  @Test
  void resumedServerDiscardsAbandonedAppendOfAProducer() throws Exception {
    LocalNode paused = servers.getFirst();
    createApi(paused).send("PUT", path, "saved", "Content-Type", "text/plain");
    URI url = URI.create(paused.getHttpUrl());
    String request =
        """
        POST %s HTTP/1.0\r
        Content-Type: text/plain\r
        Content-Length: 5\r
        Producer-Id: writer\r
        Producer-Epoch: 0\r
        Producer-Seq: 0\r
        \r
        stale"""
            .formatted(path);

    paused.pause();
    try (var socket = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
    } finally {
      paused.resume();
    }
    Thread.sleep(Duration.ofSeconds(2));

    assertThat(createApi(paused).send("GET", path, "").body()).isEqualTo("saved");
  }

  @Test
  void readinessFailsFirstAndOpenRequestsFinish() throws Exception {
    LocalNode server = servers.getFirst();
    HttpApi api = createApi(server);
    api.send("PUT", path, "", "Content-Type", "text/plain");
    ProcessHandle process = server.findProcess().orElseThrow();
    try (RawHttp2Connection connection = new RawHttp2Connection(api.baseUrl())) {
      int upload = connection.sendHeaders("POST", path, false, "content-type", "text/plain");

      process.destroy();

      while (!api.send("GET", "/ready", "").body().contains("stopping")) {
        Thread.sleep(POLL_INTERVAL);
      }
      var append = api.send("POST", path, "a", "Content-Type", "text/plain");
      assertThat(append.statusCode()).isEqualTo(204);
      assertThat(getHeader(append, "Connection")).isEqualTo("close");
      int events = connection.sendHeaders("GET", path + "?offset=now&live=sse", true);
      assertThat(connection.readResponse(events).complete).isTrue();
      connection.readGoAway();
      assertThatThrownBy(() -> api.send("GET", path, ""))
          .hasCauseInstanceOf(ConnectException.class);
      int requestInTransit = connection.sendHeaders("GET", path, true);
      assertThat(connection.readResponse(requestInTransit).status).isEqualTo(200);
      connection.sendData(upload, "b".getBytes(UTF_8), true);
      assertThat(connection.readResponse(upload).status).isEqualTo(204);
    }
    process.onExit().join();
    assertThat(createApi(servers.getLast()).send("GET", path, "").body()).isEqualTo("ab");
  }

  @Test
  void readyServerHasRejoinedEveryShard() throws Exception {
    try (GemlogClient client = CLUSTER.createClientBuilder().build();
        AdminClient admin = cluster.connectAdmin(ClusterExtension.TIMEOUT)) {
      for (LocalNode server : servers) {
        server.stop();
        for (int index = 0; index < 200; index++) {
          client.append("missed/" + index, new byte[50_000]).join();
        }

        startUntilReady(server);

        assertThat(admin.getStatus().join().isAtFullStrength()).isTrue();
      }
    }
  }

  @Test
  void serversBecomeReadyInTurnAfterAColdStart() throws Exception {
    createApi(servers.getFirst()).send("PUT", path, "kept");
    LocalNode.killAll(servers);

    for (LocalNode server : servers) {
      startUntilReady(server);
    }

    assertThat(createApi(servers.getFirst()).send("GET", path, "").body()).isEqualTo("kept");
  }

  @Test
  void producerAppendOutlastsAnOutageThatFailsOtherRequests() throws IOException {
    HttpApi api = createApi(servers.getFirst());
    api.send("PUT", path, "", "Content-Type", "text/plain");
    List<LocalNode> others = new ArrayList<>(cluster.getNodes(NodeId.Role.CONTROLLER));
    others.addAll(servers.subList(1, servers.size()));
    for (LocalNode node : others) {
      node.pause();
    }

    var append =
        api.sendAsync(
            "POST",
            path,
            "a",
            "Content-Type",
            "text/plain",
            "Producer-Id",
            "p",
            "Producer-Epoch",
            "0",
            "Producer-Seq",
            "0");
    assertThat(api.send("GET", path, "").statusCode()).isEqualTo(503);
    for (LocalNode node : others) {
      node.resume();
    }

    assertThat(append.join().statusCode()).isEqualTo(200);
  }

  private void startUntilReady(LocalNode server) throws IOException, InterruptedException {
    cluster.startNode(server.getId());
    while (createApi(server).send("GET", "/ready", "").statusCode() != 200) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private HttpApi createApi(LocalNode server) {
    return new HttpApi(httpClient, server.getHttpUrl());
  }
}
