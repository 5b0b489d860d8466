package io.gemlog.cli;

import static io.gemlog.cli.HttpApi.getHeader;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.Iterator;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What HTTP responses claim about the end of a log and the position of a producer. */
@Timeout(120)
final class HttpPositionAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);
  private static final String[] JSON = {"Content-Type", "application/json"};

  private final String log = UUID.randomUUID() + "/docs/a";
  private final String path = "/v1/stream/" + log;
  private final HttpClient httpClient = HttpClient.newHttpClient();

  private HttpApi api;

  @BeforeEach
  void createLog() throws IOException {
    api = new HttpApi(httpClient, CLUSTER.getMembers(log).getLast().getHttpUrl());
    api.send("PUT", path, "", JSON);
  }

  @AfterEach
  void closeClient() {
    httpClient.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 3000})
  void liveReadIsUpToDateOnlyAtTheEndOfALargeBatch(int entryCount) {
    var poll = api.sendAsync("GET", path + "?offset=0&live=long-poll", "");
    Iterator<String> upToDateEvents =
        api.openStream(path + "?offset=0&live=sse")
            .body()
            .filter(line -> line.contains("\"upToDate\":true"))
            .iterator();
    upToDateEvents.next();
    String entry = "\"" + "x".repeat(1000) + "\"";

    var append = api.send("POST", path, Collections.nCopies(entryCount, entry).toString(), JSON);

    String endOffset = getHeader(append, "Stream-Next-Offset");
    assertThat(upToDateEvents.next()).contains(endOffset);
    assertThat(poll.join().headers().firstValue("Stream-Up-To-Date").isPresent())
        .isEqualTo(getHeader(poll.join(), "Stream-Next-Offset").equals(endOffset));
  }

  @Test
  void duplicateReportsClosedOnlyWithTheFinalOffset() {
    appendAsProducer("1", 0, "If-Match", "0");
    api.send("POST", path, "2", "Content-Type", "application/json", "Stream-Closed", "true");

    var conditionalDuplicate = appendAsProducer("1", 0, "If-Match", "0");
    var plainDuplicate = appendAsProducer("1", 0);

    assertThat(getHeader(conditionalDuplicate, "Stream-Next-Offset")).endsWith("00001");
    assertThat(conditionalDuplicate.headers().firstValue("Stream-Closed")).isEmpty();
    assertThat(getHeader(plainDuplicate, "Stream-Next-Offset")).endsWith("00002");
    assertThat(getHeader(plainDuplicate, "Stream-Closed")).isEqualTo("true");
  }

  /** Otherwise the first update after the reconnection would count as its duplicate. */
  @Test
  void yjsDisconnectFencesADelayedFirstUpdate() {
    appendAsProducer("", 1, "Stream-Closed", "true");

    assertThat(appendAsProducer("1", 0).statusCode()).isEqualTo(403);
  }

  private HttpResponse<String> appendAsProducer(String body, int sequence, String... headers) {
    Stream<String> producerHeaders =
        Stream.of(
            "Content-Type", "application/json",
            "Producer-Id", "a-1",
            "Producer-Epoch", "0",
            "Producer-Seq", Integer.toString(sequence));
    return api.send(
        "POST",
        path,
        body,
        Stream.concat(producerHeaders, Stream.of(headers)).toArray(String[]::new));
  }
}
