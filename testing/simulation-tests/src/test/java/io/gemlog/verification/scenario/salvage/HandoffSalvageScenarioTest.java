package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.MessageScript;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server fails during a handoff, with a record that the new primary never received. */
final class HandoffSalvageScenarioTest extends ShardScenario {
  HandoffSalvageScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void salvageServesNoReplacedRecordOfTheOldPrimary(boolean controllersRecordIt) {
    listSpareServers().forEach(this::powerOff);
    runFor(ofSeconds(5));
    var handoff = delayHandoff();
    storeUncommitted(List.of("unknown"), backup1, backup2);
    if (!controllersRecordIt) {
      dropBoundaries();
    }
    completeHandoffWithout(handoff, primary);

    append("lost");

    salvageFrom(primary);
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a");
    assertThat(readUnconfirmedEntries(LOG))
        .isEqualTo(controllersRecordIt ? List.of() : List.of("2=unknown"));
  }

  @Test
  void salvageOmitsTheReplacedRecordOfALearner() {
    ClusterNode learner = listSpareServers().getFirst();
    var streamRequests = messages.select(RequestStream.class).drop();
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> !getConfiguration().getLearners().isEmpty());
    var handoff = delayHandoff();
    var acknowledgments = messages.select(Acknowledge.class).from(learner);
    streamRequests.stopDropping();
    waitUntil(acknowledgments::wasSent);
    storeUncommitted(List.of("replaced"), backup1, backup2);
    assertThat(readDisk(learner)).containsExactly("a", "replaced");
    completeHandoffWithout(handoff, learner);
    append("lost");

    salvageFrom(learner);

    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a");
  }

  /** Drains the primary, and drops its proposals from the one that hands the shard off. */
  private MessageScript.Selection<Propose> delayHandoff() {
    var handoff = selectProposals(primary).drop();
    awaitResult(cluster.getAdmin().drain(primary.getId()));
    waitUntil(handoff::wasSent);
    return handoff;
  }

  /** {@code failed} receives no record of the next epoch. */
  private void completeHandoffWithout(
      MessageScript.Selection<Propose> handoff, ClusterNode failed) {
    long epoch = getConfiguration().epoch();
    messages.select(Replicate.class).to(failed).drop();
    handoff.stopDropping();
    waitUntil(() -> getConfiguration().epoch() > epoch);
    assertThat(getMembers()).hasSize(3).doesNotHaveDuplicates();
    powerOff(failed);
    runFor(ofSeconds(1));
  }

  private void salvageFrom(ClusterNode survivor) {
    wipe(listOtherServers(survivor).toArray(ClusterNode[]::new));
    messages.stopDropping();
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    salvageAsAdvised();
  }
}
