package io.gemlog.http.stream.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SplitTextTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 100})
  void partsOfAnySizeDecodeToTheWholeText(int partBytes) {
    byte[] bytes = "a🎨日é\r\n\nb\r\r\n日".getBytes(UTF_8);
    StringBuilder received = new StringBuilder();
    byte[] carry = SplitText.NO_CARRY;
    for (int start = 0; start < bytes.length; start += partBytes) {
      byte[] part = Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + partBytes));
      received.append(
          new String(SplitText.completeText(carry, part), UTF_8).replaceAll("\r\n?", "\n"));
      carry = SplitText.advanceCarry(carry, part);
    }

    assertThat(received).hasToString("a🎨日é\n\nb\n\n日");
  }

  @ParameterizedTest
  @ValueSource(ints = {0x80, 0xf8, 0xff})
  void byteThatStartsNoCharacterIsNotCarried(int value) {
    assertThat(SplitText.advanceCarry(SplitText.NO_CARRY, new byte[] {'a', (byte) value}))
        .isEmpty();
  }
}
