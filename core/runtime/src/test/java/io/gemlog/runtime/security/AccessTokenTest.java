package io.gemlog.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.UnconfirmedLogNames;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessTokenTest {
  @ParameterizedTest
  @CsvSource({
    "'', true",
    "doc/, true",
    "doc/7, true",
    "doc/7., false",
    "doc/7.unconfirmed-, false"
  })
  void permitsAnUnconfirmedLogOnlyWithItsOriginal(String prefix, boolean expected) {
    AccessToken token =
        new AccessToken("editor", List.of(Operation.READ), List.of(prefix), Instant.EPOCH);
    LogName log = LogName.of("doc/7");

    assertThat(token.permits(Operation.READ, log)).isEqualTo(expected);
    assertThat(token.permits(Operation.READ, UnconfirmedLogNames.createName(log, 0, 0, 240)))
        .isEqualTo(expected);
  }

  @Test
  void grantCoversTheUnconfirmedLogsOfItsLogButCreatesNone() {
    AccessToken token = createToken("doc/7");
    LogName unconfirmed = createUnconfirmedName("doc/7");

    assertThat(token.permits(Operation.READ, unconfirmed)).isTrue();
    assertThat(token.permits(Operation.APPEND, unconfirmed)).isFalse();
    assertThat(token.permits(Operation.READ, createUnconfirmedName("doc/70"))).isFalse();
  }

  @Test
  void grantDoesNotCoverATruncatedStemThatEqualsItsLog() {
    LogName unconfirmed = createUnconfirmedName("x".repeat(500));
    AccessToken token = createToken("x".repeat(UnconfirmedLogNames.getStemBytes(unconfirmed)));

    assertThat(token.permits(Operation.READ, unconfirmed)).isFalse();
  }

  private static AccessToken createToken(String log) {
    Grant grant = Grant.ofLog(log, List.of(Operation.READ, Operation.APPEND));
    return new AccessToken("editor", List.of(), List.of(), List.of(grant), null, Instant.EPOCH);
  }

  private static LogName createUnconfirmedName(String log) {
    return UnconfirmedLogNames.createName(LogName.of(log), 0, 0, 240);
  }
}
