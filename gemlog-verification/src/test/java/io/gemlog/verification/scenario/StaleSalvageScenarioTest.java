package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.ControlMessage.Propose;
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

    // The status shows the wiped server as empty. It then copies the seal, but does not join.
    var salvages = messages.select(Salvage.class).drop();
    var salvage = cluster.getAdmin().salvage(0);
    waitUntil(salvages::wasSent);
    var proposals = messages.select(Propose.class).drop();
    fetches.stopDropping();
    waitUntil(proposals::wasSent);
    wipe(backup1);
    restart(backup1);
    runFor(ofSeconds(1));
    proposals.stopDropping();
    salvages.stopDropping();
    assertThat(awaitResult(salvage)).contains("at sequence=0");

    salvageAsAdvised();
    assertEveryReplicaHolds("a", "n", "makes the commit point durable");
  }
}
