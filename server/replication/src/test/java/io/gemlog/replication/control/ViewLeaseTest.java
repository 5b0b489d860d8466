package io.gemlog.replication.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ViewLeaseTest {
  private long nowSeconds;
  private long suspendedSeconds;
  private final ClusterView view = new ClusterView();
  private final ViewLease lease =
      new ViewLease(
          () -> TimeUnit.SECONDS.toNanos(nowSeconds),
          () -> TimeUnit.SECONDS.toMillis(nowSeconds + suspendedSeconds),
          view);
  private final ViewLease.PingQueue pings = lease.createPingQueue();

  @Test
  void answerCountsFromItsPing() {
    pings.recordPing();
    nowSeconds = 2;
    pings.recordPong(0, true);
    assertThat(lease.isValid()).isTrue();
    nowSeconds = 3;
    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void answersThatWaitedInAPauseRestoreNothing() {
    int earlierCount = 6;
    for (int count = 0; count < earlierCount; count++) {
      pings.recordPing();
    }
    nowSeconds = 10;
    pings.recordPing();
    for (int count = 0; count < earlierCount; count++) {
      pings.recordPong(0, true);
      assertThat(lease.isValid()).isFalse();
    }
    pings.recordPong(0, true);
    assertThat(lease.isValid()).isTrue();
  }

  @Test
  void unrequestedAnswerAndOneThatIsNoEvidenceRestoreNothing() {
    pings.recordPong(0, true);
    pings.recordPing();
    pings.recordPong(0, false);
    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void answerWaitsForItsViewAndIsNotDisplacedByALaterOne() {
    for (long index = 5; index <= 6; index++) {
      pings.recordPing();
      pings.recordPong(index, true);
    }
    advanceView(4);
    assertThat(lease.isValid()).isFalse();
    advanceView(5);
    assertThat(lease.isValid()).isTrue();
  }

  @Test
  void suspensionEndsTheLeaseUntilTheClocksAreReadAgain() {
    exchangePing();
    pings.recordPing();

    suspendedSeconds = 5;

    assertThat(lease.isValid()).isFalse();
    pings.recordPong(0, true);
    exchangePing();
    assertThat(lease.isValid()).isFalse();
    nowSeconds = 2;
    exchangePing();
    assertThat(lease.isValid()).isTrue();
  }

  @Test
  void indexThatAPrimaryAnnouncesMustBeReached() {
    exchangePing();

    lease.requireIndex(5);

    advanceView(4);
    assertThat(lease.isValid()).isFalse();
    advanceView(5);
    assertThat(lease.isValid()).isTrue();
  }

  private void exchangePing() {
    pings.recordPing();
    pings.recordPong(0, true);
  }

  private void advanceView(long index) {
    view.applyDelta(
        new ClusterDelta(
            view.getIndex(), index, view.getMetadata(), 0, List.of(), List.of(), List.of()));
    lease.applyPendingAnswer();
  }
}
