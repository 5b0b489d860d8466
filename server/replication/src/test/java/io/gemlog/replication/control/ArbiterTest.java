package io.gemlog.replication.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ArbiterMessage.RequestVote;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The arbiter loses power at the instant of each response. */
class ArbiterTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("server");

  @Test
  void votesOncePerTerm() {
    assertThat(requestVote(2, LogEnd.NONE).voteGranted()).isTrue();
    assertThat(requestVote(2, LogEnd.NONE).voteGranted()).isFalse();
    assertThat(requestVote(3, LogEnd.NONE).voteGranted()).isTrue();
  }

  @Test
  void votesOnlyForALogThatReachesTheRecordedEnd() {
    recordLogEnd(new LogEnd(0, 2, 10));
    assertThat(requestVote(3, new LogEnd(0, 2, 9)).voteGranted()).isFalse();
    assertThat(requestVote(3, new LogEnd(0, 2, 10)).voteGranted()).isTrue();
  }

  @Test
  void voteFencesTheLeadersOfEarlierTerms() {
    requestVote(3, LogEnd.NONE);
    assertThat(recordLogEnd(new LogEnd(0, 2, 10)).logEnd()).isEqualTo(LogEnd.NONE);
    LogEnd nextGeneration = new LogEnd(1L << 32, 2, 2);
    assertThat(recordLogEnd(nextGeneration).logEnd()).isEqualTo(nextGeneration);
  }

  @Test
  void keepsItsIdentityUnlessTheFileIsCorrupt() {
    ArbiterId first = recordLogEnd(LogEnd.NONE).sender();
    assertThat(recordLogEnd(LogEnd.NONE).sender()).isEqualTo(first);
    machine.getDisk().flipBit("arbiter", 100);
    assertThat(recordLogEnd(LogEnd.NONE).sender()).isNotEqualTo(first);
  }

  @Test
  void takesANewIdentityIfTheFileIsUnreadable() {
    ArbiterId first = recordLogEnd(LogEnd.NONE).sender();
    machine.getDisk().failReads("arbiter");

    ArbiterId second = recordLogEnd(LogEnd.NONE).sender();

    assertThat(second).isNotEqualTo(first);
    assertThat(recordLogEnd(LogEnd.NONE).sender()).isEqualTo(second);
  }

  private ArbiterState requestVote(long term, LogEnd logEnd) {
    return runRequest(
        (arbiter, caller) -> arbiter.handleVoteRequest(new RequestVote(term, logEnd), caller));
  }

  private ArbiterState recordLogEnd(LogEnd logEnd) {
    return runRequest((arbiter, caller) -> arbiter.recordLogEnd(logEnd, caller));
  }

  private ArbiterState runRequest(BiConsumer<Arbiter, Consumer<ArbiterState>> request) {
    SimulatedProcess process = machine.startProcess();
    NodeContext node =
        new NodeContext(
            process,
            process.getNetwork(),
            process.getDisk(),
            Settings.DEFAULTS.with(NodeSettings.ID, 1));
    CompletableFuture<ArbiterState> response = new CompletableFuture<>();
    process.runNow(() -> request.accept(new Arbiter(node), response::complete));
    ArbiterState state = simulation.awaitResult(response, Duration.ofSeconds(1));
    machine.losePower();
    return state;
  }
}
