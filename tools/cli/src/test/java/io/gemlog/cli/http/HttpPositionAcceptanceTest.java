package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.cli.HttpApi.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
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
  private static final String[] BINARY = {"Content-Type", "application/octet-stream"};

  private final String log = "yjs/" + UUID.randomUUID() + "/docs/a";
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
  void liveReadIsNeverUpToDateWithinASmallBatch() {
    int batchEntries = 10;
    int batchCount = 2000;
    var lines = api.openStream(path + "?offset=0&live=sse").body();
    List<byte[]> batch = Collections.nCopies(batchEntries, "7".repeat(700).getBytes(UTF_8));
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      for (int index = 0; index < batchCount; index++) {
        var _ = client.appendBatch(log, batch);
      }

      assertThat(
              lines
                  .filter(line -> line.contains("\"upToDate\":true"))
                  .map(line -> Long.parseLong(line.replaceAll(".*_([0-9]+)\".*", "$1")))
                  .takeWhile(entryNumber -> entryNumber < batchEntries * (long) batchCount))
          .allMatch(entryNumber -> entryNumber % batchEntries == 0);
    }
  }

  @Test
  void duplicateReportsClosedOnlyWithTheFinalOffset() {
    appendAsProducer("1", 0, "If-Match", "0");
    appendAsProducer("2", 1, "Stream-Closed", "true");

    var conditionalDuplicate = appendAsProducer("1", 0, "If-Match", "0");
    var plainDuplicate = appendAsProducer("1", 0);
    var closingDuplicate = appendAsProducer("2", 1, "Stream-Closed", "true");

    assertThat(getHeader(conditionalDuplicate, "Stream-Next-Offset")).endsWith("00001");
    assertThat(conditionalDuplicate.headers().firstValue("Stream-Closed")).isEmpty();
    assertThat(getHeader(plainDuplicate, "Stream-Next-Offset")).endsWith("00001");
    assertThat(plainDuplicate.headers().firstValue("Stream-Closed")).isEmpty();
    assertThat(getHeader(closingDuplicate, "Stream-Next-Offset")).endsWith("00002");
    assertThat(getHeader(closingDuplicate, "Stream-Closed")).isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&live=long-poll", "&live=sse"})
  void offsetBeyondTheEndIsRefused(String mode) {
    api.send("POST", path, "[1,2,3]", JSON);

    var response = api.send("GET", path + "?offset=4" + mode, "");

    assertError(response, 400, "offset-beyond-end", "lastEntryNumber=3");
    assertThat(getHeader(response, "Stream-Next-Offset")).endsWith("00003");
  }

  @Test
  void entityTagOfAReadIsAConditionForAnAppend() {
    api.send("POST", path, "1", JSON);
    String tag = getHeader(api.send("GET", path, ""), "ETag");

    assertThat(appendAsProducer("2", 0, "If-Match", tag).statusCode()).isEqualTo(200);
    assertError(appendAsProducer("3", 1, "If-Match", tag), 412, "lastEntryNumber=2");
  }

  @Test
  void entityTagOfThePreviousJsonEncodingDoesNotMatch() {
    String offset = getHeader(api.send("POST", path, "1", JSON), "Stream-Next-Offset");
    String previousTag = "\"1:%s:end:%x\"".formatted(offset, "application/json".hashCode());

    var response = api.send("GET", path, "", "If-None-Match", previousTag);

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(api.send("GET", path, "", "If-None-Match", getHeader(response, "ETag")).statusCode())
        .isEqualTo(304);
  }

  @Test
  void delayedYjsUpdateDoesNotHideTheFirstAfterAReconnection() {
    String documentPath = "/v1/stream/yjs/" + UUID.randomUUID() + "/docs/a";
    api.send("PUT", documentPath, "");
    // Each update follows its length.
    String delayed = "\2ab";
    String reconnected = "\2cd";

    sendAsYjsProvider(documentPath, "", 1);
    sendAsYjsProvider(documentPath, delayed, 0);
    sendAsYjsProvider(documentPath, reconnected, 0);
    sendAsYjsProvider(documentPath, reconnected, 0);

    assertThat(api.send("GET", documentPath, "").body()).isEqualTo(delayed + reconnected);
  }

  @Test
  void restrictionIsNeverIgnored() {
    api.send("POST", path, "[1,2,3]", JSON);

    assertError(api.send("GET", path + "?count=1", ""), 400, "parameter=count");
    assertError(api.send("DELETE", path + "?until=2", ""), 400, "parameter=until");
    assertError(api.send("DELETE", path + "?offset=2", ""), 400, "parameter=offset");
    assertError(
        api.send("POST", "/v1/trim/" + log + "?before=3&from=2", ""), 400, "parameter=from");
    assertError(api.send("PUT", path, "", "If-None-Match", "*"), 412, "exists");
    assertThat(api.send("GET", path + "?unrelated=1", "").body()).isEqualTo("[1,2,3]");
  }

  @Test
  void awarenessParameterSelectsTheLogOfATrimAndOfARedirect() {
    api.send("POST", path, "[1,2,3]", JSON);
    for (String state : List.of("a", "b", "c")) {
      api.send("POST", path + "?awareness=x", state, BINARY);
    }

    api.send("POST", "/v1/trim/" + log + "?awareness=x&before=3", "");
    var redirect = api.send("GET", path + "?awareness=x&offset=snapshot", "");

    assertThat(api.send("GET", path, "").body()).isEqualTo("[1,2,3]");
    assertThat(api.send("GET", path + getHeader(redirect, "Location"), "").body()).isEqualTo("c");
  }

  @Test
  void duplicateThatDiffersFromTheStoredAppendClaimsNoEntry() {
    appendAsProducer("1", 0, "If-Match", "0");
    api.send("POST", path, "[2,3]", JSON);

    var otherCondition = appendAsProducer("1", 0, "If-Match", "1");
    var otherBody = appendAsProducer("[1,4]", 0, "If-Match", "0");

    assertThat(List.of(otherCondition, otherBody))
        .allMatch(response -> response.statusCode() == 204)
        .allMatch(response -> getHeader(response, "Gemlog-Last-Entry").isEmpty());
    assertThat(getHeader(otherCondition, "Stream-Next-Offset")).endsWith("00001");
    assertThat(getHeader(otherBody, "Stream-Next-Offset")).endsWith("00000");
  }

  @Test
  void unconditionalDuplicateGetsTheOffsetAfterItsOwnEntry() {
    var original = appendAsProducer("1", 0);
    api.send("POST", path, "1", JSON);

    var duplicate = appendAsProducer("1", 0);

    assertThat(getHeader(duplicate, "Stream-Next-Offset"))
        .isEqualTo(getHeader(original, "Stream-Next-Offset"));
  }

  /** After the Back button, a browser uses a stored response even if that has no-cache. */
  @Test
  void cacheMayNotStoreARead() {
    assertThat(getHeader(api.send("GET", path + "?offset=-1", ""), "Cache-Control"))
        .isEqualTo("no-store");
  }

  @Test
  void appendWaitsForTheStartOfItsEpoch() throws InterruptedException {
    String textPath = path + "/text";
    api.send("PUT", textPath, "", "Content-Type", "text/plain");
    api.appendAsProducer(textPath, "a", "writer", 0, 0);

    var second =
        api.sendAsync(
            "POST",
            textPath,
            "c",
            "Content-Type",
            "text/plain",
            "Producer-Id",
            "writer",
            "Producer-Epoch",
            "1",
            "Producer-Seq",
            "1");
    Thread.sleep(Duration.ofMillis(300));
    api.appendAsProducer(textPath, "b", "writer", 1, 0);

    assertThat(second.join().statusCode()).isEqualTo(200);
    assertThat(api.appendAsProducer(textPath, "d", "writer", 2, 5)).isEqualTo(400);
    assertThat(api.send("GET", textPath, "").body()).isEqualTo("abc");
  }

  @Test
  void appendOutlastsASlowUploadOfTheStartOfItsEpoch() throws Exception {
    appendAsProducer("7", 0);
    try (var connection = new RawHttp2Connection(api.baseUrl())) {
      int start =
          connection.sendHeaders(
              "POST",
              path,
              false,
              "content-type",
              "application/json",
              "producer-id",
              "a-1",
              "producer-epoch",
              "1",
              "producer-seq",
              "0");
      connection.sendData(start, "[".getBytes(UTF_8), false);

      var second =
          api.send(
              "POST",
              path,
              "1",
              "Content-Type",
              "application/json",
              "Producer-Id",
              "a-1",
              "Producer-Epoch",
              "1",
              "Producer-Seq",
              "1");

      assertError(second, 409, "sequence-gap");
      assertThat(getHeader(second, "Producer-Expected-Seq")).isEqualTo("0");
    }
  }

  @Test
  void startOfAnEpochOvertakesAWaitingAppendWithStreamSeq() throws Exception {
    appendAsProducer("7", 0);
    try (var connection = new RawHttp2Connection(api.baseUrl())) {
      List<Integer> streamIds = new ArrayList<>();
      for (String sequence : List.of("1", "0")) {
        streamIds.add(
            connection.sendHeaders(
                "POST",
                path,
                false,
                "content-type",
                "application/json",
                "stream-seq",
                sequence,
                "producer-id",
                "a-1",
                "producer-epoch",
                "1",
                "producer-seq",
                sequence));
        connection.sendData(streamIds.getLast(), sequence.getBytes(UTF_8), true);
      }
      for (int streamId : streamIds) {
        assertThat(connection.readResponse(streamId).status).isEqualTo(200);
      }
    }
    assertThat(api.send("GET", path, "").body()).isEqualTo("[7,0,1]");
  }

  @Test
  void appendsWithStreamSeqOnOneConnectionKeepTheirOrder() throws Exception {
    List<Integer> values = IntStream.range(100, 200).boxed().toList();
    try (var connection = new RawHttp2Connection(api.baseUrl())) {
      List<Integer> streamIds = new ArrayList<>();
      for (int value : values) {
        int streamId =
            connection.sendHeaders(
                "POST", path, false, "content-type", "application/json", "stream-seq", "" + value);
        connection.sendData(streamId, Integer.toString(value).getBytes(UTF_8), true);
        streamIds.add(streamId);
      }
      for (int streamId : streamIds) {
        assertThat(connection.readResponse(streamId).status).isEqualTo(204);
      }
    }
    assertThat(api.send("GET", path, "").body()).isEqualTo(values.toString().replace(" ", ""));
  }

  @Test
  void yjsUpdateOfAnUnknownProviderIsStored() {
    String documentPath = "/v1/stream/yjs/" + UUID.randomUUID() + "/docs/a";
    api.send("PUT", documentPath, "");

    sendAsYjsProvider(documentPath, "\2ab", 20);
    sendAsYjsProvider(documentPath, "\2ab", 20);
    sendAsYjsProvider(documentPath, "\2cd", 21);

    assertThat(api.send("GET", documentPath, "").body()).isEqualTo("\2ab\2cd");
  }

  @Test
  void yjsUpdateIsStoredWhenThePropertiesAreFull() {
    String document = "yjs/" + UUID.randomUUID() + "/docs/a";
    String documentPath = "/v1/stream/" + document;
    api.send("PUT", documentPath, "");
    sendAsYjsProvider(documentPath, "\2ab", 9);
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      for (int index = 0; index < 19; index++) {
        setProperty(client, document, "filler" + index, index < 18 ? 250_000 : 100_000);
      }
      int usedBytes = client.getState(document).join().properties().estimateBytes();
      setProperty(
          client, document, "filler18", 100_000 + Limits.MAX_LOG_PROPERTIES_BYTES - usedBytes);
    }

    // The position cannot gain a digit, and the log then has no room for a new producer.
    sendAsYjsProvider(documentPath, "\2cd", 10);
    sendAsYjsProvider(documentPath, "\2ef", 11);

    assertThat(api.send("GET", documentPath, "").body()).isEqualTo("\2ab\2cd\2ef");
  }

  static void setProperty(GemlogClient client, String name, String key, int valueBytes) {
    var properties = LogProperties.of(Map.of(key, "x".repeat(valueBytes)));
    client.appendBatchIf(name, WriteCondition.NONE, List.of(), properties).join();
  }

  @Test
  void lateYjsDisconnectDoesNotHideTheUpdatesOfTheNextProvider() {
    String documentPath = "/v1/stream/yjs/" + UUID.randomUUID() + "/docs/a";
    api.send("PUT", documentPath, "");

    sendAsYjsProvider(documentPath, "\2ab", 0);
    sendAsYjsProvider(documentPath, "\2cd", 0);
    sendAsYjsProvider(documentPath, "", 1);
    sendAsYjsProvider(documentPath, "\2ef", 1);

    assertThat(api.send("GET", documentPath, "").body()).isEqualTo("\2ab\2cd\2ef");
  }

  @Test
  void eventStreamEndsWhenItsLogIsReplaced() {
    String binaryLog = log + "/binary";
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      client.append(binaryLog, new byte[1]).join();
      Iterator<String> events =
          api.openStream(path + "/binary?offset=-1&live=sse")
              .body()
              .filter("event: data"::equals)
              .iterator();
      events.next();
      client.append(binaryLog, new byte[1]).join();
      events.next();

      var _ = client.delete(binaryLog);
      client.append(binaryLog, new byte[1]).join();

      assertThat(events.hasNext()).isFalse();
    }
  }

  @Test
  void onlySuccessfulRequestsRestartTheTtl() throws InterruptedException {
    String[] configuration = {"Stream-TTL", "4", "Stream-Closed", "true"};
    List<String> names = List.of("/last", "/snapshot", "/confirmed", "/closed", "/rejected");
    names.forEach(name -> api.send("PUT", path + name, "a", configuration));

    for (int round = 0; round < 25; round++) {
      api.send("GET", path + "/last?last=0", "");
      api.send("GET", path + "/snapshot?offset=snapshot", "");
      assertThat(api.send("PUT", path + "/confirmed", "", configuration).statusCode())
          .isEqualTo(200);
      api.send("POST", path + "/closed", "", "Stream-Closed", "true");
      api.send("POST", path + "/rejected", "b", BINARY);
      Thread.sleep(Duration.ofMillis(200));
    }
    assertThat(names.subList(0, 4))
        .allMatch(name -> api.send("HEAD", path + name, "").statusCode() == 200);
    // A failover restarts the TTL, so the expiry has no deadline but the test's timeout.
    while (api.send("POST", path + "/rejected", "b", BINARY).statusCode() != 404) {
      Thread.sleep(Duration.ofMillis(200));
    }
  }

  @Test
  void liveReaderKeepsALogFromExpiring() throws InterruptedException {
    String expiringPath = path + "/expiring";
    api.send("PUT", expiringPath, "", "Stream-TTL", "3");
    api.send("PUT", path + "/shortened", "", "Stream-TTL", "3600");

    try (var _ = api.openStream(expiringPath + "?offset=now&live=sse").body();
        var _ = api.openStream(path + "/shortened?offset=now&live=sse").body();
        GemlogClient client = CLUSTER.createClientBuilder().build()) {
      var shortTtl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "3"));
      client.appendBatchIf(log + "/shortened", WriteCondition.NONE, List.of(), shortTtl).join();
      Thread.sleep(Duration.ofSeconds(5));
      assertThat(api.send("HEAD", path + "/shortened", "").statusCode()).isEqualTo(200);
      assertThat(api.send("HEAD", expiringPath, "").statusCode()).isEqualTo(200);
    }
    while (api.send("HEAD", expiringPath, "").statusCode() != 404) {
      Thread.sleep(Duration.ofMillis(100));
    }
  }

  @Test
  void eventStreamResumesWithinACharacter() {
    api.send("PUT", path + "/text", "", "Content-Type", "text/plain");
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      for (byte value : "🎨".getBytes(UTF_8)) {
        client.append(log + "/text", new byte[] {value}).join();
      }
    }

    var events =
        api.openStream(
            path + "/text?offset=-1&live=sse", "Accept", "text/event-stream", "Last-Event-ID", "3");

    assertThat(events.body().limit(2)).containsExactly("event: data", "data:🎨");
  }

  @Test
  void eventStreamRepeatsNoByteOfABase64Response() {
    api.send("PUT", path + "/text", "", "Content-Type", "text/plain");
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      client.append(log + "/text", new byte[] {"🎨".getBytes(UTF_8)[0]}).join();
    }
    String target = path + "/text?offset=1&live=sse";
    String cursorParameter = "";

    for (int responseIndex = 0; responseIndex < 3; responseIndex++) {
      var events = api.openStream(target + cursorParameter);
      assertThat(getHeader(events, "Stream-SSE-Data-Encoding")).isEqualTo("base64");
      String control =
          events.body().filter(line -> line.contains("streamCursor")).findFirst().orElseThrow();
      cursorParameter = control.replaceFirst(".*streamCursor\\D+(\\d+).*", "&cursor=$1");
    }
  }

  @Test
  void plainReadContinuesAnEventStreamWithinACharacterOrLineBreak() {
    for (String text : List.of("€ net", "\r\n net")) {
      String suffix = "/text" + (int) text.charAt(0);
      byte[] bytes = text.getBytes(UTF_8);
      api.send("PUT", path + suffix, "5", "Content-Type", "text/plain");
      try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
        client.append(log + suffix, Arrays.copyOf(bytes, 1)).join();
        String control =
            api.openStream(path + suffix + "?offset=-1&live=sse")
                .body()
                .filter(line -> line.contains("streamNextOffset"))
                .findFirst()
                .orElseThrow();
        String eventOffset = control.replaceFirst(".*Offset\":\"(\\w+).*", "$1");
        var empty = api.send("GET", path + suffix + "?offset=" + eventOffset, "");
        client.append(log + suffix, Arrays.copyOfRange(bytes, 1, bytes.length)).join();

        String target = path + suffix + "?offset=" + getHeader(empty, "Stream-Next-Offset");
        assertThat(empty.body()).isEmpty();
        for (String mode : List.of("", "&live=long-poll")) {
          assertThat(api.send("GET", target + mode, "").body()).isEqualTo(text.replace("\r\n", ""));
        }
      }
    }
  }

  @Test
  void eventStreamCompletesTheLineBreakOfAPlainRead() {
    api.send("PUT", path + "/text", "one\r", "Content-Type", "text/plain");
    api.send("POST", path + "/text", "\ntwo", "Content-Type", "text/plain");

    var afterRead = api.openStream(path + "/text?offset=1&live=sse");
    var afterEvent = api.openStream(path + "/text?offset=-1&live=sse", "Last-Event-ID", "1_0d");
    var afterReconnection = api.openStream(path + "/text?offset=1&live=sse", "Last-Event-ID", "1");

    assertThat(afterReconnection.body().limit(3))
        .containsExactly("event: data", "data:", "data:two");
    assertThat(afterRead.body().limit(3)).containsExactly("event: data", "data:", "data:two");
    assertThat(afterEvent.body().limit(2)).containsExactly("event: data", "data:two");
  }

  @Test
  void eventIdWithinACharacterIsAConditionAndSurvivesATrim() {
    api.send("PUT", path + "/text", "", "Content-Type", "text/plain");
    byte[] bytes = "€".getBytes(UTF_8);
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      client.append(log + "/text", Arrays.copyOf(bytes, 2)).join();
      List<String> ids =
          api.openStream(path + "/text?offset=-1&live=sse")
              .body()
              .filter(line -> line.startsWith("id:"))
              .map(line -> line.substring(3))
              .limit(2)
              .toList();
      String id = ids.getFirst();
      assertThat(ids).containsOnly(id);
      assertThat(id).endsWith("1_e282");
      client.append(log + "/text", new byte[] {bytes[2]}).join();
      client.trim(log + "/text", 2).join();

      assertThat(api.send("DELETE", path + "/text", "", "If-Match", "\"" + id + "\"").statusCode())
          .isEqualTo(412);
      assertThat(api.openStream(path + "/text?live=sse&offset=" + id).body().limit(2))
          .containsExactly("event: data", "data:€");
    }
  }

  @Test
  void carryOfADeletedLogStaysOutOfTheRecreatedOne() {
    var created = api.send("PUT", path + "/text", "old\r", "Content-Type", "text/plain");
    String offset = getHeader(created, "Stream-Next-Offset");
    api.send("DELETE", path + "/text", "");
    api.send("PUT", path + "/text", "\nnew", "Content-Type", "text/plain");

    assertError(api.send("GET", path + "/text?offset=" + offset + "_0d", ""), 410, "deleted");
    assertThat(api.send("GET", path + "/text?offset=1_0d", "").body()).isEqualTo("\nnew");
  }

  @Test
  void eventIdFromBeforeTheUpgradeDoublesNoLineBreak() {
    api.send("PUT", path + "/text", "one\r", "Content-Type", "text/plain");
    api.send("POST", path + "/text", "\ntwo", "Content-Type", "text/plain");

    var events = api.openStream(path + "/text?offset=-1&live=sse", "Last-Event-ID", "1");

    assertThat(events.body().limit(2)).containsExactly("event: data", "data:two");
  }

  @Test
  void producerIdHoldsTheLongestEncodedDocumentId() {
    api.send("PUT", path + "/text", "", "Content-Type", "text/plain");
    String producerId = "%E8".repeat(Limits.MAX_NAME_BYTES) + "-4294967295";

    assertThat(api.appendAsProducer(path + "/text", "a", producerId, 0, 0)).isEqualTo(200);
    assertThat(api.appendAsProducer(path + "/text", "a", producerId, 0, 0)).isEqualTo(204);
  }

  /** An empty {@code update} is the provider's disconnect request. */
  private void sendAsYjsProvider(String documentPath, String update, int sequence) {
    String[] headers = {
      "Content-Type", "application/octet-stream",
      "Producer-Id", "a-1",
      "Producer-Epoch", "0",
      "Producer-Seq", Integer.toString(sequence),
      "Stream-Closed", Boolean.toString(update.isEmpty())
    };
    assertThat(api.send("POST", documentPath, update, headers).statusCode()).isIn(200, 204);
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
