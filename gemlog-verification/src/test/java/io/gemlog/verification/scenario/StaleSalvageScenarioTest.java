package io.gemlog.verification.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import org.junit.jupiter.api.Test;

/** A salvage whose chosen replica changes between its status and the controllers' decision. */
final class StaleSalvageScenarioTest extends ShardScenario {
  @Test
  void replicaThatCopiedTheEarlierSealMeanwhileGetsCopies() {
    append("n");
    append("makes the commit point durable");
    powerOff(backup1, backup2);
    waitForMembers(primary);
    append("lost");
    var fetches = messages.select(FetchChanges.class).drop();
    wipe(primary, backup2);
    restart(primary, backup1);
    salvageAsAdvised();

    var salvage = beginStaleSalvage(fetches, backup1);
    assertThat(awaitResult(salvage)).contains("at sequence=0");

    salvageAsAdvised();
    assertEveryReplicaHolds("a", "n", "makes the commit point durable");
  }
}
