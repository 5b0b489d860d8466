package io.gemlog.http.transport;

import io.gemlog.http.transport.SocketMessage.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request on a {@link SocketConnection}. A failure aborts only that request. */
final class SocketExchange extends Exchange {
  /** After about 5 s the client may try another server, which may have less load. */
  private static final int MAX_WAIT_REPORTS = 12;

  private final SocketConnection connection;
  private final int requestId;
  private final Map<String, String> requestHeaders;
  private long receiveDeadlineNanos;
  private long remainingBodyBytes = UNKNOWN_LENGTH;
  private int waitCheckCount;
  private boolean headCharged;
  private boolean routed;
  private boolean open = true;

  /** The response's head, which leaves with the first part of its body. */
  private byte[] unsentHead = NO_BODY;

  SocketExchange(SocketConnection connection, int requestId, SocketHeads.Request head) {
    super(connection.worker, connection.channel, head.method(), head.target());
    this.connection = connection;
    this.requestId = requestId;
    this.requestHeaders = head.headers();
    restartReceiveTimeout();
  }

  @Override
  public @Nullable String findHeader(AsciiString name) {
    return requestHeaders.get(name.toString());
  }

  /** Only the handshake has an authority. */
  @Override
  @Nullable String findAuthority() {
    return null;
  }

  /** Makes Location relative, since the request has no authority. */
  @Override
  boolean isProxied() {
    return true;
  }

  @Override
  public boolean isConnected() {
    return open;
  }

  void addContent(ByteBuf content, boolean endOfBody) {
    receiveDeadlineNanos =
        worker.extendReceiveDeadline(receiveDeadlineNanos, body, content.readableBytes());
    try {
      if (!headCharged) {
        headCharged = true;
        chargeHead(requestHeaders.entrySet().iterator());
        declareLength();
      }
      checkDeclaredLength(content.readableBytes(), endOfBody);
      if (content.isReadable() || !endOfBody) {
        getAuthorization(); // A client without a valid token gets no buffer.
        body.addContent(content, endOfBody);
      }
    } catch (HttpError error) {
      fail(error);
      return;
    }
    if (endOfBody) {
      routed = true;
      connection.endUpload(this);
      runGuarded(() -> worker.routeRequest(this));
    } else {
      connection.admitBody(this);
    }
  }

  /** A large body without a declared length reserves the largest legal one. */
  private void declareLength() {
    String header = findHeader(HttpHeaderNames.CONTENT_LENGTH);
    if (header != null) {
      if (!header.matches("[0-9]{1,18}")) {
        throw HttpError.ofInvalid("content-length=\"" + header + "\" is not a decimal integer");
      }
      remainingBodyBytes = Long.parseLong(header);
      body.expectLength(remainingBodyBytes);
    }
  }

  private void checkDeclaredLength(int partBytes, boolean endOfBody) {
    if (remainingBodyBytes != UNKNOWN_LENGTH) {
      remainingBodyBytes -= partBytes;
      if (remainingBodyBytes < 0 || (endOfBody && remainingBodyBytes > 0)) {
        throw HttpError.ofInvalid(
            "the body does not have content-length=" + findHeader(HttpHeaderNames.CONTENT_LENGTH));
      }
    }
  }

  void restartReceiveTimeout() {
    receiveDeadlineNanos = worker.getNanoTime() + worker.transferTimeoutNanos;
  }

  boolean isReceiving() {
    return !routed;
  }

  boolean isOverdue(long transferCutoffNanos) {
    return isReceiving() && isRequestOverdue(transferCutoffNanos >= receiveDeadlineNanos);
  }

  @Override
  public void reportProgress() {
    if (open && channel.isWritable()) {
      connection.output.writeControl(Kind.HEARTBEAT, requestId);
    }
  }

  /** Reports progress if the request waits for the cluster, as it did at the previous call. */
  void reportWait() {
    if (awaitsCluster() && waitCheckCount <= MAX_WAIT_REPORTS && waitCheckCount++ > 0) {
      reportProgress();
    }
  }

  @Override
  void writeContinue() {
    throw new IllegalStateException("a request on a WebSocket has no interim response");
  }

  @Override
  void writeResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    unsentHead = SocketHeads.encodeResponse(status, headers);
    writeLastPart(content);
  }

  @Override
  void writeLeadingHeaders(
      HttpResponseStatus status, ResponseHeaders headers, boolean lengthDeclared) {
    unsentHead = SocketHeads.encodeResponse(status, headers);
  }

  @Override
  void startTransfer(Content content, Consumer<byte[]> lastPartWriter) {
    if (connection.getTransferBytes() < SocketOutput.MAX_BACKLOG_BYTES) {
      super.startTransfer(content, lastPartWriter);
    } else {
      abortResponse();
    }
  }

  @Override
  void writeChunk(byte[] chunk, Runnable onSent) {
    sendData(Kind.CHUNK_END, chunk, onSent);
  }

  @Override
  void writePart(byte[] part, Runnable onSent) {
    sendData(Kind.PART, part, onSent);
  }

  /** Data that leaves the channel writable counts as sent, although the flush is still to come. */
  private void sendData(Kind kind, byte[] data, Runnable onSent) {
    ChannelFuture write = writeData(kind, data);
    if (write == null) {
      return;
    }
    if (channel.isWritable()) {
      onSent.run();
    } else {
      // Deferred, since the channel is in the middle of a write.
      write.addListener(_ -> worker.execute(() -> runIfOpen(onSent)));
    }
  }

  private void runIfOpen(Runnable task) {
    if (open) {
      runGuarded(task);
    }
  }

  @Override
  public void endStreaming() {
    writeLastPart(NO_BODY);
  }

  @Override
  void writeLastPart(byte[] part) {
    if (writeData(Kind.END, part) != null) {
      close();
    }
  }

  /** Returns null if the exchange is closed, or is aborted because {@code data} does not fit. */
  private @Nullable ChannelFuture writeData(Kind kind, byte[] data) {
    if (!connection.output.hasCapacity(data.length)) {
      abortResponse();
    }
    byte[] head = unsentHead;
    unsentHead = NO_BODY;
    return open ? connection.output.writeMessages(kind, requestId, head, data) : null;
  }

  @Override
  void abortResponse() {
    if (open) {
      connection.output.writeControl(Kind.ABORT, requestId);
      cancel();
    }
  }

  /** Ends the open exchange without a further message. A route keeps the body until it responds. */
  void cancel() {
    close();
    if (routed) {
      notifyDisconnected();
    } else {
      body.release();
    }
  }

  private void close() {
    open = false;
    releaseHead();
    connection.endUpload(this);
    connection.removeExchange(requestId);
  }
}
