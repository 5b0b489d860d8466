package io.gemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnconfirmedLogNamesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 240, Limits.MAX_SHARD_COUNT})
  void nameIsLegalAndInTheShardOfItsLog(int shardCount) {
    for (String text :
        List.of("d", "doc/7", "x".repeat(512), "é".repeat(256), "x" + "€".repeat(170))) {
      LogName log = LogName.of(text);
      LogName name = UnconfirmedLogNames.createName(log, 0, 0, shardCount);

      name.validate();
      assertThat(name.getRangeIndex(shardCount)).isEqualTo(log.getRangeIndex(shardCount));
      assertThat(text).startsWith(name.toString().split("\\.unconfirmed-", -1)[0]);
      assertThat(UnconfirmedLogNames.isUnconfirmedLog(name)).isTrue();
    }
  }

  @Test
  void salvagesPartsAndLogsWithOneStemGetDistinctNames() {
    LogName log = LogName.of("x".repeat(512));
    LogName first = UnconfirmedLogNames.createName(log, 0, 0, 1);
    assertThat(
            List.of(
                first,
                UnconfirmedLogNames.createName(log, 0, 1, 1),
                UnconfirmedLogNames.createName(log, 1, 0, 1),
                UnconfirmedLogNames.createName(LogName.of("x".repeat(511)), 0, 0, 1),
                UnconfirmedLogNames.createName(first, 0, 0, 1)))
        .doesNotHaveDuplicates();
  }

  /** A server finds the logs of earlier salvages by computing their names again. */
  @Test
  void nameIsPartOfTheDiskFormat() {
    assertThat(UnconfirmedLogNames.createName(LogName.of("doc/7"), 1, 2, 240))
        .hasToString("doc/7.unconfirmed-60234aec41f669fd");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "doc",
        ".unconfirmed-0123456789abcdef",
        "doc.unconfirmed-0123456789abcdeg",
        "doc.unconfirmed-0123456789abcdef/x"
      })
  void otherNamesAreTheirOwnStem(String text) {
    assertThat(UnconfirmedLogNames.getStemBytes(LogName.of(text))).isEqualTo(text.length());
  }
}
