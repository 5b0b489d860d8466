package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2LocalFlowController;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Netty's HTTP/2 framing, header compression and flow control, with this server's limits. */
final class Http2Codec extends Http2ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(Http2Codec.class);
  private static final int MAX_CONCURRENT_STREAMS = 1000;

  /** A client may cancel all of its streams twice within this time. More ends the connection. */
  private static final int RESET_WINDOW_SECONDS = 10;

  /** Acknowledgments and resets that may wait for a client that does not read. */
  private static final int MAX_QUEUED_CONTROL_FRAMES = 256;

  /** What a stream may send before the rest of its body is admitted. */
  static final int STREAM_WINDOW_BYTES = 64 << 10;

  /** Only the windows of the streams limit a client. */
  private static final int CONNECTION_WINDOW_BYTES = 256 << 20;

  /** The protocol counts this much for each field, in addition to its name and value. */
  private static final int FIELD_OVERHEAD_BYTES = 32;

  /** Beyond this the codec answers 431 without a body, or ends the connection. */
  private static final int MAX_HEADER_LIST_BYTES =
      2 * (HeaderLimits.MAX_LINE_BYTES + HeaderLimits.MAX_HEADER_BYTES)
          + HeaderLimits.MAX_HEADER_COUNT * FIELD_OVERHEAD_BYTES;

  private final FrameScanner.Http2Frames frames = new FrameScanner.Http2Frames();

  private Http2Codec(
      Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
    super(decoder, encoder, settings);
  }

  static Http2Codec create(Http2FrameListener listener) {
    return new Builder().buildCodec(listener);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    super.handlerAdded(context);
    decoder()
        .flowController()
        .incrementWindowSize(
            connection().connectionStream(),
            CONNECTION_WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
    frames.scanInput((ByteBuf) input);
    super.channelRead(context, input);
  }

  int getPartialInputBytes() {
    return internalBuffer().capacity() + frames.getHeaderBlockBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug(
        "HTTP/2 failed on the connection from {}", context.channel().remoteAddress(), cause);
    onError(context, /* outbound= */ false, cause);
  }

  /** Keeps the connection's window open, and leaves that of each stream to its exchange. */
  private static final class ConnectionFlowController extends DefaultHttp2LocalFlowController {
    ConnectionFlowController(DefaultHttp2Connection connection) {
      super(connection);
    }

    @Override
    public void receiveFlowControlledFrame(
        Http2Stream stream, ByteBuf data, int padding, boolean endOfStream) throws Http2Exception {
      super.receiveFlowControlledFrame(/* stream= */ null, data, padding, endOfStream);
    }
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2Codec, Builder> {
    Http2Codec buildCodec(Http2FrameListener listener) {
      var connection = new DefaultHttp2Connection(/* server= */ true);
      // Streams share the connection equally. Priorities would let a client build a large tree.
      connection
          .remote()
          .flowController(
              new DefaultHttp2RemoteFlowController(
                  connection, new UniformStreamByteDistributor(connection)));
      connection.local().flowController(new ConnectionFlowController(connection));
      connection.remote().maxActiveStreams(MAX_CONCURRENT_STREAMS);
      return connection(connection)
          .frameListener(listener)
          .initialSettings(
              new Http2Settings()
                  .maxConcurrentStreams(MAX_CONCURRENT_STREAMS)
                  .maxHeaderListSize(MAX_HEADER_LIST_BYTES)
                  .initialWindowSize(STREAM_WINDOW_BYTES))
          // Offsets and entry numbers stay out of the compression table, to keep the constants in.
          .headerSensitivityDetector((_, value) -> !(value instanceof AsciiString))
          .decoderEnforceMaxRstFramesPerWindow(2 * MAX_CONCURRENT_STREAMS, RESET_WINDOW_SECONDS)
          .encoderEnforceMaxRstFramesPerWindow(2 * MAX_CONCURRENT_STREAMS, RESET_WINDOW_SECONDS)
          .encoderEnforceMaxQueuedControlFrames(MAX_QUEUED_CONTROL_FRAMES)
          .gracefulShutdownTimeoutMillis(0)
          .build();
    }

    @Override
    protected Http2Codec build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2Codec(decoder, encoder, settings);
    }
  }
}
