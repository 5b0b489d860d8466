package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The primary replaces both backups by witnesses that none of its messages reaches. */
final class UnreachedWitnessesScenarioTest extends ShardScenario {
  private static final long SECOND_REMOVAL_VERSION = 3;

  UnreachedWitnessesScenarioTest() {
    super(/* serverCount= */ 6, SERVER_SETTINGS);
  }

  @Test
  @ExpectedToFail(
      value = "no witness has a segment, so only the primary can prove the commits",
      withExceptions = AssertionError.class)
  void shardKeepsThreeCopies() {
    messages
        .select(Propose.class)
        .where(propose -> propose.proposer().serverId() != primary.getId())
        .drop();
    // The leader would suspend a primary that two servers report as silent.
    messages.select(PeerObservation.class).drop();
    cluster.getMonitor().addListener(this::cutFromFirstWitnesses);
    cutFromPrimary(backup1);
    cutFromPrimary(backup2);
    waitForMembers(primary);
    messages.stopDropping();

    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(10));

    assertThat(awaitResult(append).copyCount()).isEqualTo(3);
  }

  private void cutFromFirstWitnesses() {
    getConfiguration().witnesses().stream()
        .filter(witness -> witness.sinceVersion() <= SECOND_REMOVAL_VERSION)
        .forEach(witness -> cutFromPrimary(cluster.getServer(witness.member().serverId())));
  }

  private void cutFromPrimary(ClusterNode server) {
    network.cutLink(primary.getMachine(), server.getMachine());
  }
}
