package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.ControllerMessage.RaftEnvelope;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The leader's event loop needs simulated time in proportion to the size of an entry. */
class FirstPlacementTest {
  /** About 400 ms for 40,000 shards, which is twice the time on an idle core. */
  private static final long NANOS_PER_ENTRY_BYTE = 320;

  @Test
  void smallPlacementCausesNoElection() {
    assertThat(listLeaderTerms(/* shardCount= */ 4_000)).hasSize(1);
  }

  @Test
  void largePlacementCausesNoElection() {
    assertThat(listLeaderTerms(/* shardCount= */ 40_000)).hasSize(1);
  }

  private static Set<Long> listLeaderTerms(int shardCount) {
    SimulatedGroup group = new SimulatedGroup(1, 3);
    Set<Long> terms = new HashSet<>();
    Set<Integer> chargedSizes = new HashSet<>();
    group
        .simulation
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (message instanceof Leadership leadership) {
                terms.add(leadership.term());
              } else if (message instanceof RaftEnvelope envelope
                  && chargedSizes.add(envelope.payload().length)) {
                source.stallCpu(Duration.ofNanos(NANOS_PER_ENTRY_BYTE * envelope.payload().length));
              }
            });
    group.bootstrapCluster(shardCount).simulation.runFor(Duration.ofSeconds(2));
    return terms;
  }
}
