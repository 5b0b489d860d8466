package io.gemlog.bench.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.gemlog.protocol.feed.FeedPage;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.function.Consumer;

/** Reads the change feed from one server, with polls and server-sent events. */
final class HttpFeedSource implements FeedSource {
  private static final ObjectReader PAGE_READER = new ObjectMapper().readerFor(FeedPage.class);
  private static final String DATA_FIELD = "data:";

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String baseUrl;

  HttpFeedSource(String baseUrl) {
    this.baseUrl = baseUrl;
  }

  private InputStream openResponse(String query, String cursor)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response =
        client.send(
            HttpRequest.newBuilder(URI.create(baseUrl + "/v1/changes" + query))
                .POST(HttpRequest.BodyPublishers.ofString(cursor))
                .build(),
            HttpResponse.BodyHandlers.ofInputStream());
    if (response.statusCode() != 200) {
      throw new IOException(
          "the change feed returned " + new String(response.body().readAllBytes(), UTF_8));
    }
    return response.body();
  }

  @Override
  public FeedPage readPage(String cursor) throws IOException, InterruptedException {
    try (InputStream body = openResponse("", cursor)) {
      return PAGE_READER.readValue(body.readAllBytes());
    }
  }

  @Override
  public void followPages(
      String cursor, Consumer<FeedPage> handler, Consumer<Throwable> failureHandler) {
    Runnable loop =
        () -> {
          try {
            for (String next = cursor; ; ) {
              next = readEvents(next, handler);
            }
          } catch (IOException | InterruptedException e) {
            failureHandler.accept(e);
          }
        };
    Thread.ofPlatform().daemon().name("bench-feed").start(loop);
  }

  /** Reads one response to its end, and returns its last cursor. */
  private String readEvents(String cursor, Consumer<FeedPage> handler)
      throws IOException, InterruptedException {
    String last = cursor;
    try (var lines =
        new BufferedReader(new InputStreamReader(openResponse("?live=sse", cursor), UTF_8))) {
      for (String line; (line = lines.readLine()) != null; ) {
        if (line.startsWith(DATA_FIELD)) {
          FeedPage page = PAGE_READER.readValue(line.substring(DATA_FIELD.length()));
          handler.accept(page);
          last = page.cursor();
        }
      }
    }
    return last;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
