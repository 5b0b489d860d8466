package io.gemlog.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.replication.witness.SegmentCallback;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class SegmentFetcherTest {
  private static final Position TAIL = new Position(1, 10);
  private static final SegmentFetcher.Source SOURCE =
      new SegmentFetcher.Source(new Member(7, 1), new SegmentRange(1, Position.ZERO, TAIL, TAIL));

  private Consumer<SegmentCallback> response = SegmentCallback::onUnreadable;
  private final SegmentFetcher fetcher =
      new SegmentFetcher((_, _, callback) -> response.accept(callback));

  @Test
  void failuresCountOnlyUntilTheRecoveryAdvances() {
    fetchRepeatedly(/* afterSequence= */ 3, SegmentFetcher.MAX_FAILURES);
    assertThat(fetcher.getDamagedServerIds()).containsExactly(7);

    fetchRepeatedly(/* afterSequence= */ 4, SegmentFetcher.MAX_FAILURES - 1);
    assertThat(fetcher.getDamagedServerIds()).isEmpty();

    fetchRepeatedly(/* afterSequence= */ 3, 1);
    assertThat(fetcher.getDamagedServerIds()).containsExactly(7);
  }

  @Test
  void temporaryFailuresAreNotDamage() {
    response = callback -> callback.onUnavailable("busy");

    fetchRepeatedly(/* afterSequence= */ 3, 2 * SegmentFetcher.MAX_FAILURES);

    assertThat(fetcher.getDamagedServerIds()).isEmpty();
  }

  private void fetchRepeatedly(long afterSequence, int count) {
    for (int index = 0; index < count; index++) {
      fetcher.fetchSegment(SOURCE, afterSequence, _ -> {}, () -> {});
      assertThat(fetcher.isFetching()).isFalse();
    }
  }
}
