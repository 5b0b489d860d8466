package io.gemlog.runtime.security;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;

/** Computes when handshakes with a certificate chain start to fail. */
final class CertificateExpiry {
  private CertificateExpiry() {}

  /** Returns the earliest expiry on the validation path of {@code chain}, and of its CA. */
  static Instant computeExpiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
    List<X509Certificate> path = findValidationPath(chain, authorities);
    findIssuer(path.get(path.size() - 1), authorities).ifPresent(path::add);
    return getEarliestExpiry(path);
  }

  /** Like {@link #computeExpiry}, without the CA, whose expiry no handshake tests. */
  static Instant computePathExpiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
    return getEarliestExpiry(findValidationPath(chain, authorities));
  }

  /** A chain may have further certificates, such as an old copy of the CA or a cross-signed one. */
  private static List<X509Certificate> findValidationPath(
      List<X509Certificate> chain, List<X509Certificate> authorities) {
    List<X509Certificate> path = new ArrayList<>();
    Optional<X509Certificate> next = Optional.of(chain.get(0));
    while (next.isPresent() && !path.contains(next.get())) {
      X509Certificate current = next.get();
      path.add(current);
      next =
          findIssuer(current, authorities).isPresent()
              ? Optional.empty()
              : findIssuer(current, chain);
    }
    return path;
  }

  private static Optional<X509Certificate> findIssuer(
      X509Certificate certificate, List<X509Certificate> candidates) {
    X500Principal issuer = certificate.getIssuerX500Principal();
    return candidates.stream()
        .filter(candidate -> candidate.getSubjectX500Principal().equals(issuer))
        .max(Comparator.comparing(CertificateExpiry::getExpiry));
  }

  private static Instant getEarliestExpiry(List<X509Certificate> certificates) {
    return certificates.stream()
        .map(CertificateExpiry::getExpiry)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
