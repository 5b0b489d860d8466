package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.tenant.WriteToken;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. A subclass for each protocol does the framing. Only the HTTP event
 * loop may call it.
 */
public abstract sealed class Exchange permits Http1Exchange, Http2Exchange, SocketExchange {
  static final byte[] NO_BODY = new byte[0];
  static final long UNKNOWN_LENGTH = -1;

  private static final long INPUT_POLL_NANOS = 500_000;

  /** A busy HTTP/2 connection can stay queued. */
  private static final int MAX_INPUT_POLL_COUNT = 20;

  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
  private static final AsciiString SANDBOX = AsciiString.cached("sandbox; default-src 'none'");
  private static final AsciiString RESOURCE_POLICY =
      AsciiString.cached("cross-origin-resource-policy");
  private static final AsciiString SAME_ORIGIN = AsciiString.cached("same-origin");

  /** By default this gives 50 s, just below the 60 s after which common proxies give up. */
  public static final int PRODUCER_TIMEOUT_FACTOR = 5;

  private static final AsciiString PRODUCER_SEQUENCE = AsciiString.cached("producer-seq");
  private static final List<AsciiString> PROXY_HEADERS =
      Stream.of("forwarded", "via", "x-forwarded-for", "x-forwarded-host", "x-forwarded-proto")
          .map(AsciiString::cached)
          .toList();

  final HttpWorker worker;
  final Channel channel;
  final RequestBody body;
  private final HttpMethod method;
  private final RequestTarget target;
  private @Nullable Authorization authorization;

  /** By how much an upload may outlast its token. */
  private long uploadGraceNanos;

  private final long startNanos;
  private boolean responseStarted;
  private boolean disconnected;
  private Transfers.@Nullable Transfer transfer;
  private int chargedHeadBytes;
  private int pendingResultCount;
  private Runnable disconnectHandler = () -> {};
  private Runnable drainHandler = () -> {};
  private Runnable responseHandler = () -> {};
  private @Nullable Consumer<byte[]> chunkHandler;

  Exchange(HttpWorker worker, Channel channel, HttpMethod method, String uri) {
    this.worker = worker;
    this.channel = channel;
    this.method = method;
    this.startNanos = isWrite() ? worker.getNanoTime() : 0;
    this.target = new RequestTarget(uri);
    this.body = new RequestBody(worker.budget);
  }

  /** Returns the first value of the header {@code name}, which is in lower case, or null. */
  public abstract @Nullable String findHeader(AsciiString name);

  public abstract boolean isConnected();

  /** Writes the end of a chunk. {@code onSent} may run before this returns. */
  abstract void writeChunk(byte[] chunk, Runnable onSent);

  /** Writes a part that ends neither a chunk nor the response. */
  abstract void writePart(byte[] part, Runnable onSent);

  /** Ends a response whose headers have declared its length. */
  abstract void writeLastPart(byte[] part);

  public abstract void endStreaming();

  abstract @Nullable String findAuthority();

  /** Sends the interim status 100. */
  abstract void writeContinue();

