package io.gemlog.cli.sweep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Limits;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** HTTP/1.1 requests at their limits, and complete requests in both HTTP versions. */
final class HttpProbes {
  static final String STREAM_PATH = "/v1/stream/";
  static final String BINARY = "application/octet-stream";

  /** With a log's path, about the longest request line. */
  static final String LONGEST_QUERY =
      IntStream.range(0, 790).mapToObj(index -> "&p" + index).collect(Collectors.joining());

  /** Alternating names and values, close to the limits on their count and their size. */
  static final List<String> LARGEST_HEADERS =
      IntStream.range(0, 60)
          .boxed()
          .flatMap(index -> Stream.of("x-" + index, "v".repeat(20)))
          .toList();

  private HttpProbes() {}

  static List<Probe> createProbes() {
    String longestArray = "[" + "0,".repeat(Limits.MAX_BATCH_ENTRIES - 1) + "0]";
    String deepestArrays = "[" + ("[".repeat(999) + "]".repeat(999) + ",").repeat(5000) + "0]";

    return List.of(
        floodPaths(
            "operations", "/health", "/ready", "/metrics", "/status", "/dashboard.js", "/absent"),
        readLargestLog("read", "", "?offset=1", "?last=10000"),
        readLargestLog("read-entries", "?format=entries", "?format=entries&offset=1"),
        readLargestLog("read-sse", "?offset=-1&live=sse"),
        new Probe("http/read-many-logs", HttpProbes::readManyLargeLogs),
        new Probe("http/sse-line-breaks", HttpProbes::followLineBreaks),
        new Probe("http/fan-out", HttpProbes::appendToLiveReaders),
        new Probe(
            "http/largest-bodies",
            sweep -> postBodies(sweep, BINARY, "x".repeat(Limits.MAX_ENTRY_BYTES), 1)),
        new Probe(
            "http/longest-arrays",
            sweep -> postBodies(sweep, "application/json", longestArray, Limits.MAX_BATCH_ENTRIES)),
        new Probe(
            "http/deepest-arrays",
            sweep -> postBodies(sweep, "application/json", deepestArrays, 5001)),
        new Probe("http/longest-keys", HttpProbes::postDistinctKeys),
        new Probe("http/producers", sweep -> appendAsNewProducers(sweep, 8)),
        new Probe("http/longest-producer-ids", sweep -> appendAsNewProducers(sweep, 590)),
        new Probe("http/incomplete-headers", HttpProbes::sendIncompleteHeaders),
        new Probe("http/incomplete-bodies", HttpProbes::sendIncompleteBodies),
        new Probe(
            "http/smallest-chunks",
            sweep ->
                createFlood(sweep, formatPost(sweep, "Transfer-Encoding: chunked"), "1\r\nx\r\n")
                    .runBothModes(sweep)));
  }

  private static Probe floodPaths(String name, String... paths) {
    return new Probe(
        "http/" + name, sweep -> createFlood(sweep, "", formatGets("", paths)).runBothModes(sweep));
  }

  private static Probe readLargestLog(String name, String... queries) {
    return new Probe(
        "http/" + name,
        sweep -> {
          String requests = formatGets(STREAM_PATH + WriteProbes.createLargestLog(sweep), queries);
          createFlood(sweep, requests.repeat(20), "").runBothModes(sweep);
        });
  }

  private static void readManyLargeLogs(Sweep sweep) throws Exception {
    List<String> logs = Stream.generate(() -> sweep.createLogName(8)).limit(40).toList();
    logs.forEach(log -> sweep.client.append(log, new byte[Limits.MAX_ENTRY_BYTES]).join());
    AtomicInteger nextIndex = new AtomicInteger();
    createFlood(sweep, "", "")
        .withHandshake(
            socket -> {
              String log = logs.get(nextIndex.getAndIncrement() % logs.size());
              socket
                  .getOutputStream()
                  .write(formatGets(STREAM_PATH, log).repeat(20).getBytes(UTF_8));
            })
        .runBothModes(sweep);
  }

  /** SSE expands each line break to six bytes. */
  private static void followLineBreaks(Sweep sweep) throws Exception {
    String path = STREAM_PATH + sweep.createLogName(8);
    try (HttpClient http = sweep.createHttpClient(HttpClient.Version.HTTP_1_1)) {
      assertThat(
              sendRequest(
                  sweep,
                  http,
                  "PUT",
                  path,
                  "\n".repeat(Limits.MAX_ENTRY_BYTES).getBytes(UTF_8),
                  "Content-Type",
                  "text/plain"))
          .isEqualTo(201);
    }
    createFlood(sweep, formatGets(path, "?offset=-1&live=sse"), "").runBothModes(sweep);
  }

  private static void appendToLiveReaders(Sweep sweep) throws Exception {
    String log = createSmallLog(sweep);
    List<Probe.Load> loads = new ArrayList<>();
    for (String mode :
        List.of("sse", "sse&format=entries", "long-poll", "long-poll&format=entries")) {
      String requests = formatGets(STREAM_PATH + log, "?offset=now&live=" + mode).repeat(3);
      loads.add(part -> createFlood(part, requests, "").runReading(part, 10));
      loads.add(part -> createFlood(part, requests, "").runWithoutReading(part, 400));
    }
    loads.add(part -> WriteProbes.appendPeriodically(part, log));
    sweep.applyConcurrently(loads);
  }

  private static void postBodies(Sweep sweep, String contentType, String text, int entryCount)
      throws Exception {
    byte[] body = text.getBytes(UTF_8);
    repeatAppend(
        sweep,
        16,
        contentType,
        entryCount,
        (http, path) -> sendRequest(sweep, http, "POST", path, body, "Content-Type", contentType));
  }

