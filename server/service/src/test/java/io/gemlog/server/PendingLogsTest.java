package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.runtime.MemoryAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PendingLogsTest {
  private static final int MAX_UNCOMMITTED_COUNT = 20;

  @Test
  void holdsEveryUncommittedStateAndNoneThatIsOutdatedOrOld() {
    Random random = new Random(1);
    PendingLogs pendingLogs = new PendingLogs(new MemoryAccount("properties", 1 << 20));
    Map<LogName, Long> lastSequences = new HashMap<>();
    long commitSequence = 0;

    for (long sequence = 1; sequence <= 2_000; sequence++) {
      LogName name = LogName.of("log/" + random.nextInt(50));
      pendingLogs.putState(name, sequence, createState(sequence));
      lastSequences.put(name, sequence);
      commitSequence = Math.max(commitSequence, sequence - random.nextInt(MAX_UNCOMMITTED_COUNT));
      pendingLogs.dropCommitted(commitSequence);

      for (Map.Entry<LogName, Long> log : lastSequences.entrySet()) {
        LogState state = pendingLogs.findState(log.getKey());
        if (state != null || log.getValue() > commitSequence) {
          assertThat(state).isEqualTo(createState(log.getValue()));
          assertThat(log.getValue()).isGreaterThan(sequence - 3 * MAX_UNCOMMITTED_COUNT);
        }
      }
    }
  }

  @Test
  void refusesAnotherLogWithLargePropertiesUntilTheFirstCommits() {
    MemoryAccount memory = new MemoryAccount("properties", 300_000);
    PendingLogs pendingLogs = new PendingLogs(memory);
    LogState state =
        createState(1).withProperties(LogProperties.of(Map.of("key", "x".repeat(200_000))));
    pendingLogs.putState(LogName.of("first"), 1, state);
    pendingLogs.putState(LogName.of("first"), 2, state);
    pendingLogs.dropCommitted(1);

    assertThat(pendingLogs.findOverload(LogName.of("first"), state)).isNull();
    assertThat(pendingLogs.findOverload(LogName.of("second"), state)).contains("limit of 300000");
    pendingLogs.dropCommitted(2);
    assertThat(memory.getUsedBytes()).isZero();
  }

  private static LogState createState(long lastEntryNumber) {
    return new LogState(true, 1, lastEntryNumber, LogProperties.EMPTY);
  }
}
