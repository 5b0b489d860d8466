package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteListingException;
import io.gemlog.client.LogPage;
import io.gemlog.http.transport.Content;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.Json;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.QueryStringEncoder;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lists names as a JSON array: one page if the request has a limit, and otherwise all of them, each
 * page fetched once the previous one is sent. Owned by the loop.
 */
final class ListRequest {
  private static final int MAX_PAGE_NAMES = 10_000;

  private static final AsciiString LINK = AsciiString.cached("link");

  private final GemlogClient client;
  private final PageFetcher fetcher;
  private final Exchange exchange;
  private final String prefix;

  /** Whether the client accepts a listing without the logs that a sealed shard has lost. */
  private final boolean acceptsSurviving;

  ListRequest(GemlogClient client, PageFetcher fetcher, Exchange exchange) {
    this.client = client;
    this.fetcher = fetcher;
    this.exchange = exchange;
    this.prefix = Objects.toString(exchange.findParameter("prefix"), "");
    this.acceptsSurviving = "true".equals(exchange.findParameter("surviving"));
  }

  void start() {
    exchange.getAuthorization().checkPrefix(Operation.READ, prefix);
    exchange.discardBody();
    String after = Objects.toString(exchange.findParameter("after"), "");
    String limit = exchange.findParameter("limit");
    if (limit == null) {
      fetchPage(after, MAX_PAGE_NAMES, this::respondWithAllPages);
    } else {
      int maxNames = parseLimit(limit);
      fetchPage(after, maxNames, page -> respondWithPage(page, maxNames));
    }
  }

  private static int parseLimit(String text) {
    long limit = StreamHeaders.parseNumber("limit", text);
    if (limit < 1 || limit > MAX_PAGE_NAMES) {
      throw HttpError.ofInvalid("limit=" + limit + " is not between 1 and " + MAX_PAGE_NAMES);
    }
    return (int) limit;
  }

  private void fetchPage(String after, int maxNames, Consumer<LogPage> onPage) {
    fetcher.fetchPage(exchange, () -> listPage(after, maxNames), onPage);
  }

  private CompletableFuture<LogPage> listPage(String after, int maxNames) {
    CompletableFuture<LogPage> page = client.listPage(prefix, after, maxNames);
    return acceptsSurviving ? IncompleteListingException.acceptSurviving(page, _ -> {}) : page;
  }

  private void respondWithPage(LogPage page, int maxNames) {
    ResponseHeaders headers = createHeaders();
    if (!page.last()) {
      // A reference without a path stays valid behind a proxy that adds a path prefix.
      QueryStringEncoder next = new QueryStringEncoder("");
      next.addParam("prefix", prefix);
      next.addParam("after", page.getLastName());
      next.addParam("limit", Integer.toString(maxNames));
      if (acceptsSurviving) {
        next.addParam("surviving", "true");
      }
      headers.add(LINK, "<" + next + ">; rel=\"next\"");
    }
    exchange.respond(OK, headers, encodeArray(page));
  }

  private void respondWithAllPages(LogPage firstPage) {
    if (firstPage.last()) {
      respondWithPage(firstPage, MAX_PAGE_NAMES);
    } else {
      exchange.startStreaming(createHeaders());
      sendPage(firstPage, /* first= */ true);
    }
  }

  /** Sends the part of the array that holds {@code page}. A failure leaves the array unclosed. */
  private void sendPage(LogPage page, boolean first) {
    byte[] array = encodeArray(page);
    if (!first) {
      array[0] = (byte) (page.names().isEmpty() ? ' ' : ',');
    }
    if (page.last()) {
      exchange.sendChunk(Content.ofBytes(array), exchange::endStreaming);
    } else {
      String after = page.getLastName();
      exchange.sendChunk(
          Content.ofBytes(Arrays.copyOf(array, array.length - 1)),
          () -> fetchPage(after, MAX_PAGE_NAMES, next -> sendPage(next, /* first= */ false)));
    }
  }

  private static byte[] encodeArray(LogPage page) {
    String[] names = page.names().toArray(String[]::new);
    return Json.encodeValue(json -> json.writeArray(names, 0, names.length));
  }

  private ResponseHeaders createHeaders() {
    ResponseHeaders headers = exchange.createHeaders();
    headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return headers;
  }
}
