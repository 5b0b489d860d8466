package io.gemlog.http.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class YjsProviderTest {
  @ParameterizedTest
  @CsvSource({
    "a-1, docs/a, true",
    "a-b-4294967295, team/docs/a-b, true",
    "Q1 plan-7, x/docs/Q1 plan, true",
    "Q1%20plan-7, x/docs/Q1 plan, true",
    "café-7, x/docs/café, true",
    "a%2Fb-7, x/docs/a/b, true",
    "'draft -7', x/docs/draft, true",
    "Issue #4-7, 'x/docs/Issue ', true",
    "why?-7, x/docs/why, true",
    "a//b\\c/./d/../e-7, x/docs/a/b/c/e, true",
    "a-1, mydocs/a, false",
    "worker-1, docs/a, false",
    "a, docs/a, false",
    "b-1, docs/a/b, false",
    "100%-1, docs/100%, false"
  })
  void producerIdMatchesOnlyItsDocument(String producerId, String log, boolean expected) {
    assertThat(YjsProvider.isProducerOf(producerId, log)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "020000, true",
    "02000003010203, true",
    "82000000, true",
    "'', false",
    "0200, false",
    "02000005, false",
    "0100, false",
    "80, false",
    "ffffffff7f, false"
  })
  void updateBatchConsistsOfCompleteFrames(String hex, boolean expected) {
    assertThat(YjsProvider.isUpdateBatch(HexFormat.of().parseHex(hex))).isEqualTo(expected);
  }
}
