package io.gemlog.http.transport;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HostPolicyTest {
  private final HostPolicy policy =
      new HostPolicy(
          "Server-1.example",
          HostPolicy.parseHosts("Logs.example, b.example"),
          Set.of("https://app.example:8443"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "127.0.0.1:7401",
        "[::ffff:127.0.0.1]:7401",
        "localhost",
        "upstream_name",
        "server-1.example:7401",
        "LOGS.example.",
        "app.example",
        "gemlog.default.svc.cluster.local"
      })
  void listedAndPrivateNamesAreAccepted(String authority) {
    assertThatNoException().isThrownBy(() -> policy.checkAuthority(authority));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "other.example:7401",
        "other.example.",
        "127.0.0.1.example",
        "localhost.example",
        "a.logs.example"
      })
  void otherPublicNamesAreRefused(String authority) {
    assertThatThrownBy(() -> policy.checkAuthority(authority)).hasMessageContaining("http-hosts");
    assertThatNoException()
        .isThrownBy(() -> new HostPolicy("a", Set.of(), Set.of("*")).checkAuthority(authority));
  }
}
