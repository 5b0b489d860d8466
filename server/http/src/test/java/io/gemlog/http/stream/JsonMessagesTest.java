package io.gemlog.http.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonMessagesTest {
  @Test
  void elementsKeepTheirBytes() {
    assertThat(JsonMessages.splitMessages(" [1,2 , \"é,\",[ 3 ],{\"a\":1.50}\n]".getBytes(UTF_8)))
        .map(message -> new String(message, UTF_8))
        .containsExactly("1", "2", "\"é,\"", "[ 3 ]", "{\"a\":1.50}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"22ff22", "22c0af22", "22eda08022", "22f490808022", "22c322"})
  void malformedTextIsRefused(String hex) {
    byte[] body = HexFormat.of().parseHex(hex);

    assertThatThrownBy(() -> JsonMessages.splitMessages(body)).hasMessageContaining("UTF-8");
    assertThat(JsonMessages.isValue(body)).isFalse();
  }
}
