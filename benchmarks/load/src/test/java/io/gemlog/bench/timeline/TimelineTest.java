package io.gemlog.bench.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.bench.timeline.Timeline.Observation;
import io.gemlog.protocol.cluster.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TimelineTest {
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
