package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A server with little memory refuses what exceeds its limits, and keeps serving. */
@Timeout(120)
final class HttpLimitsAcceptanceTest {
  private static final int MAX_CONNECTIONS = 300;
  private static final int MAX_LIVE_READERS = 200;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          3,
          1,
          new LaunchOptions()
              .addJvmOptions(
                  NodeId.Role.SERVER, List.of("-Xmx256m", "-XX:MaxDirectMemorySize=256m"))
              .putSetting(
                  NodeId.Role.SERVER, "http-max-connections", Integer.toString(MAX_CONNECTIONS))
              .putSetting(
                  NodeId.Role.SERVER, "http-max-live-readers", Integer.toString(MAX_LIVE_READERS))
              .putSetting(NodeId.Role.SERVER, "http-transfer-timeout", "4s"));

  private final String log = UUID.randomUUID().toString();
  private final String path = "/v1/stream/" + log;
  private final List<Socket> sockets = new ArrayList<>();
  private final HttpApi api =
      new HttpApi(HttpClient.newHttpClient(), CLUSTER.getCluster().getServer(1).getHttpUrl());
  private ProcessHandle server;

  @BeforeEach
  void createLog() {
    server = CLUSTER.getCluster().getServer(1).findProcess().orElseThrow();
    assertThat(api.send("PUT", path, "first", "Content-Type", "text/plain").statusCode())
        .isEqualTo(201);
  }

  /** Every limit must become available again. */
  @AfterEach
  void verifyServer() throws IOException, InterruptedException {
    for (Socket socket : sockets) {
      socket.close();
    }
    String entry = "x".repeat(1 << 20);
    while (api.send("GET", path + "?last=1&live=long-poll", "").statusCode() == 429
        || sendAppend(entry).statusCode() != 204) {
      assertThat(server.isAlive()).isTrue();
      Thread.sleep(50);
    }
    api.client().shutdownNow();
  }

  @Test
  void oversizedRequestsAreRefused() throws IOException {
    assertError(sendAppend("x".repeat(Limits.MAX_ENTRY_BYTES + 1)), 413, "10485761", "10485760");
    assertError(api.send("GET", path + "?a=" + "x".repeat(5000), ""), 414, "4096");
    assertError(api.send("GET", path, "", "Padding", "x".repeat(9000)), 431, "8192");
    assertThat(readToEnd(sendText("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(101) + "\r\n")))
        .contains(" 431 ", "100 fields");
    assertThat(readToEnd(sendText(formatPostHeaders(1L << 40)))).contains(" 413 ", "10485760");
    assertThat(readToEnd(sendText("\u0016\u0003 garbage\r\n\r\n"))).contains(" 400 ");
  }

  @Test
  void slowSendersAreRefused() throws IOException {
    Socket slowHeaders = sendText("GET " + path + " HTTP/1.1\r\nHo");
    Socket slowBody = sendText(formatPostHeaders(10) + "12345");

    assertThat(readToEnd(slowHeaders)).contains(" 408 ", "http-transfer-timeout");
    assertThat(readToEnd(slowBody)).contains(" 408 ", "http-transfer-timeout");
    assertThat(api.send("GET", path, "").body()).isEqualTo("first");
  }

  /** The rate is too low to free a third of a full send buffer within the timeout. */
  @Test
  void steadyDownloadIsNotHiddenByTheSendBuffer() throws IOException, InterruptedException {
    String entry = "x".repeat(7 << 20);
    assertThat(sendAppend(entry).statusCode()).isEqualTo(204);
    Socket socket = sendText("GET " + path + " HTTP/1.1\r\nConnection: close\r\n");
    socket.setReceiveBufferSize(64 << 10);
    socket.getOutputStream().write("\r\n".getBytes(UTF_8));

    int receivedBytes = 0;
    for (int index = 0; index < 60; index++) {
      receivedBytes += socket.getInputStream().readNBytes(20 << 10).length;
      Thread.sleep(100);
    }

    assertThat(receivedBytes + readToEnd(socket).length()).isGreaterThan(entry.length());
  }

  @Test
  void steadyHttp2DownloadIsNotHiddenByTheSendBuffer() throws Exception {
    assertThat(sendAppend("x".repeat(7 << 20)).statusCode()).isEqualTo(204);
    try (var connection = new RawHttp2Connection(api.baseUrl())) {
      int streamId = connection.sendHeaders("GET", path, true);
      connection.extendWindow(streamId, 1 << 30);

      for (int index = 0; index < 60; index++) {
        connection.readFrame();
        Thread.sleep(100);
      }

      assertThat(connection.readResponse(streamId).complete).isTrue();
    }
  }

  @Test
  void pingsDoNotHideAnExhaustedConnectionWindow() throws Exception {
    assertThat(sendAppend("x".repeat(1 << 20)).statusCode()).isEqualTo(204);
    try (var connection = new RawHttp2Connection(api.baseUrl(), 1)) {
      int streamId = connection.sendHeaders("GET", path, true);
      connection.extendWindow(streamId, 1 << 30);

      for (int count = 0; count < 300 && !connection.getResponse(streamId).reset; count++) {
        connection.sendPing();
        connection.readFrame();
        Thread.sleep(100);
      }

      assertThat(connection.getResponse(streamId).reset).isTrue();
    }
  }

  @Test
  void streamsMayShareASteadyConnectionWindow() throws Exception {
    assertThat(sendAppend("x".repeat(20_000)).statusCode()).isEqualTo(204);
    try (var connection = new RawHttp2Connection(api.baseUrl(), 1)) {
      List<Integer> streamIds = new ArrayList<>();
      for (int count = 0; count < 90; count++) {
        streamIds.add(connection.sendHeaders("GET", path, true));
      }

      for (int count = 0; count < 60; count++) {
        connection.extendWindow(0, 5_000);
        int grantedBytes = 65_536 + 5_000 * count;
        connection.readUntil(
            0,
            _ ->
                streamIds.stream()
                        .map(connection::getResponse)
                        .mapToInt(response -> response.reset ? 20_000 : response.body.length())
                        .sum()
                    >= grantedBytes);
        Thread.sleep(100);
      }
      connection.extendWindow(0, 1 << 30);

      for (int streamId : streamIds) {
        assertThat(connection.readResponse(streamId).complete).isTrue();
      }
    }
  }

  @Test
  void steadyUploadMayOutlastTheTransferTimeout() throws IOException, InterruptedException {
    byte[] part = new byte[64 << 10];
    Socket socket = sendText(formatPostHeaders(12L * part.length));
    for (int index = 0; index < 12; index++) {
      Thread.sleep(500);
      socket.getOutputStream().write(part);
    }

    assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 204");
  }

  @Test
  void steadyDownloadMayOutlastTheTransferTimeout() throws IOException, InterruptedException {
    sendAppend("x".repeat(Limits.MAX_ENTRY_BYTES));
    Socket socket = sendText("GET " + path + " HTTP/1.1\r\n\r\n");
    int partBytes = 128 << 10;
    socket.setReceiveBufferSize(partBytes);

    for (int bytes = 0; bytes < Limits.MAX_ENTRY_BYTES; bytes += partBytes) {
      Thread.sleep(100);
      assertThat(socket.getInputStream().readNBytes(partBytes).length).isEqualTo(partBytes);
    }
  }

  @Test
  void onlyACompleteHttp10EventStreamEndsWithoutAReset() throws IOException, InterruptedException {
    sendAppend("x".repeat(Limits.MAX_ENTRY_BYTES));
    Socket stalled = sendText("GET " + path + "?offset=-1&live=sse HTTP/1.0\r\n\r\n");
    api.send("PUT", path + "/closed", "", "Stream-Closed", "true");
    Socket complete = sendText("GET " + path + "/closed?offset=now&live=sse HTTP/1.0\r\n\r\n");
    assertThat(readStatus(stalled)).isEqualTo("HTTP/1.1 200");
    Thread.sleep(8000); // Twice the transfer timeout.

    assertThat(readToEnd(complete)).contains("streamClosed");
    assertThatThrownBy(() -> readToEnd(stalled)).isInstanceOf(SocketException.class);
  }

  @Test
  void largestEntryOfLineBreaksArrivesAsAnEvent() {
    api.send(
        "PUT",
        path + "/closed",
        "\n".repeat(Limits.MAX_ENTRY_BYTES),
        "Content-Type",
        "text/plain",
        "Stream-Closed",
        "true");

    try (Stream<String> lines = api.openStream(path + "/closed?offset=-1&live=sse").body()) {
      assertThat(lines.filter("data:"::equals).count()).isEqualTo(Limits.MAX_ENTRY_BYTES + 1);
    }
  }

  @Test
  void foreignHostNameIsRefused() throws IOException {
    String ending = " " + path + " HTTP/1.1\r\nHost: other.example\r\nConnection: close\r\n";

    assertThat(readToEnd(sendText("GET" + ending + "\r\n"))).contains(" 403 ", "http-hosts");
    assertThat(readToEnd(sendText("DELETE" + ending + "Origin: http://other.example\r\n\r\n")))
        .contains(" 403 ", "http-hosts");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    String requests =
        IntStream.range(0, 100)
            .mapToObj(index -> formatPostHeaders(1) + index % 10)
            .collect(Collectors.joining());

    String responses =
        readToEnd(sendText(requests + "GET " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n"));

    assertThat(responses).endsWith("first" + "0123456789".repeat(10));
  }

  @Test
  void excessReadersAndConnectionsAreRefused() throws IOException {
    List<String> statusLines = new ArrayList<>();
    for (int index = 0; index < MAX_CONNECTIONS + 10; index++) {
      statusLines.add(
          readStatus(sendText("GET " + path + "?offset=now&live=sse HTTP/1.1\r\n\r\n")));
    }

    assertThat(statusLines.subList(0, MAX_LIVE_READERS)).containsOnly("HTTP/1.1 200");
    assertThat(statusLines.get(MAX_LIVE_READERS)).isEqualTo("HTTP/1.1 429");
    assertThat(statusLines.getLast()).isEqualTo("HTTP/1.1 503");
    assertThat(readToEnd(sockets.getLast())).contains("http-max-connections=" + MAX_CONNECTIONS);
  }

  @Test
  void incompleteBodiesDoNotExhaustMemory() throws IOException {
    byte[] almostAll = new byte[Limits.MAX_BATCH_BYTES - 1];
    List<String> statusLines = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      OutputStream output = sendText(formatPostHeaders(Limits.MAX_BATCH_BYTES)).getOutputStream();
      // The write blocks while the body waits for memory.
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                output.write(almostAll);
                return true;
              }));
    }
    do {
      assertThat(sendAppend("small").statusCode()).isEqualTo(204);
    } while (sockets.getLast().getInputStream().available() == 0);
    for (Socket socket : sockets) {
      statusLines.add(readStatus(socket));
    }

    assertThat(statusLines).containsOnly("HTTP/1.1 408", "HTTP/1.1 503");
  }

  @Test
  void readersThatNeverReadDoNotExhaustMemory() throws IOException {
    String entry = "x".repeat(1 << 20);
    for (int index = 0; index < 150; index++) {
      sendText("GET " + path + "?offset=-1&live=sse HTTP/1.1\r\n\r\n");
    }
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      for (int index = 0; index < 20; index++) {
        client.append(log, entry.getBytes(UTF_8)).join();
      }
    }
    for (int index = 0; index < 100; index++) {
      sendText(("GET " + path + " HTTP/1.1\r\n\r\n").repeat(20));
    }

    for (Socket socket : sockets) {
      assertThat(readStatus(socket)).isIn("HTTP/1.1 200", "HTTP/1.1 503");
    }
    assertThat(sendAppend("small").statusCode()).isEqualTo(204);
  }

  private HttpResponse<String> sendAppend(String entry) {
    return api.send("POST", path, entry, "Content-Type", "text/plain");
  }

  private String formatPostHeaders(long contentLength) {
    return "POST %s HTTP/1.1\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n"
        .formatted(path, contentLength);
  }

  private Socket sendText(String text) throws IOException {
    URI url = URI.create(api.baseUrl());
    Socket socket = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort());
    sockets.add(socket);
    socket.setSoTimeout((int) ClusterExtension.TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }

  private static String readToEnd(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
