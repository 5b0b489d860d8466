package io.gemlog.http.transport;

import io.gemlog.http.transport.SocketMessage.Kind;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A WebSocket that carries concurrent HTTP requests, each a {@link SocketExchange} with its own
 * token. Its handshake has passed the origin and host checks. See journal/browser-transport.md.
 * Owned by the loop.
 */
final class SocketConnection extends SimpleChannelInboundHandler<WebSocketFrame>
    implements HttpConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketConnection.class);
  private static final int MAX_OPEN_REQUESTS = 2000;

  /** Below the client's timeout of 750 ms, and above the time in which a cut shows. */
  private static final long WAIT_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  final HttpWorker worker;
  final Channel channel;
  final SocketOutput output;
  final SocketLiveness liveness = new SocketLiveness();
  private final SocketDecoder decoder = new SocketDecoder();
  private final Map<Integer, SocketExchange> exchanges = new HashMap<>();

  /** The exchanges with an incomplete body. */
  private final Set<SocketExchange> uploads = new HashSet<>();

  private long idleDeadlineNanos;
  private long nextWaitReportNanos = Long.MIN_VALUE;
  private boolean drainAnnounced;

  /** Installs the codec at the end of the channel's pipeline, and sends {@code hello}. */
  SocketConnection(HttpWorker worker, Channel channel, byte[] hello) {
    this.worker = worker;
    this.channel = channel;
    restartIdleTimeout();
    var aggregator = new WebSocketFrameAggregator(SocketMessage.MAX_BYTES);
    aggregator.setMaxCumulationBufferComponents(2); // Each has objects that are not charged.
    var encoder = new WebSocket13FrameEncoder(/* maskPayload= */ false);
    channel.pipeline().addLast(encoder, decoder, aggregator, this);
    this.output = new SocketOutput(this, channel.pipeline().context(encoder));
    output.writeMessages(Kind.HELLO, 0, hello, Exchange.NO_BODY);
  }

  private void restartIdleTimeout() {
    idleDeadlineNanos = worker.getNanoTime() + worker.idleTimeoutNanos;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    restartIdleTimeout();
    liveness.recordInput();
    switch (frame) {
      case BinaryWebSocketFrame _ -> handleMessage(SocketMessage.decode(frame.content()));
      case PingWebSocketFrame _ when channel.isWritable() ->
          channel.writeAndFlush(new PongWebSocketFrame(frame.content().copy()));
      case PingWebSocketFrame _, PongWebSocketFrame _ -> {}
      case CloseWebSocketFrame _ -> closeWithStatus(WebSocketCloseStatus.NORMAL_CLOSURE);
      default -> closeWithStatus(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
    }
  }

  private void handleMessage(SocketMessage message) {
    switch (message.kind()) {
      case PING -> {
        reportWaits();
        output.writeControl(Kind.PING, message.requestId());
      }
      case ABORT -> cancelExchange(message.requestId());
      case PART, END -> {
        if (message.head().isReadable()) {
          startExchange(message);
        }
        SocketExchange exchange = exchanges.get(message.requestId());
        // The rest of a refused request is discarded.
        if (exchange != null && exchange.isReceiving()) {
          exchange.addContent(message.body(), message.kind() == Kind.END);
        }
      }
      case CHUNK_END -> {
        SocketExchange exchange = exchanges.get(message.requestId());
        if (exchange != null) {
          exchange.notifyChunk(ByteBufUtil.getBytes(message.body()));
        }
      }
      case WATCH -> watchServer(/* serverId= */ message.requestId());
      case HELLO, DRAINING, HEARTBEAT, SUSPICION ->
          throw new DecoderException("only a server may send kind=" + message.kind());
    }
  }

  /**
   * Keeps the client from leaving for a delay that any server would have, such as a stalled disk.
   * See journal/reconnection-storms.md.
   */
  private void reportWaits() {
    long nowNanos = worker.getNanoTime();
    if (nowNanos >= nextWaitReportNanos && worker.watches.reachesPeers()) {
      nextWaitReportNanos = nowNanos + WAIT_REPORT_INTERVAL_NANOS;
      List.copyOf(exchanges.values()).forEach(SocketExchange::reportWait);
    }
  }

  /** A standby socket must not take the connection that another tab needs as its first. */
  private void watchServer(int serverId) {
    if (exchanges.isEmpty() && worker.connectionLimit.isNearLimit()) {
      closeWithStatus(WebSocketCloseStatus.TRY_AGAIN_LATER);
    } else {
      worker.watches.addWatch(this, serverId);
    }
  }

  private void startExchange(SocketMessage message) {
    int requestId = message.requestId();
    if (exchanges.containsKey(requestId)) {
      throw new DecoderException("requestId=" + requestId + " is in use");
    }
    if (exchanges.size() >= MAX_OPEN_REQUESTS) {
      output.writeControl(Kind.ABORT, requestId);
      return;
    }
    SocketExchange exchange =
        new SocketExchange(this, requestId, SocketHeads.decodeRequest(message.head()));
    exchanges.put(requestId, exchange);
    HttpError refusal = worker.streamLimit.acquire();
    if (refusal != null) {
      exchange.fail(refusal);
    }
  }

  /** Decides whether the incomplete body of {@code exchange} may continue. */
  void admitBody(SocketExchange exchange) {
    uploads.add(exchange);
    worker.watchDeadlines(this);
    worker.memoryQueue.admitBody(
        exchange.body,
        () -> {
          exchange.restartReceiveTimeout();
          updateAutoRead();
        });
    updateAutoRead();
  }

  void endUpload(SocketExchange exchange) {
    if (!uploads.isEmpty() && uploads.remove(exchange)) {
      updateAutoRead();
    }
  }

  /** Interleaved bodies cannot wait, since they would wait for each other. */
  private void updateAutoRead() {
    ReadScheduler.setReadEnabled(
        channel, uploads.size() != 1 || !uploads.iterator().next().isWaitingForMemory());
  }

  /** Returns the memory of the large responses in progress. */
  long getTransferBytes() {
    return exchanges.values().stream().mapToLong(Exchange::getTransferBytes).sum();
  }

  /** Forgets an exchange that is open. */
  void removeExchange(int requestId) {
    exchanges.remove(requestId);
    worker.streamLimit.release();
    restartIdleTimeout();
  }

  private void cancelExchange(int requestId) {
    SocketExchange exchange = exchanges.get(requestId);
    if (exchange != null) {
      exchange.cancel();
    }
  }

  @Override
  public void enforceDeadlines(long nowNanos, long transferCutoffNanos, long idleCutoffNanos) {
    if (transferCutoffNanos >= output.getDeadlineNanos()
        && !worker.permitsSendBufferToDrain(channel)) {
      channel.close();
    } else if (exchanges.isEmpty() && idleCutoffNanos >= idleDeadlineNanos) {
      closeWithStatus(WebSocketCloseStatus.NORMAL_CLOSURE);
    } else if (!uploads.isEmpty()) {
      uploads.stream()
          .filter(exchange -> exchange.isOverdue(transferCutoffNanos))
          .toList()
          .forEach(exchange -> exchange.fail(exchange.createTimeoutRefusal()));
    }
  }

  @Override
  public boolean hasDeadlines() {
    return !uploads.isEmpty() || output.getDeadlineNanos() != NO_DEADLINE;
  }

  /**
   * Closes the socket of a peer that has vanished, which would otherwise keep its live reads and
   * its presence. A browser answers a ping frame even for a frozen page, which cannot see that
   * frame.
   */
  void checkLiveness() {
    if (exchanges.isEmpty() || !uploads.isEmpty()) {
      return; // The idle or the transfer timeout applies.
    }
    switch (liveness.runCheck()) {
      case NONE -> {}
      case SEND_HEARTBEAT -> {
        channel.write(new PingWebSocketFrame());
        output.writeControl(Kind.HEARTBEAT, 0);
      }
      case CLOSE -> channel.close();
    }
  }

  @Override
  public int getPartialInputBytes() {
    return decoder.getPartialInputBytes();
  }

  @Override
  public void endLiveReads() {
    if (!drainAnnounced) {
      drainAnnounced = true;
      output.writeControl(Kind.DRAINING, 0);
    }
    List.copyOf(exchanges.values()).forEach(Exchange::notifyDraining);
  }

  @Override
  public void closeGracefully(long nowNanos) {
    if (exchanges.isEmpty() && output.getDeadlineNanos() == NO_DEADLINE) {
      closeWithStatus(WebSocketCloseStatus.ENDPOINT_UNAVAILABLE);
    }
  }

  private void closeWithStatus(WebSocketCloseStatus status) {
    output.writeBatch();
    channel.writeAndFlush(new CloseWebSocketFrame(status));
    channel.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    worker.watches.removeWatch(this);
    List.copyOf(exchanges.keySet()).forEach(this::cancelExchange);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the WebSocket from {}", channel.remoteAddress(), cause);
    closeWithStatus(WebSocketCloseStatus.PROTOCOL_ERROR);
  }
}
