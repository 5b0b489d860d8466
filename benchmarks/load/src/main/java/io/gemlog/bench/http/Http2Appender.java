package io.gemlog.bench.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static java.util.Objects.requireNonNull;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/2 connection with a fixed number of concurrent appends. Owned by the loop.
 *
 * <p>It uses Netty only for header compression, because Netty's whole client costs more than the
 * server does. It tracks no send window: the server's is far larger than the appends in flight.
 */
final class Http2Appender extends ByteToMessageDecoder implements AppendLoad.Appender {
  /** For the bodies of errors, which are the only data that the server sends. */
  private static final int RECEIVE_WINDOW_INCREMENT_BYTES = 1 << 30;

  private final AppendLoad load;
  private final int streamCount;
  private final DeferredTask flushTask;
  private final Http2Headers requestHeaders;
  private final Http2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(false);

  /** Only constants enter the compression table. */
  private final Http2HeadersEncoder encoder =
      new DefaultHttp2HeadersEncoder((_, value) -> !(value instanceof AsciiString));

  private final ByteBuf headerBlock = Unpooled.buffer();
  private final ByteBuf output = Unpooled.buffer();
  private final IntObjectMap<AppendLoad.Append> pending = new IntObjectHashMap<>();
  private @Nullable Channel channel;
  private int nextStreamId = 1;

  Http2Appender(AppendLoad load, EventLoop loop, Connector connector, int streamCount) {
    this.load = load;
    this.streamCount = streamCount;
    this.flushTask = new DeferredTask(loop, this::flushOutput);
    this.requestHeaders =
        new DefaultHttp2Headers(/* validate= */ false)
            .method(HttpMethod.POST.asciiName())
            .scheme((connector.authorization == null ? HttpScheme.HTTP : HttpScheme.HTTPS).name())
            .authority(AsciiString.of("localhost"))
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.TEXT_PLAIN)
            .add(
                HttpHeaderNames.CONTENT_LENGTH,
                AsciiString.of(Integer.toString(Ledger.ENTRY_BYTES)));
    if (connector.authorization != null) {
      requestHeaders.add(HttpHeaderNames.AUTHORIZATION, connector.authorization);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    output.writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    startFrame(Http2FrameTypes.SETTINGS, 0, 0, 0);
    startFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Integer.BYTES)
        .writeInt(RECEIVE_WINDOW_INCREMENT_BYTES);
  }

  @Override
  public void sendAppend(AppendLoad.Append append) {
    int streamId = nextStreamId;
    nextStreamId += 2;
    pending.put(streamId, append);
    requestHeaders.path(Ledger.getLogPath(append.logIndex()));
    try {
      encoder.encodeHeaders(streamId, requestHeaders, headerBlock.clear());
    } catch (Http2Exception e) {
      throw new IllegalStateException("cannot encode the headers of " + append, e);
    }
    startFrame(
            Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, headerBlock.readableBytes())
        .writeBytes(headerBlock);
    startFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, Ledger.ENTRY_BYTES)
        .writeBytes(Ledger.encodeEntry(append.dueNanos()));
  }

  /** Returns the buffer to which the caller must write {@code payloadBytes}. */
  private ByteBuf startFrame(byte type, int flags, int streamId, int payloadBytes) {
    flushTask.request();
    return output.writeMedium(payloadBytes).writeByte(type).writeByte(flags).writeInt(streamId);
  }

  private void flushOutput() {
    Channel target = requireNonNull(channel);
    target.writeAndFlush(
        target.alloc().ioBuffer(output.readableBytes()).writeBytes(output), target.voidPromise());
    output.clear();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
      throws Http2Exception {
    if (input.readableBytes() < FRAME_HEADER_LENGTH
        || input.readableBytes()
            < FRAME_HEADER_LENGTH + input.getUnsignedMedium(input.readerIndex())) {
      return;
    }
    int payloadBytes = input.readUnsignedMedium();
    byte type = input.readByte();
    Http2Flags flags = new Http2Flags(input.readByte());
    int streamId = input.readInt();
    ByteBuf payload = input.readSlice(payloadBytes);
    switch (type) {
      case Http2FrameTypes.SETTINGS -> handleSettings(flags);
      case Http2FrameTypes.HEADERS -> {
        Http2Headers headers = decoder.decodeHeaders(streamId, payload);
        if (HttpResponseStatus.NO_CONTENT.codeAsText().contentEquals(headers.status())) {
          completeStream(streamId, headers.getLong(Ledger.LAST_ENTRY_HEADER));
        }
      }
      case Http2FrameTypes.DATA, Http2FrameTypes.RST_STREAM ->
          completeStream(streamId, AppendLoad.FAILED);
      default -> {}
    }
  }

  /** The server sends its settings once. */
  private void handleSettings(Http2Flags flags) {
    if (!flags.ack()) {
      startFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
      for (int count = 0; count < streamCount; count++) {
        load.addIdleAppender(this);
      }
    }
  }

  private void completeStream(int streamId, long entryNumber) {
    AppendLoad.Append append = pending.remove(streamId);
    if (append != null) {
      load.completeAppend(append, entryNumber);
      load.addIdleAppender(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    load.removeAppender(this);
    pending.values().forEach(append -> load.completeAppend(append, AppendLoad.FAILED));
  }
}
