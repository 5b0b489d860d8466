package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. A subclass for each protocol version does the framing. Only the
 * HTTP event loop may call it.
 */
public abstract sealed class Exchange permits Http1Exchange, Http2Exchange {
  static final byte[] NO_BODY = new byte[0];
  static final long UNKNOWN_LENGTH = -1;
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final AsciiString SANDBOX = AsciiString.cached("sandbox; default-src 'none'");
  private static final AsciiString RESOURCE_POLICY =
      AsciiString.cached("cross-origin-resource-policy");
  private static final AsciiString SAME_ORIGIN = AsciiString.cached("same-origin");

  final HttpWorker worker;
  final Channel channel;
  final RequestBody body;
  private final HttpMethod method;
  private final QueryStringDecoder uri;
  private @Nullable String path;
  private @Nullable Authorization authorization;

  private boolean responseStarted;
  private Runnable disconnectHandler = () -> {};

  Exchange(HttpWorker worker, Channel channel, HttpMethod method, String uri) {
    this.worker = worker;
    this.channel = channel;
    this.method = method;
    this.uri = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
    this.body = new RequestBody(worker.budget);
  }

  /** Returns the first value of the header {@code name}, which is in lower case, or null. */
  public abstract @Nullable String findHeader(AsciiString name);

  public abstract boolean isConnected();

  /**
   * Sends a chunk. The next call must wait for {@code onSent}, which may run before this returns.
   */
  public abstract void sendChunk(byte[] chunk, Runnable onSent);

  public abstract void endStreaming();

  abstract @Nullable String findAuthority();

  /** Sends the interim status 100. */
  abstract void writeContinue();

  abstract void writeResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content);

  abstract void writeStreamingHeaders(ResponseHeaders headers);

  /** Ends the response in a way that the client recognizes as incomplete. */
  abstract void abortResponse();

  /**
   * Prepares for a body of {@code contentLength} bytes or of {@link #UNKNOWN_LENGTH}, or throws
   * {@link HttpError}.
   */
  final void expectBody(long contentLength) {
    getAuthorization(); // A client without a valid token gets no buffer.
    if (contentLength != UNKNOWN_LENGTH) {
      body.expectLength(contentLength);
    }
    if (HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(findHeader(HttpHeaderNames.EXPECT))) {
      writeContinue();
    }
  }

  public HttpMethod getMethod() {
    return method;
  }

  /** Returns the percent-decoded path, or throws {@link HttpError}. */
  public String getPath() {
    if (path == null) {
      path = decodePath(uri);
    }
    return path;
  }

  /** Lossy decoding would merge distinct log names. */
  private static String decodePath(QueryStringDecoder uri) {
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
    return worker.offsets;
  }

  public String getRawPath() {
    return uri.rawPath();
  }

  /** Returns the scheme and the authority by which the client addressed this server. */
  public String getBaseUrl() {
    String scheme = worker.usesTls() ? "https://" : "http://";
    return scheme + Objects.toString(findAuthority(), "localhost");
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
      authorization = worker.authenticateRequest(findHeader(HttpHeaderNames.AUTHORIZATION));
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
          if (channel.eventLoop().inEventLoop()) {
            runGuarded(task);
          } else {
            channel.eventLoop().execute(() -> runGuarded(task));
          }
          return null;
        });
  }

  /** Runs {@code task} after {@code delayNanos}, unless the returned future is cancelled. */
  public Future<?> schedule(long delayNanos, Runnable task) {
    return channel.eventLoop().schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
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

  /**
   * Returns the headers that every response has. They keep a browser from running stored bytes as a
   * page of this origin, so a route that serves a page replaces Content-Security-Policy.
   */
  public ResponseHeaders createHeaders() {
    ResponseHeaders headers = new ResponseHeaders();
    headers.add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
    headers.add(HttpHeaderNames.CONTENT_SECURITY_POLICY, SANDBOX);
    headers.add(RESOURCE_POLICY, SAME_ORIGIN);
    worker.cors.addHeaders(this, headers);
    return headers;
  }

  public void respond(HttpResponseStatus status, ResponseHeaders headers) {
    sendResponse(status, headers, NO_BODY);
  }

  /**
   * Responds to a request without effect, or throws if {@code content} exceeds the buffer budget.
   */
  public void respond(HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    if (!worker.budget.hasCapacity(content.length)) {
      throw worker.budget.createRefusal(content.length);
    }
    sendResponse(status, headers, content);
  }

  /** Responds with the error for {@code failure}, or disconnects if the response has started. */
  public void fail(Throwable failure) {
    HttpError error = HttpError.of(failure);
    if (responseStarted) {
      abortResponse();
    } else {
      ResponseHeaders headers = createHeaders();
      sendResponse(error.getStatus(), headers, error.encodeResponse(headers));
    }
  }

  private void sendResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    markResponseStarted();
    if (method.equals(HttpMethod.HEAD)
        || status.equals(NO_CONTENT)
        || status.equals(NOT_MODIFIED)) {
      writeResponse(status, headers, NO_BODY);
    } else {
      writeResponse(status, headers.add(HttpHeaderNames.CONTENT_LENGTH, content.length), content);
    }
  }

  /** Starts a response of unknown length. The headers leave with the first chunk. */
  public void startStreaming(ResponseHeaders headers) {
    markResponseStarted();
    writeStreamingHeaders(headers);
  }

  private void markResponseStarted() {
    responseStarted = true;
    body.release();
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
