package io.gemlog.http.stream;

import io.gemlog.http.transport.Exchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Turns the body of one request into entries, as {@link ContentType#splitBody} does. */
@FunctionalInterface
interface BodySplitter {
  /** The loop parses this much JSON in about a millisecond. */
  int MAX_INLINE_JSON_BYTES = 128 << 10;

  List<byte[]> splitBody(ContentType contentType, byte[] body);

  /**
   * Passes a splitter for {@code exchange} to {@code action}, after {@code worker} has parsed long
   * JSON.
   */
  static void prepareSplitter(Exchange exchange, Executor worker, Consumer<BodySplitter> action) {
    byte[] body = exchange.getBody();
    String header =
        body.length > MAX_INLINE_JSON_BYTES
            ? exchange.findHeader(HttpHeaderNames.CONTENT_TYPE)
            : null;
    if (header == null || !ContentType.parse(header).isJson()) {
      action.accept(ContentType::splitBody);
      return;
    }
    var messages = CompletableFuture.supplyAsync(() -> JsonMessages.splitMessages(body), worker);
    BodySplitter splitter = (_, _) -> messages.join();
    exchange.await(messages, _ -> action.accept(splitter), _ -> action.accept(splitter));
  }
}
