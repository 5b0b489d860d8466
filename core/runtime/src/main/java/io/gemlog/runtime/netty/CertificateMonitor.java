package io.gemlog.runtime.netty;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.security.PeerCertificate;

/** Closes a connection between two nodes once the other node's certificate is not trusted. */
final class CertificateMonitor {
  private CertificateMonitor() {}

  /** Checks {@code certificate} now, and again in each tick while {@code connection} is open. */
  static void monitorConnection(
      EventLoop loop, NettyConnection connection, PeerCertificate certificate) {
    if (!connection.isOpen()) {
      return;
    }
    String failure = certificate.findTrustFailure();
    if (failure == null) {
      loop.schedule(
          AcceptedConnections.TICK_NANOS, () -> monitorConnection(loop, connection, certificate));
    } else {
      connection.abort(false, Sockets.TLS_ERROR_PREFIX + failure);
    }
  }
}
