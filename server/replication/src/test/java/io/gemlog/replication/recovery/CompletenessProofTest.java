package io.gemlog.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.PeerMessage.CommitBound;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard that began on servers 1, 2 and 3. */
class CompletenessProofTest {
  private static final Position FLOOR = new Position(1, 20);

  private final Map<Integer, Inventory> inventories = new HashMap<>();
  private final Set<Integer> rebootedIds = new HashSet<>(Set.of(1, 2, 3, 4));
  private final Set<Integer> replacedDisks = new HashSet<>();
  private final List<List<Member>> formerCopySets = new ArrayList<>(List.of(listMembers(1, 2, 3)));
  private List<Member> members = listMembers(1, 2, 3);
  private List<Member> witnesses = List.of();
  private RecoveryHistory recoveries = RecoveryHistory.EMPTY;
  private Fence fence =
      new Fence(Fence.State.RECOVERING, FLOOR, FLOOR, true, false, false, List.of());

  @Test
  void uncleanRestartNeedsASecondTrustedTail() {
    addInventory(1, CommitBound.PRESUMED, 10);
    addReplacedDisk(2);
    assertThat(isProven()).isFalse();
    addInventory(3, CommitBound.PRESUMED, 12);
    assertThat(isProven()).isTrue();
    assertThat(createProof().getRequiredTail()).isEqualTo(new Position(1, 12));
  }

  @Test
  void fullHistoryRequiresWhatItsMergedPointMayHide() {
    int maxLength = RecoveryHistory.getMaxLength(/* shardCount= */ 1);
    for (int index = 0; index <= maxLength; index++) {
      Position tail = new Position(2L * index + 1, 10L + index);
      recoveries =
          recoveries.withPoint(new RecoveryPoint(tail.epoch() + 2, tail, null, false), maxLength);
    }
    addInventory(1, CommitBound.NONE, 10);

    assertThat(createProof().getRequiredTail()).isEqualTo(new Position(5, 12));
  }

  @Test
  void partitionsOfOneServerAreOneDisk() {
    addInventory(1, CommitBound.PRESUMED, 10);
    addInventory(Partitions.getId(1, 1), CommitBound.PRESUMED, 10);

    assertThat(createProof().hasTwoBounds()).isFalse();
  }

  @Test
  void witnessRespondsForTheMembersOnlyOnceItHasSeenACommit() {
    members = listMembers(1, 2);
    witnesses = listMembers(4);
    addInventory(3, CommitBound.NONE, 10);

    addWitnessInventory(4, /* startSequence= */ 10, /* commitSequence= */ 10);
    assertThat(createProof().hasAwaitedResponder()).isFalse();
    addWitnessInventory(4, /* startSequence= */ 10, /* commitSequence= */ 11);
    assertThat(createProof().hasAwaitedResponder()).isTrue();
  }

  @Test
  void targetAtTheFloorNeedsTheResponseOfAHolder() {
    members = listMembers(1);
    addInventory(4, CommitBound.NONE, FLOOR.sequence());
    assertThat(createProof().hasAwaitedResponder()).isFalse();

    addInventory(2, CommitBound.NONE, 10);
    assertThat(createProof().hasAwaitedResponder()).isTrue();
  }

  @Test
  void oneCertainTailSuffices() {
    addInventory(2, CommitBound.CERTAIN, 10);
    assertThat(createProof().isCertain()).isTrue();
  }

  @Test
  void lastDiskOfThreeNeedsAConfirmationAfterAReboot() {
    addReplacedDisk(1);
    addReplacedDisk(2);
    assertThat(isProven()).isFalse();
    assertThat(needsConfirmation()).isFalse();

    addInventory(3, CommitBound.PRESUMED, 10);
    assertThat(needsConfirmation()).isTrue();
  }

  @Test
  void twoRebootedMembersWaitForTheThird() {
    addInventory(1, CommitBound.PRESUMED, 10);
    addInventory(2, CommitBound.PRESUMED, 10);
    assertThat(isProven()).isFalse();
    assertThat(needsConfirmation()).isFalse();

    replacedDisks.add(3);
    assertThat(isProven()).isTrue();
  }

  @Test
  void everyCopyOfTheCurrentSetSufficesWithoutARemovedMember() {
    members = listMembers(1, 2);
    addInventory(1, CommitBound.PRESUMED, 10);
    addInventory(2, CommitBound.PRESUMED, 10);

    assertThat(isProven()).isTrue();
  }

  @Test
  void lastDiskOfTwoWaitsForTheRemovedMember() {
    members = listMembers(1, 2);
    addReplacedDisk(1);
    addInventory(2, CommitBound.PRESUMED, 8);
    assertThat(isProven()).isFalse();
    addInventory(3, CommitBound.NONE, 10);
    assertThat(needsConfirmation()).isTrue();
    assertThat(createProof().getRequiredTail()).isEqualTo(new Position(1, 10));
  }

  @ParameterizedTest
  @CsvSource({"19, false", "20, true"})
  void soleMemberMustReachItsFloor(long sequence, boolean proven) {
    members = listMembers(1);
    addInventory(1, CommitBound.PRESUMED, sequence);
    addInventory(2, CommitBound.NONE, 10);
    addInventory(3, CommitBound.NONE, 10);
    assertThat(isProven()).isEqualTo(proven);
  }

