package io.gemlog.http.transport;

import static java.util.Objects.requireNonNull;

import io.gemlog.runtime.DeferredTask;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection.PropertyKey;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/2 connection, with an {@link Http2Exchange} for each stream. The responses to one batch
 * of input leave in one system call. Owned by the loop.
 */
final class Http2Connection extends Http2EventAdapter implements HttpConnection {
  final HttpWorker worker;
  final Http2Codec codec = Http2Codec.create(this);
  final ChannelHandlerContext context;
  private final @Nullable HttpError admissionRefusal;
  private final PropertyKey exchangeKey = codec.connection().newKey();
  private final DeferredTask flushTask;

  /** When the connection closes, if no stream is open then or it has an admission refusal. */
  private long deadlineNanos;

  private long goAwayNanos;
  private long windowDeadlineNanos;

  /**
   * Installs the codec at the end of the channel's pipeline. With an {@code admissionRefusal}, the
   * connection answers every request with that, and soon closes.
   */
  Http2Connection(HttpWorker worker, Channel channel, @Nullable HttpError admissionRefusal) {
    this.worker = worker;
    this.admissionRefusal = admissionRefusal;
    this.context = channel.pipeline().addLast(new FrameCoalescer(), codec).lastContext();
    this.flushTask = worker.createDeferredTask(channel::flush);
    this.deadlineNanos =
        worker.getNanoTime() + (admissionRefusal == null ? worker.idleTimeoutNanos : LINGER_NANOS);
    this.windowDeadlineNanos = worker.getNanoTime();
    codec.connection().addListener(this);
  }

  void requestFlush() {
    flushTask.request();
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext unused,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean endOfStream)
      throws Http2Exception {
    Http2Stream stream = codec.connection().stream(streamId);
    Http2Exchange exchange = stream.getProperty(exchangeKey);
    if (exchange == null) { // Otherwise these are trailers.
      exchange = startExchange(stream, headers, endOfStream);
    }
    if (endOfStream) {
      exchange.completeRequest();
    }
  }

  private Http2Exchange startExchange(Http2Stream stream, Http2Headers headers, boolean endOfStream)
      throws Http2Exception {
    if (worker.streamLimit.isExhausted()) {
      throw Http2Exception.streamError(
          stream.id(), Http2Error.REFUSED_STREAM, "http-max-streams is reached");
    }
    Http2Exchange exchange = new Http2Exchange(this, stream, headers);
    stream.setProperty(exchangeKey, exchange);
    HttpError streamRefusal = worker.streamLimit.acquire();
    exchange.startRequest(admissionRefusal == null ? streamRefusal : admissionRefusal, endOfStream);
    return exchange;
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean endOfStream) {
    int receivedBytes = data.readableBytes() + padding;
    Http2Exchange exchange =
        requireNonNull(codec.connection().stream(streamId).getProperty(exchangeKey));
    exchange.addContent(data, endOfStream);
    if (endOfStream) {
      exchange.completeRequest();
    } else {
      exchange.consumeWindow(receivedBytes);
    }
    return 0;
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext unused, int streamId, int increment) {
    if (streamId == 0) {
      windowDeadlineNanos = worker.getNanoTime() + worker.transferTimeoutNanos;
    }
  }

  /** Returns whether the window that all streams share is exhausted, and not being extended. */
  boolean isWindowStalled() {
    return codec.encoder().flowController().windowSize(codec.connection().connectionStream()) <= 0
        && worker.getNanoTime() >= windowDeadlineNanos;
  }

  @Override
  public void onStreamClosed(Http2Stream stream) {
    Http2Exchange exchange = stream.removeProperty(exchangeKey);
    if (exchange != null) {
      worker.streamLimit.release();
      exchange.handleClose();
    }
    if (admissionRefusal == null && codec.connection().numActiveStreams() == 0) {
      deadlineNanos = worker.getNanoTime() + worker.idleTimeoutNanos;
    }
  }

  @Override
  public void enforceDeadlines(long nowNanos, long transferCutoffNanos, long idleCutoffNanos) {
    if ((admissionRefusal == null ? idleCutoffNanos : nowNanos) >= deadlineNanos
        && (admissionRefusal != null || codec.connection().numActiveStreams() == 0)) {
      context.channel().close();
    } else {
      findExchanges(exchange -> exchange.isOverdue(nowNanos, transferCutoffNanos))
          .forEach(Http2Exchange::handleTimeout);
    }
  }

  /**
   * The first GOAWAY names the highest possible stream, so that requests in transit are still
   * served. The second names the last stream that was.
   */
  @Override
  public void closeGracefully(long nowNanos) {
    if (!codec.connection().goAwaySent()) {
      goAwayNanos = nowNanos;
      sendGoAway(Integer.MAX_VALUE);
    } else if (codec.connection().numActiveStreams() == 0
        && nowNanos - goAwayNanos >= LINGER_NANOS) {
      sendGoAway(codec.connection().remote().lastStreamCreated());
      context.channel().close();
    }
  }

  @Override
  public int getPartialInputBytes() {
    return codec.getPartialInputBytes();
  }

  @Override
  public void endLiveReads() {
    findExchanges(_ -> true).forEach(Http2Exchange::notifyDraining);
  }

  private void sendGoAway(int lastStreamId) {
    codec.goAway(
        context,
        lastStreamId,
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        context.newPromise());
    requestFlush();
  }

  private List<Http2Exchange> findExchanges(Predicate<Http2Exchange> condition) {
    List<Http2Exchange> matches = new ArrayList<>();
    try {
      codec
          .connection()
          .forEachActiveStream(
              stream -> {
                Http2Exchange exchange = stream.getProperty(exchangeKey);
                if (exchange != null && condition.test(exchange)) {
                  matches.add(exchange);
                }
                return true;
              });
    } catch (Http2Exception e) {
      throw new IllegalStateException("the visitor throws no checked exception", e);
    }
    return matches;
  }
}
