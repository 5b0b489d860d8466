package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;

/** Decodes the frames of a WebSocket, and measures the incomplete message. Owned by the loop. */
final class SocketDecoder extends WebSocket13FrameDecoder {
  private static final WebSocketDecoderConfig CONFIG =
      WebSocketDecoderConfig.newBuilder().maxFramePayloadLength(SocketMessage.MAX_BYTES).build();

  /** The fragments that the aggregator holds. */
  private int fragmentBytes;

  SocketDecoder() {
    super(CONFIG);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    super.decode(context, input, output);
    if (output.isEmpty() || !(output.getLast() instanceof WebSocketFrame frame)) {
      return;
    }
    if (!frame.isFinalFragment()) {
      fragmentBytes += frame.content().readableBytes();
      // The fragment would retain the whole read buffer.
      output.set(output.size() - 1, frame.copy());
      frame.release();
    } else if (frame instanceof ContinuationWebSocketFrame) {
      fragmentBytes = 0;
    }
  }

  int getPartialInputBytes() {
    return internalBuffer().capacity() + fragmentBytes;
  }
}
