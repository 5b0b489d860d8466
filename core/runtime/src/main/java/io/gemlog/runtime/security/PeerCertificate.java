package io.gemlog.runtime.security;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The certificate chain of another node. A resumed handshake does not verify it, and a connection
 * may outlive it or its CA. Owned by the connection's loop.
 */
public final class PeerCertificate {
  private final NodeCredentials credentials;
  private final X509Certificate[] chain;
  private final Instant expiry;

  /** The latest authorities that have verified the chain. */
  private @Nullable X509TrustManager verifyingAuthorities;

  /** {@code session} must satisfy {@link NodeCredentials#isNode}. */
  public PeerCertificate(NodeCredentials credentials, SSLSession session) {
    this.credentials = credentials;
    try {
      this.chain =
          Arrays.stream(session.getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalArgumentException("the session has no peer certificate", e);
    }
    this.expiry =
        CertificateExpiry.computePathExpiry(
            List.of(chain), List.of(credentials.getAuthorities().getAcceptedIssuers()));
  }

  /**
   * Returns why the chain, or this node's own, is not trusted now, or null. It verifies once for
   * each CA file.
   */
  public @Nullable String findTrustFailure() {
    if (credentials.getClockMillis() > expiry.toEpochMilli()) {
      return "the certificate of subject=\"%s\" expired at %s"
          .formatted(chain[0].getSubjectX500Principal(), expiry);
    }
    // The peer may know an earlier certificate that is still valid, and keep this node a member.
    if (credentials.getClockMillis() > credentials.getChainExpiry().toEpochMilli()) {
      return "the certificate of this node expired at " + credentials.getChainExpiry();
    }
    X509TrustManager authorities = credentials.getAuthorities();
    try {
      if (!authorities.equals(verifyingAuthorities)) {
        authorities.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
        verifyingAuthorities = authorities;
      }
      return null;
    } catch (CertificateException e) {
      return "the CA file does not verify the certificate of subject=\"%s\": %s"
          .formatted(chain[0].getSubjectX500Principal(), e.getMessage());
    }
  }
}
