package io.gemlog.check.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.ReadRange;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/**
 * Sends HTTP requests to random servers in a random version, and translates the answers.
 * Thread-safe.
 */
final class HttpTransport implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final int STATUS_NOT_FOUND = 404;
  private static final int STATUS_PRECONDITION_FAILED = 412;

  private final ObjectMapper mapper = new ObjectMapper();
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final Http2Client http2Client = new Http2Client(REQUEST_TIMEOUT);
  private final Map<HttpClient.Version, Long> answerCounts =
      new ConcurrentSkipListMap<>(
          Map.of(HttpClient.Version.HTTP_1_1, 0L, HttpClient.Version.HTTP_2, 0L));
  private final List<Address> servers;
  private volatile boolean closed;

  /** Each of {@code servers} must serve HTTP on its port plus 1. */
  HttpTransport(List<Address> servers) {
    this.servers = servers;
  }

  boolean isClosed() {
    return closed;
  }

  Map<HttpClient.Version, Long> getAnswerCounts() {
    return new TreeMap<>(answerCounts);
  }

  HttpRequest.Builder createRequest(String logAndQuery, RandomGenerator random) {
    Address server = servers.get(random.nextInt(servers.size()));
    Address address = new Address(server.host(), server.port() + 1);
    return HttpRequest.newBuilder(URI.create("http://" + address + "/v1/stream/" + logAndQuery))
        .version(random.nextBoolean() ? HttpClient.Version.HTTP_2 : HttpClient.Version.HTTP_1_1);
  }

  <T> HttpAnswer<T> sendGet(HttpRequest request, BodySubscriber<T> subscriber) throws IOException {
    return sendRequest(request, new byte[0], subscriber);
  }

  /** One deadline covers the response's body too, which the JDK's request timeout does not. */
  private <T> HttpAnswer<T> sendRequest(
      HttpRequest request, byte[] body, BodySubscriber<T> subscriber) throws IOException {
    long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    try {
      HttpClient.Version version = request.version().orElseThrow();
      CompletableFuture<HttpAnswer<T>> exchange =
          version == HttpClient.Version.HTTP_2
              ? http2Client.sendRequest(request, body, subscriber)
              : client.sendAsync(request, _ -> subscriber).thenApply(HttpAnswer::of);
      HttpAnswer<T> answer = awaitExchange(exchange, deadlineNanos);
      answerCounts.merge(version, 1L, Long::sum);
      return answer;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause
          ? cause
          : new IOException("no response to request=" + request, e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("request=" + request + " exceeded timeout=" + REQUEST_TIMEOUT, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted during request=" + request, e);
    }
  }

  /** Aborts an {@code exchange} that is incomplete when the wait ends. */
  private static <T> T awaitExchange(CompletableFuture<T> exchange, long deadlineNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    try {
      return exchange.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException | TimeoutException e) {
      exchange.cancel(true);
      throw e;
    }
  }

  /** Makes one attempt to append a single entry. */
  Outcome sendAppend(HttpRequest.Builder head, byte[] entry) {
    HttpRequest request = head.POST(BodyPublishers.ofByteArray(entry)).build();
    try {
      HttpAnswer<String> response = sendRequest(request, entry, BodySubscribers.ofString(UTF_8));
      return switch (response.statusCode()) {
        case 204 -> convertNoContent(request, parseOffset(response));
        case 200 -> new Outcome.Acknowledged(parseOffset(response), parseOffset(response));
        case STATUS_PRECONDITION_FAILED -> new Outcome.Conflict(parseOffset(response));
        default -> convertError(response);
      };
    } catch (ConnectException notSent) {
      return new Outcome.Rejected(notSent.toString());
    } catch (IOException lostConnection) {
      return new Outcome.Unknown(lostConnection.toString());
    }
  }

  /** Reads the end of a log that is not trimmed or deleted. Each page may have another server. */
  Outcome sendRead(String log, int entryCount, RandomGenerator random) {
    try {
      return HttpTailRead.readLast(
          parameter -> fetchPage(log + "?format=entries&paged=true&" + parameter, random),
          entryCount);
    } catch (IOException lostConnection) {
      return new Outcome.Rejected(lostConnection.toString());
    }
  }

  /** The range must end at an entry that exists, in a log that is not trimmed or deleted. */
  Outcome sendBoundedRead(String log, Request.ReadBounded read, RandomGenerator random) {
    ReadRange range = read.range();
    String query =
        "?format=entries&before=%d&limit=%d"
                .formatted(range.beforeEntryNumber() - 1, read.maxEntries())
            + formatBound("since", range.sinceMillis(), ReadRange.ALL.sinceMillis())
            + formatBound("until", range.untilMillis(), ReadRange.ALL.untilMillis())
            + formatBound("last", range.lastCount(), ReadRange.ALL.lastCount());
    try {
      return switch (fetchPage(log + query, random)) {
        case HttpTailRead.Page page ->
            new Outcome.Entries(page.entries().stream().map(JavaTransport::convertEntry).toList());
        case HttpTailRead.Failure failure -> failure.outcome();
      };
    } catch (IOException lostConnection) {
      return new Outcome.Rejected(lostConnection.toString());
    }
  }

  private static String formatBound(String parameter, long value, long unbounded) {
    return value == unbounded ? "" : "&" + parameter + "=" + value;
  }

  private HttpTailRead.Response fetchPage(String logAndQuery, RandomGenerator random)
      throws IOException {
    HttpAnswer<String> response =
        sendGet(createRequest(logAndQuery, random).build(), BodySubscribers.ofString(UTF_8));
    return switch (response.statusCode()) {
      case 200 ->
          new HttpTailRead.Page(
              parseEntries(response.body()),
              parseOffset(response),
              response.headers().firstValue("Stream-Up-To-Date").isPresent());
      case STATUS_NOT_FOUND -> new HttpTailRead.Failure(new Outcome.Slice(false, 1, 0, List.of()));
      default -> new HttpTailRead.Failure(convertError(response));
    };
  }

  /** Parses {@code format=entries}. */
  List<Entry> parseEntries(String json) {
    try {
      List<Entry> entries = new ArrayList<>();
      for (JsonNode entry : mapper.readTree(json)) {
        entries.add(
            new Entry(
                entry.required("number").asLong(),
                entry.required("timestampMillis").asLong(),
                entry.required("base64").binaryValue()));
      }
      return entries;
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed entries=" + json, e);
    }
  }

  @Override
  public void close() {
    closed = true;
    client.shutdownNow();
    http2Client.close();
  }

  /** Only a condition tells a producer's duplicate at which number its entry is. */
  private static Outcome convertNoContent(HttpRequest request, long offset) {
    return request.headers().firstValue("Producer-Id").isPresent()
            && request.headers().firstValue("If-Match").isEmpty()
        ? new Outcome.Duplicate(offset)
        : new Outcome.Acknowledged(offset, offset);
  }

  private static long parseOffset(HttpAnswer<String> response) {
    String offset = response.headers().firstValue("Stream-Next-Offset").orElseThrow();
    return Long.parseLong(offset.split("_", -1)[1]);
  }

  /** The requests are valid, so only an absent log or an outage may refuse one. */
  private static Outcome convertError(HttpAnswer<String> response) {
    String message = response.statusCode() + " " + response.body();
    String outcome = response.headers().firstValue("Gemlog-Outcome").orElse("");
    return switch (response.statusCode() + " " + outcome) {
      case "404 rejected", "503 rejected" -> new Outcome.Rejected(message);
      case "500 unknown", "504 unknown" -> new Outcome.Unknown(message);
      default -> new Outcome.Undocumented(message);
    };
  }
}