  abstract void writeResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content);

  /** The headers leave with the first part or chunk. */
  abstract void writeLeadingHeaders(
      HttpResponseStatus status, ResponseHeaders headers, boolean lengthDeclared);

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

  /**
   * Charges the target and {@code headers} until {@link #releaseHead}, or throws {@link HttpError}.
   */
  final void chargeHead(
      Iterator<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> headers) {
    int bytes = target.estimateBytes();
    while (headers.hasNext()) {
      var header = headers.next();
      bytes +=
          HeadBudget.FIELD_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    chargedHeadBytes = worker.headBudget.chargeHead(bytes);
  }

  final void releaseHead() {
    worker.headBudget.releaseBytes(chargedHeadBytes);
    chargedHeadBytes = 0;
  }

  final boolean isWaitingForMemory() {
    return worker.memoryQueue.containsBody(body);
  }

  /** Returns whether the incomplete request must get {@link #createTimeoutRefusal}. */
  final boolean isRequestOverdue(boolean senderIsSlow) {
    return isWaitingForMemory()
        ? worker.memoryQueue.isOverdue(body, worker.transferTimeoutNanos)
        : senderIsSlow;
  }

  final HttpError createTimeoutRefusal() {
    return isWaitingForMemory() ? body.createRefusal() : worker.createSlowSenderRefusal();
  }

  public HttpMethod getMethod() {
    return method;
  }

  /** Returns the percent-decoded path, or throws {@link HttpError}. */
  public String getPath() {
    return target.getPath();
  }

  public Offsets getOffsets() {
    return worker.offsets;
  }

  /**
   * Returns the URL of the request without its query. It is relative if the request has passed a
   * proxy, which may have changed the scheme, the authority and the start of the path.
   */
  public String getLocation() {
    String rawPath = target.getRawPath();
    return isProxied() ? "." + rawPath.substring(rawPath.lastIndexOf('/')) : getBaseUrl() + rawPath;
  }

  boolean isProxied() {
    return PROXY_HEADERS.stream().anyMatch(name -> findHeader(name) != null);
  }

  /** Returns the scheme and the authority by which the client addressed this server. */
  String getBaseUrl() {
    String scheme = worker.usesTls() ? "https://" : "http://";
    return scheme + Objects.toString(findAuthority(), "localhost");
  }

  /** Returns the value of a query parameter, which must not be repeated, or null. */
  public @Nullable String findParameter(String name) {
    return target.findParameter(name);
  }

  /** Returns whether a parameter is present, or throws {@link HttpError} for another value. */
  public boolean hasParameter(String name, String onlyValue) {
    String value = findParameter(name);
    if (value != null && !value.equals(onlyValue)) {
      throw HttpError.ofInvalid("%s=\"%s\" is not \"%s\"".formatted(name, value, onlyValue));
    }
    return value != null;
  }

  /** Returns the query, from its question mark, with another value of one parameter. */
  public String replaceParameter(String name, String value) {
    return target.replaceParameter(name, value);
  }

  public Set<String> getParameterNames() {
    return target.getParameterNames();
  }

  /**
   * Verifies the bearer token, or throws {@link HttpError}. A route that never calls this is
   * public.
   */
  public Authorization getAuthorization() {
    if (authorization == null) {
      authorization = worker.authenticateRequest(findHeader(HttpHeaderNames.AUTHORIZATION));
      PartialInputMeter.markAuthorized(channel);
    }
    return authorization;
  }

  /** Throws {@link HttpError} if the token expired or was revoked while the body arrived. */
  void checkTokenAfterBody() {
    if (authorization != null) {
      boolean uploads = method.equals(HttpMethod.POST) || method.equals(HttpMethod.PUT);
      int bytes = uploads ? getBody().length : 0;
      uploadGraceNanos = bytes > 0 ? worker.getUploadNanos(bytes) : 0;
      authorization.checkAfterBody(uploadGraceNanos);
    }
  }

  /** Returns {@code client} with the request's token, which the primary tests for each write. */
  public GemlogClient bindToken(GemlogClient client) {
    WriteToken token = getAuthorization().createWriteToken(uploadGraceNanos);
    return token == null ? client : client.withWriteToken(token);
  }

  boolean hasRevokedToken() {
    return authorization != null && authorization.isRevoked();
  }

  /** Returns how long this request may wait for the cluster. */
  public long scaleTimeoutNanos(long operationTimeoutNanos) {
    return (findHeader(PRODUCER_SEQUENCE) == null ? 1 : PRODUCER_TIMEOUT_FACTOR)
        * operationTimeoutNanos;
  }

  public byte[] getBody() {
    return body.getBytes();
  }

  /** Frees the body, whose charge then covers the route's copy of {@code copyLength} bytes. */
  public void replaceBodyWithCopy(int copyLength) {
    body.replaceWithCopy(copyLength);
  }

  /**
   * Passes the result of {@code future}, from any thread, to {@code action} on the loop, or
   * responds with its failure. A request that is no write uses {@link #awaitRead}.
   */
  public <T> void await(CompletableFuture<T> future, Consumer<T> action) {
    await(future, action, this::fail);
  }

  /** Awaits like {@link #await(CompletableFuture, Consumer)}, but passes a failure to a handler. */
  public <T> void await(
      CompletableFuture<T> future, Consumer<T> action, Consumer<Throwable> failureHandler) {
    if (isWrite()) {
      awaitResult(future, action, failureHandler);
    } else {
      awaitRead(future, action, failureHandler);
    }
  }

  /**
   * Awaits {@code read}, and then tests the token, which was thus valid when the result was read.
   * If the server may lack a revocation, the result waits.
   */
  public <T> void awaitRead(
      CompletableFuture<T> read, Consumer<T> action, Consumer<Throwable> failureHandler) {
    Authorization verified = authorization;
    if (verified == null || verified.findSubject() == null) {
      awaitResult(read, action, failureHandler);
      return;
    }
    Consumer<T> checkedAction =
        result -> {
          HttpError error = verified.findTokenError();
          if (error == null) {
            action.accept(result);
          } else {
            failureHandler.accept(error);
          }
        };
    awaitResult(
        read,
        result ->
            worker.heldRequests.continueOrHold(
                this, () -> checkedAction.accept(result), failureHandler),
        failureHandler);
  }

  private <T> void awaitResult(
      CompletableFuture<T> future, Consumer<T> action, Consumer<Throwable> failureHandler) {
    pendingResultCount++;
    future.handle(
        (result, failure) -> {
          Runnable task =
              () -> {
                pendingResultCount--;
                if (failure == null) {
                  action.accept(result);
                } else {
                  failureHandler.accept(failure);
                }
              };
          if (channel.eventLoop().inEventLoop()) {
            runGuarded(task);
          } else {
            channel.eventLoop().execute(() -> runGuarded(task));
          }
          return null;
        });
  }

  /** Returns whether the response has yet to start, and waits for a result of the cluster. */
  final boolean awaitsCluster() {
    return pendingResultCount > 0 && !responseStarted;
  }

  /** Tells the client of a WebSocket that the request is in progress. */
  public void reportProgress() {}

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
   * Passes to {@code handler} each chunk that the client of a WebSocket sends after its request.
   */
  public void setChunkHandler(Consumer<byte[]> handler) {
    chunkHandler = handler;
  }

  void notifyChunk(byte[] chunk) {
    Consumer<byte[]> handler = chunkHandler;
    if (handler != null) {
      runGuarded(() -> handler.accept(chunk));
    }
  }

  /** Runs {@code handler} when the response starts, also if the client has disconnected. */
  public void setResponseHandler(Runnable handler) {
    responseHandler = handler;
  }

  /**
   * Runs {@code handler}, possibly repeatedly, when a stopping server needs the response to end.
   */
  public void setDrainHandler(Runnable handler) {
    drainHandler = handler;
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
    respond(status, headers, Content.ofBytes(content));
  }

  /** Responds like {@link #respond(HttpResponseStatus, ResponseHeaders, byte[])}. */
  public void respond(HttpResponseStatus status, ResponseHeaders headers, Content content) {
    checkCapacity(content);
    if (content.onlyPart != null || method.equals(HttpMethod.HEAD)) {
      sendResponse(status, headers, Objects.requireNonNullElse(content.onlyPart, NO_BODY));
    } else {
      markResponseStarted(status);
      writeLeadingHeaders(
          status,
          headers.add(HttpHeaderNames.CONTENT_LENGTH, content.getLength()),
          /* lengthDeclared= */ true);
      startTransfer(content, this::writeLastPart);
    }
  }

  /**
   * Sends a chunk, or throws if it exceeds the buffer budget. The next call must wait for {@code
   * onSent}, which may run before this returns.
   */
  public void sendChunk(Content content, Runnable onSent) {
    sendChunk(content, NO_BODY, onSent);
  }

  /** Sends {@code content} and a short {@code suffix} as one chunk. */
  public void sendChunk(Content content, byte[] suffix, Runnable onSent) {
    checkCapacity(content);
    if (content.onlyPart != null) {
      writeChunk(appendSuffix(content.onlyPart, suffix), onSent);
    } else {
      startTransfer(content, lastPart -> writeChunk(appendSuffix(lastPart, suffix), onSent));
    }
  }

  private static byte[] appendSuffix(byte[] part, byte[] suffix) {
    return suffix.length == 0
        ? part
        : ByteBuffer.allocate(part.length + suffix.length).put(part).put(suffix).array();
  }

  /** Throws {@link HttpError} if {@code content} exceeds the buffer budget. */
  public void checkCapacity(Content content) {
    long bytes = content.source.heapBytes;
    BufferBudget.Use use =
        content.onlyPart == null ? BufferBudget.Use.MESSAGE_START : BufferBudget.Use.SMALL_MESSAGE;
    if (content.source.transferCount == 0 && !worker.budget.hasCapacity(bytes, use)) {
      throw worker.budget.createRefusal(bytes);
    }
  }

  void startTransfer(Content content, Consumer<byte[]> lastPartWriter) {
    transfer = worker.transfers.createTransfer(this, content, lastPartWriter);
    transfer.start();
  }

  final long getTransferBytes() {
    return transfer == null ? 0 : transfer.source.heapBytes;
  }

  final void endTransfer() {
    if (transfer != null) {
      transfer.release();
      transfer = null;
    }
  }

  /** Responds with the error for {@code failure}, or disconnects if the response has started. */
  public void fail(Throwable failure) {
    HttpError error = HttpError.of(failure);
    String sequence = findHeader(PRODUCER_SEQUENCE);
    if (sequence != null && ResponseHeaders.isValidValue(sequence)) {
      error = error.adaptToProducer(sequence);
    }
    if (responseStarted) {
      abortResponse();
    } else if (error.isTemporary() && isFromEventSource()) {
      // Any other status would end it for good.
      ResponseHeaders headers =
          createHeaders()
              .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.TEXT_EVENT_STREAM)
              .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
      sendResponse(HttpResponseStatus.OK, headers, error.encodeRetryEvent());
    } else {
      ResponseHeaders headers = createHeaders();
      sendResponse(error.getStatus(), headers, error.encodeResponse(headers));
    }
  }

  /** The stock client reads SSE without this header. */
  public boolean isFromEventSource() {
    return method.equals(HttpMethod.GET)
        && HttpHeaderValues.TEXT_EVENT_STREAM.contentEquals(findHeader(HttpHeaderNames.ACCEPT));
  }

  private void sendResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    markResponseStarted(status);
    if (isWrite()) {
      worker.metrics.recordWriteLatency(worker.getNanoTime() - startNanos);
    }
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
    markResponseStarted(HttpResponseStatus.OK);
    writeLeadingHeaders(HttpResponseStatus.OK, headers, /* lengthDeclared= */ false);
    target.discardDecodedForms();
  }

  private boolean isWrite() {
    return method.equals(HttpMethod.POST)
        || method.equals(HttpMethod.PUT)
        || method.equals(HttpMethod.DELETE);
  }

  private void markResponseStarted(HttpResponseStatus status) {
    worker.metrics.recordResponse(status.code());
    responseStarted = true;
    body.release();
    responseHandler.run();
  }

  /** Runs {@code task} once the loop has read the input that arrived with this request. */
  public void runAfterPendingInput(Runnable task) {
    awaitPoll(task, 0);
  }

  /**
   * A timer that a task of the loop sets runs after the next poll, which a queued connection
   * misses.
   */
  private void awaitPoll(Runnable task, int pollCount) {
    worker.execute(
        () -> {
          boolean repeats = ReadScheduler.isQueued(channel) && pollCount < MAX_INPUT_POLL_COUNT;
          var _ =
              repeats
                  ? schedule(INPUT_POLL_NANOS, () -> awaitPoll(task, pollCount + 1))
                  : schedule(0, () -> runUnlessQueued(task, pollCount));
        });
  }

  private void runUnlessQueued(Runnable task, int pollCount) {
    if (ReadScheduler.isQueued(channel) && pollCount < MAX_INPUT_POLL_COUNT) {
      awaitPoll(task, pollCount + 1);
    } else {
      task.run();
    }
  }

  public boolean isOnWebSocket() {
    return this instanceof SocketExchange;
  }

  public boolean isDisconnected() {
    return disconnected;
  }

  void notifyDisconnected() {
    disconnected = true;
    endTransfer();
    disconnectHandler.run();
  }

  void notifyDraining() {
    runGuarded(drainHandler);
  }

  /**
   * Returns the body's memory to the budget, for a route that ignores the body and responds late.
   */
  public void discardBody() {
    body.release();
  }
}
