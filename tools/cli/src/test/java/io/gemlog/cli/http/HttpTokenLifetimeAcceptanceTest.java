package io.gemlog.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.Operation;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.SubmissionPublisher;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that began with a valid token does no work after its expiry or revocation. */
@Timeout(120)
final class HttpTokenLifetimeAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(3, 1, new LaunchOptions().enableSecurity());

  private static final int PAGE_COUNT = 48;
  private static final int PAGE_BYTES = 1 << 20;

  private final HttpApi api =
      HttpApi.connectSecurely(CLUSTER.getCluster(), HttpClient.Version.HTTP_1_1);
  private final String owner = issueToken("owner", Duration.ofHours(1));

  /** A request whose headers the server has accepted, and whose body is incomplete. */
  private record OpenRequest(
      SubmissionPublisher<ByteBuffer> body, CompletableFuture<HttpResponse<String>> response) {
    int finish() {
      body.submit(ByteBuffer.wrap(new byte[] {'x'}));
      body.close();
      return response.join().statusCode();
    }
  }

  @AfterEach
  void closeClient() {
    api.client().shutdownNow();
  }

  @Test
  void onlyAnUploadOutlastsItsToken() throws InterruptedException {
    String path = "/v1/stream/held/doc";
    api.send("PUT", path, "a", "Authorization", owner, "Content-Type", "text/plain");
    String token = issueToken("leaver", Duration.ofSeconds(5));
    OpenRequest upload = openRequest("POST", path, token);
    List<OpenRequest> others =
        List.of(
            openRequest("GET", path, token),
            openRequest("POST", "/v1/changes?prefix=held/", token),
            openRequest("POST", "/v1/trim/held/doc?before=2", token),
            openRequest("DELETE", path, token),
            openRequest("POST", "/v1/deletion?prefix=held/", token));

    waitUntilRefused(token);

    assertThat(upload.finish()).isEqualTo(204);
    assertThat(others).extracting(OpenRequest::finish).containsOnly(401);
    assertThat(api.send("GET", path, "", "Authorization", owner).body()).isEqualTo("ax");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void downloadEndsWithItsToken(boolean revoked) throws Exception {
    String log = "archive/" + revoked;
    try (GemlogClient client =
        CLUSTER.getCluster().createClientBuilder().timeout(ClusterExtension.TIMEOUT).build()) {
      for (int count = 0; count < PAGE_COUNT; count++) {
        client.append(log, new byte[PAGE_BYTES]).join();
      }
    }
    String token = issueToken(log, revoked ? Duration.ofHours(1) : Duration.ofSeconds(5));
    var response =
        api.client()
            .send(
                createRequest("/v1/stream/" + log, token).build(),
                HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);

    if (revoked) {
      api.send("POST", "/v1/revoke?subject=" + log, "", "Authorization", owner);
    }
    waitUntilRefused(token);

    try (InputStream body = response.body()) {
      assertThatIOException().isThrownBy(() -> body.skipNBytes((long) PAGE_COUNT * PAGE_BYTES));
    }
  }

  private OpenRequest openRequest(String method, String path, String token)
      throws InterruptedException {
    var body = new SubmissionPublisher<ByteBuffer>();
    HttpRequest request =
        createRequest(path, token)
            .header("Content-Type", "text/plain")
            .expectContinue(true)
            .method(method, HttpRequest.BodyPublishers.fromPublisher(body, 1))
            .build();
    var response = api.client().sendAsync(request, HttpResponse.BodyHandlers.ofString());
    while (!body.hasSubscribers() && !response.isDone()) {
      Thread.sleep(10);
    }
    return new OpenRequest(body, response);
  }

  private HttpRequest.Builder createRequest(String path, String token) {
    return HttpRequest.newBuilder(URI.create(api.baseUrl() + path)).header("Authorization", token);
  }

  private void waitUntilRefused(String token) throws InterruptedException {
    while (api.send("HEAD", "/v1/stream/absent", "", "Authorization", token).statusCode() != 401) {
      Thread.sleep(100);
    }
  }

  private static String issueToken(String subject, Duration lifetime) {
    AccessToken token =
        new AccessToken(
            subject, List.of(Operation.values()), List.of(""), Instant.now().plus(lifetime));
    return "Bearer " + CLUSTER.getCluster().getCredentials().issueToken(token);
  }
}
