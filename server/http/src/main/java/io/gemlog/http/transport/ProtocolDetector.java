package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Recognizes HTTP/2 by the start of its connection preface, which a client sends both after ALPN
 * and with prior knowledge. It then removes itself, and passes on the bytes that it has held.
 */
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final ByteBuf PREFACE_START = Unpooled.wrappedBuffer("PRI ".getBytes(US_ASCII));

  private final Runnable inputListener;
  private final Runnable http2Installer;

  ProtocolDetector(Runnable inputListener, Runnable http2Installer) {
    this.inputListener = inputListener;
    this.http2Installer = http2Installer;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    inputListener.run();
    int length = Math.min(input.readableBytes(), PREFACE_START.readableBytes());
    if (!ByteBufUtil.equals(input, input.readerIndex(), PREFACE_START, 0, length)) {
      context.pipeline().remove(this);
    } else if (length == PREFACE_START.readableBytes()) {
      http2Installer.run();
      context.pipeline().remove(this);
    }
  }
}
