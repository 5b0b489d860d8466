package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges to {@link IncompleteHeads} the input that TLS and the decoders of a connection retain
 * between reads. It precedes them in the pipeline. Owned by the loop. See
 * journal/incomplete-tls-input.md.
 */
final class PartialInputMeter extends ChannelInboundHandlerAdapter {
  /** An upload is nearly always within a frame, so this much input renews its charge's age. */
  private static final int PROGRESS_BYTES = 16 << 10;

  /** More than TLS retains of a handshake. */
  private static final int MAX_HANDSHAKE_BYTES = 64 << 10;

  private final IncompleteHeads authorizedInput;

  /** Null without TLS. */
  private final FrameScanner.@Nullable TlsRecords records;

  private IncompleteHeads account;
  private IntSupplier decoderBytes;
  private boolean handshakeComplete;
  private long progressBytes;

  /** {@code decoderBytes} returns what the decoders behind TLS retain. */
  PartialInputMeter(
      IncompleteHeads anonymousInput,
      IncompleteHeads authorizedInput,
      boolean usesTls,
      IntSupplier decoderBytes) {
    this.account = anonymousInput;
    this.authorizedInput = authorizedInput;
    this.records = usesTls ? new FrameScanner.TlsRecords() : null;
    this.decoderBytes = decoderBytes;
  }

  /** Moves {@code channel} to the limit that connections without a valid token cannot use. */
  static void markAuthorized(Channel channel) {
    PartialInputMeter meter = channel.pipeline().get(PartialInputMeter.class);
    if (meter != null && !meter.account.equals(meter.authorizedInput)) {
      meter.account.releaseHead(channel);
      meter.account = meter.authorizedInput;
    }
  }

  void setDecoderBytes(IntSupplier decoderBytes) {
    this.decoderBytes = decoderBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    progressBytes += input.readableBytes();
    if (records != null) {
      records.scanInput(input);
    }
    context.fireChannelRead(input);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    if (progressBytes >= PROGRESS_BYTES) {
      progressBytes = 0;
      account.releaseHead(context.channel());
    }
    updateCharge(context.channel());
  }

  private void updateCharge(Channel channel) {
    account.updateHead(
        channel, channel.isOpen() ? decoderBytes.getAsInt() + computeTlsBytes(channel) : 0);
  }

  private int computeTlsBytes(Channel channel) {
    if (records == null) {
      return 0;
    }
    if (!handshakeComplete) {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      handshakeComplete = tls != null && tls.handshakeFuture().isSuccess();
    }
    // TLS allocates a whole record at its start. A busy loop reads a part of many at once, which
    // must not close them.
    int recordBytes =
        records.getDeclaredBytes() == 0 || ReadScheduler.isQueued(channel)
            ? records.getReceivedBytes()
            : records.getDeclaredBytes();
    long handshakeBytes = handshakeComplete ? 0 : records.getCompleteBytes();
    return recordBytes + (int) Math.min(handshakeBytes, MAX_HANDSHAKE_BYTES);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    account.releaseHead(context.channel());
  }
}
