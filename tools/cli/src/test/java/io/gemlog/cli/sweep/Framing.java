package io.gemlog.cli.sweep;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Encodes the client's side of the two protocols that carry concurrent HTTP requests. */
enum Framing {
  HTTP2 {
    @Override
    byte[] encodePreamble() {
      byte[] largestWindow =
          ByteBuffer.allocate(6)
              .putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
              .putInt(Integer.MAX_VALUE)
              .array();
      return Flood.joinBytes(
          ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()),
          encodeHttp2Frame(Http2FrameTypes.SETTINGS, 0, 0, largestWindow),
          encodeHttp2Frame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, new byte[] {0x7f, 0, 0, 0}));
    }

    @Override
    byte[] encodeHead(int index, List<String> fields, boolean last) {
      Http2Headers headers = new DefaultHttp2Headers().scheme("http").authority("localhost");
      for (int field = 0; field < fields.size(); field += 2) {
        headers.add(fields.get(field), fields.get(field + 1));
      }
      ByteBuf block = Unpooled.buffer();
      try {
        new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE)
            .encodeHeaders(1, headers, block);
      } catch (Http2Exception e) {
        throw new IllegalArgumentException(e);
      }
      int flags = Http2Flags.END_HEADERS | (last ? Http2Flags.END_STREAM : 0);
      return encodeHttp2Frame(
          Http2FrameTypes.HEADERS, flags, 2 * index + 1, ByteBufUtil.getBytes(block));
    }

    @Override
    byte[] encodeBodyPart(int index, int size) {
      return encodeHttp2Frame(Http2FrameTypes.DATA, 0, 2 * index + 1, new byte[size]);
    }

    @Override
    byte[] encodeAbort(int index) {
      return encodeHttp2Frame(
          Http2FrameTypes.RST_STREAM, 0, 2 * index + 1, new byte[] {0, 0, 0, 8});
    }

    @Override
    byte[] encodeControlFrames() {
      return Flood.joinBytes(
          encodeHttp2Frame(Http2FrameTypes.PING, 0, 0, new byte[8]),
          encodeHttp2Frame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]),
          encodeHttp2Frame(Http2FrameTypes.PRIORITY, 0, Integer.MAX_VALUE, new byte[5]));
    }
  },

  WEBSOCKET {
    private static final int PART = 0;
    private static final int END = 1;
    private static final int ABORT = 3;
    private static final int PING = 4;

    @Override
    byte[] encodePreamble() {
      return HttpProbes.formatRequest(
              "GET /v1/socket",
              "Upgrade: websocket",
              "Connection: upgrade",
              "Sec-WebSocket-Version: 13",
              "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==")
          .getBytes(UTF_8);
    }

    @Override
    byte[] encodeHead(int index, List<String> fields, boolean last) {
      String head =
          IntStream.range(0, fields.size() / 2)
              .mapToObj(
                  pair -> "\"%s\":\"%s\"".formatted(fields.get(2 * pair), fields.get(2 * pair + 1)))
              .collect(Collectors.joining(",", "{", "}"));
      return encodeSocketMessage(last ? END : PART, index, head.getBytes(UTF_8), 0);
    }

    @Override
    byte[] encodeBodyPart(int index, int size) {
      return encodeSocketMessage(PART, index, new byte[0], size);
    }

    @Override
    byte[] encodeAbort(int index) {
      return encodeSocketMessage(ABORT, index, new byte[0], 0);
    }

    @Override
    byte[] encodeControlFrames() {
      byte[] pingFrame = {(byte) 0x89, (byte) 0x80, 0, 0, 0, 0};
      return Flood.joinBytes(pingFrame, encodeSocketMessage(PING, 0, new byte[0], 0));
    }
  };

  abstract byte[] encodePreamble();

  /**
   * Starts the connection's request number {@code index}. {@code fields} alternate between names
   * and values.
   */
  abstract byte[] encodeHead(int index, List<String> fields, boolean last);

  abstract byte[] encodeBodyPart(int index, int size);

  abstract byte[] encodeAbort(int index);

  abstract byte[] encodeControlFrames();

  private static byte[] encodeHttp2Frame(byte type, int flags, int streamId, byte[] payload) {
    return ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length)
        .putInt(payload.length << Byte.SIZE | type)
        .put((byte) flags)
        .putInt(streamId)
        .put(payload)
        .array();
  }

  /** Returns a binary frame whose mask and body are zeros. */
  private static byte[] encodeSocketMessage(int kind, int requestId, byte[] head, int bodyBytes) {
    int length = 7 + head.length + bodyBytes;
    ByteBuf frame = Unpooled.buffer().writeByte(0x82).writeByte(0x80 | Math.min(length, 126));
    if (length >= 126) {
      frame.writeShort(length);
    }
    frame.writeInt(0).writeByte(kind).writeInt(requestId).writeShort(head.length);
    return ByteBufUtil.getBytes(frame.writeBytes(head).writeZero(bodyBytes));
  }
}
