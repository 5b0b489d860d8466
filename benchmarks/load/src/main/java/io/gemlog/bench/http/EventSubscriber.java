package io.gemlog.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.CompletableFuture;

/**
 * Follows one log over SSE from its start. It finds the entries by their marker, which no header or
 * framing contains. The event loop owns it, and any thread may call {@link #hasEveryEntry}.
 */
final class EventSubscriber extends SimpleChannelInboundHandler<ByteBuf> {
  /** Completes with the first bytes of the response. */
  final CompletableFuture<Boolean> started = new CompletableFuture<>();

  private final Ledger ledger;
  private final Connector connector;
  private final int logIndex;
  private int missingDigitCount;
  private long dueNanos;
  private long entryNumber;
  private volatile long checksum;

  EventSubscriber(Ledger ledger, Connector connector, int logIndex) {
    this.connector = connector;
    this.ledger = ledger;
    this.logIndex = logIndex;
  }

  boolean hasEveryEntry() {
    return checksum == ledger.getChecksum(logIndex);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    String request =
        connector.formatRequestStart("GET", Ledger.getLogPath(logIndex) + "?offset=-1&live=sse")
            + "\r\n";
    context.writeAndFlush(Unpooled.copiedBuffer(request, US_ASCII));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    started.complete(true);
    while (input.isReadable()) {
      if (missingDigitCount > 0) {
        addDigit(input.readByte());
      } else {
        int markerDistance = input.bytesBefore(Ledger.MARKER);
        input.skipBytes(markerDistance < 0 ? input.readableBytes() : markerDistance + 1);
        missingDigitCount = markerDistance < 0 ? 0 : Ledger.TIME_DIGITS;
      }
    }
  }

  private void addDigit(byte digit) {
    dueNanos = dueNanos << 4 | Character.digit(digit, 16);
    if (--missingDigitCount == 0) {
      long sum = checksum + Ledger.hashEntry(++entryNumber, dueNanos);
      checksum = sum;
      Ledger.recordLatency(ledger.deliveryMicros, dueNanos);
    }
  }
}
