package io.gemlog.runtime.security;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Limits;
import io.gemlog.runtime.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The keys of a token key file, oldest first. Each line holds an id and a secret, whose ASCII bytes
 * are the HMAC key. The keys are immutable, and any thread may call this class.
 */
public final class TokenKeys {
  public static final int MAX_KEY_COUNT = 8;

  private static final String KEY_LINE = "[\\w.-]{1,64}\\s+[!-~]{32,512}";
  private static final String PRODUCT_AUDIENCE = "gemlog";
  private static final int ID_BYTES = 4;
  private static final int SECRET_BYTES = 32;
  private static final int MAX_CACHED_BYTES = 16 << 20;

  /** A token's text and claims take about this much heap for each character of the text. */
  private static final int CACHED_BYTES_PER_CHARACTER = 8;

  private final Map<String, byte[]> secretsById;
  private final List<String> audiences;

  /** An HTTP client presents the same token with every request. */
  private final Map<String, AccessToken> verifiedTokens = new ConcurrentHashMap<>();

  private final AtomicInteger cachedBytes = new AtomicInteger();

  private TokenKeys(Map<String, byte[]> secretsById) {
    this(secretsById, List.of(PRODUCT_AUDIENCE));
  }

  private TokenKeys(Map<String, byte[]> secretsById, List<String> audiences) {
    checkArgument(!secretsById.isEmpty(), "a token key file needs at least one key");
    Limits.checkLimit("token key count", secretsById.size(), MAX_KEY_COUNT);
    this.secretsById = secretsById;
    this.audiences = audiences;
  }

  /** Returns one new random key. */
  public static TokenKeys generate() {
    return appendRandomKey(Map.of());
  }

  public static TokenKeys readFrom(Path file) throws IOException {
    Map<String, byte[]> secretsById = new LinkedHashMap<>();
    List<String> lines = TextFiles.readStrippedText(file).lines().toList();
    try {
      for (int index = 0; index < lines.size(); index++) {
        String line = lines.get(index).strip();
        if (!line.isEmpty() && !line.startsWith("#")) {
          checkArgument(
              line.matches(KEY_LINE),
              "line %d is not an id and a secret of 32 to 512 ASCII characters",
              index + 1);
          String[] fields = line.split("\\s+", 2);
          checkArgument(
              secretsById.put(fields[0], fields[1].getBytes(US_ASCII)) == null,
              "line %d repeats an earlier id",
              index + 1);
        }
      }
      return new TokenKeys(secretsById);
    } catch (IllegalArgumentException e) {
      throw new IOException("token key file=" + file + " is invalid: " + e.getMessage(), e);
    }
  }

  /** Replaces {@code file} atomically. Only its owner can read a new file. */
  public void writeTo(Path file) throws IOException {
    StringBuilder text = new StringBuilder("# Gemlog token keys, oldest first: ID SECRET\n");
    secretsById.forEach(
        (id, secret) -> text.append("%s %s\n".formatted(id, new String(secret, US_ASCII))));
    SecretFiles.updateSecret(file, text.toString());
  }

  /** Returns the ids, oldest first. */
  public List<String> getIds() {
    return List.copyOf(secretsById.keySet());
  }

  public String getNewestId() {
    return getIds().get(secretsById.size() - 1);
  }

  Collection<byte[]> getSecrets() {
    return secretsById.values();
  }

  /** Returns these keys and a new random one. */
  public TokenKeys withNewKey() {
    return appendRandomKey(secretsById);
  }

  /** Returns keys that also accept a token whose audience is {@code clusterId}. */
  TokenKeys withClusterAudience(String clusterId) {
    return new TokenKeys(secretsById, List.of(PRODUCT_AUDIENCE, clusterId));
  }

  public TokenKeys withoutKey(String keyId) {
    checkKeyId(keyId);
    Map<String, byte[]> remaining = new LinkedHashMap<>(secretsById);
    remaining.remove(keyId);
    return new TokenKeys(remaining);
  }

  /** Returns the text of {@code token}, signed with the newest key. */
  public String signToken(AccessToken token) {
    return signToken(token, getNewestId());
  }

  public String signToken(AccessToken token, String keyId) {
    checkKeyId(keyId);
    return TokenCodec.signToken(token, keyId, requireNonNull(secretsById.get(keyId)));
  }

  /** Returns the claims of {@code text}, if one of the keys signed it and it has not expired. */
  public AccessToken verifyToken(String text, long nowMillis) throws InvalidTokenException {
    AccessToken token = verifiedTokens.get(text);
    if (token == null) {
      token = TokenCodec.verifyToken(text, secretsById, audiences, nowMillis);
      if (cachedBytes.addAndGet(CACHED_BYTES_PER_CHARACTER * text.length()) > MAX_CACHED_BYTES) {
        cachedBytes.set(0);
        verifiedTokens.clear();
      }
      verifiedTokens.put(text, token);
    }
    if (token.isExpired(nowMillis)) {
      throw new InvalidTokenException(
          "the token of subject=%s expired at %s".formatted(token.getSubject(), token.getExpiry()),
          /* timeDependent= */ true);
    }
    return token;
  }

  private void checkKeyId(String keyId) {
    checkArgument(secretsById.containsKey(keyId), "keyId=%s is not one of %s", keyId, getIds());
  }

  private static TokenKeys appendRandomKey(Map<String, byte[]> secretsById) {
    Map<String, byte[]> extended = new LinkedHashMap<>(secretsById);
    while (extended.size() == secretsById.size()) {
      extended.putIfAbsent(generateHex(ID_BYTES), generateHex(SECRET_BYTES).getBytes(US_ASCII));
    }
    return new TokenKeys(extended);
  }

  private static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  @Override
  public String toString() {
    return "keyIds=" + getIds();
  }
}
