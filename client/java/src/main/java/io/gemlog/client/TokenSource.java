package io.gemlog.client;

import io.gemlog.runtime.security.TokenCodec;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The token for each new connection. Servers keep receipts by subject, so a retry under another
 * subject would be applied again: a token that changes the subject is ignored. Owned by the loop.
 */
final class TokenSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenSource.class);

  private final @Nullable Supplier<String> supplier;
  private String token = "";

  TokenSource(@Nullable Supplier<String> supplier) {
    this.supplier = supplier;
  }

  String getToken() {
    if (supplier != null) {
      try {
        replaceToken(Objects.requireNonNull(supplier.get()));
      } catch (RuntimeException e) {
        LOGGER.error("The token supplier failed, so the previous token stays in use", e);
      }
    }
    return token;
  }

  private void replaceToken(String newToken) {
    String subject =
        token.isEmpty() || token.equals(newToken) ? null : TokenCodec.findUnverifiedSubject(token);
    if (subject == null || subject.equals(TokenCodec.findUnverifiedSubject(newToken))) {
      token = newToken;
    } else {
      LOGGER.error("Ignoring a new token that does not have subject={}", subject);
    }
  }
}
