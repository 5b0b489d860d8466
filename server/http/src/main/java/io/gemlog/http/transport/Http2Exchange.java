package io.gemlog.http.transport;

import static io.gemlog.http.transport.HttpConnection.LINGER_NANOS;
import static io.gemlog.http.transport.HttpConnection.NO_DEADLINE;

import io.gemlog.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request on one stream of an {@link Http2Connection}. A failure resets only that stream. */
final class Http2Exchange extends Exchange {

  private enum State {
    RECEIVING,
    /** The request was refused before its end, and the rest of it is discarded. */
    REFUSED,
    /** A route has the request, or the socket has not accepted its response. */
    RESPONDING,
    /** The socket has not accepted the reset of the stream. */
    RESETTING,
    CLOSED
  }

  private final Http2Connection connection;
  private final Http2Stream stream;
  private final Http2Headers requestHeaders;
  private State state = State.RECEIVING;
  private long deadlineNanos = NO_DEADLINE;
  private int unsentPartCount;

  /** The bytes that the client may still send. */
  private long windowBytes = Http2Codec.STREAM_WINDOW_BYTES;

  Http2Exchange(Http2Connection connection, Http2Stream stream, Http2Headers requestHeaders) {
    super(
        connection.worker,
        connection.context.channel(),
        HttpMethod.valueOf(String.valueOf(requestHeaders.method())),
        Objects.toString(requestHeaders.path(), ""));
    this.connection = connection;
    this.stream = stream;
    this.requestHeaders = requestHeaders;
  }

  @Override
  public @Nullable String findHeader(AsciiString name) {
    CharSequence value = requestHeaders.get(name);
    return value == null ? null : value.toString();
  }

  @Override
  @Nullable String findAuthority() {
    CharSequence authority = requestHeaders.authority();
    return authority == null ? findHeader(HttpHeaderNames.HOST) : authority.toString();
  }

  @Override
  public boolean isConnected() {
    return state != State.RESETTING && state != State.CLOSED;
  }

  void startRequest(@Nullable HttpError admissionRefusal, boolean endOfStream) {
    deadlineNanos = worker.getNanoTime() + worker.transferTimeoutNanos;
    try {
      if (admissionRefusal != null) {
        throw admissionRefusal;
      }
      checkHeaderLimits();
      chargeHead(requestHeaders.iterator());
      if (!endOfStream) {
        expectBody(requestHeaders.getLong(HttpHeaderNames.CONTENT_LENGTH, UNKNOWN_LENGTH));
      }
    } catch (HttpError error) {
      refuseRequest(error);
    }
  }

  private void checkHeaderLimits() {
    int pathBytes = requestHeaders.path() == null ? 0 : requestHeaders.path().length();
    if (pathBytes > HeaderLimits.MAX_LINE_BYTES) {
      throw HeaderLimits.createLineRefusal();
    }
    int headerBytes = -pathBytes;
    for (Map.Entry<CharSequence, CharSequence> field : requestHeaders) {
      headerBytes += field.getKey().length() + field.getValue().length();
    }
    if (headerBytes > HeaderLimits.MAX_HEADER_BYTES
        || requestHeaders.size() > HeaderLimits.MAX_HEADER_COUNT) {
      throw HeaderLimits.createHeaderRefusal();
    }
  }

  void addContent(ByteBuf content, boolean endOfStream) {
    try {
      if (state == State.RECEIVING) {
        deadlineNanos = worker.extendReceiveDeadline(deadlineNanos, body, content.readableBytes());
        body.addContent(content, endOfStream);
      }
    } catch (HttpError error) {
      refuseRequest(error);
    }
  }

  /**
   * Counts {@code bytes} against the window, which stays closed while the body waits for memory.
   */
  void consumeWindow(int bytes) {
    windowBytes -= bytes;
    if (worker.memoryQueue.admitBody(body, this::resumeReceiving)) {
      extendWindow();
    }
  }

  private void resumeReceiving() {
    if (state == State.RECEIVING) {
      deadlineNanos = worker.getNanoTime() + worker.transferTimeoutNanos;
      extendWindow();
    }
  }

  private void extendWindow() {
    int targetBytes = body.isReserved() ? Limits.MAX_BATCH_BYTES : Http2Codec.STREAM_WINDOW_BYTES;
    if (windowBytes <= targetBytes / 2 && isConnected()) {
      ChannelHandlerContext context = connection.context;
      connection
          .codec
          .encoder()
          .frameWriter()
          .writeWindowUpdate(
              context,
              stream.id(),
              (int) (targetBytes - Math.max(0, windowBytes)),
              context.newPromise());
      windowBytes = targetBytes;
      connection.requestFlush();
    }
  }

  void completeRequest() {
    if (state == State.RECEIVING) {
      state = State.RESPONDING;
      deadlineNanos = NO_DEADLINE;
      runGuarded(() -> worker.routeRequest(this));
    }
  }

  /**
   * The reset follows later, since some clients discard a response that arrives together with it.
   */
  private void refuseRequest(HttpError error) {
    state = State.REFUSED;
    deadlineNanos = worker.getNanoTime() + LINGER_NANOS;
    fail(error);
  }

