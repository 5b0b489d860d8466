package io.gemlog.http.transport;

import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.InvalidTokenException;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.TokenVerifier;
import java.util.concurrent.TimeUnit;

/**
 * The verified token of one request, which may outlive its expiry or revocation. Owned by the loop.
 */
final class PresentedToken {
  private final NodeCredentials credentials;
  private final String text;
  private final long requestMillis;
  private final AccessToken claims;

  /** The latest verifier that has accepted the token. */
  private TokenVerifier verifier;

  /** Throws {@link HttpError} with 503 while the server is loading its revocations. */
  PresentedToken(NodeCredentials credentials, String text) throws InvalidTokenException {
    this.credentials = credentials;
    this.text = text;
    this.requestMillis = credentials.getTokenClockMillis();
    this.verifier = credentials.getTokenVerifier();
    this.claims = verifier.verifyToken(text, requestMillis);
    if (verifier.isLoading()) {
      throw HttpError.ofUnavailable(TokenVerifier.LOADING_MESSAGE);
    }
  }

  AccessToken getClaims() {
    return claims;
  }

  long getRemainingNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        claims.getExpiry().toEpochMilli() - credentials.getTokenClockMillis());
  }

  /** Throws unless the token is valid now. */
  void verifyNow() throws InvalidTokenException {
    TokenVerifier current = credentials.getTokenVerifier();
    current.verifyAgain(verifier, text, claims, credentials.getTokenClockMillis());
    verifier = current;
  }

  NodeCredentials getCredentials() {
    return credentials;
  }

  boolean mayLackRevocations() {
    return credentials.mayLackRevocations();
  }

  TokenVerifier getCurrentVerifier() {
    return credentials.getTokenVerifier();
  }

  /** Verifies the token again, once after each change of the keys or the revocations. */
  boolean isRevoked() {
    TokenVerifier current = credentials.getTokenVerifier();
    try {
      if (!current.equals(verifier)) {
        current.verifyAgain(verifier, text, claims, requestMillis);
        verifier = current;
      }
      return false;
    } catch (InvalidTokenException e) {
      return true;
    }
  }
}
