package io.gemlog.runtime.security;

import io.gemlog.protocol.Address;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * A handshake of a node with itself, in memory. It finds what would otherwise fail at each
 * connection: a key of another certificate, an unknown CA, an expired certificate or a wrong host.
 */
final class HandshakeCheck {
  private @Nullable Throwable failure;

  private HandshakeCheck() {}

  /** Returns the innermost cause of the handshake's failure, or null. */
  static @Nullable Throwable findFailure(
      SslContext connector, SslContext acceptor, Address address) {
    HandshakeCheck check = new HandshakeCheck();
    ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
    EmbeddedChannel client =
        check.createChannel(connector.newHandler(allocator, address.host(), address.port()));
    EmbeddedChannel server = check.createChannel(acceptor.newHandler(allocator));
    while (check.failure == null && !client.outboundMessages().isEmpty()) {
      transferOutput(client, server);
      transferOutput(server, client);
    }
    Throwable cause = check.failure;
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
    while (cause != null && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause;
  }

  private EmbeddedChannel createChannel(SslHandler tls) {
    return new EmbeddedChannel(
        tls,
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failure = failure == null ? cause : failure;
          }
        });
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel destination) {
    while (destination.isOpen() && !source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.<Object>readOutbound());
    }
  }
}
