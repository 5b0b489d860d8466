package io.gemlog.verification.scenario;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One member returns first with a rollback that the controllers cannot detect. */
final class UncleanRestartScenarioTest {
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void memberNeedsASecondTrustedTail(int featureLevel, boolean restartsCleanlyAfterwards) {
    new Cluster(featureLevel).checkRecovery(restartsCleanlyAfterwards);
  }

  private static final class Cluster extends DiskExchangeScenario {
    private final int featureLevel;

    Cluster(int featureLevel) {
      this.featureLevel = featureLevel;
      super();
    }

    @Override
    void prepareMachines() {
      cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(featureLevel));
    }

    void checkRecovery(boolean restartsCleanlyAfterwards) {
      appendAndRollBack("b", primary);
      wipe(backup1);
      startNodes(List.of(primary, backup1));
      if (restartsCleanlyAfterwards) {
        stopAndCopyDisks(List.of(primary));
        startNodes(List.of(primary));
      }

      assertUnavailable();
      assertEveryReplicaHolds("a", "b");
    }
  }
}
