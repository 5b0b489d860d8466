package io.gemlog.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.cli.ClusterExtension;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** A blocking HTTP/2 client with prior knowledge, which opens its windows only when told to. */
final class RawHttp2Connection implements AutoCloseable {
  /** What has arrived on one stream. */
  static final class Response {
    final StringBuilder body = new StringBuilder();
    int status;
    boolean complete;
    boolean reset;
    long grantedBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  }

  private final Socket socket;
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
  private final Map<Integer, Response> responses = new HashMap<>();
  private int nextStreamId = 1;
  private boolean goAwayReceived;

  /** Only the windows of the streams, each of 65,535 bytes at first, limit the server. */
  RawHttp2Connection(String baseUrl) throws IOException {
    this(baseUrl, 1 << 30);
  }

  RawHttp2Connection(String baseUrl, int addedConnectionWindowBytes) throws IOException {
    URI url = URI.create(baseUrl);
    socket = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort());
    socket.setSoTimeout((int) ClusterExtension.TIMEOUT.toMillis());
    socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    sendFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
    extendWindow(0, addedConnectionWindowBytes);
  }

  /** Returns the id of a new stream. {@code headers} alternate between names and values. */
  int sendHeaders(String method, String path, boolean endOfStream, String... headers)
      throws IOException, Http2Exception {
    Http2Headers fields =
        new DefaultHttp2Headers().method(method).scheme("http").authority("localhost").path(path);
    for (int index = 0; index < headers.length; index += 2) {
      fields.add(headers[index], headers[index + 1]);
    }
    int streamId = nextStreamId;
    nextStreamId += 2;
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(streamId, fields, block);
    int flags = Http2Flags.END_HEADERS | (endOfStream ? Http2Flags.END_STREAM : 0);
    sendFrame(Http2FrameTypes.HEADERS, flags, streamId, ByteBufUtil.getBytes(block));
    return streamId;
  }

  void sendData(int streamId, byte[] data, boolean endOfStream) throws IOException {
    sendFrame(Http2FrameTypes.DATA, endOfStream ? Http2Flags.END_STREAM : 0, streamId, data);
  }

  void extendWindow(int streamId, int bytes) throws IOException {
    sendFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, encodeInteger(bytes));
  }

  void sendPing() throws IOException {
    sendFrame(Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]);
  }

  void resetStream(int streamId) throws IOException {
    sendFrame(Http2FrameTypes.RST_STREAM, 0, streamId, encodeInteger(0));
  }

  /** Reads frames until the response on {@code streamId} satisfies {@code condition}. */
  Response readUntil(int streamId, Predicate<Response> condition)
      throws IOException, Http2Exception {
    while (!condition.test(getResponse(streamId))) {
      readFrame();
    }
    return getResponse(streamId);
  }

  Response readResponse(int streamId) throws IOException, Http2Exception {
    return readUntil(streamId, response -> response.complete || response.reset);
  }

  void readGoAway() throws IOException, Http2Exception {
    readUntil(0, _ -> goAwayReceived);
  }

  Response getResponse(int streamId) {
    return responses.computeIfAbsent(streamId, _ -> new Response());
  }

  void readFrame() throws IOException, Http2Exception {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int lengthAndType = input.readInt();
    Http2Flags flags = new Http2Flags(input.readByte());
    int streamId = input.readInt();
    byte[] payload = input.readNBytes(lengthAndType >>> Byte.SIZE);
    Response response = getResponse(streamId);
    switch ((byte) lengthAndType) {
      case Http2FrameTypes.HEADERS ->
          response.status =
              decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(payload)).getInt(":status");
      case Http2FrameTypes.DATA -> response.body.append(new String(payload, UTF_8));
      case Http2FrameTypes.RST_STREAM -> response.reset = true;
      case Http2FrameTypes.WINDOW_UPDATE ->
          response.grantedBytes += ByteBuffer.wrap(payload).getInt();
      case Http2FrameTypes.GO_AWAY -> goAwayReceived = true;
      default -> {}
    }
    response.complete |= streamId != 0 && flags.endOfStream();
  }

  private void sendFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length);
    frame.putInt(payload.length << Byte.SIZE | type).put((byte) flags).putInt(streamId);
    socket.getOutputStream().write(frame.put(payload).array());
  }

  private static byte[] encodeInteger(int value) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
