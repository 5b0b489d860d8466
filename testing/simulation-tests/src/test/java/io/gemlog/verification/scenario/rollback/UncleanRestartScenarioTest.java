package io.gemlog.verification.scenario.rollback;

import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member returns first with a rollback that the controllers cannot detect. */
final class UncleanRestartScenarioTest extends DiskExchangeScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberNeedsASecondTrustedTail(boolean restartsCleanlyAfterwards) {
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
