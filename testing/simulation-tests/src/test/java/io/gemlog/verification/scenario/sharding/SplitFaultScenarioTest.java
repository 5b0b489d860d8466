package io.gemlog.verification.scenario.sharding;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.AdminMessage.SplitShard;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.RequireHistory;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Injects each fault, on each role, at each step of a split under pipelined writes. */
@SuppressWarnings("EnumOrdinal") // The roles are in the order of a shard's members.
final class SplitFaultScenarioTest extends SplitScenario {
  /** The first message of each step. */
  enum Step {
    REQUESTED,
    DECIDED,
    WRITES_INTERRUPTED,
    CHILD_STREAM_STARTED,
    CHILD_ACKNOWLEDGED,
    CLIENT_REROUTED,
    FIRST_RESULT;

    boolean isBegunBy(Message message) {
      return switch (this) {
        case REQUESTED -> message instanceof SplitShard;
        case DECIDED -> message instanceof ViewUpdate update && update.delta().shardCount() > 1;
        case WRITES_INTERRUPTED -> message instanceof Refusal;
        case CHILD_STREAM_STARTED -> message instanceof StartStream start && start.shard() == 1;
        case CHILD_ACKNOWLEDGED -> message instanceof Acknowledge reply && reply.shard() == 1;
        case CLIENT_REROUTED ->
            message instanceof RequireHistory requirement && requirement.rangeVersion() > 0;
        case FIRST_RESULT -> message instanceof WriteResult result && result.mark().epoch() > 1;
      };
    }
  }

  enum Fault {
    CRASH,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    CONNECTION_RESETS,
    DISK_STALL,
    FAILED_SYNC,
    EMPTY_DISK
  }

  enum Role {
    PRIMARY,
    BACKUP,
    LEADER
  }

  private boolean injected;

  SplitFaultScenarioTest() {
    super(/* serverCount= */ 4);
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Step.values())
        .flatMap(
            step ->
                Stream.of(Fault.values())
                    .flatMap(
                        fault ->
                            Stream.of(Role.values()).map(role -> Arguments.of(step, fault, role))));
  }

  static Stream<Step> listSteps() {
    return Stream.of(Step.values());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void oneNodeFails(Step step, Fault fault, Role role) {
    ClusterNode node =
        role == Role.LEADER
            ? findController(ControllerRole.LEADER)
            : getMembers(LOGS.getFirst()).get(role.ordinal());

    splitWithFault(step::isBegunBy, () -> injectFault(fault, node));
  }

  @ParameterizedTest
  @MethodSource("listSteps")
  void everyNodeLosesPower(Step step) {
    splitWithFault(step::isBegunBy, () -> powerOff(cluster.getNodes().toArray(ClusterNode[]::new)));
  }

  private void splitWithFault(Predicate<Message> trigger, Runnable fault) {
    network.addObserver(
        (_, _, message) -> {
          if (!injected && trigger.test(message)) {
            injected = true;
            simulation.schedule(Duration.ZERO, fault);
          }
        });
    beginRounds(3);
    CompletableFuture<String> split = beginSplit(0);
    beginRounds(30);
    assertThat(injected).isTrue();
    runFor(ofSeconds(1));
    recoverCluster();

    assertThat(awaitResult(split)).isEqualTo("shard=0 is split, and shard=1 is new");
    assertThat(getShardMap().getShardCount()).isEqualTo(2);
    appendRounds(1);
    recoverCluster();
    assertEveryRound();
  }

  private void injectFault(Fault fault, ClusterNode node) {
    List<ClusterNode> others =
        cluster.getNodes().stream().filter(other -> !other.equals(node)).toList();
    switch (fault) {
      case CRASH -> crash(node);
      case POWER_LOSS -> powerOff(node);
      case PAUSE -> {
        node.getMachine().getProcess().pause();
        simulation.schedule(ofMillis(800), node.getMachine().getProcess()::resume);
      }
      case ISOLATION -> cutLinks(node, others);
      case CONNECTION_RESETS -> {
        others.forEach(other -> network.resetConnections(node.getMachine(), other.getMachine()));
        network.resetConnections(node.getMachine(), caller.machine());
      }
      case DISK_STALL -> node.getDisk().stall(ofMillis(800));
      case FAILED_SYNC -> node.getDisk().failNextSync(SimulatedDisk.SyncFailure.values()[0]);
      case EMPTY_DISK -> wipe(node);
    }
  }
}
