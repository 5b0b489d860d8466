package io.gemlog.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.PeerCertificate;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * How one outbound connection is secured.
 *
 * @param address the certificate must match its host
 * @param credentials those of the connecting node, or null for a client
 * @param anyPeerVerified whether any handshake of the runtime has succeeded. A mismatch is then no
 *     misconfiguration, but may pass with a stale DNS answer or a rotation of certificates
 */
record OutboundTls(
    EventLoop loop,
    SslContext context,
    Address address,
    @Nullable NodeCredentials credentials,
    AtomicBoolean anyPeerVerified) {
  SslHandler createHandler() {
    return context.newHandler(PooledByteBufAllocator.DEFAULT, address.host(), address.port());
  }

  /** A node talks only to nodes of its cluster. A client checks the cluster id in the Hello. */
  boolean acceptsPeer(SSLSession session) {
    return credentials == null || credentials.isNode(session);
  }

  /** Makes a node close {@code connection} as soon as it no longer trusts the accepted peer. */
  void monitorPeer(NettyConnection connection) {
    if (credentials != null) {
      SSLSession session = requireNonNull(connection.findTlsSession());
      CertificateMonitor.monitorConnection(
          loop, connection, new PeerCertificate(credentials, session));
    }
  }
}
