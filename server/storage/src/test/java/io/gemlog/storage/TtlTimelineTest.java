package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ShardRecord;
import org.junit.jupiter.api.Test;

final class TtlTimelineTest {
  private static final int SAMPLE_COUNT = 300_000;
  private static final long INTERVAL_MILLIS = 10_000;

  @Test
  void changeIsDatedLateByASmallPartOfItsAgeAndNeverEarly() {
    ClientSessions sessions = new ClientSessions();
    // A change with sequence 2N - 1 directly precedes sample N.
    for (long index = 1; index <= SAMPLE_COUNT; index++) {
      sessions.applyRecord(
          new ShardRecord(1, 2 * index, null, new Change.TtlTime(index * INTERVAL_MILLIS)));
    }
    byte[] encoded = sessions.encode();
    TtlTimeline timeline = ClientSessions.decode(encoded).getTtlTimeline();

    assertThat(encoded).hasSizeLessThan(5000);
    assertThat(timeline.getLastMillis()).isEqualTo(SAMPLE_COUNT * INTERVAL_MILLIS);
    for (long index = 1; index <= SAMPLE_COUNT; index++) {
      long millis = index * INTERVAL_MILLIS;
      long ageMillis = timeline.getLastMillis() - millis;
      assertThat(timeline.getMillisAfter(2 * index - 1)).isBetween(millis, millis + ageMillis / 32);
    }
  }
}
