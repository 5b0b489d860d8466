package io.gemlog.runtime.security;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/** Computes when handshakes with a certificate chain start to fail. */
final class CertificateExpiry {
  private CertificateExpiry() {}

  /** Returns the earliest expiry in {@code chain} and its CA. Other authorities do not count. */
  static Instant computeExpiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
    X500Principal issuer = chain.get(chain.size() - 1).getIssuerX500Principal();
    Optional<X509Certificate> authority =
        authorities.stream()
            .filter(candidate -> candidate.getSubjectX500Principal().equals(issuer))
            .max(Comparator.comparing(CertificateExpiry::getExpiry));
    return Stream.concat(chain.stream(), authority.stream())
        .map(CertificateExpiry::getExpiry)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
