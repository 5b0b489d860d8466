package io.gemlog.bench.http;

import io.gemlog.cluster.ClientCredentials;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.ClientTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.util.AsciiString;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Opens the generator's connections, with TLS and a token if the cluster needs them. */
final class Connector {
  /** The value of the Authorization header, or null. */
  final @Nullable AsciiString authorization;

  private final @Nullable ClientTls tls;

  Connector(ClientCredentials credentials) {
    tls = credentials.tls();
    authorization =
        tls == null ? null : new AsciiString("Bearer " + credentials.tokenSupplier().get());
  }

  /** Returns the request line and the header lines that every HTTP/1.1 request has. */
  String formatRequestStart(String method, String path) {
    return "%s %s HTTP/1.1\r\nHost: localhost\r\n%s"
        .formatted(
            method, path, authorization == null ? "" : "Authorization: " + authorization + "\r\n");
  }

  /** Blocks until the TCP connection is open. */
  void connect(NettyRuntime runtime, URI server, ChannelHandler handler) {
    runtime
        .createBootstrap()
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel
                      .pipeline()
                      .addLast(
                          tls.getContext()
                              .newHandler(channel.alloc(), server.getHost(), server.getPort()));
                }
                channel.pipeline().addLast(handler);
              }
            })
        .connect(server.getHost(), server.getPort())
        .syncUninterruptibly();
  }
}
