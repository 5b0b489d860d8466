package io.gemlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.feed.FeedCursor;
import io.gemlog.protocol.feed.FeedPosition;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.feed.ScanPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class FeedCursorTest {
  private static final FeedRequest REQUEST = FeedRequest.ofPrefix("doc/");
  private static final long BOOTSTRAP_ID = 7;
  private static final HistoryMark MARK = new HistoryMark(0, 1, 50);

  private final Random random = new Random(1);

  /** Shards with up to 10^9 records each, which one server for every 40 has recovered. */
  private List<FeedPosition> createPositions(int shardCount) {
    long[] processIds = random.longs(shardCount / 40 + 1, 0, 1L << 32).toArray();
    List<FeedPosition> positions = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      long epoch = 20L + random.nextInt(3);
      long branchId = epoch << 32 | processIds[random.nextInt(processIds.length)];
      var mark = new HistoryMark(branchId, epoch + random.nextInt(2), random.nextInt(1 << 30));
      positions.add(
          FeedPosition.ofNewFeed(HashRange.ofIndex(shard, shardCount), false).startAt(mark));
    }
    return positions;
  }

  private static List<FeedPosition> decodeCursor(FeedRequest request, String cursor) {
    return FeedCursor.parseCursor(request.withCursor(cursor)).decodePositions(1000);
  }

  @Test
  void cursorOfSixOldServersFitsARequestLine() {
    List<FeedPosition> positions = createPositions(240);
    String cursor = FeedCursor.formatCursor(REQUEST, BOOTSTRAP_ID, positions);
    assertThat(cursor).matches("[A-Za-z0-9_-]+").hasSizeLessThan(3000);
    assertThat(decodeCursor(REQUEST, cursor)).isEqualTo(positions);
  }

  @Test
  void cursorIsBoundToItsPrefixAndPartition() {
    String cursor = FeedCursor.formatCursor(REQUEST, BOOTSTRAP_ID, createPositions(3));
    for (FeedRequest other : List.of(FeedRequest.ofPrefix("doc"), REQUEST.withPartition(0, 2))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> decodeCursor(other, cursor))
          .withMessageContaining("was not issued for prefix=");
    }
  }

  @Test
  void damagedCursorIsRefusedOrUnchanged() {
    List<FeedPosition> positions = createPositions(12);
    String cursor = FeedCursor.formatCursor(REQUEST, BOOTSTRAP_ID, positions);
    for (int index = 1; index < cursor.length(); index++) {
      String truncated = cursor.substring(0, index);
      assertThatIllegalArgumentException().isThrownBy(() -> decodeCursor(REQUEST, truncated));
      String mutated = truncated + (char) ('A' + random.nextInt(26)) + cursor.substring(index + 1);
      Throwable failure =
          catchThrowable(() -> assertThat(decodeCursor(REQUEST, mutated)).isEqualTo(positions));
      assertThat(failure == null || failure instanceof IllegalArgumentException).isTrue();
    }
  }

  @Test
  void cursorWithTooManyRangesIsRefused() {
    String cursor = FeedCursor.formatCursor(REQUEST, BOOTSTRAP_ID, createPositions(1001));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeCursor(REQUEST, cursor))
        .withMessageContaining("ranges=1001 exceeds the limit of 1000");
  }

  @Test
  void partsOfAnInterruptedPassKeepWhatEachHasReported() {
    FeedPosition position =
        FeedPosition.ofNewFeed(new HashRange(0, 300), true)
            .startAt(new HistoryMark(0, 1, 10))
            .advanceTo(ScanPoint.ofHash(120), 20, MARK)
            .advanceTo(ScanPoint.ofHash(150), 30, MARK);
    assertThat(position.selectRange(0, 100))
        .isEqualTo(new FeedPosition(0, 100, MARK, 20, false, null));
    assertThat(position.selectRange(100, 200))
        .isEqualTo(
            new FeedPosition(
                100, 200, MARK, 10, true, new FeedPosition.Scan(20, ScanPoint.ofHash(150))));
    assertThat(position.selectRange(200, 300))
        .isEqualTo(new FeedPosition(200, 300, MARK, 10, true, null));
  }
}
