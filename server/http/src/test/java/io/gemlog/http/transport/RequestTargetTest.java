package io.gemlog.http.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RequestTargetTest {
  @Test
  void validTextIsDecoded() {
    RequestTarget target =
        new RequestTarget("/a+b%20%EF%BF%BD;%f0%9f%8e%a8?p=a+b%2B=;&&flag&x=%ff");

    assertThat(target.getPath()).isEqualTo("/a+b \uFFFD;🎨");
    assertThat(target.findParameter("p")).isEqualTo("a b+=;");
    assertThat(target.findParameter("flag")).isEmpty();
    assertThat(target.findParameter("absent")).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%ff%EF%BF%BD", "%fe", "%c0%af", "%ed%a0%80", "%c3", "%2", "%", "%zz", "é", "a#b"})
  void malformedTextIsRefused(String text) {
    RequestTarget target = new RequestTarget("/" + text + "?p=" + text);

    assertThatThrownBy(target::getPath).hasMessageContainingAll("path=", "UTF-8");
    assertThatThrownBy(() -> target.findParameter("p")).hasMessageContainingAll("p=", "UTF-8");
  }

  @Test
  void repeatedParameterIsRefused() {
    assertThatThrownBy(() -> new RequestTarget("/?p=1&%70=2").findParameter("p"))
        .hasMessageContaining("2 times");
  }
}
