package io.gemlog.check.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpTransportTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void timesOutWhenHttp1BodyStalls() throws IOException {
    assertTimeoutAfterHead(
        HttpClient.Version.HTTP_1_1,
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n".getBytes(UTF_8));
  }

  @Test
  void timesOutWhenHttp2BodyStalls() throws IOException {
    String settingsFrame = "000000040000000000";
    String status200OnStream3 = "00000101040000000388";
    assertTimeoutAfterHead(
        HttpClient.Version.HTTP_2, HexFormat.of().parseHex(settingsFrame + status200OnStream3));
  }

  private static void assertTimeoutAfterHead(HttpClient.Version version, byte[] responseHead)
      throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST));
        HttpTransport transport = new HttpTransport(List.of())) {
      AtomicBoolean requestReceived = new AtomicBoolean();
      Thread.startVirtualThread(
          () -> {
            while (!server.isClosed()) {
              new FutureTask<>(() -> sendHeadOnly(server, responseHead, requestReceived)).run();
            }
          });
      URI uri = URI.create("http://" + HOST + ":" + server.getLocalPort() + "/");
      HttpRequest request = HttpRequest.newBuilder(uri).version(version).build();

      // Loading the classes for the first connection can exceed its timeout. The checker
      // records a ConnectException as a rejection, so it must never follow a sent request.
      Throwable failure;
      do {
        failure = catchThrowable(() -> transport.sendGet(request, BodySubscribers.ofString(UTF_8)));
      } while (failure instanceof ConnectException && !requestReceived.get());

      assertThat(failure)
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(ConnectException.class)
          .hasCauseInstanceOf(TimeoutException.class);
    }
  }

  /** Keeps the connection open until the client closes it. */
  private static long sendHeadOnly(
      ServerSocket server, byte[] responseHead, AtomicBoolean requestReceived) throws IOException {
    try (Socket connection = server.accept()) {
      // Waits for the request's host, which is too short for HPACK to compress.
      StringBuilder received = new StringBuilder();
      while (received.indexOf(HOST) < 0) {
        received.append((char) connection.getInputStream().readNBytes(1)[0]);
      }
      requestReceived.set(true);
      connection.getOutputStream().write(responseHead);
      return connection.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }
}
