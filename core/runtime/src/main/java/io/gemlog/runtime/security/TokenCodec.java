package io.gemlog.runtime.security;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.gemlog.protocol.Limits;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The text of a token: a JSON Web Token signed with HS256, which any language can issue. */
@SuppressWarnings("JavaUtilDate") // The library's type for timestamps.
public final class TokenCodec {
  /** Fits the 8 KiB that this server and common proxies allow for the headers of a request. */
  public static final int MAX_TOKEN_BYTES = 7000;

  private static final String OPERATIONS_CLAIM = "operations";
  private static final String PREFIXES_CLAIM = "prefixes";
  private static final String GRANTS_CLAIM = "grants";

  private TokenCodec() {}

  static String signToken(AccessToken token, String keyId, byte[] secret) {
    Instant issueTime = token.findIssueTime();
    List<Grant> grants = token.getGrants();
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .subject(token.getSubject())
            .issueTime(issueTime == null ? null : Date.from(issueTime))
            .expirationTime(Date.from(token.getExpiry()))
            .claim(OPERATIONS_CLAIM, token.getOperations().stream().map(String::valueOf).toList())
            .claim(PREFIXES_CLAIM, token.getPrefixes())
            .claim(GRANTS_CLAIM, grants.isEmpty() ? null : GrantsClaim.encodeGrants(grants))
            .build();
    SignedJWT signed =
        new SignedJWT(new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(keyId).build(), claims);
    try {
      signed.sign(new MACSigner(secret));
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot sign with keyId=" + keyId, e);
    }
    String text = signed.serialize();
    Limits.checkLimit("token bytes", text.length(), MAX_TOKEN_BYTES);
    return text;
  }

  /** Checks everything except the expiry. */
  static AccessToken verifyToken(
      String text, Map<String, byte[]> secretsById, List<String> audiences, long nowMillis)
      throws InvalidTokenException {
    if (text.isEmpty()) {
      throw new InvalidTokenException("an access token is required");
    }
    if (text.length() > MAX_TOKEN_BYTES) {
      throw new InvalidTokenException(
          "token bytes=%d exceeds the limit of %d".formatted(text.length(), MAX_TOKEN_BYTES));
    }
    try {
      SignedJWT signed = SignedJWT.parse(text);
      JWSHeader header = signed.getHeader();
      byte[] secret = secretsById.get(requireNonNullElse(header.getKeyID(), ""));
      if (secret == null) {
        throw new InvalidTokenException("the token's key id is not in the token key file");
      }
      if (!header.getAlgorithm().equals(JWSAlgorithm.HS256)
          || !signed.verify(new MACVerifier(secret))) {
        throw new InvalidTokenException("the token's HS256 signature is invalid");
      }
      checkAudience(signed.getJWTClaimsSet(), audiences);
      return readClaims(signed.getJWTClaimsSet(), nowMillis);
    } catch (ParseException | JOSEException | RuntimeException e) {
      // The library's messages may quote the input, and its parser also throws unchecked
      // exceptions.
      throw new InvalidTokenException("the token is not a well-formed signed JSON Web Token");
    }
  }

  /** Follows RFC 7519, section 4.1.3: the claim is optional, but binding if it is present. */
  private static void checkAudience(JWTClaimsSet claims, List<String> audiences)
      throws InvalidTokenException {
    if (claims.getClaim(JWTClaimNames.AUDIENCE) != null
        && audiences.stream().noneMatch(claims.getAudience()::contains)) {
      throw new InvalidTokenException("the token's claim aud includes none of " + audiences);
    }
  }

  private static AccessToken readClaims(JWTClaimsSet claims, long nowMillis)
      throws InvalidTokenException, ParseException {
    List<String> operations = claims.getStringListClaim(OPERATIONS_CLAIM);
    Object grants = claims.getClaim(GRANTS_CLAIM);
    if (claims.getSubject() == null
        || claims.getExpirationTime() == null
        || (operations == null && grants == null)) {
      throw new InvalidTokenException(
          "the token lacks one of the claims sub, exp, and operations or grants");
    }
    Date issueTime = claims.getIssueTime();
    Date notBefore = claims.getNotBeforeTime();
    if (notBefore != null && nowMillis < notBefore.getTime()) {
      throw new InvalidTokenException(
          "the token is not valid before " + notBefore.toInstant(), /* timeDependent= */ true);
    }
    try {
      return new AccessToken(
          claims.getSubject(),
          operations == null ? List.of() : operations.stream().map(Operation::parse).toList(),
          requireNonNullElse(claims.getStringListClaim(PREFIXES_CLAIM), List.of()),
          GrantsClaim.decodeGrants(grants),
          issueTime == null ? null : issueTime.toInstant(),
          claims.getExpirationTime().toInstant());
    } catch (IllegalArgumentException e) {
      throw new InvalidTokenException("the token's claims are invalid: " + e.getMessage());
    }
  }

  /** Returns the subject that {@code text} claims, without verifying it, or null if it has none. */
  public static @Nullable String findUnverifiedSubject(String text) {
    try {
      return SignedJWT.parse(text).getJWTClaimsSet().getSubject();
    } catch (ParseException | RuntimeException e) {
      return null;
    }
  }
}
