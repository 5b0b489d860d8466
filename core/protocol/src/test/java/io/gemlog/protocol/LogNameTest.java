package io.gemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LogNameTest {
  /** A change to these values would misplace every stored log. */
  @ParameterizedTest
  @CsvSource({
    "a, fb761138e1e0a78c, 982",
    "doc/1234, 61cf59a746e4b236, 382",
    "documents/2027/plan, eab14eb0881b5ae5, 916",
    "日本語, 8c46c930019e1794, 547",
  })
  void hashAndShardArePartOfTheFormat(String text, String expectedHash, int expectedShard) {
    assertThat(LogName.of(text).getHash()).isEqualTo(Long.parseUnsignedLong(expectedHash, 16));
    assertThat(LogName.of(text).getRangeIndex(1000)).isEqualTo(expectedShard);
  }

  @Test
  void shardsAreContiguousAndBalanced() {
    int[] shards =
        IntStream.range(0, 12_000)
            .mapToObj(index -> LogName.of("doc/" + index))
            .sorted()
            .mapToInt(name -> name.getRangeIndex(12))
            .toArray();
    assertThat(shards).isSorted();
    int[] logCounts = new int[12];
    IntStream.of(shards).forEach(shard -> logCounts[shard]++);
    assertThat(IntStream.of(logCounts)).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void rejectsIllegalNames() {
    assertThat(LogName.of("é".repeat(256)).getBytes()).hasSize(Limits.MAX_NAME_BYTES);
    assertRejected("é".repeat(257), "log name bytes=514 exceeds the limit of 512");
    assertRejected("", "log name is empty");
    assertRejected("a\nb", "log name contains control character U+000A");
    assertRejected("a\ud800", "log name contains an unpaired surrogate");
    assertThatIllegalArgumentException()
        .isThrownBy(LogName.wrap(new byte[] {(byte) 0xff})::validate)
        .withMessage("log name is not valid UTF-8");
  }

  private static void assertRejected(String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LogName.of(text))
        .withMessage(expectedMessage);
  }
}
