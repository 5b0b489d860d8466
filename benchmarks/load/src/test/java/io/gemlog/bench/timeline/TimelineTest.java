package io.gemlog.bench.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.bench.timeline.Timeline.Observation;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final Address ADDRESS = new Address("127.0.0.1", 1);

  private final List<Observation> observations = new ArrayList<>();

  @Test
  void suspicionNeedsTwoObserversAtOnce() {
    addSilence(/* observerId= */ 1, 10, 20, 0);
    addSilence(/* observerId= */ 2, 10, 20, 0);

    assertThat(computeFigures(Set.of())).containsEntry("silence10MillisCount", 0.0);
  }

  @Test
  void furtherObserversAndThresholdsCountOneSuspicionOnce() {
    addSilence(/* observerId= */ 1, 10, 20, 30);
    addSilence(/* observerId= */ 2, 10, 20, 0, 10);
    addSilence(/* observerId= */ 3, 10, 0);
    addSilence(/* observerId= */ 2, 0);
    addSilence(/* observerId= */ 1, 0, 10);
    addSilence(/* observerId= */ 2, 10);

    assertThat(computeFigures(Set.of()))
        .containsEntry("silence10MillisCount", 2.0)
        .containsEntry("silence20MillisCount", 1.0)
        .containsEntry("silence30MillisCount", 0.0)
        .containsEntry("delay10MillisCount", 0.0);
    assertThat(computeFigures(Set.of(4))).containsEntry("silence10MillisCount", 0.0);
  }

  @Test
  void lastStepsOfADrillBeforeTheFaultAreIgnored() {
    ServerInfo primary = new ServerInfo(4, new ServerLocation(ADDRESS, "", ""), 1, 0, true, 1);
    ShardConfiguration shard =
        new ShardConfiguration(
            0, 5, 1, List.of(primary.toMember()), List.of(), RecoveryHistory.EMPTY);
    ClusterView view = new ClusterView();
    view.applyDelta(
        new ClusterDelta(
            0, 1, ClusterMetadata.NONE, 1, List.of(ADDRESS), List.of(primary), List.of(shard)));
    observations.add(new Observation(1, new TraceEvent(1_000_000, EventType.ACKNOWLEDGED, 0, 0)));
    observations.add(new Observation(1, new TraceEvent(20_000_000, EventType.RECEIVED, 0, 6)));
    observations.add(new Observation(1, new TraceEvent(30_000_000, EventType.ACKNOWLEDGED, 0, 0)));

    assertThat(new Timeline(observations, 0).computeFigures(view, Set.of(4)))
        .containsEntry("takeoverReceivedFirstMillis", 20.0)
        .containsEntry("takeoverAcknowledgedFirstMillis", 30.0);
  }

  /** Adds the successive reports of one observer about server 4. */
  private void addSilence(int observerId, int... reportedMillis) {
    for (int millis : reportedMillis) {
      TraceEvent event = new TraceEvent(observations.size(), EventType.SILENCE, 4, millis);
      observations.add(new Observation(observerId, event));
    }
  }

  private Map<String, Double> computeFigures(Set<Integer> faultyServerIds) {
    return new Timeline(observations, 0).computeFigures(new ClusterView(), faultyServerIds);
  }
}