  private static void postDistinctKeys(Sweep sweep) throws Exception {
    repeatAppend(
        sweep,
        40,
        "application/json",
        1,
        (http, path) -> {
          String object =
              Stream.generate(
                      () ->
                          "\"" + "k".repeat(49_900) + UUID.randomUUID() + "\":" + "1".repeat(1000))
                  .limit(100)
                  .collect(Collectors.joining(",", "{", "}"));
          return sendRequest(
              sweep,
              http,
              "POST",
              path,
              object.getBytes(UTF_8),
              "Content-Type",
              "application/json");
        });
  }

  private static void appendAsNewProducers(Sweep sweep, int idLength) throws Exception {
    AtomicInteger nextId = new AtomicInteger();
    repeatAppend(
        sweep,
        1000,
        BINARY,
        1,
        (http, path) ->
            sendRequest(
                sweep,
                http,
                "POST",
                path,
                new byte[25],
                "Content-Type",
                BINARY,
                "Producer-Id",
                "p".repeat(idLength) + nextId.incrementAndGet(),
                "Producer-Epoch",
                "9007199254740991",
                "Producer-Seq",
                "0"));
  }

  /** Repeats {@code append} in each HTTP version, and compares its statuses with the log's end. */
  private static void repeatAppend(
      Sweep sweep,
      int threadCount,
      String contentType,
      int entryCount,
      ToIntBiFunction<HttpClient, String> append)
      throws Exception {
    for (HttpClient.Version version :
        List.of(HttpClient.Version.HTTP_1_1, HttpClient.Version.HTTP_2)) {
      if (version == HttpClient.Version.HTTP_2 && !sweep.cluster.isSecure()) {
        continue; // The JDK's client cannot use prior knowledge.
      }
      String log = sweep.createLogName(Limits.MAX_NAME_BYTES);
      LongAdder acknowledged = new LongAdder();
      LongAdder unrefused = new LongAdder();
      try (HttpClient http = sweep.createHttpClient(version)) {
        sendRequest(
            sweep, http, "PUT", STREAM_PATH + log, new byte[0], "Content-Type", contentType);
        sweep.repeatStep(
            threadCount,
            _ -> {
              int status = append.applyAsInt(http, STREAM_PATH + log);
              acknowledged.add(status / 100 == 2 ? entryCount : 0);
              unrefused.add(status / 100 == 4 || status == 503 ? 0 : entryCount);
            });
      }
      assertThat(sweep.client.getLastEntryNumber(log).join())
          .isBetween(acknowledged.sum(), unrefused.sum());
    }
  }

  private static void sendIncompleteHeaders(Sweep sweep) throws Exception {
    String request = formatRequest("GET /health?" + LONGEST_QUERY, "X: " + "v".repeat(8000));
    createFlood(sweep, request.strip(), "").runReading(sweep, 3000);
  }

  private static void sendIncompleteBodies(Sweep sweep) throws Exception {
    createFlood(sweep, formatPost(sweep, "Content-Length: 8000") + "x".repeat(4000), "")
        .runReading(sweep, 11_000);
    createFlood(
            sweep,
            formatPost(sweep, "Content-Length: " + Limits.MAX_BATCH_BYTES) + "x".repeat(200_000),
            "")
        .runReading(sweep, 1900);
  }

  /** Returns the status, or 0 if the connection failed. */
  static int sendRequest(
      Sweep sweep, HttpClient http, String method, String path, byte[] body, String... headers) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(sweep.server.getHttpUrl() + path))
            .timeout(Duration.ofMinutes(1))
            .header("Authorization", "Bearer " + sweep.getToken())
            .headers(headers)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) -> {
              sweep.outcomes.countOutcome(
                  failure == null
                      ? response.statusCode() + " " + response.body()
                      : failure.toString());
              return failure == null ? response.statusCode() : 0;
            })
        .join();
  }

  static String createSmallLog(Sweep sweep) {
    String log = sweep.createLogName(8);
    sweep.client.append(log, new byte[1]).join();
    return log;
  }

  private static String formatPost(Sweep sweep, String lengthHeader) {
    return formatRequest(
        "POST " + STREAM_PATH + createSmallLog(sweep) + "?" + LONGEST_QUERY,
        "Content-Type: " + BINARY,
        lengthHeader);
  }

  private static String formatGets(String prefix, String... suffixes) {
    return Stream.of(suffixes)
        .map(suffix -> formatRequest("GET " + prefix + suffix))
        .collect(Collectors.joining());
  }

  static String formatRequest(String methodAndTarget, String... headers) {
    return Stream.of(headers)
        .map(header -> header + "\r\n")
        .collect(
            Collectors.joining("", methodAndTarget + " HTTP/1.1\r\nHost: localhost\r\n", "\r\n"));
  }

  static Flood createFlood(Sweep sweep, String initial, String repeated) {
    return createFlood(sweep, initial.getBytes(UTF_8), repeated.getBytes(UTF_8));
  }

  /** The receiver counts the first status line of each connection, and the bytes after it. */
  static Flood createFlood(Sweep sweep, byte[] initial, byte[] repeated) {
    return new Flood(
        URI.create(sweep.server.getHttpUrl()).getPort(),
        _ -> {},
        initial,
        Flood.repeatBytes(repeated),
        socket -> {
          InputStream input = socket.getInputStream();
          String status = new String(input.readNBytes("HTTP/1.1 200".length()), UTF_8);
          sweep.outcomes.countOutcome(status.startsWith("HTTP") ? status : "no status line");
          byte[] buffer = new byte[16 << 10];
          while (input.readNBytes(buffer, 0, buffer.length) == buffer.length) {
            sweep.outcomes.countOutcome("16 KiB received");
          }
        });
  }
}