  @ParameterizedTest
  @CsvSource({
    "19, 20, true, false",
    "20, 20, true, true",
    "20, 20, false, false",
    "19, 0, true, true"
  })
  void removedMemberReplacesALostSoleMember(
      long sequence, long raisedSequence, boolean floorExact, boolean proven) {
    members = listMembers(1);
    fence =
        new Fence(
            Fence.State.RECOVERING,
            FLOOR,
            new Position(1, raisedSequence),
            floorExact,
            false,
            false,
            List.of());
    addReplacedDisk(1);
    addInventory(2, CommitBound.NONE, sequence);
    addInventory(3, CommitBound.NONE, 10);
    assertThat(isProven()).isEqualTo(proven);
  }

  @ParameterizedTest
  @CsvSource({"2, false, false", "3, false, true", "2, true, false", "3, true, true"})
  void witnessWithoutRecordsNeedsADiskOfEveryCopySet(
      int secondLostServerId, boolean rebooted, boolean plausible) {
    rebootedIds.removeIf(_ -> !rebooted);
    formerCopySets.add(listMembers(1, 2));
    members = listMembers(1);
    witnesses = listMembers(4);
    List.of(2, 3, 4).forEach(serverId -> addInventory(serverId, CommitBound.NONE, 10));
    addReplacedDisk(1);
    addReplacedDisk(secondLostServerId);

    assertThat(isProven()).isEqualTo(plausible && !rebooted);
    assertThat(needsConfirmation()).isEqualTo(plausible && rebooted);
  }

  @ParameterizedTest
  @CsvSource({"19, false", "20, true"})
  void soleMemberWithAnInexactFloorNeedsNoDiskOfAFormerCopySet(long sequence, boolean plausible) {
    formerCopySets.add(listMembers(1));
    members = listMembers(3);
    fence =
        new Fence(
            Fence.State.RECOVERING,
            FLOOR,
            Position.ZERO,
            /* floorExact= */ false,
            false,
            false,
            List.of());
    addReplacedDisk(1);
    addReplacedDisk(2);
    addInventory(3, CommitBound.PRESUMED, sequence);

    assertThat(isProven()).isFalse();
    assertThat(needsConfirmation()).isEqualTo(plausible);
  }

  @ParameterizedTest
  @CsvSource({"19, false", "20, true"})
  void formerSoleMemberMustReachItsFloorDespiteANewWitness(long sequence, boolean proven) {
    formerCopySets.add(listMembers(1));
    members = listMembers(1);
    witnesses = listMembers(2);
    addInventory(1, CommitBound.PRESUMED, sequence);
    List.of(2, 3).forEach(serverId -> addInventory(serverId, CommitBound.NONE, 10));
    assertThat(isProven()).isEqualTo(proven);
  }

  @ParameterizedTest
  @CsvSource({"PRESUMED, 10", "NONE, 11"})
  void damagedSegmentIsOmittedOnlyIfAnotherTailBoundsTheCommits(
      CommitBound memberBound, long requiredSequence) {
    members = listMembers(1);
    witnesses = listMembers(4);
    addInventory(1, memberBound, 10);
    addInventory(2, CommitBound.NONE, 9);
    addInventory(3, CommitBound.NONE, 9);
    Position start = new Position(1, 9);
    inventories.put(
        4,
        new Inventory(
            0,
            9,
            CommitBound.PRESUMED,
            2,
            false,
            true,
            Position.ZERO,
            Position.ZERO,
            List.of(new SegmentRange(1, start, start, new Position(1, 11)))));
    assertThat(createProof().omitSegmentsIfRedundant(4).getRequiredTail())
        .isEqualTo(new Position(1, requiredSequence));
  }

  private void addInventory(int serverId, CommitBound bound, long sequence) {
    inventories.put(
        serverId,
        new Inventory(
            0,
            9,
            bound,
            rebootedIds.contains(serverId) ? 2 : 1,
            false,
            true,
            Position.ZERO,
            new Position(1, sequence),
            List.of()));
  }

  private void addWitnessInventory(int serverId, long startSequence, long commitSequence) {
    SegmentRange segment =
        new SegmentRange(
            1,
            new Position(1, startSequence),
            new Position(1, commitSequence),
            new Position(1, 11));
    inventories.put(
        serverId,
        new Inventory(
            0,
            9,
            CommitBound.CERTAIN,
            1,
            false,
            true,
            Position.ZERO,
            Position.ZERO,
            List.of(segment)));
  }

  private void addReplacedDisk(int serverId) {
    replacedDisks.add(serverId);
    addInventory(serverId, CommitBound.NONE, 0);
  }

  private boolean isProven() {
    CompletenessProof proof = createProof();
    return proof.isCertain() || proof.isBestPossible();
  }

  private boolean needsConfirmation() {
    return !isProven() && createProof().isPlausible();
  }

  private CompletenessProof createProof() {
    ServerLocation location = new ServerLocation(new Address("host", 1), "", "");
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                id -> new ServerInfo(id, location, 2, 0, true, replacedDisks.contains(id) ? 2 : 1))
            .toList();
    ClusterView view = new ClusterView();
    view.applyDelta(new ClusterDelta(0, 1, view.getMetadata(), 1, List.of(), servers, List.of()));
    ShardConfiguration configuration =
        new ShardConfiguration(
            0,
            9,
            2,
            members,
            List.of(1, 2, 3),
            recoveries,
            witnesses.stream().map(member -> new Witness(member, 8)).toList(),
            formerCopySets,
            fence);
    return new CompletenessProof(configuration, view, inventories);
  }

  private static List<Member> listMembers(int... serverIds) {
    return Arrays.stream(serverIds).mapToObj(serverId -> new Member(serverId, 1)).toList();
  }
}
