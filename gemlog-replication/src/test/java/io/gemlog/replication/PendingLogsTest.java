package io.gemlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PendingLogsTest {
  private static final int MAX_UNCOMMITTED_COUNT = 20;

  @Test
  void holdsEveryUncommittedStateAndNoneThatIsOutdatedOrOld() {
    Random random = new Random(1);
    PendingLogs pendingLogs = new PendingLogs();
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

  private static LogState createState(long lastEntryNumber) {
    return new LogState(true, 1, lastEntryNumber, LogProperties.EMPTY);
  }
}
