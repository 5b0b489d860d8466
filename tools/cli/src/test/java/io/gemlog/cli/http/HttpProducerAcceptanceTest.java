package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.cli.HttpApi.getHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.NodeId;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Producers whose requests go through several servers. */
@Timeout(240)
final class HttpProducerAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  // The log, the producer id and the bodies all have the form of the stock Yjs provider's.
  private static final String PRODUCER_ID = "7-1";
  private final String log = UUID.randomUUID() + "/docs/7";
  private final String path = "/v1/stream/" + log;

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private List<HttpApi> servers;

  @BeforeEach
  void createLog() {
    servers =
        CLUSTER.getCluster().getNodes(NodeId.Role.SERVER).stream()
            .map(node -> new HttpApi(httpClient, node.getHttpUrl()))
            .toList();
    servers.getFirst().send("PUT", path, "");
  }

  @AfterEach
  void closeClient() {
    httpClient.shutdownNow();
  }

  @Test
  void producerThatResemblesTheYjsProviderIsStoredOnceInOrderAndCloses() {
    assertThat(append(0, 0, 0).join().statusCode()).isEqualTo(200);
    assertThat(append(0, 0, 1).join().statusCode()).isEqualTo(200);
    String filler = "\0\0\0\0".repeat(300);
    servers.getFirst().send("POST", path + "?format=length-prefixed", filler);

    assertThat(append(1, 0, 0).join().statusCode()).isEqualTo(204);
    assertError(send(1, "", "7-2", 0, 2, formatBody(2)).join(), 409, "sequence-gap");
    var close = send(2, "", PRODUCER_ID, 0, 2, "", "Stream-Closed", "true").join();

    assertThat(getHeader(close, "Stream-Closed")).isEqualTo("true");
    var read = servers.getFirst().send("GET", path, "");
    assertThat(read.body()).isEqualTo(formatBody(0) + formatBody(1));
    assertThat(getHeader(read, "Stream-Closed")).isEqualTo("true");
  }

  @Test
  void hedgedAppendIsStoredOnceAndBothResponsesNameItsEntry() {
    for (int sequence = 0; sequence < 50; sequence++) {
      var attempts = List.of(append(sequence, 0, sequence), append(sequence + 1, 0, sequence));
      var responses = attempts.stream().map(CompletableFuture::join).toList();
      send(0, "", "rival", 0, sequence, "r").join();

      assertThat(responses).map(HttpResponse::statusCode).containsExactlyInAnyOrder(200, 204);
      assertThat(responses)
          .map(response -> getHeader(response, "Gemlog-Last-Entry"))
          .containsOnly(Integer.toString(2 * sequence + 1));
      assertThat(
              responses.stream()
                  .map(response -> getHeader(response, "Stream-Next-Offset"))
                  .distinct())
          .hasSize(1);
    }
  }

  @Test
  void duplicateWhoseEntriesAreForgottenGetsNoOffset() {
    for (int sequence = 0; sequence < 6; sequence++) {
      append(0, 0, sequence).join();
    }

    var duplicate = append(1, 0, 0).join();

    assertThat(duplicate.statusCode()).isEqualTo(204);
    assertThat(duplicate.headers().firstValue("Stream-Next-Offset")).isEmpty();
    assertThat(getHeader(append(1, 0, 1).join(), "Gemlog-Last-Entry")).isEqualTo("2");
  }

  @Test
  void fenceOutlivesTheEvictionOfItsProducerAndAFailover() throws IOException {
    assertThat(register(0, PRODUCER_ID, 5).join().statusCode()).isEqualTo(204);
    register(0, "active", 1).join();
    for (int round = 0; round < 88; round++) {
      List<CompletableFuture<HttpResponse<String>>> registrations = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        registrations.add(register(index, "tab" + round + "/" + index, 1));
      }
      assertThat(registrations).allMatch(response -> response.join().statusCode() == 204);
      assertThat(send(round, "", "active", 1, round + 1, "a").join().statusCode()).isEqualTo(200);
    }
    var primary = CLUSTER.getMembers(log).getFirst();
    primary.kill();
    servers = servers.stream().filter(api -> !api.baseUrl().equals(primary.getHttpUrl())).toList();

    assertError(append(0, 5, 1).join(), 409, "sequence-gap");
    assertError(append(0, 4, 0).join(), 403, "stale-epoch", "epoch=5");
    assertError(register(1, PRODUCER_ID, 4).join(), 403, "stale-epoch");
  }

  @Test
  void snapshotRequestOutsideTheYjsPrefixesLeadsToAnError() {
    var redirect = servers.getFirst().send("GET", path + "?offset=snapshot", "");
    String location = getHeader(redirect, "Location");

    assertThat(location).endsWith("_snapshot");
    assertError(servers.getFirst().send("GET", path + location, ""), 400, "http-yjs-prefixes");
  }

  private CompletableFuture<HttpResponse<String>> append(int serverIndex, int epoch, int sequence) {
    return send(serverIndex, "", PRODUCER_ID, epoch, sequence, formatBody(sequence));
  }

  private CompletableFuture<HttpResponse<String>> register(int serverIndex, String id, int epoch) {
    return send(serverIndex, "?format=length-prefixed", id, epoch, 0, "");
  }

  /** Returns a message after its length. */
  private static String formatBody(int sequence) {
    return "\3%03d".formatted(sequence);
  }

  private CompletableFuture<HttpResponse<String>> send(
      int serverIndex,
      String query,
      String id,
      int epoch,
      int sequence,
      String body,
      String... headers) {
    Stream<String> producerHeaders =
        Stream.of(
            "Content-Type",
            "application/octet-stream",
            "Producer-Id",
            id,
            "Producer-Epoch",
            Integer.toString(epoch),
            "Producer-Seq",
            Integer.toString(sequence));
    return servers
        .get(serverIndex % servers.size())
        .sendAsync(
            "POST",
            path + query,
            body,
            Stream.concat(producerHeaders, Stream.of(headers)).toArray(String[]::new));
  }
}
