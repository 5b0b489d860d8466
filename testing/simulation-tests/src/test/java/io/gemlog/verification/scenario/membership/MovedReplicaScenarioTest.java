package io.gemlog.verification.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** A replica moves to the spare server, which joins before the previous one leaves. */
final class MovedReplicaScenarioTest extends ShardScenario {
  MovedReplicaScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @Test
  void copyCountExcludesTheLeavingMember() {
    messages
        .select(Propose.class)
        .where(propose -> propose.proposals().getFirst().members().size() == 3)
        .drop();
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> getMembers().size() == 4);
    append("b");

    assertThat(append("c").copyCount()).isEqualTo(3);
  }
}
