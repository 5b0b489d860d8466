package io.gemlog.http.stream.format;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.transport.Exchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Turns the body of one request into entries, as {@link ContentType#splitBody} does. */
@FunctionalInterface
public interface BodySplitter {
  /** The loop parses this much JSON in about a millisecond. */
  int MAX_INLINE_JSON_BYTES = 128 << 10;

  List<byte[]> splitBody(ContentType contentType, byte[] body);

  /**
   * Passes a splitter for {@code exchange} to {@code action}, after {@code worker} has parsed long
   * JSON. The worker must have one thread: all requests with Stream-Seq go through its queue, so
   * that a short one does not overtake a long one.
   */
  static void prepareSplitter(Exchange exchange, Executor worker, Consumer<BodySplitter> action) {
    byte[] body = exchange.getBody();
    String header =
        body.length > MAX_INLINE_JSON_BYTES
            ? exchange.findHeader(HttpHeaderNames.CONTENT_TYPE)
            : null;
    boolean longJson = header != null && ContentType.parse(header).isJson();
    if (!longJson && exchange.findHeader(StreamHeaders.SEQUENCE) == null) {
      action.accept(ContentType::splitBody);
      return;
    }
    // The callback precedes the task, so it is always queued on the loop, in the worker's order.
    var messages = new CompletableFuture<List<byte[]>>();
    BodySplitter splitter = longJson ? (_, _) -> messages.join() : ContentType::splitBody;
    exchange.await(messages, _ -> action.accept(splitter), _ -> action.accept(splitter));
    var _ =
        messages.completeAsync(
            () -> longJson ? JsonMessages.splitMessages(body) : List.of(), worker);
  }
}
