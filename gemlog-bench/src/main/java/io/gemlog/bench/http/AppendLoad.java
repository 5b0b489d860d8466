package io.gemlog.bench.http;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.ZipfSampler;
import io.gemlog.runtime.netty.NettyRuntime;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The appends of one event loop: one entry per request, one request at a time per connection. An
 * append that finds no idle connection is issued late, and the delay counts as latency.
 */
final class AppendLoad {
  private static final long TICK_NANOS = 200_000;
  private static final double ZIPF_EXPONENT = 0.8;
  private static final AsciiString LAST_ENTRY = AsciiString.cached("gemlog-last-entry");
  private static final byte[] FILLER =
      "x".repeat(Ledger.ENTRY_BYTES - 1 - Ledger.TIME_DIGITS).getBytes(US_ASCII);

  private final NettyRuntime runtime;
  private final Ledger ledger;
  private final ZipfSampler logSampler;
  private final byte[][] requestPrefixes;
  private final long intervalNanos;
  private final Queue<Appender> idleAppenders = new ArrayDeque<>();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private int pendingCount;
  private long rampEndNanos;
  private long nextDueNanos;
  private boolean running;

  AppendLoad(NettyRuntime runtime, HttpWorkload workload, Ledger ledger) {
    this.runtime = runtime;
    this.ledger = ledger;
    this.logSampler = new ZipfSampler(workload.logCount(), ZIPF_EXPONENT, Partition.parse("0/1"));
    this.intervalNanos =
        workload.rate() == 0
            ? 0
            : TimeUnit.SECONDS.toNanos(workload.threadCount()) / workload.rate();
    this.requestPrefixes =
        IntStream.range(0, workload.logCount())
            .mapToObj(AppendLoad::encodePrefix)
            .toArray(byte[][]::new);
  }

  private static byte[] encodePrefix(int logIndex) {
    return "POST /v1/stream/%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%c"
        .formatted(Ledger.getLogName(logIndex), Ledger.ENTRY_BYTES, Ledger.MARKER)
        .getBytes(US_ASCII);
  }

  /** Blocks until the connection is open. */
  void addConnection(URI server) {
    runtime
        .createBootstrap()
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                Appender appender = new Appender(channel);
                channel.pipeline().addLast(new HttpResponseDecoder(), appender);
                idleAppenders.add(appender);
              }
            })
        .connect(server.getHost(), server.getPort())
        .syncUninterruptibly();
  }

  /** Starts the load. For {@code rampNanos} it drops its backlog, while the JVMs compile. */
  void start(long rampNanos) {
    runtime.execute(
        () -> {
          running = true;
          nextDueNanos = System.nanoTime();
          rampEndNanos = nextDueNanos + rampNanos;
          runtime.scheduleRepeatedly(TICK_NANOS, this::issueDueAppends);
        });
  }

  /** Returns a future that completes when no append is pending. */
  CompletableFuture<Boolean> stop() {
    runtime.execute(
        () -> {
          running = false;
          issueDueAppends();
        });
    return drained;
  }

  private void issueDueAppends() {
    long nowNanos = System.nanoTime();
    while (running && !idleAppenders.isEmpty() && nextDueNanos <= nowNanos) {
      idleAppenders.remove().sendAppend(intervalNanos == 0 ? System.nanoTime() : nextDueNanos);
      nextDueNanos += intervalNanos;
    }
    if (nowNanos < rampEndNanos) {
      nextDueNanos = Math.max(nextDueNanos, nowNanos);
    }
    if (!running && pendingCount == 0) {
      drained.complete(true);
    }
  }

  private final class Appender extends SimpleChannelInboundHandler<HttpObject> {
    private final Channel channel;
    private int logIndex;
    private long dueNanos;

    Appender(Channel channel) {
      this.channel = channel;
    }

    void sendAppend(long appendDueNanos) {
      logIndex = logSampler.sampleIndex(runtime.getRandom());
      dueNanos = appendDueNanos;
      byte[] prefix = requestPrefixes[logIndex];
      ByteBuf request =
          channel.alloc().ioBuffer(prefix.length + Ledger.ENTRY_BYTES).writeBytes(prefix);
      request.writeCharSequence(HexFormat.of().toHexDigits(dueNanos), US_ASCII);
      pendingCount++;
      channel.writeAndFlush(request.writeBytes(FILLER), channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse response) {
        if (response.status().equals(NO_CONTENT)) {
          ledger.recordAppend(
              logIndex, Long.parseLong(response.headers().get(LAST_ENTRY)), dueNanos);
        } else {
          ledger.errorCount.increment();
        }
      }
      if (message instanceof LastHttpContent) {
        pendingCount--;
        idleAppenders.add(this);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      ledger.errorCount.increment();
      if (!idleAppenders.remove(this)) {
        pendingCount--;
      }
    }
  }
}
