package io.gemlog.http.stream.format;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ContentTypeTest {
  @ParameterizedTest
  @CsvSource({
    "text/plain, true",
    "Text/CSV; Charset=\"UTF-8\", true",
    "application/json, true",
    "text/plain;charset=us-ascii, true",
    "text/plain; charset=iso-8859-1, false",
    "text/plain; charset=utf-16, false",
    "image/png, false"
  })
  void onlyUtf8CountsAsText(String header, boolean expected) {
    assertThat(ContentType.parse(header).isText()).isEqualTo(expected);
  }
}
