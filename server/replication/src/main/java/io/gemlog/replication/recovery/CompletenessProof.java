package io.gemlog.replication.recovery;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.CommitBound;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the {@code inventories} of a fenced shard, by server id, prove about its committed records.
 * A log whose tail is at or above the last commit holds all of them. testing/model/recovery checks
 * these rules.
 *
 * @param hasOmittedSegments whether {@code inventories} lack the damaged segments of some server
 */
public record CompletenessProof(
    ShardConfiguration configuration,
    ClusterView view,
    Map<Integer, Inventory> inventories,
    boolean hasOmittedSegments) {

  public CompletenessProof(
      ShardConfiguration configuration, ClusterView view, Map<Integer, Inventory> inventories) {
    this(configuration, view, inventories, /* hasOmittedSegments= */ false);
  }

  /** Returns whether the highest tail is at or above every commit, whatever was rolled back. */
  public boolean isCertain() {
    Fence fence = requireNonNull(configuration.fence());
    return countBounds(CommitBound.CERTAIN) > 0
        || hasCompleteDiskOfEachCopySet()
        || (configuration.getCopyCount() == 1
            && fence.floorExact()
            && (!fence.floorOutdated() || hasAllCopies())
            && reachesPosition(fence.floor()));
  }

  /**
   * Returns whether the sole member's disk is lost, and rebooted controllers may lack its floor.
   */
  public boolean hasLostFloor() {
    return configuration.getCopyCount() == 1
        && requireNonNull(configuration.fence()).floorOutdated()
        && !hasDiskOf(configuration.getPrimary());
  }

  /**
   * Returns whether a responder has stored the fence which controllers with old disks would await.
   * They may not know a witness until a primary has stored its appointment, which a later commit
   * also proves, nor a target.
   */
  public boolean hasAwaitedResponder() {
    return hasAllHolders()
        || hasCompleteDiskOfEachCopySet()
        || (configuration.getCopyCount() == 1
            ? !Collections.disjoint(inventories.keySet(), configuration.getHolders())
            : inventories.entrySet().stream()
                .anyMatch(entry -> isEstablishedCopy(entry.getKey(), entry.getValue())));
  }

  /**
   * Such a disk has every record that its copy set has committed, which is none if it is that of a
   * witness that no stream has reached. Controllers with old disks await one of the sets.
   */
  private boolean hasCompleteDiskOfEachCopySet() {
    return !hasOmittedSegments
        && requireNonNull(configuration.fence()).floorExact()
        // A holder may have dropped records that disagreed with a recovery.
        && configuration.recoveries().points().stream()
            .allMatch(point -> reachesPosition(point.tail()))
        && configuration.getCopySets().stream()
            .allMatch(copySet -> copySet.stream().anyMatch(this::hasUsableCompleteDiskOf));
  }

  private boolean hasUsableCompleteDiskOf(Member member) {
    return hasDiskOf(member)
        && hasCompleteDiskOf(member)
        && requireNonNull(inventories.get(member.serverId())).usable();
  }

  private boolean isEstablishedCopy(int serverId, Inventory inventory) {
    List<SegmentRange> segments = inventory.segments();
    return inventory.bound() != CommitBound.NONE
        && (configuration.findMember(serverId) != null
            || inventory.appointmentStored()
            || (!segments.isEmpty()
                && segments.getLast().commit().isAfter(segments.getLast().start())));
  }

  /** Returns whether it is, unless two disks were rolled back too little to be detected. */
  public boolean hasTwoBounds() {
    return countBounds(CommitBound.PRESUMED) >= 2;
  }

  /**
   * Returns whether it is, unless two disks were rolled back, and no other disk could show that.
   */
  public boolean isBestPossible() {
    return (hasTwoBounds() && hasAllCopies())
        || (isPlausible()
            && !hasOmittedSegments
            && configuration.getCopySets().stream().allMatch(this::toleratesRollbackIn));
  }

  /**
   * Returns whether it is, unless the last disk that held some commit was rolled back. Only an
   * operator can rule that out.
   */
  public boolean isPlausible() {
    return hasAllHolders()
        && (hasPlausibleBound()
            || configuration.getCopySets().stream().allMatch(this::hasCommitsOf));
  }

  /**
   * Returns the proof without the segments of {@code serverId}, which are damaged, if another
   * server's bound still completes it. Otherwise returns this one.
   */
  public CompletenessProof omitSegmentsIfRedundant(int serverId) {
    Map<Integer, Inventory> remaining = new TreeMap<>(inventories);
    remaining.computeIfPresent(
        serverId,
        (_, full) ->
            new Inventory(
                full.shard(),
                full.version(),
                configuration.findMember(serverId) == null ? CommitBound.NONE : full.bound(),
                full.firstCompleteIncarnation(),
                full.appointmentStored(),
                full.usable(),
                full.commit(),
                full.tail(),
                List.of()));
    CompletenessProof reduced =
        new CompletenessProof(configuration, view, remaining, /* hasOmittedSegments= */ true);
    return reduced.isCertain()
            || reduced.hasTwoBounds()
            || (hasAllHolders() && reduced.hasPlausibleBound())
        ? reduced
        : this;
  }

  /** A bound below the floor of a current or former sole member may have been rolled back. */
  private boolean hasPlausibleBound() {
    Fence fence = requireNonNull(configuration.fence());
    return countBounds(CommitBound.PRESUMED) > 0
        && (configuration.getCopySets().stream().allMatch(copySet -> copySet.size() > 1)
            || reachesPosition(fence.raisedFloor()))
        && (configuration.getCopyCount() > 1 || reachesPosition(fence.floor()));
  }

  private boolean hasCommitsOf(List<Member> copySet) {
    Fence fence = requireNonNull(configuration.fence());
    boolean hasDisk = copySet.stream().anyMatch(this::hasDiskOf);
    return copySet.size() > 1
        ? hasDisk
        : (hasDisk || fence.floorExact()) && reachesPosition(fence.raisedFloor());
  }

  /** Returns whether the commits of {@code copySet} are present although one disk is old. */
  private boolean toleratesRollbackIn(List<Member> copySet) {
    List<Member> surviving = copySet.stream().filter(this::hasDiskOf).toList();
    return hasCommitsOf(copySet)
        && (Partitions.countServers(surviving) > 1
            || surviving.stream().anyMatch(this::hasCompleteDiskOf)
            || (copySet.size() == 1 && requireNonNull(configuration.fence()).floorExact()));
  }

  private boolean hasCompleteDiskOf(Member member) {
    Inventory inventory = inventories.get(member.serverId());
    return inventory != null && member.incarnation() >= inventory.firstCompleteIncarnation();
  }

  /** Returns whether every holder that is not declared lost has responded. */
  public boolean hasAllHolders() {
    return configuration.getHolders().stream()
        .map(serverId -> view.getServer(serverId).toMember())
        .noneMatch(this::isAwaited);
  }

  /**
   * Returns whether every holder has responded from its disk, so that none can return with more.
   */
  public boolean hasAllDisks() {
    return inventories.keySet().containsAll(configuration.getHolders())
        && configuration.getCopySets().stream().flatMap(List::stream).allMatch(this::hasDiskOf);
  }

  /** Returns whether every current member and witness that has its disk has responded. */
  private boolean hasAllCopies() {
    return configuration.getCopySet().stream().noneMatch(this::isAwaited);
  }

  private boolean isAwaited(Member member) {
    return hasDiskOf(member) && !inventories.containsKey(member.serverId());
  }

  /** Returns the position that a replica must reach before it reopens the shard. */
  public Position getRequiredTail() {
    return Collections.max(
        List.of(configuration.recoveries().getSeal(), getHighestTail(), getMergedHistoryEnd()));
  }

  /**
   * The oldest point of a full history may be merged, and so hide replicas and segments with valid
   * commits. Returns a position at or above those: one that all later recoveries inherited.
   */
  private Position getMergedHistoryEnd() {
    List<RecoveryPoint> points = configuration.recoveries().points();
    if (points.size() < RecoveryHistory.getMaxLength(view.getShardCount())
        || configuration.hasFenceState(Fence.State.SALVAGING)) {
      return Position.ZERO;
    }
    List<RecoveryPoint> sinceSeal =
        points.reversed().stream().takeWhile(point -> point.seal() == null).toList().reversed();
    return sinceSeal.stream()
        .skip(1)
        .map(RecoveryPoint::tail)
        .min(Comparator.naturalOrder())
        .orElse(Position.ZERO);
  }

  private Position getHighestTail() {
    Stream<Position> replicas =
        inventories.values().stream().filter(Inventory::usable).map(Inventory::tail);
    Stream<Position> segments =
        inventories.values().stream()
            .flatMap(inventory -> inventory.segments().stream())
            .map(SegmentRange::tail);
    return Stream.concat(replicas, segments).max(Comparator.naturalOrder()).orElse(Position.ZERO);
  }

  private boolean reachesPosition(Position position) {
    return !position.isAfter(getHighestTail());
  }

  private long countBounds(CommitBound bound) {
    return inventories.entrySet().stream()
        .filter(entry -> entry.getValue().bound() == bound)
        .map(entry -> Partitions.getServerId(entry.getKey()))
        .distinct()
        .count();
  }

  private boolean hasDiskOf(Member member) {
    return view.getServer(member.serverId()).hasDiskOf(member);
  }
}
