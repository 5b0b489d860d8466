package io.gemlog.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cli.http.RawHttp2Connection.Response;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Limits;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit ends only the HTTP/2 stream that exceeds it, on a server with little memory. */
@Timeout(120)
final class Http2LimitsAcceptanceTest {
  private static final int MAX_STREAMS = 200;
  private static final String LARGE_ENTRY = "x".repeat(1 << 20);

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          3,
          1,
          new LaunchOptions()
              .addJvmOptions(
                  NodeId.Role.SERVER, List.of("-Xmx256m", "-XX:MaxDirectMemorySize=256m"))
              .putSetting(NodeId.Role.SERVER, "http-max-streams", Integer.toString(MAX_STREAMS))
              .putSetting(
                  NodeId.Role.SERVER, "http-max-live-readers", Integer.toString(2 * MAX_STREAMS))
              .putSetting(NodeId.Role.SERVER, "http-transfer-timeout", "4s"));

  private final String path = "/v1/stream/" + UUID.randomUUID();
  private final String eventsPath = path + "?offset=-1&live=sse";
  private final HttpApi api =
      new HttpApi(HttpClient.newHttpClient(), CLUSTER.getCluster().getServer(1).getHttpUrl());
  private RawHttp2Connection connection;

  @BeforeEach
  void createLog() throws Exception {
    assertThat(api.send("PUT", path, "first", "Content-Type", "text/plain").statusCode())
        .isEqualTo(201);
    connection = new RawHttp2Connection(api.baseUrl());
  }

  /** The connection must have survived, and every limit must become available again. */
  @AfterEach
  void verifyServer() throws Exception {
    assertThat(connection.readResponse(connection.sendHeaders("HEAD", path, true)).status)
        .isEqualTo(200);
    connection.close();
    appendLargeEntry();
    api.client().shutdownNow();
  }

  @Test
  void oversizedRequestsAreRefused() throws Exception {
    assertRefusal(connection.sendHeaders("GET", path + "?" + "x".repeat(5000), true), 414, "4096");
    assertRefusal(
        connection.sendHeaders("GET", path, true, "padding", "x".repeat(9000)), 431, "8192");
    int upload = connection.sendHeaders("POST", path, false, "content-length", "11000000");
    connection.sendData(upload, new byte[100], false);
    assertRefusal(upload, 413, "10485760");
  }

  @Test
  void slowSenderIsRefusedAndThenReset() throws Exception {
    int upload = connection.sendHeaders("POST", path, false, "content-type", "text/plain");
    connection.sendData(upload, "partial".getBytes(UTF_8), false);

    assertRefusal(upload, 408, "http-transfer-timeout");
    connection.readUntil(upload, response -> response.reset);
    assertThat(api.send("GET", path, "").body()).isEqualTo("first");
  }

  @Test
  void excessStreamsAreRefusedUntilOneEnds() throws Exception {
    List<Integer> readers = new ArrayList<>();
    while (readers.size() < MAX_STREAMS) {
      readers.add(connection.sendHeaders("GET", eventsPath, true));
    }
    assertRefusal(connection.sendHeaders("GET", path, true), 503, "http-max-streams=200");

    connection.resetStream(readers.removeLast());
    int append = connection.sendHeaders("POST", path, false, "content-type", "text/plain");
    connection.sendData(append, "second".getBytes(UTF_8), true);

    assertThat(connection.readResponse(append).status).isEqualTo(204);
    for (int reader : readers) {
      assertThat(
              connection.readUntil(reader, response -> response.body.indexOf("second") >= 0).body)
          .containsOnlyOnce("first");
    }
  }

  /** A server with two cores starts its second event loop at 1,024 connections. */
  @Test
  void limitAndDeliveriesSpanTheEventLoops() throws Exception {
    List<RawHttp2Connection> others = new ArrayList<>();
    try {
      while (others.size() < 1_100) {
        others.add(new RawHttp2Connection(api.baseUrl()));
      }
      RawHttp2Connection last = others.getLast();
      int reader = last.sendHeaders("GET", eventsPath, true);
      last.readUntil(reader, response -> response.status == 200);
      int firstReader = connection.sendHeaders("GET", eventsPath, true);
      for (int count = 2; count < MAX_STREAMS; count++) {
        connection.sendHeaders("GET", eventsPath, true);
      }
      assertRefusal(connection.sendHeaders("GET", path, true), 503, "streams=201");

      api.send("POST", path, "second", "Content-Type", "text/plain");

      last.readUntil(reader, response -> response.body.indexOf("second") >= 0);
      connection.resetStream(firstReader);
    } finally {
      for (RawHttp2Connection other : others) {
        other.close();
      }
    }
  }

  @Test
  void readerResumesWhenItsWindowOpensAndIsResetOtherwise() throws Exception {
    int stalled = connection.sendHeaders("GET", eventsPath, true);
    int delayed = connection.sendHeaders("GET", eventsPath, true);
    appendLargeEntry();
    connection.readUntil(
        delayed, response -> response.body.length() == Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    api.send("POST", path, "last", "Content-Type", "text/plain", "Stream-Closed", "true");

    connection.extendWindow(delayed, 2 * Limits.MAX_ENTRY_BYTES);

    assertThat(connection.readResponse(delayed).body.toString().replace(LARGE_ENTRY, "LARGE"))
        .containsSubsequence("first", "LARGE", "last", "streamClosed");
    assertThat(connection.readResponse(stalled).reset).isTrue();
    api.send("DELETE", path, "");
    api.send("PUT", path, "", "Content-Type", "text/plain");
  }

  @Test
  void readersWithOpenWindowsAllGetALargeEntry() throws Exception {
    List<Integer> readers = new ArrayList<>();
    while (readers.size() < 60) {
      readers.add(connection.sendHeaders("GET", eventsPath, true));
      connection.extendWindow(readers.getLast(), 6 << 20);
      connection.readUntil(readers.getLast(), response -> response.status == 200);
    }

    var append = api.sendAsync("POST", path, LARGE_ENTRY, "Content-Type", "text/plain");

    for (int reader : readers) {
      Response response =
          connection.readUntil(
              reader, part -> part.reset || part.body.length() > LARGE_ENTRY.length());
      assertThat(response.reset).isFalse();
    }
    assertThat(append.join().statusCode()).isEqualTo(204);
  }

  @Test
  void readersWithoutWindowDoNotExhaustMemory() throws Exception {
    appendLargeEntry();
    for (int round = 0; round < 3; round++) {
      List<Integer> readers = new ArrayList<>();
      while (readers.size() < MAX_STREAMS / 2) {
        readers.add(connection.sendHeaders("GET", round == 0 ? path : eventsPath, true));
      }
      for (int reader : readers) {
        Response response = connection.readResponse(reader);
        assertThat(response.reset || response.status == 503).isTrue();
      }
    }
  }

  @Test
  void incompleteBodiesDoNotExhaustMemory() throws Exception {
    byte[] frame = new byte[Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE];
    for (int count = 0; count < 40; count++) {
      int upload = connection.sendHeaders("POST", path, false, "content-type", "text/plain");
      for (int bytes = frame.length; bytes < Limits.MAX_BATCH_BYTES; bytes += frame.length) {
        connection.sendData(upload, frame, false);
      }
    }
    // The ids of a client's streams are the odd numbers.
    for (int upload = 1; upload < 80; upload += 2) {
      assertThat(connection.readResponse(upload).status).isIn(408, 503);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"content-length", "ignored-length"})
  void bodiesBeyondTheBufferWaitForTheirWindow(String lengthHeader) throws Exception {
    String length = Integer.toString(Limits.MAX_BATCH_BYTES);
    byte[] frame = new byte[Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE];
    Map<Integer, Integer> sentBytes = new TreeMap<>();
    while (sentBytes.size() < 5) {
      sentBytes.put(
          connection.sendHeaders(
              "POST", path, false, "content-type", "text/plain", lengthHeader, length),
          0);
    }

    while (Collections.min(sentBytes.values()) < Limits.MAX_BATCH_BYTES) {
      boolean progressed = false;
      for (Map.Entry<Integer, Integer> upload : sentBytes.entrySet()) {
        int bytes = upload.getValue() + frame.length;
        Response response = connection.getResponse(upload.getKey());
        assertThat(response.status).isIn(0, 204);
        if (bytes <= Math.min(response.grantedBytes, Limits.MAX_BATCH_BYTES)) {
          connection.sendData(upload.getKey(), frame, bytes == Limits.MAX_BATCH_BYTES);
          upload.setValue(bytes);
          progressed = true;
        }
      }
      if (!progressed) {
        connection.readFrame();
      }
    }

    for (int upload : sentBytes.keySet()) {
      assertThat(connection.readResponse(upload).status).isEqualTo(204);
    }
  }

  private void appendLargeEntry() throws InterruptedException {
    int status;
    while ((status = api.send("POST", path, LARGE_ENTRY, "Content-Type", "text/plain").statusCode())
        == 503) {
      Thread.sleep(50);
    }
    assertThat(status).isEqualTo(204);
  }

  private void assertRefusal(int streamId, int status, String messagePart) throws Exception {
    Response response = connection.readResponse(streamId);
    assertThat(response.status).isEqualTo(status);
    assertThat(response.body).contains("rejected", messagePart);
  }
}
