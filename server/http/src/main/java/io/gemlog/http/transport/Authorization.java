package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.InvalidTokenException;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.Operation;
import io.gemlog.runtime.security.TokenVerifier;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** What the bearer token of a request permits. Each check throws an {@link HttpError} with 403. */
public final class Authorization {
  private static final String SCHEME = "Bearer ";
  private static final Authorization UNRESTRICTED = new Authorization(null);

  /** Null on a server without credentials. */
  private final @Nullable AccessToken token;

  private final @Nullable PresentedToken presented;

  private Authorization(@Nullable PresentedToken presented) {
    this.presented = presented;
    this.token = presented == null ? null : presented.getClaims();
  }

  /** Verifies the Authorization {@code header}, or throws an {@link HttpError} with 401. */
  public static Authorization verifyHeader(
      @Nullable NodeCredentials credentials, @Nullable String header) {
    if (credentials == null) {
      return UNRESTRICTED;
    }
    boolean bearer = header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
    String text = bearer ? requireNonNull(header).substring(SCHEME.length()).strip() : "";
    try {
      return new Authorization(new PresentedToken(credentials, text));
    } catch (InvalidTokenException e) {
      String retryReason = credentials.findRetryReason(e);
      if (retryReason != null) {
        throw HttpError.ofUnavailable(retryReason);
      }
      throw new HttpError(UNAUTHORIZED, "unauthorized", String.valueOf(e.getMessage()))
          .withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
  }

  public boolean permitsLog(Operation operation, String log) {
    return token == null || token.permits(operation, LogName.wrap(log.getBytes(UTF_8)));
  }

  /** Returns the token's subject, or null on a server without credentials. */
  public @Nullable String findSubject() {
    return token == null ? null : token.getSubject();
  }

  public void checkLog(Operation operation, String log) {
    if (token != null && !permitsLog(operation, log)) {
      throw createDenial(token.describeDenial(operation, "log=" + log));
    }
  }

  public void checkPrefix(Operation operation, String prefix) {
    if (token != null && !token.permitsPrefix(operation, prefix)) {
      throw createDenial(token.describeDenial(operation, "prefix=" + prefix));
    }
  }

  public void checkAdministration() {
    if (token != null && !token.permitsAdministration()) {
      throw createDenial(token.describeDenial(Operation.ADMIN, "the cluster"));
    }
  }

  /** Returns whether the token has been revoked, or its key removed, since the request arrived. */
  public boolean isRevoked() {
    return presented != null && presented.isRevoked();
  }

  /** Returns whether the server may have missed a revocation. Call it before {@link #isRevoked}. */
  public boolean isUnconfirmed() {
    return presented != null && presented.mayLackRevocations();
  }

  /** Returns what {@link #isRevoked} depends on, or null on a server without credentials. */
  public @Nullable TokenVerifier findCurrentVerifier() {
    return presented == null ? null : presented.getCurrentVerifier();
  }

  /** Returns how long the token remains valid. */
  public long getRemainingNanos() {
    return presented == null ? Long.MAX_VALUE : presented.getRemainingNanos();
  }

  private static HttpError createDenial(String message) {
    return new HttpError(HttpResponseStatus.FORBIDDEN, "forbidden", message);
  }
}