  @Override
  void writeContinue() {
    writeHeaders(HttpResponseStatus.CONTINUE, new ResponseHeaders(), /* endOfStream= */ false);
  }

  @Override
  void writeResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    writeHeaders(status, headers, /* endOfStream= */ content.length == 0);
    if (content.length > 0) {
      writeData(content, /* endOfStream= */ true);
    }
  }

  @Override
  void writeLeadingHeaders(
      HttpResponseStatus status, ResponseHeaders headers, boolean lengthDeclared) {
    writeHeaders(status, headers, /* endOfStream= */ false);
  }

  /** A chunk within the client's window counts as sent, although the flush is still to come. */
  @Override
  void writeChunk(byte[] chunk, Runnable onSent) {
    ChannelFuture write = writeData(chunk, /* endOfStream= */ false);
    if (write == null) {
      return;
    }
    if (connection.codec.encoder().flowController().isWritable(stream)) {
      onSent.run();
    } else {
      write.addListener(
          _ -> {
            if (isConnected()) {
              // Deferred, since the flow controller is in the middle of a write.
              worker.execute(() -> runGuarded(onSent));
            }
          });
    }
  }

  @Override
  void writePart(byte[] part, Runnable onSent) {
    writeChunk(part, onSent);
  }

  @Override
  void writeLastPart(byte[] part) {
    writeData(part, /* endOfStream= */ true);
  }

  @Override
  public void endStreaming() {
    writeLastPart(NO_BODY);
  }

  private void writeHeaders(
      HttpResponseStatus status, ResponseHeaders headers, boolean endOfStream) {
    if (isConnected()) {
      Http2Headers fields = new DefaultHttp2Headers(false, 2).status(status.codeAsText());
      for (int index = 0; index < headers.getFieldCount(); index++) {
        fields.add(headers.getName(index), headers.getValue(index));
      }
      ChannelHandlerContext context = connection.context;
      Http2ConnectionEncoder encoder = connection.codec.encoder();
      trackWrite(
          encoder.writeHeaders(context, stream.id(), fields, 0, endOfStream, context.newPromise()),
          0);
    }
  }

  /** Returns null if the stream is closed, or is reset because the buffer budget is exhausted. */
  private @Nullable ChannelFuture writeData(byte[] data, boolean endOfStream) {
    if (!worker.budget.hasCapacity(data.length)) {
      abortResponse();
    }
    if (!isConnected()) {
      return null;
    }
    ChannelHandlerContext context = connection.context;
    Http2ConnectionEncoder encoder = connection.codec.encoder();
    ChannelFuture write =
        encoder.writeData(
            context,
            stream.id(),
            Unpooled.wrappedBuffer(data),
            0,
            endOfStream,
            context.newPromise());
    trackWrite(write, data.length);
    return write;
  }

  /** Charges {@code write} to the buffer budget and to the transfer timeout until it completes. */
  private void trackWrite(ChannelFuture write, int sizeBytes) {
    worker.budget.addUsage(sizeBytes);
    if (unsentPartCount++ == 0) {
      restartSendTimeout();
    }
    write.addListener(
        _ -> {
          worker.budget.addUsage(-sizeBytes);
          unsentPartCount--;
          restartSendTimeout();
          if (!write.isSuccess()) {
            worker.execute(this::abortResponse);
          }
        });
    connection.requestFlush();
  }

  private void restartSendTimeout() {
    if (state == State.RESPONDING) {
      deadlineNanos =
          unsentPartCount == 0 ? NO_DEADLINE : worker.getNanoTime() + worker.transferTimeoutNanos;
    }
  }

  @Override
  void abortResponse() {
    resetStream(Http2Error.CANCEL);
  }

  private void resetStream(Http2Error error) {
    if (isConnected()) {
      if (state == State.RECEIVING) { // The write of an interim status has failed.
        body.release();
      }
      state = State.RESETTING;
      deadlineNanos = worker.getNanoTime() + worker.transferTimeoutNanos;
      connection.codec.resetStream(
          connection.context, stream.id(), error.code(), connection.context.newPromise());
      connection.requestFlush();
    }
  }

  boolean isOverdue(long nowNanos, long transferCutoffNanos) {
    return switch (state) {
      case RECEIVING -> isRequestOverdue(transferCutoffNanos >= deadlineNanos);
      case RESPONDING -> transferCutoffNanos >= deadlineNanos && !isWaitingForSendBuffer();
      case REFUSED, RESETTING, CLOSED -> nowNanos >= deadlineNanos;
    };
  }

  private boolean isWaitingForSendBuffer() {
    return connection.codec.encoder().flowController().windowSize(stream) > 0
        && !connection.isWindowStalled()
        && worker.permitsSendBufferToDrain(channel);
  }

  void handleTimeout() {
    switch (state) {
      case RECEIVING -> refuseRequest(createTimeoutRefusal());
      case REFUSED -> resetStream(Http2Error.NO_ERROR);
      case RESPONDING -> abortResponse();
      case RESETTING -> channel.close();
      case CLOSED -> {}
    }
  }

  void handleClose() {
    releaseHead();
    if (state == State.RECEIVING) {
      body.release();
    }
    state = State.CLOSED;
    notifyDisconnected();
  }
}
