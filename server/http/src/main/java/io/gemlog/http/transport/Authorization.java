package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.tenant.WriteToken;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.InvalidTokenException;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.Operation;
import io.gemlog.runtime.security.TokenVerifier;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the bearer token of a request permits. Each check throws an {@link HttpError} with 403. */
public final class Authorization {
  private static final String SCHEME = "Bearer ";
  private static final Authorization UNRESTRICTED = new Authorization(null);

  /** Null on a server without credentials. */
  private final @Nullable AccessToken token;

  private final @Nullable PresentedToken presented;

  /** Whether the token has expired during an upload, which may still be stored. */
  private boolean uploadOnly;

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
      throw translateFailure(credentials, e);
    }
  }

  private static HttpError translateFailure(
      NodeCredentials credentials, InvalidTokenException failure) {
    String retryReason = credentials.findRetryReason(failure);
    return retryReason != null
        ? HttpError.ofUnavailable(retryReason)
        : HttpError.ofUnauthorized(String.valueOf(failure.getMessage()));
  }

  /** Returns the error for a token that has expired or is revoked by now, or null. */
  @Nullable HttpError findTokenError() {
    if (presented == null) {
      return null;
    }
    try {
      presented.verifyNow();
      return null;
    } catch (InvalidTokenException e) {
      return translateFailure(presented.getCredentials(), e);
    }
  }

  /**
   * Tests the token of a request whose body is complete, or throws {@link HttpError}. One that has
   * expired less than {@code uploadGraceNanos} ago still permits {@link Operation#APPEND}.
   */
  void checkAfterBody(long uploadGraceNanos) {
    HttpError error = findTokenError();
    if (error != null && (isRevoked() || getRemainingNanos() <= -uploadGraceNanos)) {
      throw error;
    }
    uploadOnly = error != null;
  }

  /** Returns the token for a primary, or null on a server without credentials. */
  @Nullable WriteToken createWriteToken(long uploadGraceNanos) {
    if (token == null) {
      return null;
    }
    Instant issueTime = token.findIssueTime();
    return new WriteToken(
        token.getSubject(),
        issueTime == null ? 0 : issueTime.toEpochMilli(),
        token.getExpiry().toEpochMilli() + TimeUnit.NANOSECONDS.toMillis(uploadGraceNanos));
  }

  private void checkUploadOnly(Operation operation) {
    HttpError error = uploadOnly && operation != Operation.APPEND ? findTokenError() : null;
    if (error != null) {
      throw error;
    }
  }

  public boolean permitsLog(Operation operation, String log) {
    return token == null
        || ((!uploadOnly || operation == Operation.APPEND)
            && token.permits(operation, LogName.wrap(log.getBytes(UTF_8))));
  }

  /** Returns the token's subject, or null on a server without credentials. */
  public @Nullable String findSubject() {
    return token == null ? null : token.getSubject();
  }

  public void checkLog(Operation operation, String log) {
    checkUploadOnly(operation);
    if (token != null && !permitsLog(operation, log)) {
      throw createDenial(token.describeDenial(operation, "log=" + log));
    }
  }

  public void checkPrefix(Operation operation, String prefix) {
    checkUploadOnly(operation);
    if (token != null && !token.permitsPrefix(operation, prefix)) {
      throw createDenial(token.describeDenial(operation, "prefix=" + prefix));
    }
  }

  public void checkAdministration() {
    checkUploadOnly(Operation.ADMIN);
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

  /** Returns whether a live response must end before its next page. */
  public boolean mustEndLiveRead() {
    return isUnconfirmed() || findTokenError() != null;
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
