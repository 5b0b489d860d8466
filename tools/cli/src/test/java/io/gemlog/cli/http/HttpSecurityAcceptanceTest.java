package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.cli.http.HttpPositionAcceptanceTest.setProperty;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.Operation;
import io.gemlog.runtime.security.TokenKeys;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A secure cluster serves HTTPS, and each request gets what its token permits and no more. */
@Timeout(120)
@ParameterizedClass
@EnumSource(HttpClient.Version.class)
final class HttpSecurityAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(3, 1, createOptions());

  private final HttpClient.Version version;
  private HttpApi api;

  HttpSecurityAcceptanceTest(HttpClient.Version version) {
    this.version = version;
  }

  private static LaunchOptions createOptions() {
    LaunchOptions options = new LaunchOptions().enableSecurity();
    options.putSetting(NodeId.Role.SERVER, "http-yjs-prefixes", "doc/");
    return options;
  }

  @BeforeEach
  void connectClient() {
    api = HttpApi.connectSecurely(CLUSTER.getCluster(), version);
  }

  @AfterEach
  void closeClient() {
    api.client().shutdownNow();
  }

  @Test
  void handshakeSelectsTheVersionThatTheClientPrefers() {
    assertThat(api.send("GET", "/v1/streams", "").version()).isEqualTo(version);
  }

  @Test
  void plaintextIsRefusedEvenWithValidToken() throws IOException, Http2Exception {
    String url = api.baseUrl().replace("https:", "http:");
    String path = "/v1/streams?prefix=doc/";
    String token = issueToken(Duration.ofHours(1), Operation.READ);
    if (version == HttpClient.Version.HTTP_1_1) {
      assertError(
          new HttpApi(api.client(), url).send("GET", path, "", "Authorization", token), 400, "TLS");
    } else {
      try (RawHttp2Connection connection = new RawHttp2Connection(url)) {
        int streamId = connection.sendHeaders("GET", path, true, "authorization", token);
        assertThat(connection.readResponse(streamId).body).contains("TLS");
      }
    }
  }

  @Test
  void requestWithoutValidTokenIsUnauthorized() {
    String expired = issueToken(Duration.ofMinutes(-1), Operation.READ);
    for (String path :
        List.of(
            "/v1/stream/doc/1", "/v1/stream/doc/1?offset=snapshot", "/v1/streams?prefix=doc/")) {
      assertError(api.send("GET", path, ""), 401, "token");
      assertError(api.send("GET", path, "", "Authorization", "Bearer nonsense"), 401, "token");
      assertError(api.send("GET", path, "", "Authorization", expired), 401, "expired");
    }
  }

  @Test
  void manageClosesALogButNeitherAppendsToOneNorCreatesOne() {
    String path = "/v1/stream/doc/" + UUID.randomUUID();
    String manager = issueToken(Duration.ofHours(1), Operation.MANAGE);
    String[] closing = {"Authorization", manager, "Stream-Closed", "true"};
    assertError(api.send("POST", path + "?absent=empty", "", closing), 403, "append");
    api.send("PUT", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.APPEND));

    assertError(api.send("POST", path, "last", closing), 403, "append");
    assertThat(api.send("POST", path, "", closing).statusCode()).isEqualTo(204);
    api.send("DELETE", path, "", "Authorization", manager);
  }

  @Test
  void readConfirmsALogWithATtlThatOnlyManageCreates() {
    String path = "/v1/stream/doc/" + UUID.randomUUID();
    String reader = issueToken(Duration.ofHours(1), Operation.READ);
    String editor = issueToken("test", Duration.ofHours(1), Operation.READ, Operation.APPEND);
    String owner = issueToken("test", Duration.ofHours(1), Operation.APPEND, Operation.MANAGE);
    assertError(putWithTtl(path, editor, "3600"), 403, "manage");
    assertThat(putWithTtl(path, owner, "3600").statusCode()).isEqualTo(201);

    assertThat(putWithTtl(path, reader, "3600").statusCode()).isEqualTo(200);
    assertThat(putWithTtl(path, editor, "3600").statusCode()).isEqualTo(200);
    assertError(putWithTtl(path, editor, "1"), 409, "configuration-mismatch");
    api.send("DELETE", path, "", "Authorization", owner);
  }

  private HttpResponse<String> putWithTtl(String path, String token, String ttlSeconds) {
    return api.send("PUT", path, "", "Authorization", token, "Stream-TTL", ttlSeconds);
  }

  @Test
  void producerBelongsToItsSubject() {
    String path = "/v1/stream/doc/" + UUID.randomUUID();
    String[] ann = {"Authorization", issueToken("ann", Duration.ofHours(1), Operation.APPEND)};
    String[] bob = {"Authorization", issueToken("bob", Duration.ofHours(1), Operation.APPEND)};
    api.send("PUT", path, "", ann[0], ann[1], "Content-Type", "text/plain");

    assertThat(api.appendAsProducer(path, "a", "editor", 0, 0, ann)).isEqualTo(200);
    assertThat(api.appendAsProducer(path, "b", "editor", 0, 0, bob)).isEqualTo(200);
    assertThat(api.appendAsProducer(path, "c", "editor", 9, 0, bob)).isEqualTo(200);
    assertThat(api.appendAsProducer(path, "d", "editor", 0, 1, ann)).isEqualTo(200);
    assertThat(api.appendAsProducer(path, "d", "editor", 0, 1, ann)).isEqualTo(204);
    assertThat(api.appendAsProducer(path, "x", "editor", 0, 1, bob)).isEqualTo(403);

    String reader = issueToken(Duration.ofHours(1), Operation.READ);
    assertThat(api.send("GET", path, "", "Authorization", reader).body()).isEqualTo("abcd");
    api.send(
        "DELETE", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.MANAGE));
  }

  @Test
  void producerOfRelease010AcknowledgesNoAppendOfASubject() throws IOException {
    String log = "doc/" + UUID.randomUUID();
    String path = "/v1/stream/" + log;
    String[] bob = {"Authorization", issueToken("bob", Duration.ofHours(1), Operation.APPEND)};
    var stored = LogProperties.of(Map.of("media-type", "text/plain", "producer/editor", "0:4"));
    try (GemlogClient client =
        CLUSTER.getCluster().createClientBuilder().timeout(ClusterExtension.TIMEOUT).build()) {
      client.appendBatchIf(log, WriteCondition.NONE, List.of(), stored).join();

      assertThat(api.appendAsProducer(path, "a", "editor", 0, 0, bob)).isEqualTo(504);
      assertThat(api.appendAsProducer(path, "a", "editor", 1, 0, bob)).isEqualTo(200);
      assertThat(api.appendAsProducer(path, "a", "editor", 1, 0, bob)).isEqualTo(204);
      assertThat(client.delete(log).join().lastEntryNumber()).isEqualTo(1);
    }
  }

  @Test
  void duplicateRevealsNoEntryToATokenWithoutRead() {
    String path = "/v1/stream/doc/" + UUID.randomUUID() + "/docs/a";
    String token = issueToken(Duration.ofHours(1), Operation.APPEND);
    String storedUpdate = "\u0002\u0000\u0000";
    api.send("PUT", path, storedUpdate, "Authorization", token);
    sendFirstSequence(path, "own", "Authorization", token);

    var equal = sendFirstSequence(path, storedUpdate, "Authorization", token, "If-Match", "0");
    var different = sendFirstSequence(path, "other", "Authorization", token, "If-Match", "0");
    var yjsUpdate = sendFirstSequence(path, storedUpdate, "Authorization", token);
    api.send(
        "DELETE", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.MANAGE));

    for (String header : List.of("Gemlog-First-Entry", "Stream-Next-Offset")) {
      assertThat(HttpApi.getHeader(different, header)).isEqualTo(HttpApi.getHeader(equal, header));
    }
    assertThat(HttpApi.getHeader(yjsUpdate, "Gemlog-First-Entry")).isEqualTo("3");
  }

  @Test
  void alteredDuplicateOfATokenWithoutReadClaimsNoEntry() {
    String path = "/v1/stream/doc/" + UUID.randomUUID();
    String token = issueToken(Duration.ofHours(1), Operation.APPEND);
    api.send("PUT", path, "", "Authorization", token);
    sendFirstSequence(path, "own", "Authorization", token, "If-Match", "0");
    api.send(
        "POST", path, "rival", "Authorization", token, "Content-Type", "application/octet-stream");

    var unchanged = sendFirstSequence(path, "own", "Authorization", token, "If-Match", "0");
    var altered = sendFirstSequence(path, "own", "Authorization", token, "If-Match", "1");
    api.send(
        "DELETE", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.MANAGE));

    assertThat(HttpApi.getHeader(unchanged, "Gemlog-Last-Entry")).isEqualTo("1");
    assertThat(altered.statusCode()).isEqualTo(204);
    assertThat(HttpApi.getHeader(altered, "Gemlog-Last-Entry")).isEmpty();
    assertThat(HttpApi.getHeader(altered, "Stream-Next-Offset")).endsWith("00001");
  }

  @Test
  void conditionalDuplicateOfAnUnconditionalAppendClaimsNoEntry() {
    String path = "/v1/stream/doc/" + UUID.randomUUID();
    String token = issueToken(Duration.ofHours(1), Operation.APPEND);
    api.send("PUT", path, "rival", "Authorization", token);
    sendFirstSequence(path, "own", "Authorization", token);

    var altered = sendFirstSequence(path, "own", "Authorization", token, "If-Match", "0");
    api.send(
        "DELETE", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.MANAGE));

    assertThat(HttpApi.getHeader(altered, "Gemlog-Last-Entry")).isEmpty();
  }

  @Test
  void alteredDuplicateOfAnEarlierSequenceClaimsNoEntry() {
    String path = "/v1/stream/doc/" + UUID.randomUUID();
    String token = issueToken(Duration.ofHours(1), Operation.APPEND);
    api.send("PUT", path, "rival", "Authorization", token, "Content-Type", "text/plain");
    api.appendAsProducer(path, "first", "a-1", 0, 0, "Authorization", token, "If-Match", "1");
    assertThat(
            api.appendAsProducer(
                path, "second", "a-1", 0, 1, "Authorization", token, "If-Match", "2"))
        .isEqualTo(200);

    var altered = sendFirstSequence(path, "first", "Authorization", token, "If-Match", "0");
    api.send(
        "DELETE", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.MANAGE));

    assertThat(altered.statusCode()).isEqualTo(204);
    assertThat(HttpApi.getHeader(altered, "Gemlog-Last-Entry")).isEmpty();
    assertThat(HttpApi.getHeader(altered, "Stream-Next-Offset")).endsWith("00000");
  }

  @Test
  void knownProducerNeedsNoRoomForItsRange() throws IOException {
    String log = "doc/" + UUID.randomUUID();
    String path = "/v1/stream/" + log;
    String token = issueToken(Duration.ofHours(1), Operation.APPEND);
    api.send("PUT", path, "", "Authorization", token);
    sendFirstSequence(path, "first", "Authorization", token);
    try (GemlogClient client =
        CLUSTER.getCluster().createClientBuilder().timeout(ClusterExtension.TIMEOUT).build()) {
      for (int index = 0; index < 24; index++) {
        setProperty(client, log, "filler" + index, index == 0 ? 100_000 : 200_000);
      }
      int usedBytes = client.getState(log).join().properties().estimateBytes();
      setProperty(client, log, "filler0", 100_000 + Limits.MAX_LOG_PROPERTIES_BYTES - usedBytes);
    }

    var second =
        api.send(
            "POST",
            path,
            "second",
            "Authorization",
            token,
            "Content-Type",
            "application/octet-stream",
            "Producer-Id",
            "a-1",
            "Producer-Epoch",
            "0",
            "Producer-Seq",
            "1",
            "If-Match",
            "1");
    api.send(
        "DELETE", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.MANAGE));

    assertThat(second.statusCode()).isEqualTo(200);
  }

  private HttpResponse<String> sendFirstSequence(String path, String body, String... headers) {
    Stream<String> producerHeaders =
        Stream.of(
            "Content-Type", "application/octet-stream",
            "Producer-Id", "a-1",
            "Producer-Epoch", "0",
            "Producer-Seq", "0");
    return api.send(
        "POST",
        path,
        body,
        Stream.concat(producerHeaders, Stream.of(headers)).toArray(String[]::new));
  }

  @Test
  void tokenIsLimitedToItsOperationsAndPrefix() {
    String path = "/v1/stream/doc/2";
    String reader = issueToken(Duration.ofHours(1), Operation.READ);
    String writer = issueToken(Duration.ofHours(1), Operation.APPEND);
    String manager = issueToken(Duration.ofHours(1), Operation.MANAGE);

    assertError(api.send("PUT", path, "a", "Authorization", reader), 403, "append");
    assertError(api.send("PUT", "/v1/stream/other", "a", "Authorization", writer), 403, "other");
    assertError(
        api.send("PUT", path, "a", "Authorization", writer, "Stream-TTL", "1"), 403, "manage");
    assertThat(api.send("PUT", path, "a", "Authorization", writer).statusCode()).isEqualTo(201);
    assertError(api.send("GET", path, "", "Authorization", writer), 403, "read");
    assertError(
        api.send("POST", path, "", "Authorization", writer, "Stream-Closed", "true"),
        403,
        "manage");
    assertError(
        api.send("POST", "/v1/trim/doc/2?before=2", "", "Authorization", writer), 403, "manage");
    assertError(api.send("DELETE", path, "", "Authorization", writer), 403, "manage");
    assertError(
        api.send("GET", "/v1/streams?prefix=do", "", "Authorization", reader), 403, "prefix=do");
    assertThat(api.send("GET", "/v1/streams?prefix=doc/2", "", "Authorization", reader).body())
        .isEqualTo("[\"doc/2\"]");
    assertThat(api.send("GET", path, "", "Authorization", reader).body()).isEqualTo("a");
    assertThat(api.send("DELETE", path, "", "Authorization", manager).statusCode()).isEqualTo(204);
  }

  @Test
  void eventStreamEndsWhenItsTokenExpires() {
    api.send(
        "PUT",
        "/v1/stream/doc/3",
        "",
        "Authorization",
        issueToken(Duration.ofHours(1), Operation.APPEND));
    String token = issueToken(Duration.ofSeconds(5), Operation.READ);

    var events =
        api.sendAsync("GET", "/v1/stream/doc/3?offset=now&live=sse", "", "Authorization", token);

    // Without the expiry, the response would last at least three quarters of sse-lifetime.
    assertThat(events.orTimeout(40, TimeUnit.SECONDS).join().body()).startsWith("event: control");
  }

  @Test
  void eventStreamEndsWhenItsKeyIsRemoved() throws Exception {
    String path = "/v1/stream/doc/revoked";
    api.send("PUT", path, "", "Authorization", issueToken(Duration.ofHours(1), Operation.APPEND));
    Path keyFile = CLUSTER.getCluster().getCredentials().getTokenKeyFile();
    TokenKeys lastingKeys = TokenKeys.readFrom(keyFile);
    lastingKeys.withNewKey().writeTo(keyFile);
    String token = issueToken(Duration.ofHours(1), Operation.READ);
    waitForReadStatus(path, token, 200);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(api.baseUrl() + path + "?offset=now&live=sse"))
            .version(version)
            .header("Authorization", token)
            .build();
    var events = api.client().send(request, HttpResponse.BodyHandlers.ofLines());

    lastingKeys.writeTo(keyFile);

    // Without the revocation, the response would last at least three quarters of sse-lifetime.
    assertThat(CompletableFuture.supplyAsync(events.body()::toList).get(30, TimeUnit.SECONDS))
        .contains("event: control");
    assertThat(api.send("GET", path, "", "Authorization", token).statusCode()).isEqualTo(401);
  }

  @Test
  void uploadIsRefusedIfItsKeyIsRemovedMeanwhile() throws Exception {
    String path = "/v1/stream/doc/" + UUID.randomUUID();
    Path keyFile = CLUSTER.getCluster().getCredentials().getTokenKeyFile();
    TokenKeys lastingKeys = TokenKeys.readFrom(keyFile);
    lastingKeys.withNewKey().writeTo(keyFile);
    String token = issueToken(Duration.ofHours(1), Operation.APPEND);
    waitForReadStatus(path, token, 403);
    CompletableFuture<HttpResponse<String>> response;
    try (var body = new SubmissionPublisher<ByteBuffer>()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(api.baseUrl() + path))
              .version(version)
              .header("Authorization", token)
              .expectContinue(true)
              .PUT(HttpRequest.BodyPublishers.fromPublisher(body, 1))
              .build();
      response = api.client().sendAsync(request, HttpResponse.BodyHandlers.ofString());
      while (!body.hasSubscribers()) {
        Thread.sleep(10);
      }

      lastingKeys.writeTo(keyFile);
      waitForReadStatus(path, token, 401);
      body.submit(ByteBuffer.allocate(1));
    }

    assertError(response.join(), 401, "key");
  }

  private void waitForReadStatus(String path, String token, int status)
      throws InterruptedException {
    while (api.send("GET", path, "", "Authorization", token).statusCode() != status) {
      Thread.sleep(100);
    }
  }

  private static String issueToken(Duration lifetime, Operation operation) {
    return issueToken("test", lifetime, operation);
  }

  private static String issueToken(String subject, Duration lifetime, Operation... operations) {
    AccessToken token =
        new AccessToken(
            subject, List.of(operations), List.of("doc/"), Instant.now().plus(lifetime));
    return "Bearer " + CLUSTER.getCluster().getCredentials().issueToken(token);
  }
}
