package io.gemlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.TokenKeys;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TokenSourceTest {
  @Test
  void onlyTokenOfTheSameSubjectReplacesTheFirst() {
    String first = signToken("editor");
    String refreshed = signToken("editor");
    TokenSource source =
        new TokenSource(List.of(first, signToken("other"), "", refreshed).iterator()::next);

    assertThat(source.getToken()).isEqualTo(first);
    assertThat(source.getToken()).as("after another subject").isEqualTo(first);
    assertThat(source.getToken()).as("after an empty token").isEqualTo(first);
    assertThat(source.getToken()).isEqualTo(refreshed);
    assertThat(source.getToken()).as("after an exception").isEqualTo(refreshed);
  }

  @Test
  void tokenWithoutTlsIsRefused() {
    assertThatThrownBy(GemlogClient.builder("127.0.0.1:0").token("secret")::build)
        .hasMessage("a token is sent only through TLS");
  }

  private static String signToken(String subject) {
    return TokenKeys.generate()
        .signToken(new AccessToken(subject, List.of(), List.of(), Instant.EPOCH));
  }
}
