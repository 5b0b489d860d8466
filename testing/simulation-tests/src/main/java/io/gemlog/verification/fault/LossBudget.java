package io.gemlog.verification.fault;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.control.Arbiter;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.ConfigurationMonitor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fault model: which losses of synced data are permitted now, and which shards they excuse.
 *
 * <p>A shard is <i>stranded</i> once its members have all lost data, and so have all members and
 * witnesses of one configuration since it was last at full strength, or all members since a salvage
 * in that time. Only then may it need an operator. An empty disk is always detected, so it may
 * strand a shard. An old or corrupt disk may go unnoticed, so it needs an intact fellow member, an
 * intact server in each of its configurations, or the floor of a sole member.
 *
 * <p>The configuration log tolerates one old disk among controllers and arbiters together. Any
 * server may be an arbiter, so no controller is rolled back after a server, and a server that is
 * rolled back after a controller keeps its arbiter's file.
 */
public final class LossBudget {
  /** How a disk loses synced data. */
  enum Loss {
    EMPTY_DISK,
    OLD_DISK,
    BIT_FLIP
  }

  private static final int MAX_CORRUPT_SERVERS = 2;

  private final ConfigurationMonitor monitor;
  private final int controllerCount;
  private final boolean strandingPermitted;
  private final Map<Integer, Long> lostIncarnations = new HashMap<>();

  private List<Member> oldDisk = List.of();
  private final Set<ClusterNode> corruptServers = new HashSet<>();
  private @Nullable ClusterNode lossyController;
  private @Nullable ClusterNode firstOldNode;

  public LossBudget(ConfigurationMonitor monitor, int controllerCount, boolean strandingPermitted) {
    this.monitor = monitor;
    this.controllerCount = controllerCount;
    this.strandingPermitted = strandingPermitted;
    monitor.addListener(this::recordDeclaredLosses);
  }

  public boolean isStranded(int shard) {
    return monitor.getView().getShard(shard).members().stream().allMatch(this::isLost)
        && (streamCopySets(shard).anyMatch(copySet -> copySet.stream().allMatch(this::isLost))
            || hasLostSeal(shard));
  }

  /** Only members store the result of a salvage, since a witness's segment starts at the seal. */
  private boolean hasLostSeal(int shard) {
    List<ShardConfiguration> configurations = monitor.listConfigurationsSinceFullStrength(shard);
    Position seal = configurations.getLast().recoveries().getSeal();
    return !configurations.getFirst().recoveries().getSeal().equals(seal)
        && configurations.stream()
            .filter(configuration -> configuration.recoveries().getSeal().equals(seal))
            .flatMap(configuration -> configuration.members().stream())
            .allMatch(this::isLost);
  }

  public boolean hasControllerLostData() {
    return lossyController != null;
  }

  boolean hasOldController() {
    return firstOldNode != null && !firstOldNode.isServer();
  }

  /**
   * A flip in the last frame of these files is an undetected rollback, of which one is tolerated.
   */
  boolean permitsFlipIn(ClusterNode node, String fileName) {
    return corruptServers.stream().allMatch(node::equals)
        || !(fileName.contains("wal-") || fileName.startsWith(Arbiter.FILE_NAME));
  }

  /** Returns whether the controllers will notice a rollback to a state of {@code earlier}. */
  boolean isRollbackDetectable(Member earlier) {
    ServerInfo server = monitor.getView().getServer(earlier.serverId());
    return server.ready()
        && server.incarnation() > earlier.incarnation()
        && server.hasDiskOf(earlier);
  }

  /** Records the loss and returns true, if the fault model permits it. */
  boolean tryAcquire(ClusterNode node, Loss loss) {
    if (loss != Loss.OLD_DISK) {
      return tryAcquireOnNode(node, loss);
    }
    boolean acquired =
        (node.isServer() || firstOldNode == null || hasOldController())
            && tryAcquireOnNode(node, loss);
    firstOldNode = acquired && firstOldNode == null ? node : firstOldNode;
    return acquired;
  }

