package io.gemlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.state.Command.Assignment;
import io.gemlog.controller.state.Command.Split;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans against a view in which primaries reach their targets between rounds. */
class PlannerTest {
  private static final int MAX_LEARNERS = 16;

  private final ClusterView view = new ClusterView();
  private final Map<Integer, Availability> availabilities = new HashMap<>();
  private Planner planner;
  private int zoneCount;

  @ParameterizedTest
  @CsvSource({
    "1, 8, 1",
    "2, 8, 1",
    "5, 64, 1",
    "12, 256, 3",
    "400, 16384, 1",
    "400, 16384, 3",
    "1000, 16384, 4"
  })
  void initialPlacementIsBalancedSeparatedAndStable(int serverCount, int shardCount, int zones) {
    placeShards(serverCount, shardCount, zones);

    int replicaCount = Math.min(3, serverCount);
    assertThat(getShards())
        .allSatisfy(
            shard -> {
              assertThat(shard.targets()).hasSize(replicaCount).doesNotHaveDuplicates();
              assertThat(countZones(shard)).isEqualTo(Math.min(zones, replicaCount));
            });
    checkBalance();
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(32);
    assertThat(converge()).isLessThanOrEqualTo(shardCount / 100);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 4", "3, 1, 5", "12, 3, 10", "30, 3, 5"})
  void replicasSpreadEvenlyOverNewPartitions(int serverCount, int zones, int partitionCount) {
    placeShards(serverCount, 100 * serverCount, zones);
    IntStream.rangeClosed(1, serverCount).forEach(id -> addPartitions(id, partitionCount));
    converge();

    checkBalance();
    checkServersDiffer();
    assertThat(getShards()).allMatch(shard -> countZones(shard) == zones);
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(32);
  }

  @Test
  void oneServerWithManyPartitionsUsesThemAll() {
    placeShards(3, 120, 1);
    addPartitions(1, 12);
    converge();

    assertThat(view.getPartitions(1))
        .allMatch(partition -> Math.abs(getReplicaCounts().get(partition.id()) - 10) <= 2);
    checkServersDiffer();
  }

  @Test
  void initialPlacementSeparatesServersOfUnequalSize() {
    zoneCount = 1;
    planner = new Planner(120, MAX_LEARNERS, new Random(1));
    addPartitions(1, 30);
    addServers(2, 3);
    int lastId = Partitions.getId(1, 29);
    availabilities.put(lastId, Availability.UNKNOWN);
    assertThat(planner.prepareInitialPlacement(view, 3, this::getAvailability)).isNull();
    availabilities.remove(lastId);

    assertThat(planner.prepareInitialPlacement(view, 3, this::getAvailability).get())
        .hasSize(120)
        .allSatisfy(
            assignment ->
                assertThat(assignment.targets())
                    .map(Partitions::getServerId)
                    .containsExactlyInAnyOrder(1, 2, 3));
  }

  private void addPartitions(int serverId, int count) {
    applyDelta(
        view.getShardCount(),
        IntStream.range(0, count)
            .mapToObj(
                partition ->
                    new ServerInfo(
                        Partitions.getId(serverId, partition),
                        new ServerLocation(
                            new Address("host", serverId, partition),
                            "zone" + serverId % zoneCount,
                            "host" + serverId,
                            count),
                        1,
                        0,
                        true,
                        1))
            .toList(),
        List.of());
  }

  private void checkServersDiffer() {
    assertThat(getShards())
        .allSatisfy(
            shard ->
                assertThat(shard.targets()).map(Partitions::getServerId).doesNotHaveDuplicates());
  }

  @Test
  void joinAndLeaveMoveLittleAndKeepPeersBounded() {
    placeShards(400, 16384, 3);
    converge();
    addServers(401, 404);
    int joinMoveCount = converge();
    assertThat(joinMoveCount).isBetween(4 * 110, 4 * 135);
    checkBalance();

    availabilities.put(7, Availability.EVICTED);
    int leaveMoveCount = converge();
    assertThat(leaveMoveCount).isLessThan(2 * 123);
    assertThat(getReplicaCounts()).doesNotContainKey(7);
    assertThat(getShards()).allMatch(shard -> countZones(shard) == 3);
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(36);
  }

  @Test
  void growsFromOneServerAndSpreadsPrimaries() {
    placeShards(1, 120, 3);
    addServers(2, 6);
    converge();
    assertThat(getShards()).allMatch(shard -> countZones(shard) == 3);
    checkBalance();
    assertThat(
            getShards().stream()
                .collect(
                    Collectors.groupingBy(
                        shard -> shard.targets().getFirst(), Collectors.counting()))
                .values())
        .hasSize(6)
        .allMatch(count -> Math.abs(count - 20) <= 3);
  }

  @Test
  void newServerInTheLargestZoneGetsItsShare() {
    placeShards(7, 240, 3);
    converge();
    addServers(10, 10);
    converge();

    assertThat(getShards()).allMatch(shard -> countZones(shard) == 3);
    assertThat(getReplicaCounts().get(10).intValue()).isBetween(56, 64);
  }

  @Test
  void keepsTargetsWithoutAnAlternative() {
    placeShards(3, 9, 1);
    availabilities.put(1, Availability.EVICTED);
    assertThat(converge()).isZero();
    assertThat(getShards()).allMatch(shard -> shard.targets().indexOf(1) > 0);
  }

  @Test
  void repairsOnlySoleMembersAtOnceAndPrefersAReturningServer() {
    placeShards(5, 1, 1);
    List<Integer> targets = view.getShard(0).targets();
    setShard(0, targets.subList(0, 2), targets);
    availabilities.put(targets.get(2), Availability.SUSPECT);
    assertThat(planRound()).isEmpty();

    setShard(0, targets.subList(0, 1), targets);
    availabilities.put(targets.get(1), Availability.UNKNOWN);
    List<Integer> repaired = planRound().getFirst().targets();
    assertThat(repaired).doesNotContain(targets.get(2));

    setShard(0, targets.subList(0, 1), repaired);
    availabilities.remove(targets.get(2));
    assertThat(planRound().getFirst().targets()).isEqualTo(targets);
  }

  @Test
  void serverThatJoinsTheLargestZoneTakesReplicasOfThatZone() {
    placeShards(4, 80, 4);
    for (int id = 5; id <= 13; id += 4) {
      addServers(id, id);
      for (int round = 0; round < 200; round++) {
        planRound().forEach(change -> setShard(change.shard(), change.targets(), change.targets()));
      }
    }

    assertThat(getShards())
        .filteredOn(shard -> shard.targets().contains(13))
        .hasSizeBetween(18, 22);
  }

  @Test
  void addedServersTakeReplicasFromLowDisks() {
    placeShards(3, 12, 1);
    addServers(4, 5);
    List.of(1, 2, 3).forEach(id -> availabilities.put(id, Availability.LOW_DISK));

    assertThat(planRound()).flatMap(Assignment::targets).contains(4, 5);
  }

  @Test
  void lowDiskCancelsAMoveButStillRestoresACopy() {
    placeShards(3, 1, 1);
    addServers(4, 4);
    List<Integer> members = view.getShard(0).targets();
    List<Integer> moved = List.of(members.get(0), members.get(1), 4);
    availabilities.put(4, Availability.LOW_DISK);
    setShard(0, members, moved);
    assertThat(planRound().getFirst().targets()).isEqualTo(members);

    setShard(0, members, members);
    availabilities.put(members.get(2), Availability.EVICTED);
    assertThat(planRound()).isEmpty();

    setShard(0, members.subList(0, 2), members);
    assertThat(planRound().getFirst().targets()).isEqualTo(moved);
  }

  @Test
  void limitsLearnersAndLeavesShardsWithoutAPrimary() {
    placeShards(3, 100, 1);
    addServers(4, 4);
    availabilities.put(1, Availability.EVICTED);
    assertThat(planner.prepareChanges(view, this::getAvailability, _ -> false, Map.of()).get())
        .isEmpty();
    assertThat(planRound().stream().filter(assignment -> assignment.targets().contains(4)))
        .hasSize(MAX_LEARNERS);
  }

  @Test
  void learnersOfShardsWithoutAPrimaryDelayNoRepair() {
    placeShards(4, MAX_LEARNERS + 1, 1);
    for (int shard = 1; shard <= MAX_LEARNERS; shard++) {
      setShard(shard, List.of(1), List.of(1, 3, 4));
    }
    setShard(0, List.of(2, 3), List.of(2, 3, 1));
    availabilities.put(1, Availability.EVICTED);

    assertThat(
            planner
                .prepareChanges(
                    view, this::getAvailability, member -> member.serverId() != 1, Map.of())
                .get())
        .singleElement()
        .satisfies(assignment -> assertThat(assignment.targets()).contains(4));
  }

  @Test
  void plansFromTheStateAtWhichTheRoundWasPrepared() {
    placeShards(4, 12, 1);
    converge();
    var round = planner.prepareChanges(view, this::getAvailability, _ -> true, Map.of());
    availabilities.put(1, Availability.EVICTED);
    setShard(0, List.of(2), List.of(2));
    assertThat(round.get()).isEmpty();
    assertThat(planRound()).isNotEmpty();
  }

  @Test
  void largeClusterPlansRarelyUntilAServerChanges() {
    placeShards(10, 5000, 1);
    converge();
    planner.recordLoads(
        1,
        IntStream.range(0, 100).mapToObj(index -> new ShardLoad(10 * index, 90_000, 0)).toList());
    for (int round = 1; round < 10; round++) {
      assertThat(planRound()).isEmpty();
    }
    assertThat(planRound()).isNotEmpty();
    assertThat(planRound()).isEmpty();

    availabilities.put(2, Availability.EVICTED);
    assertThat(planRound()).anyMatch(assignment -> !assignment.targets().contains(2));
  }

  @Test
  void spreadsBusyShardsAndThenStops() {
    placeShards(3, 30, 1);
    planner.recordLoads(
        1,
        List.of(new ShardLoad(0, 9000, 0), new ShardLoad(3, 9000, 0), new ShardLoad(6, 9000, 0)));
    for (int round = 0; round < 100; round++) {
      converge();
    }
    long busiestCount =
        Collections.max(
            Stream.of(0, 3, 6)
                .collect(
                    Collectors.groupingBy(
                        shard -> view.getShard(shard).targets().getFirst(), Collectors.counting()))
                .values());
    assertThat(busiestCount).isLessThan(3);
    assertThat(planRound()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"30, false", "600, true"})
  void moderateImbalanceIsWorthHandoffsOnlyAtAHighLoad(long shardRate, boolean expectsBalance) {
    placeShards(6, 240, 1);
    List<ShardLoad> loads =
        IntStream.range(0, 240)
            .mapToObj(view::getShard)
            .map(
                shard ->
                    new ShardLoad(
                        shard.shard(),
                        shardRate * (shard.targets().getFirst() == 1 ? 5 : 4) / 4,
                        0))
            .toList();
    planner.recordLoads(1, loads);
    for (int round = 0; round < 100; round++) {
      converge();
    }

    Map<Integer, Long> ratesByServer =
        loads.stream()
            .collect(
                Collectors.groupingBy(
                    load -> view.getShard(load.shard()).targets().getFirst(),
                    Collectors.summingLong(ShardLoad::recordsPerSecond)));
    double meanRate = loads.stream().mapToLong(ShardLoad::recordsPerSecond).sum() / 6.0;
    assertThat(Collections.max(ratesByServer.values()) < 1.1 * meanRate).isEqualTo(expectsBalance);
    assertThat(planRound()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 100, 1.4", "3, 100, 1.4", "3, 4, 3"})
  void growthFromThreeServersSplitsEvenlyAndKeepsPeersBounded(
      int zones, int step, double maxMovedShare) {
    placeShards(3, 120, zones);
    SplitPlanner splitter = new SplitPlanner(40);
    double movedShare = 0;
    for (int serverCount = 3; serverCount < 100; serverCount = view.getServerCount()) {
      addServers(serverCount + 1, Math.min(100, serverCount * step));
      boolean changed = true;
      for (int round = 0; changed; round++) {
        assertThat(round).isLessThan(1_000);
        double share = moveRound();
        movedShare += share;
        changed = share > 0 || splitRound(splitter);
      }
    }
    assertThat(view.getShardCount()).isEqualTo(3_840);
    assertThat(movedShare).isLessThan(maxMovedShare);
    checkBalance();
    assertThat(getMaxPeerCount()).isLessThanOrEqualTo(32);
  }

  /** Returns whether it has split a shard. */
  private boolean splitRound(SplitPlanner splitter) {
    SortedMap<Integer, String> dueShards =
        splitter.findDueShards(view.getShardMap(), view.getServerCount(), Set.of(), 0);
    Set<Member> members =
        view.getServers().stream().map(ServerInfo::toMember).collect(Collectors.toSet());
    List<Integer> parents =
        SplitPlanner.selectSplits(view, dueShards, members).stream().map(Split::shard).toList();
    int count = view.getShardCount();
    view.applyDelta(
        new ClusterDelta(
            view.getIndex(),
            view.getIndex() + 1,
            view.getMetadata(),
            count + parents.size(),
            List.of(),
            List.of(),
            IntStream.range(0, parents.size())
                .mapToObj(index -> view.getShard(parents.get(index)).copyToChild(count + index))
                .toList(),
            parents,
            List.of()));
    return !parents.isEmpty();
  }

  /** Applies one plan, and returns the copied data as a multiple of all data. */
  private double moveRound() {
    List<Assignment> plan = planRound();
    double share = 0;
    for (Assignment move : plan) {
      ShardConfiguration shard = view.getShard(move.shard());
      share +=
          (double) move.targets().stream().filter(id -> shard.findMember(id) == null).count()
              / ((3 * view.getShardMap().getInitialCount())
                  << view.getShardMap().getDepth(move.shard()));
    }
    applyDelta(
        view.getShardCount(),
        List.of(),
        plan.stream()
            .map(move -> createShard(move.shard(), move.targets(), move.targets()))
            .toList());
    return share;
  }

  private void placeShards(int serverCount, int shardCount, int zones) {
    zoneCount = zones;
    planner = new Planner(shardCount, MAX_LEARNERS, new Random(1));
    addServers(1, serverCount);
    assertThat(planner.prepareInitialPlacement(view, serverCount + 1, this::getAvailability))
        .isNull();
    applyDelta(
        shardCount,
        List.of(),
        planner.prepareInitialPlacement(view, serverCount, this::getAvailability).get().stream()
            .map(
                assignment ->
                    createShard(assignment.shard(), assignment.targets(), assignment.targets()))
            .toList());
  }

  private void addServers(int firstId, int lastId) {
    applyDelta(
        view.getShardCount(),
        IntStream.rangeClosed(firstId, lastId)
            .mapToObj(
                id ->
                    new ServerInfo(
                        id,
                        new ServerLocation(
                            new Address("host", id), "zone" + id % zoneCount, "host" + id),
                        1,
                        0,
                        true,
                        1))
            .toList(),
        List.of());
  }

  private void applyDelta(
      int shardCount, List<ServerInfo> servers, List<ShardConfiguration> shards) {
    view.applyDelta(
        new ClusterDelta(
            view.getIndex(),
            view.getIndex() + 1,
            view.getMetadata(),
            shardCount,
            List.of(),
            servers,
            shards));
  }

  private static ShardConfiguration createShard(
      int shard, List<Integer> members, List<Integer> targets) {
    return new ShardConfiguration(
        shard,
        1,
        1,
        members.stream().map(id -> new Member(id, 1)).toList(),
        targets,
        RecoveryHistory.EMPTY);
  }

  private void setShard(int shard, List<Integer> members, List<Integer> targets) {
    applyDelta(view.getShardCount(), List.of(), List.of(createShard(shard, members, targets)));
  }

  private Availability getAvailability(ServerInfo server) {
    return availabilities.getOrDefault(server.id(), Availability.AVAILABLE);
  }

  private List<Assignment> planRound() {
    return planner.prepareChanges(view, this::getAvailability, _ -> true, Map.of()).get();
  }

  /** Applies plans until one is empty, and returns the number of replicas copied. */
  private int converge() {
    int copyCount = 0;
    for (int round = 0; round < 500; round++) {
      List<Assignment> plan = planRound();
      if (plan.isEmpty()) {
        return copyCount;
      }
      for (Assignment assignment : plan) {
        copyCount +=
            (int)
                assignment.targets().stream()
                    .filter(id -> view.getShard(assignment.shard()).findMember(id) == null)
                    .count();
        setShard(assignment.shard(), assignment.targets(), assignment.targets());
      }
    }
    throw new AssertionError("placement does not converge: copyCount=" + copyCount);
  }

  private List<ShardConfiguration> getShards() {
    return view.getDeltaAfter(0).shards();
  }

  private long countZones(ShardConfiguration shard) {
    return shard.targets().stream()
        .map(id -> Partitions.getServerId(id) % zoneCount)
        .distinct()
        .count();
  }

  private Map<Integer, Long> getReplicaCounts() {
    return getShards().stream()
        .flatMap(shard -> shard.targets().stream())
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
  }

  private void checkBalance() {
    Collection<Long> counts = getReplicaCounts().values();
    double mean = counts.stream().mapToLong(count -> count).average().orElseThrow();
    assertThat(counts)
        .hasSameSizeAs(view.getServers())
        .allMatch(
            count -> Math.abs(count - mean) <= Math.max(2, mean / 10), "within 10% of " + mean);
  }

  private int getMaxPeerCount() {
    Map<Integer, Set<Integer>> groups = new HashMap<>();
    for (ShardConfiguration shard : getShards()) {
      shard
          .targets()
          .forEach(id -> groups.computeIfAbsent(id, _ -> new HashSet<>()).addAll(shard.targets()));
    }
    return groups.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
  }
}
