package io.gemlog.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.ClientMessage.ReplicaStatus;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.ShardVersion;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shard on servers 1, 2 and 3, with server 4 spare. Every step passes through a snapshot. */
class RulesTest {
  private static final Position TAIL = new Position(1, 10);
  private static final Member FIRST = new Member(1, 1);
  private static final Member SECOND = new Member(2, 1);
  private static final Member THIRD = new Member(3, 1);
  private static final Member SPARE = new Member(4, 1);

  private final ConfigurationLog log = new ConfigurationLog(() -> {});

  @BeforeEach
  void placeShard() {
    log.restoreSnapshot(
        ByteWriter.encode(ClusterState.createInitial(new Bootstrap(1, 3), List.of())::writeTo));
    IntStream.rangeClosed(1, 4)
        .forEach(id -> startServer(id, new DiskState(id, 0, 0, false, false)));
    setTargets(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 100, false, true",
    "1, 1, 101, false, true",
    "9, 1, 100, false, false",
    "1, 0, 100, false, false",
    "1, 1, 99, false, false",
    "1, 1, 100, true, false"
  })
  void trustsOnlyTheSameCompleteDisk(
      long diskId, long incarnation, long position, boolean damaged, boolean trusted) {
    startServer(1, new DiskState(diskId, incarnation, position, false, damaged));
    assertThat(getServer(1).hasDiskOf(FIRST)).isEqualTo(trusted);
  }

  @Test
  void crashDuringStartupKeepsTheDiskTrusted() {
    DiskState disk = new DiskState(1, 1, 100, false, false);
    register(1, 1, disk);
    register(1, 1, disk);
    assertThat(getServer(1).incarnation()).isEqualTo(2);
    assertThat(getServer(1).ready()).isFalse();
    register(1, 2, disk);
    assertThat(getServer(1).hasDiskOf(FIRST)).isTrue();
  }

  @Test
  void privateChangesLeaveTheViewIndex() {
    long index = log.getState().getView().getIndex();
    applyRequest(new Report(FIRST, 200, true, List.of(), List.of()));
    assertThat(raiseFloor(FIRST, 1, TAIL)).containsExactly(0);
    assertThat(log.getState().getView().getIndex()).isEqualTo(index);
  }

  @Test
  void epochRisesOnlyWithANewPrimary() {
    propose(FIRST, FIRST, SECOND);
    assertThat(getShard())
        .extracting(ShardConfiguration::version, ShardConfiguration::epoch)
        .containsExactly(2L, 1L);
    propose(SECOND, SECOND, FIRST);
    assertThat(getShard())
        .extracting(ShardConfiguration::version, ShardConfiguration::epoch)
        .containsExactly(3L, 2L);
    assertThat(raiseFloor(FIRST, 1, TAIL)).isEmpty();
  }

  @Test
  void invalidProposalsRaiseOnlyTheVersion() {
    propose(FIRST);
    propose(FIRST, SECOND);
    propose(FIRST, FIRST, FIRST);
    propose(FIRST, FIRST, SPARE);
    propose(SECOND, FIRST, SECOND);
    setTargets(1, 2, 4);
    propose(SECOND, SECOND, SPARE);
    propose(FIRST, SPARE, FIRST);
    restartServer(4, false);
    propose(FIRST, FIRST, SPARE);
    restartServer(2, false);
    propose(FIRST, SECOND, FIRST);

    assertThat(getShard().version()).isEqualTo(11);
    assertThat(getShard().members()).containsExactly(FIRST, SECOND, THIRD);
    propose(FIRST, FIRST, SECOND, new Member(4, 2));
    assertThat(getShard().members()).contains(new Member(4, 2));
  }

  @Test
  void ignoresStaleProposalsAndNonMembers() {
    applyRequest(
        new Propose(
            FIRST,
            List.of(
                new Proposal(0, 0, List.of(FIRST), TAIL, false, null, ""),
                new Proposal(7, 1, List.of(FIRST), TAIL, false, null, ""))));
    propose(SPARE, SPARE);
    restartServer(1, false);
    propose(FIRST, FIRST);
    assertThat(getShard().version()).isEqualTo(1);
  }

