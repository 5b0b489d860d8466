package io.gemlog.http.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StreamHeadersTest {
  @ParameterizedTest
  @ValueSource(strings = {"0_7", "\"0_7\"", "\"3:0_7:end:1fa0\"", "W/\"3:0_7:partial:1fa0\""})
  void everyEntityTagYieldsItsOffset(String tag) {
    assertThat(StreamHeaders.extractOffset(tag)).isEqualTo("0_7");
  }

  @Test
  void listOfTagsYieldsNoOffset() {
    assertThat(StreamHeaders.extractOffset("\"1\", \"2\"")).isEqualTo("\"1\", \"2\"");
  }
}
