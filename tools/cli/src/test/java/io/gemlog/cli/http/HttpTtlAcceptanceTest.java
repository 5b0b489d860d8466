package io.gemlog.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.NodeId;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A TTL counts from the end of every read. A slow machine can only delay an expiry. */
@Timeout(120)
final class HttpTtlAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);
  private static final Duration TTL = Duration.ofSeconds(6);

  private final String path = "/v1/stream/" + UUID.randomUUID();
  private final HttpApi api =
      new HttpApi(
          HttpClient.newHttpClient(),
          CLUSTER.getCluster().getNodes(NodeId.Role.SERVER).getFirst().getHttpUrl());

  @AfterEach
  void closeClient() {
    api.client().shutdownNow();
  }

  @Test
  void readOfNoEntriesRestartsTheTtl() throws InterruptedException {
    createLogAndWait();

    long readNanos = System.nanoTime();
    assertThat(api.send("GET", path + "?offset=now&limit=0", "").statusCode()).isEqualTo(200);

    assertExpiresAfter(readNanos);
  }

  @Test
  void endOfALiveReadRestartsTheTtl() throws Exception {
    createLogAndWait();
    var request = HttpRequest.newBuilder(URI.create(api.baseUrl() + path + "?offset=now&live=sse"));
    var events = api.client().send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    Thread.sleep(TTL.dividedBy(4));

    long readNanos = System.nanoTime();
    events.body().close();

    assertExpiresAfter(readNanos);
  }

  private void createLogAndWait() throws InterruptedException {
    api.send("PUT", path, "a", "Stream-TTL", Long.toString(TTL.toSeconds()));
    Thread.sleep(TTL.dividedBy(6));
  }

  private void assertExpiresAfter(long readNanos) throws InterruptedException {
    while (api.send("HEAD", path, "").statusCode() != 404) {
      Thread.sleep(100);
    }
    assertThat(Duration.ofNanos(System.nanoTime() - readNanos)).isGreaterThanOrEqualTo(TTL);
  }
}
