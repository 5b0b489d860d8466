package io.gemlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The votes that controller 1 of five counts and casts, around disks that have forgotten some. */
class QuorumFilterTest {
  private static final int TERM = 2;
  private static final LogEnd LOG_END = new LogEnd(0, 1, 2);
  private static final List<ArbiterId> ARBITERS =
      List.of(new ArbiterId(1, 0), new ArbiterId(2, 0), new ArbiterId(3, 0));

  private final List<RaftMessage> passed = new ArrayList<>();
  private final QuorumFilter filter;

  QuorumFilterTest() throws IOException {
    SimulatedProcess process = new Simulation(1).addMachine("controller1").startProcess();
    Settings settings =
        Settings.DEFAULTS
            .with(NodeSettings.CLUSTER_ID, "test")
            .with(NodeSettings.ID, 1)
            .with(NodeSettings.ADDRESS, "controller1:1")
            .with(NodeSettings.CONTROLLERS, "controller1:1");
    NodeContext context =
        new NodeContext(process, process.getNetwork(), process.getDisk(), settings);
    LogStore store = new LogStore(context);
    List<ControllerId> voters =
        IntStream.rangeClosed(1, 5)
            .mapToObj(id -> id == 1 ? store.getSelf() : new ControllerId(id, 0))
            .toList();
    LogImage log = LogImage.createInitial(0, voters, new byte[1]);
    log.appendEntry(
        LogCodec.MODELS
            .createLogEntryBuilder()
            .setIndex(2)
            .setTerm(1)
            .setOperation(new ArbiterChange(ARBITERS))
            .build());
    PeerDirectory peers =
        new PeerDirectory(
            context,
            new Hello(SessionMessage.PROTOCOL_VERSION, "test", Role.CONTROLLER, 1, 0, 0, ""),
            () -> 0,
            _ -> {});
    filter =
        new QuorumFilter(
            process,
            store,
            new QuorumRule(log, peers),
            new ArbiterDirectory((_, _) -> {}),
            passed::add);
    store.installLog(TERM, log);
  }

  @Test
  void bareMajorityDoesNotElectSinceOneOfItsVotesMayBeForgotten() {
    receiveVotes(2, 3);
    assertThat(passed).isEmpty();
    receiveVotes(4);
    assertThat(passed).hasSize(3);
  }

  @Test
  void countsOnlyVotesOfThisTermFromTheArbitersInTheLog() {
    receiveVotes(2, 3);
    filter.handleArbiterState(new ArbiterState(ARBITERS.get(0), TERM, LOG_END, true), false);
    filter.handleArbiterState(new ArbiterState(ARBITERS.get(1), TERM, LOG_END, false), false);
    filter.handleArbiterState(new ArbiterState(ARBITERS.get(1), TERM - 1, LOG_END, true), false);
    filter.handleArbiterState(new ArbiterState(new ArbiterId(2, 7), TERM, LOG_END, true), false);
    assertThat(passed).isEmpty();
    filter.handleArbiterState(new ArbiterState(ARBITERS.get(2), TERM, LOG_END, true), false);
    assertThat(passed).hasSize(2);
  }

  @Test
  void ignoresAVoteForALongerLogThanTheCandidateHasNow() {
    receiveVotes(2, 3);
    filter.handleMessage(createVote(4, TERM), new LogEnd(0, 1, 3));
    assertThat(passed).isEmpty();
  }

  @Test
  void castsOneVotePerTerm() {
    assertThat(filter.tryCastVote(createVote(1, TERM))).isTrue();
    assertThat(filter.tryCastVote(createVote(1, TERM))).isFalse();
    assertThat(filter.tryCastVote(createVote(1, TERM + 1))).isTrue();
  }

  @Test
  void preVoteRequestOfAnEarlierTermIsJudgedByItsLog() {
    filter.handleMessage(
        LogCodec.MODELS
            .createPreVoteRequestBuilder()
            .setGroupId(0L)
            .setSender(new Endpoint(new ControllerId(2, 0)))
            .setTerm(TERM - 1)
            .setLastLogTerm(1)
            .setLastLogIndex(9)
            .build(),
        new LogEnd(0, 1, 9));

    assertThat(passed)
        .singleElement()
        .extracting("term", "lastLogTerm", "lastLogIndex")
        .containsExactly(TERM, 1, 9L);
  }

  private void receiveVotes(int... voterIds) {
    IntStream.of(voterIds).forEach(id -> filter.handleMessage(createVote(id, TERM), LOG_END));
  }

  private static VoteResponse createVote(int voterId, int term) {
    return LogCodec.MODELS
        .createVoteResponseBuilder()
        .setGroupId(0L)
        .setSender(new Endpoint(new ControllerId(voterId, 0)))
        .setTerm(term)
        .setGranted(true)
        .build();
  }
}
