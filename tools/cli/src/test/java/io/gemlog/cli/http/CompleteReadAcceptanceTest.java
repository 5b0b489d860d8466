package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An HTTP read that is not live returns all of its range, or fails. */
@Timeout(120)
final class CompleteReadAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(1, 1);

  private static final String[] JSON = {"Content-Type", "application/json"};

  /** Exceeds what the sockets between the server and the test can buffer. */
  private static final int LARGE_ENTRY_COUNT = 48;

  private final String log = UUID.randomUUID().toString();
  private final String path = "/v1/stream/" + log;
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final GemlogClient client = CLUSTER.createClientBuilder().build();
  private HttpApi api;

  @BeforeEach
  void selectServer() {
    api = new HttpApi(httpClient, CLUSTER.getCluster().getServer(1).getHttpUrl());
  }

  @AfterEach
  void closeClients() {
    httpClient.shutdownNow();
    client.close();
  }

  @Test
  void returnsOneArrayOfAllPages() {
    api.send("PUT", path, formatArray(1, 25_000), JSON);
    api.send("POST", path, "", "Stream-Closed", "true");

    var response = api.send("GET", path + "?offset=-1", "");

    assertThat(response.body()).isEqualTo(formatArray(1, 25_000));
    assertThat(getHeader(response, "Stream-Next-Offset")).endsWith("0025000");
    assertThat(getHeader(response, "Stream-Up-To-Date")).isEqualTo("true");
    assertThat(getHeader(response, "Stream-Closed")).isEqualTo("true");
    assertThat(getHeader(response, "Gemlog-First-Entry")).isEqualTo("1");
    assertThat(api.send("GET", path, "", "If-None-Match", getHeader(response, "ETag")).statusCode())
        .isEqualTo(304);
  }

  @Test
  void limitMaySpanPages() throws IOException {
    api.send("PUT", path, formatArray(1, 25_000), JSON);

    var response = api.send("GET", path + "?offset=5&limit=20001", "");

    assertThat(response.body()).isEqualTo(formatArray(6, 20_006));
    assertThat(getHeader(response, "Stream-Next-Offset")).endsWith("0020006");
    assertThat(getHeader(response, "Stream-Up-To-Date")).isEmpty();
    assertThat(getHeader(response, "Stream-Closed")).isEmpty();
    assertThat(countElements("?format=entries&limit=20001")).isEqualTo(20_001);
  }

  @Test
  void pagingIsAParameter() throws IOException {
    api.send("PUT", path, formatArray(1, 25_000), JSON);

    var page = api.send("GET", path + "?paged=true", "");

    assertThat(page.body()).isEqualTo(formatArray(1, 10_000));
    assertThat(getHeader(page, "Stream-Up-To-Date")).isEmpty();
    assertThat(countElements("?format=entries")).isEqualTo(10_000);
    assertThat(countElements("?format=entries&paged=false")).isEqualTo(25_000);
  }

  @Test
  void pagesOfEmptyEntriesDoNotEndTheResponse() {
    client.appendBatch(log, Collections.nCopies(20_000, new byte[0])).join();
    client.append(log, "after".getBytes(UTF_8)).join();
    client.appendBatch(log, Collections.nCopies(20_000, new byte[0])).join();

    assertThat(api.send("GET", path, "").body()).isEqualTo("after");
  }

  @Test
  void lastEntriesAreCompleteBeyondOnePage() throws IOException {
    client.appendBatch(log, Collections.nCopies(6, new byte[1 << 20])).join();

    assertThat(countElements("?format=entries&last=4&before=5")).isEqualTo(4);
    assertThat(countElements("?format=entries&last=4")).isEqualTo(4);
  }

  @Test
  void endsWhereTheLogEndedAtItsStart() throws IOException, InterruptedException {
    try (InputStream body = openLargeLog()) {
      client.append(log, new byte[1]).join();

      assertThat(body.transferTo(OutputStream.nullOutputStream()))
          .isEqualTo(LARGE_ENTRY_COUNT << 20);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"trim", "delete"})
  void failsIfARemovalOvertakesIt(String removal) throws IOException, InterruptedException {
    try (InputStream body = openLargeLog()) {
      (removal.equals("trim") ? client.trim(log, LARGE_ENTRY_COUNT) : client.delete(log)).join();
      client.appendBatch(log, List.of(new byte[1 << 20])).join();

      assertThatIOException().isThrownBy(() -> body.transferTo(OutputStream.nullOutputStream()));
    }
  }

  private InputStream openLargeLog() throws IOException, InterruptedException {
    for (int index = 0; index < LARGE_ENTRY_COUNT; index++) {
      client.append(log, new byte[1 << 20]).join();
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(api.baseUrl() + path)).version(api.version()).build();
    return httpClient.send(request, HttpResponse.BodyHandlers.ofInputStream()).body();
  }

  private int countElements(String query) throws IOException {
    return new ObjectMapper().readTree(api.send("GET", path + query, "").body()).size();
  }

  private static String formatArray(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(",", "[", "]"));
  }
}
