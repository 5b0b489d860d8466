package io.gemlog.http.stream.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.http.transport.HttpError;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonMessagesTest {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @Test
  void elementsKeepTheirBytes() {
    assertThat(JsonMessages.splitMessages(" [1,2 , \"é,\",[ 3 ],{\"a\":1.50}\n]".getBytes(UTF_8)))
        .map(message -> new String(message, UTF_8))
        .containsExactly("1", "2", "\"é,\"", "[ 3 ]", "{\"a\":1.50}");
  }

  @Test
  void similarKeysAreValid() {
    List<String> messages =
        IntStream.range(0, 4096)
            .mapToObj(
                index ->
                    "{\"canvas/tile/%03d/%03d/%03d/fill\":\"red\"}"
                        .formatted(index / 256, index / 16 % 16, index % 16))
            .toList();

    assertThat(messages).allMatch(message -> JsonMessages.isValue(message.getBytes(UTF_8)));
    assertThat(JsonMessages.splitMessages(messages.toString().getBytes(UTF_8)))
        .map(message -> new String(message, UTF_8))
        .isEqualTo(messages);
  }

  @Test
  void longNumbersAndKeysAreValid() {
    for (String message : List.of("7".repeat(1001), "{\"" + "k".repeat(50_001) + "\":0}")) {
      byte[] data = message.getBytes(UTF_8);
      assertThat(JsonMessages.isValue(data)).isTrue();
      assertThat(JsonMessages.splitMessages(data)).containsExactly(data);
    }
  }

  @Test
  void nestingIsLimitedOnlyInAnAppend() {
    assertThat(JsonMessages.splitMessages(createNestedObject(1000))).hasSize(1);
    assertThatThrownBy(() -> JsonMessages.splitMessages(createNestedObject(1001)))
        .hasMessageContaining("1000 levels");
    assertThat(JsonMessages.isValue(createNestedObject(1_000_000))).isTrue();
  }

  /** In quadratic time, this takes minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deepMessageWithAlternatingContainersTakesLinearTime() {
    int depth = 10_000_000;
    String message =
        "[".repeat(depth) + "{\"\":0},[0],".repeat(2_000_000) + "0" + "]".repeat(depth);

    assertThat(JsonMessages.isValue(message.getBytes(UTF_8))).isTrue();
  }

  @Test
  void validityAgreesWithJackson() {
    String sample = " [{\"a\":[-1.50e+3,0,true],\"\\u00e9\\n\":{}},null,false,\"é\",[],2E7]\r\n";
    String alphabet = "{}[],:\"\\/ \t\n\f\0-+.019eEaunté";
    Random random = new Random(1);
    int validCount = 0;
    for (int round = 0; round < 100_000; round++) {
      StringBuilder text = new StringBuilder(sample);
      for (int editCount = random.nextInt(1, 4); editCount > 0; editCount--) {
        int index = random.nextInt(text.length());
        int start = random.nextInt(alphabet.length());
        text.replace(
            index, index + random.nextInt(3), alphabet.substring(start, start + random.nextInt(2)));
      }
      JsonNode expected = parseWithJackson(text.toString());
      byte[] data = text.toString().getBytes(UTF_8);
      assertThat(JsonMessages.isValue(data)).as("%s", text).isEqualTo(expected != null);
      if (expected == null) {
        assertThatThrownBy(() -> JsonMessages.splitMessages(data)).isInstanceOf(HttpError.class);
      } else {
        validCount++;
        assertThat(JsonMessages.splitMessages(data))
            .map(message -> parseWithJackson(new String(message, UTF_8)))
            .containsExactlyElementsOf(expected);
      }
    }
    assertThat(validCount).isGreaterThan(1000);
  }

  private static byte[] createNestedObject(int depth) {
    return ("{\"a\":".repeat(depth) + "0" + "}".repeat(depth)).getBytes(UTF_8);
  }

  private static @Nullable JsonNode parseWithJackson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      return null;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"22ff22", "22c0af22", "22eda08022", "22f490808022", "22c322"})
  void malformedTextIsRefused(String hex) {
    byte[] body = HexFormat.of().parseHex(hex);

    assertThatThrownBy(() -> JsonMessages.splitMessages(body)).hasMessageContaining("UTF-8");
    assertThat(JsonMessages.isValue(body)).isFalse();
  }
}
