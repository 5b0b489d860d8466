package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** A request on an {@link Http1Connection}. Each part of its response is one buffer. */
final class Http1Exchange extends Exchange {
  private final Http1Connection connection;
  private final HttpRequest request;

  /**
   * HTTP/1.0 has neither chunks nor status 100. It ends a response of unknown length by closing the
   * connection.
   */
  private final boolean isHttp11;

  private boolean keepAlive;
  private boolean chunked;

  Http1Exchange(Http1Connection connection, HttpRequest request) {
    super(connection.worker, connection.channel, request.method(), request.uri());
    this.connection = connection;
    this.request = request;
    this.isHttp11 = request.protocolVersion().isKeepAliveDefault();
    this.keepAlive = isHttp11 && HttpUtil.isKeepAlive(request);
  }

  /** Returns an exchange through which to refuse a request whose headers have not arrived. */
  static Http1Exchange ofUnreadRequest(Http1Connection connection) {
    return new Http1Exchange(
        connection, new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
  }

  @Override
  public @Nullable String findHeader(AsciiString name) {
    return request.headers().get(name);
  }

  @Override
  @Nullable String findAuthority() {
    return findHeader(HttpHeaderNames.HOST);
  }

  /** By default, nginx adds no header but uses HTTP/1.0. */
  @Override
  boolean isProxied() {
    return !isHttp11 || super.isProxied();
  }

  @Override
  public boolean isConnected() {
    return channel.isActive();
  }

  @Override
  void writeContinue() {
    if (isHttp11) {
      channel.writeAndFlush(
          encodeResponse(HttpResponseStatus.CONTINUE, new ResponseHeaders(), NO_BODY));
    }
  }

  @Override
  void writeResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    connection.sendMessage(
        encodeResponse(status, addConnectionHeader(headers), content), this::finish);
  }

  @Override
  void writeLeadingHeaders(
      HttpResponseStatus status, ResponseHeaders headers, boolean lengthDeclared) {
    chunked = isHttp11 && !lengthDeclared;
    if (chunked) {
      headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    } else if (!lengthDeclared) {
      channel.pipeline().addLast(new AbortiveClose());
    }
    channel.write(encodeResponse(status, addConnectionHeader(headers), NO_BODY));
  }

  @Override
  void writeChunk(byte[] chunk, Runnable onSent) {
    writePart(chunk, onSent);
  }

  @Override
  void writePart(byte[] part, Runnable onSent) {
    connection.sendMessage(
        chunked ? worker.http1Encoder.encodeChunk(part) : Unpooled.wrappedBuffer(part), onSent);
  }

  @Override
  void writeLastPart(byte[] part) {
    writePart(part, this::finish);
  }

  @Override
  public void endStreaming() {
    writeChunk(
        NO_BODY,
        () -> {
          if (channel.pipeline().get(AbortiveClose.class) != null) {
            channel.pipeline().remove(AbortiveClose.class);
          }
          finish();
        });
  }

  @Override
  void abortResponse() {
    channel.close();
  }

  void disableKeepAlive() {
    keepAlive = false;
  }

  private ResponseHeaders addConnectionHeader(ResponseHeaders headers) {
    keepAlive &= !worker.drain.hasStarted();
    return keepAlive ? headers : headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
  }

  private ByteBuf encodeResponse(
      HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    return worker.http1Encoder.encodeResponse(status, headers, content);
  }

  private void finish() {
    connection.finishExchange(keepAlive);
  }
}
