package io.gemlog.runtime.security;

import io.gemlog.protocol.tenant.TenantRule.Revocation;
import io.gemlog.protocol.tenant.TenantRules;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The keys and revocations of a node at one instant. Two verifiers are equal until either changes.
 * Any thread may call it.
 *
 * @param rules null until a starting server has loaded them from the controllers
 */
public record TokenVerifier(TokenKeys keys, @Nullable TenantRules rules) {
  /** Says why a server without {@link #rules} cannot accept a token yet. */
  public static final String LOADING_MESSAGE =
      "the server has not yet loaded the revocations from the controllers";

  public boolean isLoading() {
    return rules == null;
  }

  /** Returns the claims of {@code text}, which may yet be revoked while {@link #isLoading}. */
  public AccessToken verifyToken(String text, long nowMillis) throws InvalidTokenException {
    AccessToken token = keys.verifyToken(text, nowMillis);
    checkRevocation(token);
    return token;
  }

  /**
   * Verifies a {@code token} that {@code previous} has accepted. It computes no signature unless
   * the keys have changed, since every change of a rule makes all open connections call this.
   */
  public void verifyAgain(TokenVerifier previous, String text, AccessToken token, long nowMillis)
      throws InvalidTokenException {
    if (!keys.equals(previous.keys) || token.isExpired(nowMillis)) {
      keys.verifyToken(text, nowMillis);
    }
    checkRevocation(token);
  }

  private void checkRevocation(AccessToken token) throws InvalidTokenException {
    Revocation revocation =
        rules == null ? null : rules.findRule(Revocation.class, token.getSubject());
    Instant issueTime = token.findIssueTime();
    if (revocation != null
        && (issueTime == null || issueTime.toEpochMilli() < revocation.issuedBeforeMillis())) {
      throw new InvalidTokenException(revocation.describeDenial());
    }
  }
}
