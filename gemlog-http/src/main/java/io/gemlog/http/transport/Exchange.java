package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request and its response. Only the HTTP event loop may call it. */
public final class Exchange {
  private static final byte[] NO_BODY = new byte[0];
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final AsciiString SANDBOX = AsciiString.cached("sandbox; default-src 'none'");
  private static final AsciiString RESOURCE_POLICY =
      AsciiString.cached("cross-origin-resource-policy");
  private static final AsciiString SAME_ORIGIN = AsciiString.cached("same-origin");

  final RequestBody body;
  private final HttpConnection connection;
  private final HttpRequest request;
  private final QueryStringDecoder uri;
  private @Nullable Authorization authorization;
  private boolean keepAlive;
  private boolean responseStarted;
  private Runnable disconnectHandler = () -> {};

  Exchange(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    this.uri = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri());
    this.body = new RequestBody(connection.listener.budget);
    this.keepAlive =
        request.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(request);
  }

  /** Returns an exchange through which to refuse a request whose headers have not arrived. */
  static Exchange ofUnreadRequest(HttpConnection connection) {
    return new Exchange(
        connection, new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
  }

  public HttpMethod getMethod() {
    return request.method();
  }

  /** Returns the percent-decoded path. Lossy decoding would merge distinct log names. */
  public String getPath() {
    String rawPath = uri.rawPath();
    String path;
    try {
      path = uri.path();
    } catch (IllegalArgumentException e) {
      throw HttpError.ofInvalid("path=" + rawPath + " has an invalid percent-encoding");
    }
    if (ByteBufUtil.utf8Bytes(rawPath) != rawPath.length()
        || (path.indexOf('\uFFFD') >= 0
            && !rawPath.toUpperCase(Locale.ROOT).contains("%EF%BF%BD"))) {
      throw HttpError.ofInvalid("path=" + rawPath + " is not percent-encoded UTF-8");
    }
    return path;
  }

  public Offsets getOffsets() {
    return connection.listener.offsets;
  }

  public String getRawPath() {
    return uri.rawPath();
  }

  /** Returns the scheme and the authority by which the client addressed this server. */
  public String getBaseUrl() {
    String scheme = connection.listener.usesTls() ? "https://" : "http://";
    return scheme + request.headers().get(HttpHeaderNames.HOST, "localhost");
  }

  public @Nullable String findHeader(CharSequence name) {
    return request.headers().get(name);
  }

  /** Returns the value of a query parameter, which must not be repeated, or null. */
  public @Nullable String findParameter(String name) {
    List<String> values;
    try {
      values = uri.parameters().get(name);
    } catch (IllegalArgumentException e) {
      throw HttpError.ofInvalid("the query has an invalid percent-encoding");
    }
    if (values != null && values.size() > 1) {
      throw HttpError.ofInvalid("parameter " + name + " is given " + values.size() + " times");
    }
    return values == null ? null : values.getFirst();
  }

  /**
   * Verifies the bearer token, or throws {@link HttpError}. A route that never calls this is
   * public.
   */
  public Authorization getAuthorization() {
    if (authorization == null) {
      authorization =
          connection.listener.authenticateRequest(findHeader(HttpHeaderNames.AUTHORIZATION));
    }
    return authorization;
  }

  public byte[] getBody() {
    return body.getBytes();
  }

  /**
   * Passes the result of {@code future}, from any thread, to {@code action} on the loop, or
   * responds with its failure.
   */
  public <T> void await(CompletableFuture<T> future, Consumer<T> action) {
    await(future, action, this::fail);
  }

  /** Awaits like {@link #await(CompletableFuture, Consumer)}, but passes a failure to a handler. */
  public <T> void await(
      CompletableFuture<T> future, Consumer<T> action, Consumer<Throwable> failureHandler) {
    future.handle(
        (result, failure) -> {
          Runnable task =
              failure == null ? () -> action.accept(result) : () -> failureHandler.accept(failure);
          if (connection.channel.eventLoop().inEventLoop()) {
            runGuarded(task);
          } else {
            connection.channel.eventLoop().execute(() -> runGuarded(task));
          }
          return null;
        });
  }

  /** Runs {@code task} after {@code delayNanos}, unless the returned future is cancelled. */
  public Future<?> schedule(long delayNanos, Runnable task) {
    return connection
        .channel
        .eventLoop()
        .schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Runs {@code task}, and responds with any exception that it throws. */
  public void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** Runs {@code handler} if the client disconnects before the response is complete. */
  public void setDisconnectHandler(Runnable handler) {
    disconnectHandler = handler;
  }

  public boolean isConnected() {
    return connection.channel.isActive();
  }

  /**
   * Returns the headers that every response has. They keep a browser from running stored bytes as a
   * page of this origin, so a route that serves a page replaces Content-Security-Policy.
   */
  public HttpHeaders createHeaders() {
    HttpHeaders headers = new DefaultHttpHeaders();
    headers.add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
    headers.add(HttpHeaderNames.CONTENT_SECURITY_POLICY, SANDBOX);
    headers.add(RESOURCE_POLICY, SAME_ORIGIN);
    connection.listener.cors.addHeaders(findHeader(HttpHeaderNames.ORIGIN), headers);
    if (!keepAlive) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    return headers;
  }

  public void respond(HttpResponseStatus status, HttpHeaders headers) {
    sendResponse(status, headers, NO_BODY);
  }

  /**
   * Responds to a request without effect, or throws if {@code content} exceeds the buffer budget.
   */
  public void respond(HttpResponseStatus status, HttpHeaders headers, byte[] content) {
    if (!connection.listener.budget.hasCapacity(content.length)) {
      throw connection.listener.budget.createRefusal(content.length);
    }
    sendResponse(status, headers, content);
  }

  /** Responds with the error for {@code failure}, or disconnects if the response has started. */
  public void fail(Throwable failure) {
    HttpError error = HttpError.of(failure);
    if (responseStarted) {
      connection.channel.close();
    } else {
      HttpHeaders headers = createHeaders();
      sendResponse(error.getStatus(), headers, error.encodeResponse(headers));
    }
  }

  private void sendResponse(HttpResponseStatus status, HttpHeaders headers, byte[] content) {
    markResponseStarted();
    ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    if (!getMethod().equals(HttpMethod.HEAD)
        && !status.equals(NO_CONTENT)
        && !status.equals(NOT_MODIFIED)) {
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, content.length);
      buffer = Unpooled.wrappedBuffer(content);
    }
    connection.sendMessage(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, buffer, headers, EmptyHttpHeaders.INSTANCE),
        content.length,
        this::finish);
  }

  /** Starts a response of unknown length. The headers leave with the first chunk. */
  public void startStreaming(HttpHeaders headers) {
    markResponseStarted();
    if (request.protocolVersion().isKeepAliveDefault()) {
      headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    connection.channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, OK, headers));
  }

  /**
   * Sends a chunk. The next call must wait for {@code onSent}, which may run before this returns.
   */
  public void sendChunk(byte[] chunk, Runnable onSent) {
    connection.sendMessage(
        new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)), chunk.length, onSent);
  }

  public void endStreaming() {
    connection.sendMessage(LastHttpContent.EMPTY_LAST_CONTENT, 0, this::finish);
  }

  private void markResponseStarted() {
    responseStarted = true;
    body.release();
  }

  private void finish() {
    connection.finishExchange(keepAlive);
  }

  void disableKeepAlive() {
    keepAlive = false;
  }

  void notifyDisconnected() {
    disconnectHandler.run();
  }

  /**
   * Returns the body's memory to the budget, for a route that ignores the body and responds late.
   */
  public void discardBody() {
    body.release();
  }
}
