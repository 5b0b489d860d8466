package io.gemlog.verification.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code min-replicas=3}, the only member reaches one server, which reaches a third. */
final class RequiredCopiesScenarioTest extends ShardScenario {
  RequiredCopiesScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS.with(ReplicationSettings.MIN_REPLICAS, 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendWaitsUntilThatServerHasCopiedTheShard(boolean primaryFails) {
    ClusterNode survivor = primaryFails ? backup2 : primary;
    powerOff(primaryFails ? primary : backup2);
    cutLinks(survivor, List.of(backup1));

    assertThat(append("b").copyCount()).isEqualTo(3);
    assertEntries("a", "b");
  }
}
