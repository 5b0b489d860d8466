package io.gemlog.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.codec.ByteWriter;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Proves to the server of a fork that a readable log has the fork's expiry, which then needs no
 * {@code manage}. A proof has a tag for each token key, so it survives a rotation. See
 * journal/fork-permissions.md.
 */
public record ExpiryProofs(TokenKeys keys) {
  private static final String ALGORITHM = "HmacSHA256";

  /** Returns the proof for the expiry in {@code properties}. */
  public String createProof(LogProperties properties) {
    return String.join(",", computeTags(properties));
  }

  boolean verifyProof(LogProperties properties, String proof) {
    List<String> tags = computeTags(properties);
    return Arrays.stream(proof.split(",", TokenKeys.MAX_KEY_COUNT))
        .anyMatch(
            given ->
                tags.stream()
                    .anyMatch(
                        tag -> MessageDigest.isEqual(tag.getBytes(UTF_8), given.getBytes(UTF_8))));
  }

  private List<String> computeTags(LogProperties properties) {
    byte[] expiry = ByteWriter.encode(properties.selectKeys(ForkProperties.EXPIRY_KEYS)::writeTo);
    return keys.getSecrets().stream()
        .map(secret -> computeHmac(computeHmac(secret, "gemlog expiry".getBytes(UTF_8)), expiry))
        .map(Base64.getEncoder()::encodeToString)
        .toList();
  }

  private static byte[] computeHmac(byte[] secret, byte[] content) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret, ALGORITHM));
      return mac.doFinal(content);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
