package io.gemlog.http.transport;

import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.InvalidTokenException;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.TokenKeys;
import java.util.concurrent.TimeUnit;

/** The verified token of one request, which may outlive the token's key. Owned by the loop. */
final class PresentedToken {
  private final NodeCredentials credentials;
  private final String text;
  private final long requestMillis;
  private final AccessToken claims;

  /** The latest keys that have verified the token. */
  private TokenKeys verifyingKeys;

  PresentedToken(NodeCredentials credentials, String text) throws InvalidTokenException {
    this.credentials = credentials;
    this.text = text;
    this.requestMillis = credentials.getClockMillis();
    this.verifyingKeys = credentials.getTokenKeys();
    this.claims = verifyingKeys.verifyToken(text, requestMillis);
  }

  AccessToken getClaims() {
    return claims;
  }

  long getRemainingNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        claims.getExpiry().toEpochMilli() - credentials.getClockMillis());
  }

  TokenKeys getCurrentKeys() {
    return credentials.getTokenKeys();
  }

  /** Verifies the token again, once after each change of the key file. */
  boolean isRevoked() {
    TokenKeys keys = credentials.getTokenKeys();
    try {
      if (!keys.equals(verifyingKeys)) {
        keys.verifyToken(text, requestMillis);
        verifyingKeys = keys;
      }
      return false;
    } catch (InvalidTokenException e) {
      return true;
    }
  }
}