  private boolean tryAcquireOnNode(ClusterNode node, Loss loss) {
    if (!node.isServer()) {
      if (controllerCount >= 3 && lossyController == null) {
        lossyController = node;
      }
      return node.equals(lossyController);
    }
    // Damage in cold data stays unnoticed for an unknown time, and so uses up the whole budget.
    if (!corruptServers.isEmpty() && loss != Loss.BIT_FLIP) {
      return false;
    }
    if (corruptServers.contains(node) || corruptServers.size() == MAX_CORRUPT_SERVERS) {
      return corruptServers.contains(node);
    }
    List<Member> partitions =
        monitor.getView().getPartitions(node.getId()).stream().map(ServerInfo::toMember).toList();
    Member member = partitions.getFirst();
    if (loss != Loss.EMPTY_DISK && hasOutstandingOldDisk()) {
      return false;
    }
    if (!monitor.getShards().stream().allMatch(shard -> permitsLoss(shard, member, loss))) {
      return false;
    }
    partitions.forEach(lost -> lostIncarnations.put(lost.serverId(), lost.incarnation()));
    if (loss == Loss.OLD_DISK) {
      oldDisk = partitions;
    } else if (loss == Loss.BIT_FLIP) {
      corruptServers.add(node);
    }
    return true;
  }

  /** A member has the records of all earlier configurations, whereas a witness does not. */
  private boolean permitsLoss(ShardConfiguration shard, Member faultyMember, Loss loss) {
    boolean hasIntactMember = hasOtherIntactDisk(shard.members(), faultyMember);
    if (loss == Loss.BIT_FLIP) {
      return hasIntactMember
          && shard.members().stream().noneMatch(member -> isLost(member) && !isCorrupt(member));
    }
    return hasIntactMember
        || streamCopySets(shard.shard())
            .allMatch(
                copySet ->
                    hasOtherIntactDisk(copySet, faultyMember) || permitsStranding(copySet, loss));
  }

  private boolean isCorrupt(Member member) {
    return corruptServers.stream()
        .anyMatch(server -> Partitions.isSameServer(server.getId(), member.serverId()));
  }

  private boolean hasOtherIntactDisk(List<Member> members, Member faultyMember) {
    return members.stream()
        .anyMatch(
            member ->
                !Partitions.isSameServer(member.serverId(), faultyMember.serverId())
                    && !isLost(member));
  }

  private boolean permitsStranding(List<Member> copySet, Loss loss) {
    boolean detectable =
        copySet.size() == 1 || (loss == Loss.EMPTY_DISK && !hasOutstandingOldDisk());
    return strandingPermitted && detectable;
  }

  private boolean hasOutstandingOldDisk() {
    return oldDisk.stream().anyMatch(this::isOutstanding);
  }

  /** A loss is outstanding until its server has registered again and no shard relies on it. */
  private boolean isOutstanding(Member lost) {
    ServerInfo server = monitor.getView().getServer(lost.serverId());
    return server.incarnation() == lost.incarnation()
        || streamCopySets()
            .flatMap(List::stream)
            .anyMatch(
                member ->
                    member.serverId() == lost.serverId()
                        && member.incarnation() <= lost.incarnation());
  }

  /** Returns whether the disk has lost data since {@code member} started. */
  public boolean isLost(Member member) {
    return isCorrupt(member)
        || member.incarnation() <= lostIncarnations.getOrDefault(member.serverId(), 0L);
  }

  /** A delayed {@code declare-lost} may name a later incarnation than the one that was acquired. */
  private void recordDeclaredLosses() {
    for (ServerInfo server : monitor.getView().getServers()) {
      if (!server.hasDiskOf(server.toMember())) {
        lostIncarnations.merge(server.id(), server.incarnation(), Math::max);
      }
    }
  }

  private Stream<List<Member>> streamCopySets() {
    return monitor.getShards().stream().flatMap(shard -> streamCopySets(shard.shard()));
  }

  private Stream<List<Member>> streamCopySets(int shard) {
    return monitor.listConfigurationsSinceFullStrength(shard).stream()
        .map(ShardConfiguration::getCopySet);
  }
}
