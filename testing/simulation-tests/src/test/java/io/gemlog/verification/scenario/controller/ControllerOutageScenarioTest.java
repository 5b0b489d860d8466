package io.gemlog.verification.scenario.controller;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A proposal that the controllers cannot decide must not block a shard with healthy members. */
final class ControllerOutageScenarioTest extends ShardScenario {
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

  ControllerOutageScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @Test
  void learnerReturnsAndFailsAgain() {
    backup2.getMachine().getProcess().pause();
    waitForMembers(primary, backup1);
    runFor(ofSeconds(1));
    powerOff(controllers);
    runFor(ofSeconds(2));
    backup2.getMachine().getProcess().resume();
    runFor(ofSeconds(5));
    powerOff(backup2);

    assertServing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllersFailJustBeforeAJoinAndThenTheJoiner(boolean leaderSurvives) {
    ClusterNode leader = findController(ControllerRole.LEADER);
    var streamRequests = messages.select(RequestStream.class).drop();
    removeBackup2();
    restart(backup2);
    runFor(ofSeconds(5));
    var acknowledgments = messages.select(Acknowledge.class).from(backup2);
    streamRequests.stopDropping();
    waitUntil(messages.select(RequestStream.class)::wasSent);
    Stream.of(controllers)
        .filter(controller -> !leaderSurvives || !controller.equals(leader))
        .forEach(this::powerOff);
    runFor(ofSeconds(5));
    assertThat(acknowledgments.wasSent()).isTrue();
    assertThat(getMembers()).doesNotContain(backup2);
    powerOff(backup2);

    assertServing();
  }

  @Test
  @ExpectedToFail(
      value = "the primary cannot know whether the join was decided",
      withExceptions = OpenBugError.class)
  void controllersFailDuringAJoinAndThenTheJoiner() {
    removeBackup2();
    runFor(ofSeconds(1));
    var join = selectProposals(primary).drop();
    restart(backup2);
    runFor(ofSeconds(5));
    if (!join.wasSent()) {
      throw new IllegalStateException("the primary has proposed no join");
    }
    powerOff(controllers);
    powerOff(backup2);
    runFor(ofSeconds(3));
    var append = client.append(LOG, encode("b"));
    var read = client.read(LOG, 1, 1);
    runFor(ofSeconds(3));
    boolean served = append.isDone() && read.isDone();

    recoverCluster();
    assertEntryNumber(append, 2);
    assertThat(decode(awaitResult(read).entries())).containsExactly("a");
    checkOpenBug(() -> assertThat(served).as("served without the controllers").isTrue());
  }

  @Test
  void learnerPausesBeforeTheAnswerToItsReportAndFailsAgain() {
    var answers = messages.select(Leadership.class).to(backup2);
    simulation.runUntil(answers::wasSent, ofSeconds(2));
    backup2.getMachine().getProcess().pause();
    waitForMembers(primary, backup1);
    Stream.of(controllers).forEach(controller -> controller.getMachine().getProcess().pause());
    resetControllerConnections(primary);
    runFor(Duration.ofMillis(1_300));
    backup2.getMachine().getProcess().resume();
    runFor(ofSeconds(5));
    powerOff(backup2);

    assertServing();
  }

  @Test
  void controllersFailDuringAProposalToContinueAlone() {
    var proposals = selectProposals(primary).drop();
    cluster.getServers().forEach(server -> selectProposals(server).drop());
    cluster.getServers().forEach(server -> cutLinks(server, listOtherServers(server)));
    runFor(ofSeconds(3));
    if (!proposals.wasSent()) {
      throw new IllegalStateException("the primary has proposed no removal");
    }
    powerOff(controllers);
    network.healAllLinks();

    assertServing();
  }

  @Test
  void onlyTheLinksBetweenServersRecover() {
    cluster.getServers().forEach(server -> cutLinks(server, listOtherServers(server)));
    powerOff(controllers);
    runFor(ofSeconds(3));
    network.healAllLinks();

    assertServing();
  }

  @Test
  void learnerJoinsPrimaryThatIsCutOffFromTheControllers() {
    removeBackup2();
    cutLinks(primary, cluster.getControllers());
    runFor(ofSeconds(5));
    restart(backup2);
    runFor(ofSeconds(10));

    assertThat(getMembers()).containsExactly(primary, backup1, backup2);
  }

  private void assertServing() {
    runFor(ofSeconds(3));
    var append = client.append(LOG, encode("b"));
    var read = client.read(LOG, 1, 1);
    runFor(ofSeconds(3));

    assertThat(append).isCompleted();
    assertThat(read).isCompleted();
  }
}
