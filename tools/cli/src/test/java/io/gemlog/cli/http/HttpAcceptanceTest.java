package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.cli.HttpApi.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * What the protocol's conformance suite leaves out: the extensions, other clients and failovers.
 */
@Timeout(120)
final class HttpAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);
  private static final String[] TEXT = {"Content-Type", "text/plain"};
  private static final String[] JSON = {"Content-Type", "application/json"};

  private final String log = "é " + UUID.randomUUID();
  private final String path = "/v1/stream/" + log.replace("é ", "%C3%A9%20");

  private final HttpClient httpClient = HttpClient.newHttpClient();

  private GemlogClient client;
  private HttpApi api;

  /** The API is that of a backup, so that it outlives the primary. */
  @BeforeEach
  void connectClients() throws IOException {
    client = CLUSTER.createClientBuilder().build();
    api = new HttpApi(httpClient, CLUSTER.getMembers(log).getLast().getHttpUrl());
  }

  @AfterEach
  void closeClients() {
    client.close();
    httpClient.shutdownNow();
  }

  @Test
  void encodedBodyIsRefused() {
    String[] gzip = {"Content-Type", "text/plain", "Content-Encoding", "gzip"};
    assertError(api.send("PUT", path, "a", gzip), 400, "Content-Encoding=gzip");
    api.send("PUT", path, "", TEXT);
    assertError(api.send("POST", path, "a", gzip), 400, "Content-Encoding=gzip");
    assertThat(client.getLastEntryNumber(log).join()).isZero();
  }

  @Test
  void bodyWithAnUndecodedFramingIsRefused() throws IOException {
    URI url = URI.create(api.baseUrl());
    try (Socket socket = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort())) {
      String request =
          "PUT "
              + path
              + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
              + "Transfer-Encoding: gzip, chunked\r\n\r\n1\r\na\r\n0\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("Transfer-Encoding");
    }
    assertError(api.send("PUT", path + "?format=length-prefixed", "\0\0\0\1a"), 400, "on PUT");
    assertThat(client.getLastEntryNumber(log).join()).isZero();
  }

  @Test
  void deleteWithTheParameterOfTrimIsRefused() {
    api.send("PUT", path, "a", TEXT);
    assertError(api.send("DELETE", path + "?before=1", ""), 400, "POST /v1/trim/");
    assertThat(api.send("GET", path, "").body()).isEqualTo("a");
  }

  @Test
  void unknownPathListsTheKnownOnes() {
    assertError(api.send("GET", "/v1", ""), 404, "/dashboard", "/v1/stream/NAME");
  }

  @Test
  void invalidJsonIsDescribed() {
    api.send("PUT", path, "", JSON);
    assertError(api.send("POST", path, "\uFEFF{}", JSON), 400, "byte order mark");
    assertError(api.send("POST", path, "NaN", JSON), 400, "expected a value at byte offset=0");
    assertError(
        api.send("POST", path, "1/**/", JSON),
        400,
        "expected the end after the first value at byte offset=1");
    assertError(
        api.send("POST", path, "[".repeat(2000), JSON), 400, "at most 1000 levels of nesting");
  }

  @Test
  void logIsTheSameThroughEveryClient() {
    CLUSTER.runCommand("append", log, "a").assertSuccess();
    client.append(log, "b".getBytes(UTF_8)).join();

    var append = api.send("POST", path, "c", "Content-Type", "application/octet-stream");

    assertThat(getHeader(append, "Gemlog-Last-Entry")).isEqualTo("3");
    assertThat(api.send("GET", path, "").body()).isEqualTo("abc");
    assertThat(CLUSTER.runCommand("read", log).assertSuccess()).isEqualTo("a\nb\nc\n");
  }

  @Test
  void closedLogRefusesJavaAppendsUntilDeleted() {
    api.send("PUT", path, "a", "Stream-Closed", "true");

    assertThatThrownBy(client.append(log, new byte[1])::join)
        .hasCauseInstanceOf(ConflictException.class);
    client.delete(log).join();
    assertThat(client.append(log, new byte[1]).join().lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void jsonEntriesKeepTheirBytesAndSurviveAnInvalidNeighbor() {
    api.send("PUT", path, "[ 1.50 , \"é\\n\", {\"a\": [null]} ,true]", JSON);
    api.send("POST", path, " 7 ", JSON);
    client.append(log, "1,2".getBytes(UTF_8)).join();

    assertThat(api.send("GET", path, "").body())
        .startsWith("[1.50,\"é\\n\",{\"a\": [null]},true,7,{\"number\":6,")
        .endsWith("\"base64\":\"MSwy\"}]");
    for (String invalid : List.of(" ", "[1", "[1,]", "1 2", "\"a", "{\"a\":}", "[".repeat(2000))) {
      assertError(api.send("POST", path, invalid, JSON), 400, "not valid JSON");
    }
  }

  @Test
  void exactlyOneConditionalAppendWins() {
    api.send("PUT", path, "", TEXT);

    var responses =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    api.sendAsync(
                        "POST",
                        path,
                        "writer " + index,
                        "Content-Type",
                        "text/plain",
                        "If-Match",
                        "\"0\""))
            .toList();

    assertThat(responses.stream().map(response -> response.join().statusCode()))
        .containsOnly(204, 412)
        .containsOnlyOnce(204);
    assertError(api.send("DELETE", path, "", "If-Match", "\"0\""), 412, "lastEntryNumber=1");
  }

  @Test
  void offsetOfAnotherClusterIsRefused() throws IOException {
    String offset = getHeader(api.send("PUT", path, "a", TEXT), "Stream-Next-Offset");
    String foreignOffset = "9" + offset.substring(1);

    assertThat(offset).doesNotStartWith("0000000000000000_");
    assertThat(api.send("GET", path + "?offset=" + offset, "").statusCode()).isEqualTo(200);
    assertError(api.send("GET", path + "?offset=" + foreignOffset, ""), 410, "another cluster");
    assertError(
        api.send("POST", path, "b", "Content-Type", "text/plain", "If-Match", foreignOffset),
        410,
        "another cluster");
    assertThat(api.send("GET", path, "").body()).isEqualTo("a");
  }

  @Test
  void retryAfterFailoverLearnsThatItWon() throws IOException {
    String[] headers = {
      "Content-Type",
      "text/plain",
      "If-Match",
      "\"0\"",
      "Producer-Id",
      "p",
      "Producer-Epoch",
      "0",
      "Producer-Seq",
      "0"
    };
    api.send("PUT", path, "", TEXT);
    assertThat(api.send("POST", path, "won", headers).statusCode()).isEqualTo(200);
    client.append(log, " rival".getBytes(UTF_8)).join();
    CLUSTER.getMembers(log).getFirst().kill();
    client.getState(log).join();

    var retry = api.send("POST", path, "won", headers);

    assertThat(retry.statusCode()).isEqualTo(204);
    assertThat(getHeader(retry, "Stream-Next-Offset")).endsWith("00001");
    assertThat(api.send("GET", path, "").body()).isEqualTo("won rival");
  }

  @Test
  void subscribersThatJoinAtAnyTimeGetEveryEntryThroughFailover() throws IOException {
    api.send("PUT", path, "", TEXT);
    List<CompletableFuture<HttpResponse<String>>> subscribers = new ArrayList<>();
    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    StringBuilder expected = new StringBuilder();
    for (int index = 0; index < 400; index++) {
      String entry = "<" + index + ">";
      expected.append(entry);
      appends.add(client.append(log, entry.getBytes(UTF_8)));
      if (index % 4 == 0) {
        subscribers.add(api.sendAsync("GET", path + "?offset=-1&live=sse", ""));
        appends.get(Math.max(0, index - 5)).join();
      }
      if (index == 200) {
        CLUSTER.getMembers(log).getFirst().kill();
      }
    }
    appends.forEach(CompletableFuture::join);
    api.send("POST", path, "", "Stream-Closed", "true");

    for (var subscriber : subscribers) {
      Stream<String> data =
          subscriber.join().body().lines().filter(line -> line.startsWith("data:<"));
      assertThat(data.map(line -> line.substring("data:".length())).collect(Collectors.joining()))
          .isEqualTo(expected.toString());
    }
  }

  @Test
  void deleteWakesLiveReaders() {
    api.send("PUT", path, "", TEXT);
    var poll = api.sendAsync("GET", path + "?offset=now&live=long-poll", "");
    var events = api.openStream(path + "?offset=now&live=sse");

    client.delete(log).join();

    assertError(poll.join(), 404, "does not exist");
    assertThat(events.body().filter(line -> line.startsWith("event:")))
        .containsExactly("event: control");
  }

  @Test
  void logExpiresWithoutRequestsAndAfterFailover() throws IOException, InterruptedException {
    api.send("PUT", path, "a", "Stream-Expires-At", Instant.now().plusSeconds(2).toString());
    assertError(api.send("GET", path + "?offset=now&live=long-poll", ""), 404, "does not exist");

    api.send("PUT", path, "b", "Stream-TTL", "2");
    CLUSTER.getMembers(log).getFirst().kill();
    while (client.getState(log).join().exists()) {
      Thread.sleep(50);
    }

    assertThat(client.list(log).join()).isEmpty();
    assertThat(client.getLastEntryNumber(log).join()).isEqualTo(2);
  }

  @Test
  void idleProducerOfVersion1IsNeverForgotten() {
    Map<String, String> producers = new TreeMap<>(Map.of("media-type", "text/plain"));
    for (int index = 0; index < 1500; index++) {
      producers.put("producer/idle" + index, "0:4");
      producers.put("producer-minute/idle" + index, "1");
    }
    client.appendBatchIf(log, WriteCondition.NONE, List.of(), LogProperties.of(producers)).join();

    assertThat(api.appendAsProducer(path, "a", "new", 0, 0)).isEqualTo(200);
    assertThat(api.appendAsProducer(path, "x", "idle7", 0, 4)).isEqualTo(204);
    assertThat(api.appendAsProducer(path, "b", "idle7", 0, 5)).isEqualTo(200);
    assertThat(api.appendAsProducer(path, "b", "idle7", 0, 5)).isEqualTo(204);

    assertThat(api.send("GET", path, "").body()).isEqualTo("ab");
    assertThat(client.getState(log, List.of("producer/idle8", "absent")).join().properties())
        .isEqualTo(LogProperties.of(Map.of("producer/idle8", "0:4")));
  }

  @Test
  void unsupportedAndMalformedRequestsAreRefused() {
    assertError(api.send("PUT", path, "", "Stream-Forked-From", "a"), 400, "/v1/stream/NAME");
    assertError(api.send("PUT", "/v1/stream/__ds/subscriptions/a", "{}"), 400, "webhooks");
    assertError(api.send("PUT", "/v1/stream/%FF", ""), 400, "UTF-8");
    assertError(api.send("PUT", "/v1/stream/" + "n".repeat(513), ""), 400, "513", "512");
    assertError(api.send("PUT", path, "a", "Origin", "https://example.com"), 403, "cors-origins");
    assertError(api.send("PATCH", path, ""), 405, "PATCH");
    assertThat(client.getState(log).join().exists()).isFalse();
  }

  @Test
  void writeToPausedPrimaryHasUnknownOutcome() throws IOException {
    api.send("PUT", path, "", TEXT);
    LocalNode primary = CLUSTER.getMembers(log).getFirst();
    // Without a controller, no backup can take over.
    CLUSTER.getCluster().getNodes(NodeId.Role.CONTROLLER).getFirst().pause();
    primary.pause();

    var append = api.sendAsync("POST", path, "a", TEXT);

    assertError(api.send("GET", path, ""), 503, "unavailable");
    assertThat(append.join().statusCode()).isEqualTo(504);
    assertThat(getHeader(append.join(), "Gemlog-Outcome")).isEqualTo("unknown");
  }
}
