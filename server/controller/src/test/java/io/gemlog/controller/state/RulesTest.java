package io.gemlog.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.AcceptLoss;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.shard.Position;
import java.util.List;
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
        ByteWriter.encode(
            ClusterState.createInitial(new Bootstrap(1, 3), new ClusterMetadata(1, 0), List.of())
                ::writeTo));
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

  @ParameterizedTest
  @CsvSource({
    "1, 100, false, true",
    "0, 100, false, false",
    "1, 99, false, false",
    "1, 100, true, false",
    "2, 100, false, false"
  })
  void trustsAReturningDiskOnlyIfItIsIntact(
      long incarnation, long position, boolean damaged, boolean trusted) {
    Member temporary = replaceDisk(1);
    startServer(1, new DiskState(1, incarnation, position, false, damaged));
    assertThat(getServer(1).hasDiskOf(FIRST)).isEqualTo(trusted);
    assertThat(getServer(1).hasDiskOf(temporary)).isFalse();

    restartServer(1, false);
    assertThat(getServer(1).hasDiskOf(FIRST)).isEqualTo(trusted);
    assertThat(getServer(1).hasDiskOf(temporary)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"100, false, true", "99, false, false", "100, true, false"})
  void trustsADiskThatWasDeclaredLostOnlyIfItReturnsIntact(
      long position, boolean damaged, boolean trusted) {
    applyRequest(new DeclareLost(FIRST));
    replaceDisk(1);
    assertThat(getServer(1).hasDiskOf(FIRST)).isFalse();
    startServer(1, new DiskState(1, 1, position, true, damaged));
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
    applyRequest(new Report(FIRST, 200, true));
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
                new Proposal(
                    0, 0, List.of(FIRST), TAIL, Proposal.Kind.MEMBERS, "", List.of(), null),
                new Proposal(
                    7, 1, List.of(FIRST), TAIL, Proposal.Kind.MEMBERS, "", List.of(), null))));
    propose(SPARE, SPARE);
    restartServer(1, false);
    propose(FIRST, FIRST);
    assertThat(getShard().version()).isEqualTo(1);
  }

  @Test
  void witnessKeepsItsAppointmentUntilItIsReplaced() {
    propose(FIRST, Proposal.Kind.MEMBERS, List.of(FIRST, SECOND), List.of(SPARE), null);
    propose(SECOND, Proposal.Kind.MEMBERS, List.of(SECOND), List.of(SPARE, THIRD), null);
    assertThat(getShard().witnesses())
        .containsExactly(new Witness(SPARE, 2), new Witness(THIRD, 3));
  }

  @Test
  void witnessMustBeReadyAndNoMember() {
    propose(FIRST, Proposal.Kind.MEMBERS, List.of(FIRST, SECOND), List.of(SECOND), null);
    restartServer(4, false);
    propose(FIRST, Proposal.Kind.MEMBERS, List.of(FIRST, SECOND), List.of(SPARE), null);
    assertThat(getShard().version()).isEqualTo(3);
    assertThat(getShard().getCopySet()).containsExactly(FIRST, SECOND, THIRD);
  }

  @Test
  void copySetsAreKeptUntilThePrimaryHasSeenFullStrength() {
    propose(FIRST, Proposal.Kind.MEMBERS, List.of(FIRST, SECOND), List.of(SPARE), null);
    propose(FIRST, FIRST, SECOND);
    assertThat(getShard().formerCopySets())
        .containsExactly(List.of(FIRST, SECOND, THIRD), List.of(FIRST, SECOND, SPARE));
    propose(FIRST, FIRST, SECOND, THIRD);
    assertThat(getShard().formerCopySets()).containsExactly(List.of(FIRST, SECOND, THIRD, SPARE));
    propose(FIRST, FIRST, SECOND, THIRD);
    assertThat(getShard().involvesServer(4)).isFalse();
  }

  @Test
  void removalBeforeTheConfirmationKeepsEarlierHolders() {
    propose(FIRST, Proposal.Kind.MEMBERS, List.of(FIRST, SECOND), List.of(SPARE), null);
    propose(FIRST, FIRST, SECOND, THIRD);
    propose(FIRST, FIRST, SECOND);
    assertThat(getShard().formerCopySets())
        .containsExactly(List.of(FIRST, SECOND, THIRD, SPARE), List.of(FIRST, SECOND, THIRD));
  }

  @Test
  void restartingMemberDoesNotGrowTheCopySets() {
    for (int round = 0; round < 10; round++) {
      propose(FIRST, FIRST);
      propose(FIRST, FIRST, restartServer(2, false));
    }
    assertThat(getShard().formerCopySets()).hasSize(3);
  }

  @Test
  void fenceStopsTheSoleMemberAndPublishesItsHighestFloor() {
    propose(FIRST, FIRST);
    raiseFloor(FIRST, 1, new Position(1, 20));
    raiseFloor(FIRST, 1, new Position(1, 15));
    propose(FIRST, FIRST);
    proposeFence(SECOND, Proposal.Kind.FENCE);
    propose(FIRST, FIRST);
    assertThat(raiseFloor(FIRST, 1, new Position(1, 21))).isEmpty();
    assertThat(getShard().fence())
        .isEqualTo(
            new Fence(
                Fence.State.RECOVERING,
                new Position(1, 20),
                new Position(1, 20),
                true,
                false,
                false,
                List.of()));
  }

  @Test
  void removedServerCannotFenceRunningMembers() {
    propose(FIRST, FIRST, SECOND);
    proposeFence(THIRD, Proposal.Kind.FENCE);
    assertThat(getShard().isFenced()).isFalse();
    restartServer(1, false);
    replaceDisk(2);
    proposeFence(THIRD, Proposal.Kind.FENCE);
    assertThat(getShard().isFenced()).isTrue();
  }

  @Test
  void reopeningNeedsAFenceAndReappointsTheWitnesses() {
    propose(FIRST, Proposal.Kind.MEMBERS, List.of(FIRST), List.of(SPARE), null);
    propose(THIRD, Proposal.Kind.REOPEN, List.of(THIRD), List.of(SPARE), null);
    assertThat(getShard().version()).isEqualTo(2);
    proposeFence(SPARE, Proposal.Kind.FENCE);
    propose(THIRD, Proposal.Kind.REOPEN, List.of(THIRD), List.of(SPARE), null);
    assertThat(getShard().epoch()).isEqualTo(3);
    assertThat(getShard().witnesses()).containsExactly(new Witness(SPARE, 4));
  }

  @Test
  void salvageNeedsAnIncompleteRecovery() {
    assertThat(getOutcome(new Salvage(0, 1))).isEqualTo(Outcome.REFUSED);
    proposeFence(FIRST, Proposal.Kind.FENCE);
    assertThat(getOutcome(new Salvage(0, 2))).isEqualTo(Outcome.REFUSED);
    proposeFence(FIRST, Proposal.Kind.INCOMPLETE);
    assertThat(getOutcome(new Salvage(0, 2))).isEqualTo(Outcome.REFUSED);
    assertThat(getOutcome(new Salvage(0, 3))).isEqualTo(Outcome.DONE);
  }

  @Test
  void sealSurvivesReconfigurationUntilItsLossIsAccepted() {
    proposeFence(FIRST, Proposal.Kind.FENCE);
    propose(
        FIRST,
        Proposal.Kind.REOPEN,
        List.of(FIRST),
        List.of(),
        new RecoveryPoint(3, TAIL, new Position(2, 99), false));
    propose(FIRST, FIRST, SECOND, THIRD);
    setTargets(3, 2, 4);
    assertThat(getOutcome(new AcceptLoss(0, 2))).isEqualTo(Outcome.REFUSED);
    assertThat(getShard().isSealed()).isTrue();
    assertThat(getOutcome(new AcceptLoss(0, 3))).isEqualTo(Outcome.DONE);
    assertThat(getShard().isSealed()).isFalse();
  }

  @Test
  void decommissionWaitsUntilNoShardNeedsTheServer() {
    SetDrainState request = new SetDrainState(3, DrainState.DECOMMISSIONED);
    assertThat(((AdminResult) applyRequest(request)).outcome()).isEqualTo(Outcome.RETRY);
    assertThat(log.getState().getServerDetails(3).getDrainState()).isEqualTo(DrainState.DRAINING);
    setTargets(1, 2, 4);
    propose(FIRST, FIRST, SECOND, SPARE);
    assertThat(((AdminResult) applyRequest(request)).outcome()).isEqualTo(Outcome.RETRY);
    propose(FIRST, FIRST, SECOND, SPARE);
    assertThat(((AdminResult) applyRequest(request)).outcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  void partitionJoinsOnlyInPlaceOfItsSibling() {
    registerPartition(4, 0, "host");
    Member sibling = registerPartition(4, 1, "host");
    applyRequest(new Report(getServer(4).toMember(), 100, false));
    applyRequest(new Report(sibling, 100, false));
    setTargets(1, 2, 4);
    propose(FIRST, FIRST, SECOND, getServer(4).toMember());
    setTargets(1, 2, sibling.serverId());

    propose(FIRST, FIRST, SECOND, getServer(4).toMember(), sibling);
    assertThat(getShard().members()).doesNotContain(sibling);

    propose(FIRST, FIRST, SECOND, sibling);
    assertThat(getShard().members()).containsExactly(FIRST, SECOND, sibling);
  }

  @Test
  void partitionRegistersOnlyWhereItsServerHasAnnouncedIt() {
    assertThat(registerPartition(4, 1, "host")).isNull();
    registerPartition(4, 0, "host");

    assertThat(registerPartition(4, 1, "copy")).isNull();
    assertThat(registerPartition(4, 2, "host")).isNull();
    assertThat(registerPartition(4, 1, "host")).isNotNull();
  }

  /** Registers a partition of a process that has two, and returns it, or null if it is unknown. */
  private Member registerPartition(int serverId, int partition, String host) {
    int id = Partitions.getId(serverId, partition);
    long incarnation = getServer(id) == null ? 0 : getServer(id).incarnation();
    ServerLocation location = new ServerLocation(new Address(host, serverId, partition), "", "", 2);
    applyRequest(
        new Register(
            id, incarnation, 0, location, new DiskState(id, incarnation, 100, false, false), 0));
    return getServer(id) == null ? null : getServer(id).toMember();
  }

  private Message applyCommand(Command command) {
    byte[] snapshot = log.encodeSnapshot();
    ConfigurationLog.PreparedEntry entry = log.prepareEntry(0, List.of(command));
    assertThat(log.encodeSnapshot()).as("the state before the commit").isEqualTo(snapshot);
    log.applyEntry(entry.bytes());
    log.restoreSnapshot(log.encodeSnapshot());
    return entry.replies().getFirst().orElse(null);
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
            id,
            expectedIncarnation,
            0,
            new ServerLocation(new Address("host", id), "", ""),
            disk,
            0));
  }

  private Member startServer(int id, DiskState disk) {
    register(id, getServer(id) == null ? 0 : getServer(id).incarnation(), disk);
    applyRequest(new Report(getServer(id).toMember(), 100, false));
    return getServer(id).toMember();
  }

  private Member restartServer(int id, boolean clean) {
    return startServer(id, new DiskState(id, getServer(id).incarnation(), 100, clean, false));
  }

  private Member replaceDisk(int id) {
    return startServer(id, new DiskState(-id, 0, 0, false, false));
  }

  private Outcome getOutcome(Message request) {
    return ((AdminResult) applyRequest(request)).outcome();
  }

  private void propose(Member proposer, Member... members) {
    propose(proposer, Proposal.Kind.MEMBERS, List.of(members), List.of(), null);
  }

  private void propose(
      Member proposer,
      Proposal.Kind kind,
      List<Member> members,
      List<Member> witnesses,
      RecoveryPoint point) {
    applyRequest(
        new Propose(
            proposer,
            List.of(
                new Proposal(
                    0, getShard().version(), members, TAIL, kind, "test", witnesses, point))));
  }

  private void proposeFence(Member proposer, Proposal.Kind kind) {
    propose(proposer, kind, List.of(), List.of(), null);
  }

  private List<Integer> raiseFloor(Member sender, long epoch, Position position) {
    return ((FloorsRaised)
            applyRequest(
                new RaiseFloors(sender, 1, List.of(new Floor(0, epoch, position)), List.of())))
        .shards();
  }

  private ServerInfo getServer(int id) {
    return log.getState().getView().findServer(id);
  }

  private ShardConfiguration getShard() {
    return log.getState().getView().getShard(0);
  }
}