  @Test
  void uncleanRestartNeedsATrustedWitness() {
    Member first = restartServer(1, false);
    assertThat(tryRecover(first, null, TAIL)).isFalse();
    assertThat(tryRecover(first, first, TAIL)).isFalse();
    assertThat(tryRecover(first, SECOND, TAIL)).isFalse();
    assertThat(tryRecover(first, replaceDisk(2), TAIL)).isFalse();
    assertThat(getShard().version()).isEqualTo(1);
    assertThat(tryRecover(first, restartServer(3, false), TAIL)).isTrue();
    assertThat(getShard().epoch()).isEqualTo(2);
  }

  @Test
  void cleanShutdownCountsForTheNamedIncarnationOnly() {
    restartServer(1, false);
    assertThat(tryRecover(restartServer(1, true), null, TAIL)).isFalse();
    assertThat(tryRecover(restartServer(2, true), null, TAIL)).isTrue();
  }

  @Test
  void soleMemberMustReachTheHighestFloor() {
    propose(FIRST, FIRST);
    raiseFloor(FIRST, 1, new Position(1, 20));
    raiseFloor(FIRST, 1, new Position(1, 15));
    propose(FIRST, FIRST);
    Member first = restartServer(1, false);
    assertThat(tryRecover(first, null, new Position(1, 19))).isFalse();
    assertThat(OperatorRules.findSalvageReason(log.getState(), getShard()))
        .contains("below the floor");
    assertThat(tryRecover(first, null, new Position(1, 20))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void lastDiskOfTwoMustHaveSettled(long settledVersion, boolean recovers) {
    propose(FIRST, FIRST, SECOND);
    applyRequest(
        new Report(SECOND, 100, false, List.of(new ShardVersion(0, settledVersion)), List.of()));
    applyRequest(new DeclareLost(FIRST));
    assertThat(tryRecover(restartServer(2, false), null, TAIL)).isEqualTo(recovers);
  }

  @Test
  void lastDiskOfThreeSuffices() {
    assertThat(tryRecover(replaceDisk(1), replaceDisk(2), TAIL)).isFalse();
    assertThat(tryRecover(restartServer(3, false), null, TAIL)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"10, false", "9, true"})
  void salvageReopensOnlyAtTheFloor(long sequence, boolean sealed) {
    propose(FIRST, FIRST);
    List<ReplicaStatus> replicas =
        List.of(
            new ReplicaStatus(1, THIRD, new Position(1, 3), new Position(1, 4)),
            new ReplicaStatus(1, SECOND, new Position(1, 5), new Position(1, sequence)));
    assertThat(((AdminResult) applyRequest(new Salvage(0, 2, replicas))).outcome())
        .isEqualTo(Outcome.REFUSED);
    applyRequest(new DeclareLost(FIRST));
    applyRequest(new Salvage(0, 2, replicas));

    assertThat(getShard().members()).containsExactly(SECOND);
    assertThat(tryRecover(restartServer(2, false), null, TAIL)).isTrue();
    assertThat(getShard().isSealed()).isEqualTo(sealed);
  }

  @Test
  void salvageReopensWhenAMemberWithATrustedDiskAnswers() {
    propose(FIRST, FIRST, SECOND);
    Member first = replaceDisk(1);
    Member second = restartServer(2, false);
    applyRequest(
        new Salvage(0, 2, List.of(new ReplicaStatus(1, first, Position.ZERO, Position.ZERO))));
    assertThat(getShard().version()).as("the trusted member did not answer").isEqualTo(2);
    applyRequest(
        new Salvage(
            0,
            2,
            List.of(
                new ReplicaStatus(1, first, Position.ZERO, Position.ZERO),
                new ReplicaStatus(1, second, new Position(1, 5), TAIL))));
    assertThat(getShard().members()).containsExactly(second);
    assertThat(getShard().recovery()).isEqualTo(new RecoveryPoint(2, TAIL, false));
  }

  @Test
  void sealedEndSurvivesReconfigurationAndRisesOnlyBySalvage() {
    propose(FIRST, FIRST);
    applyRequest(new DeclareLost(FIRST));
    Position low = new Position(1, 5);
    ReplicaStatus second = new ReplicaStatus(1, SECOND, new Position(1, 4), low);
    applyRequest(new Salvage(0, 2, List.of(second)));
    propose(SECOND, SECOND, THIRD);
    propose(THIRD, THIRD, SECOND);
    setTargets(3, 2, 4);
    ReplicaStatus third = new ReplicaStatus(1, THIRD, low, low);
    applyRequest(new Salvage(0, getShard().version(), List.of(second, third)));
    assertThat(getShard().recovery()).isEqualTo(new RecoveryPoint(2, low, true));

    Position high = getShard().recovery().getExtendedPosition(new Position(1, 8));
    applyRequest(
        new Salvage(
            0,
            getShard().version(),
            List.of(second, third, new ReplicaStatus(1, SPARE, high, high))));
    assertThat(getShard().recovery().getTailSequence()).isEqualTo(8);
    assertThat(getShard().recovery().epoch()).isEqualTo(getShard().epoch());
  }

  @Test
  void sealingExcludesUncommittedTailOfEarlierEpoch() {
    propose(SECOND, SECOND);
    applyRequest(new DeclareLost(SECOND));
    Position commit = new Position(1, 4);

    applyRequest(
        new Salvage(0, 2, List.of(new ReplicaStatus(1, FIRST, commit, new Position(1, 6)))));

    assertThat(getShard().recovery()).isEqualTo(new RecoveryPoint(3, commit, true));
  }

  @Test
  void decommissionWaitsUntilNoShardNeedsTheServer() {
    SetDrainState request = new SetDrainState(3, DrainState.DECOMMISSIONED);
    assertThat(((AdminResult) applyRequest(request)).outcome()).isEqualTo(Outcome.RETRY);
    assertThat(log.getState().getServerDetails(3).getDrainState()).isEqualTo(DrainState.DRAINING);
    setTargets(1, 2, 4);
    propose(FIRST, FIRST, SECOND, SPARE);
    assertThat(((AdminResult) applyRequest(request)).outcome()).isEqualTo(Outcome.DONE);
  }

  private Message applyCommand(Command command) {
    List<Optional<Message>> replies =
        log.applyEntry(ByteWriter.encode(writer -> command.writeTo(writer.writeLong(0))));
    log.restoreSnapshot(log.encodeSnapshot());
    return replies.getFirst().orElse(null);
  }

  private Message applyRequest(Message message) {
    return applyCommand(new Command.Request(message));
  }

  private void setTargets(Integer... targets) {
    applyCommand(new Command.SetTargets(List.of(new Command.Assignment(0, List.of(targets)))));
  }

  private void register(int id, long expectedIncarnation, DiskState disk) {
    applyRequest(
        new Register(
            id, expectedIncarnation, 0, new ServerLocation(new Address("host", id), "", ""), disk));
  }

  private Member startServer(int id, DiskState disk) {
    register(id, getServer(id) == null ? 0 : getServer(id).incarnation(), disk);
    applyRequest(new Report(getServer(id).toMember(), 100, false, List.of(), List.of()));
    return getServer(id).toMember();
  }

  private Member restartServer(int id, boolean clean) {
    return startServer(id, new DiskState(id, getServer(id).incarnation(), 100, clean, false));
  }

  private Member replaceDisk(int id) {
    return startServer(id, new DiskState(-id, 0, 0, false, false));
  }

  private void propose(Member proposer, Member... members) {
    applyRequest(
        new Propose(
            proposer,
            List.of(
                new Proposal(
                    0, getShard().version(), List.of(members), TAIL, false, null, "test"))));
  }

  private boolean tryRecover(Member proposer, Member witness, Position tail) {
    applyRequest(
        new Propose(
            proposer,
            List.of(
                new Proposal(
                    0, getShard().version(), List.of(proposer), tail, true, witness, "test"))));
    return getShard().members().equals(List.of(proposer));
  }

  private List<Integer> raiseFloor(Member sender, long epoch, Position position) {
    return ((FloorsRaised)
            applyRequest(new RaiseFloors(sender, 1, List.of(new Floor(0, epoch, position)))))
        .shards();
  }

  private ServerInfo getServer(int id) {
    return log.getState().getView().findServer(id);
  }

  private ShardConfiguration getShard() {
    return log.getState().getView().getShard(0);
  }
}
