package io.gemlog.http.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection. It runs one request at a time, and starts a pipelined request only when
 * the socket has accepted the previous response. Owned by the loop.
 */
final class Http1Connection extends ChannelInboundHandlerAdapter implements HttpConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(Http1Connection.class);
  private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

  private enum State {
    /** No byte of the next request has arrived. */
    IDLE,
    RECEIVING,
    /** A route has the request, or the socket has not accepted its response. */
    RESPONDING,
    /** The last response is sent, and input is discarded. */
    CLOSING
  }

  final HttpWorker worker;
  final Channel channel;
  final RequestDecoder decoder = new RequestDecoder(this::onInput);
  private final Queue<Object> pipelinedInput = new ArrayDeque<>(0);
  private State state = State.IDLE;
  private long deadlineNanos;
  private @Nullable Http1Exchange exchange;
  private @Nullable HttpError admissionRefusal;
  private boolean processingQueue;

  /** Whether pipelined requests were dropped, which makes the current response the last. */
  private boolean inputDiscarded;

  Http1Connection(HttpWorker worker, Channel channel) {
    this.worker = worker;
    this.channel = channel;
    transitionTo(State.IDLE, worker.idleTimeoutNanos);
  }

  /**
   * Makes the connection answer only its first request, which has not begun, with {@code refusal}.
   */
  void refuseAdmission(HttpError refusal) {
    admissionRefusal = refusal;
    transitionTo(State.RECEIVING, LINGER_NANOS);
  }

  @Nullable HttpError findAdmissionRefusal() {
    return admissionRefusal;
  }

  private void transitionTo(State next, long timeoutNanos) {
    state = next;
    deadlineNanos = worker.getNanoTime() + timeoutNanos;
  }

  void onInput() {
    if (state == State.IDLE) {
      transitionTo(State.RECEIVING, worker.transferTimeoutNanos);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (inputDiscarded) {
      ReferenceCountUtil.release(message);
    } else if (state == State.RESPONDING) {
      queueInput(message);
    } else {
      processInput(message);
    }
  }

  /** Stops reading, but the bytes already read may still decode to many messages. */
  private void queueInput(Object message) {
    pipelinedInput.add(message);
    ReadScheduler.setReadEnabled(channel, false);
    worker.budget.addUsage(estimateBytes(message));
    if (!worker.budget.hasCapacity(0, BufferBudget.Use.PAGE)) {
      inputDiscarded = true;
      discardQueuedInput();
      requireNonNull(exchange).disableKeepAlive();
    }
  }

  private Object takeQueuedInput() {
    Object message = pipelinedInput.remove();
    worker.budget.addUsage(-estimateBytes(message));
    return message;
  }

  private void discardQueuedInput() {
    while (!pipelinedInput.isEmpty()) {
      ReferenceCountUtil.release(takeQueuedInput());
    }
  }

  private static int estimateBytes(Object message) {
    return MESSAGE_OVERHEAD_BYTES
        + (message instanceof HttpContent content ? content.content().readableBytes() : 0);
  }

  private void processInput(Object message) {
    try {
      if (state != State.CLOSING && message instanceof HttpRequest request) {
        startRequest(request);
      }
      if (state != State.CLOSING && message instanceof HttpContent content) {
        addContent(requireNonNull(exchange), content);
      }
    } catch (HttpError error) {
      refuseRequest(error);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void startRequest(HttpRequest request) {
    onInput();
    exchange = new Http1Exchange(this, request);
    if (admissionRefusal != null) {
      throw admissionRefusal;
    }
    if (request.decoderResult().isFailure()) {
      throw RequestDecoder.translateFailure(request.decoderResult().cause());
    }
    exchange.chargeHead(request.headers().iteratorCharSequence());
    checkTransferEncoding(request);
    long contentLength =
        HttpUtil.isTransferEncodingChunked(request)
            ? Exchange.UNKNOWN_LENGTH
            : HttpUtil.getContentLength(request, 0L);

    if (contentLength != 0) {
      exchange.expectBody(contentLength);
    }
  }

  /** The decoder removes only the chunked coding, and any other would be stored with the body. */
  private static void checkTransferEncoding(HttpRequest request) {
    String codings = String.join(",", request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING));
    if (!codings.isEmpty() && !codings.equalsIgnoreCase("chunked")) {
      throw HttpError.ofInvalid("Transfer-Encoding=\"" + codings + "\" is not \"chunked\"");
    }
  }

  private void addContent(Exchange current, HttpContent content) {
    if (content.decoderResult().isFailure()) {
      throw RequestDecoder.translateFailure(content.decoderResult().cause());
    }
    deadlineNanos =
        worker.extendReceiveDeadline(
            deadlineNanos, current.body, content.content().readableBytes());
    current.body.addContent(content.content(), content instanceof LastHttpContent);
    if (content instanceof LastHttpContent) {
      state = State.RESPONDING;
      deadlineNanos = NO_DEADLINE;
      current.runGuarded(() -> worker.routeRequest(current));
    } else if (!worker.memoryQueue.admitBody(current.body, this::resumeReceiving)) {
      ReadScheduler.setReadEnabled(channel, false);
    }
  }

  private void resumeReceiving() {
    if (state == State.RECEIVING) {
      transitionTo(State.RECEIVING, worker.transferTimeoutNanos);
    }
    updateAutoRead();
  }

  private void updateAutoRead() {
    ReadScheduler.setReadEnabled(channel, pipelinedInput.isEmpty() && !isWaitingForMemory());
  }

  private boolean isWaitingForMemory() {
    return exchange != null && exchange.isWaitingForMemory();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (state == State.RECEIVING && admissionRefusal == null) {
      worker.incompleteSenders.addLast(this);
    } else {
      worker.incompleteSenders.remove(this);
    }
  }

  /** Answers a request that has not arrived completely, which ends the connection. */
  private void refuseRequest(HttpError error) {
    Http1Exchange refused = exchange == null ? Http1Exchange.ofUnreadRequest(this) : exchange;
    transitionTo(State.CLOSING, LINGER_NANOS);
    refused.disableKeepAlive();
    refused.fail(error);
  }

  /**
   * Sends {@code message}, and runs {@code onSent} once the socket has accepted it. The caller
   * sends nothing else until then.
   */
  void sendMessage(ByteBuf message, Runnable onSent) {
    int sizeBytes = message.readableBytes();

    ChannelFuture write = channel.writeAndFlush(message);
    if (write.isSuccess()) {
      onSent.run();
    } else if (write.isDone() || !worker.budget.hasCapacity(sizeBytes)) {
      channel.close();
    } else {
      worker.budget.addUsage(sizeBytes);
      deadlineNanos = worker.getNanoTime() + worker.transferTimeoutNanos;
      write.addListener(
          _ -> {
            worker.budget.addUsage(-sizeBytes);
            if (write.isSuccess()) {
              deadlineNanos = NO_DEADLINE;
              onSent.run();
            } else {
              channel.close();
            }
          });
    }
  }

  /** Continues with the next request, after the socket has accepted a complete response. */
  void finishExchange(boolean keepAlive) {
    releaseHead();
    exchange = null;
    if (keepAlive) {
      transitionTo(State.IDLE, worker.idleTimeoutNanos);
    } else if (state == State.CLOSING || inputDiscarded) {
      transitionTo(State.CLOSING, LINGER_NANOS);
      ReadScheduler.setReadEnabled(channel, true);
    } else {
      state = State.CLOSING;
      channel.close();
    }
    if (!processingQueue && !pipelinedInput.isEmpty()) {
      processingQueue = true;
      while (state != State.RESPONDING && !pipelinedInput.isEmpty()) {
        processInput(takeQueuedInput());
      }
      processingQueue = false;
      updateAutoRead();
    }
  }

  @Override
  public void enforceDeadlines(long nowNanos, long transferCutoffNanos, long idleCutoffNanos) {
    boolean transferring = state != State.CLOSING && admissionRefusal == null;
    long cutoffNanos =
        state == State.IDLE ? idleCutoffNanos : transferring ? transferCutoffNanos : nowNanos;
    boolean late = cutoffNanos >= deadlineNanos;
    if (state == State.RECEIVING && exchange != null) {
      late = exchange.isRequestOverdue(late);
    }
    if (!late || (state == State.RESPONDING && worker.permitsSendBufferToDrain(channel))) {
      return;
    }
    if (state != State.RECEIVING) {
      channel.close();
    } else if (exchange != null) {
      refuseRequest(exchange.createTimeoutRefusal());
    } else {
      refuseRequest(admissionRefusal == null ? worker.createSlowSenderRefusal() : admissionRefusal);
    }
  }

  @Override
  public int getPartialInputBytes() {
    return decoder.getPartialInputBytes();
  }

  @Override
  public void endLiveReads() {
    if (exchange != null) {
      exchange.notifyDraining();
    }
  }

  /** Lingers, because a request often follows directly on the connection's start or a response. */
  @Override
  public void closeGracefully(long nowNanos) {
    if (state == State.IDLE
        && nowNanos - (deadlineNanos - worker.idleTimeoutNanos) >= LINGER_NANOS) {
      channel.close();
    }
  }

  private void releaseHead() {
    if (exchange != null) {
      exchange.releaseHead();
    }
  }

  /** Leaves the channel to another protocol. */
  void releaseChannel() {
    releaseHead();
    worker.incompleteSenders.remove(this);
    discardQueuedInput();
    updateAutoRead();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    worker.incompleteSenders.remove(this);
    releaseHead();
    boolean routed = state == State.RESPONDING;
    state = State.CLOSING;
    discardQueuedInput();
    if (exchange != null && routed) {
      exchange.notifyDisconnected();
    } else if (exchange != null) {
      exchange.body.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }
}
