package io.gemlog.protocol.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogChangeTest {
  @ParameterizedTest
  @CsvSource({"1, 20, 10", "16, 20, 16", "1, 0, 21", "1, 15, 21"})
  void resetNamesOnlyStoredEntries(long storedFirst, long storedLast, long expectedFirst) {
    LogChange trim = new LogChange.Reset(LogName.of("log"), createState(10, 20));
    assertThat(trim.applyTo(createState(storedFirst, storedLast)))
        .isEqualTo(createState(expectedFirst, 20));
  }

  private static LogState createState(long firstEntryNumber, long lastEntryNumber) {
    return new LogState(true, firstEntryNumber, lastEntryNumber, LogProperties.EMPTY);
  }
}
