package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;

/** A valid request to turn an HTTP/1.1 connection into a {@link SocketConnection} (RFC 6455). */
public final class SocketHandshake {
  private static final String VERSION = "13";
  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  private final Exchange exchange;
  private final String key;

  /** Throws {@link HttpError} unless {@code exchange} is such a request. */
  public SocketHandshake(Exchange exchange) {
    String key = exchange.findHeader(HttpHeaderNames.SEC_WEBSOCKET_KEY);
    String upgrade = exchange.findHeader(HttpHeaderNames.UPGRADE);
    if (!(exchange instanceof Http1Exchange)
        || key == null
        || !HttpHeaderValues.WEBSOCKET.contentEqualsIgnoreCase(upgrade)
        || !VERSION.equals(exchange.findHeader(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
      throw new HttpError(
              HttpResponseStatus.UPGRADE_REQUIRED,
              "upgrade-required",
              "path=%s needs a WebSocket handshake, whose Upgrade header a proxy must forward"
                  .formatted(exchange.getPath()))
          .withHeader(HttpHeaderNames.SEC_WEBSOCKET_VERSION, VERSION);
    }
    this.exchange = exchange;
    this.key = key;
  }

  /** Returns an id that is equal for the servers of one zone or host. */
  public int getDomainId(int serverId) {
    return exchange.worker.watches.domains.getDomainId(serverId);
  }

  /** Switches the protocol, and sends the JSON {@code hello} as the first message. */
  public void acceptSocket(byte[] hello) {
    HttpWorker worker = exchange.worker;
    if (worker.drain.hasStarted()) {
      throw HttpError.ofUnavailable("the server is stopping");
    }
    exchange.discardBody();
    if (!exchange.isConnected()) {
      return;
    }
    ResponseHeaders headers =
        new ResponseHeaders()
            .add(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
            .add(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE)
            .add(HttpHeaderNames.SEC_WEBSOCKET_ACCEPT, computeAcceptValue());
    exchange.channel.write(
        worker.http1Encoder.encodeResponse(
            HttpResponseStatus.SWITCHING_PROTOCOLS, headers, Exchange.NO_BODY));
    worker.switchProtocol(
        exchange.channel, () -> new SocketConnection(worker, exchange.channel, hello));
  }

  private String computeAcceptValue() {
    try {
      return Base64.getEncoder()
          .encodeToString(
              MessageDigest.getInstance("SHA-1").digest((key + KEY_SUFFIX).getBytes(US_ASCII)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-1", e);
    }
  }
}
