package io.gemlog.verification.fault;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.ConfigurationMonitor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fault model: which losses of synced data are permitted now, and which shards they excuse.
 *
 * <p>A shard is <i>stranded</i> once every member of its configuration has lost data, until it
 * reopens. Only then may it lose entries. An empty disk is always detected, so it may strand a
 * shard. An old or corrupt disk may go unnoticed, so it needs an intact fellow member, or the floor
 * of a sole member.
 */
public final class LossBudget {
  /** How a disk loses synced data. */
  enum Loss {
    EMPTY_DISK,
    OLD_DISK,
    BIT_FLIP
  }

  private final ConfigurationMonitor monitor;
  private final int controllerCount;
  private final boolean strandingPermitted;
  private final Map<Integer, Long> lostIncarnations = new HashMap<>();
  private final Map<Integer, Long> lossIdsByStrandedShard = new HashMap<>();
  private long lastLossId;
  private @Nullable Member oldDisk;
  private @Nullable ClusterNode corruptServer;
  private @Nullable ClusterNode lossyController;

  public LossBudget(ConfigurationMonitor monitor, int controllerCount, boolean strandingPermitted) {
    this.monitor = monitor;
    this.controllerCount = controllerCount;
    this.strandingPermitted = strandingPermitted;
    monitor.addListener(this::recordDeclaredLosses);
    monitor.addListener(this::updateStrandedShards);
  }

  public boolean isStranded(int shard) {
    return lossIdsByStrandedShard.containsKey(shard);
  }

  /** Returns a number that rises while every member of {@code shard} has lost data, or 0. */
  public long getLossId(int shard) {
    return lossIdsByStrandedShard.getOrDefault(shard, 0L);
  }

  /** Returns whether the shard is stranded, or one of only two members has lost data. */
  public boolean permitsSalvage(int shard) {
    List<Member> members = monitor.getView().getShard(shard).members();
    return isStranded(shard) || (members.size() == 2 && members.stream().anyMatch(this::isLost));
  }

  public boolean hasControllerLostData() {
    return lossyController != null;
  }

  /** Records the loss and returns true, if the fault model permits it. */
  boolean tryAcquire(ClusterNode node, Loss loss) {
    if (!node.isServer()) {
      if (controllerCount >= 3 && lossyController == null) {
        lossyController = node;
      }
      return node.equals(lossyController);
    }
    // Damage in cold data stays unnoticed for an unknown time, and so uses up the whole budget.
    if (corruptServer != null) {
      return node.equals(corruptServer) && loss == Loss.BIT_FLIP;
    }
    Member member = monitor.getView().getServer(node.getId()).toMember();
    if (loss != Loss.EMPTY_DISK && oldDisk != null && isOutstanding(oldDisk)) {
      return false;
    }
    if (!monitor.getShards().stream().allMatch(shard -> permitsLoss(shard, member, loss))) {
      return false;
    }
    lostIncarnations.put(
        node.getId(), loss == Loss.BIT_FLIP ? Long.MAX_VALUE : member.incarnation());
    if (loss == Loss.OLD_DISK) {
      oldDisk = member;
    } else if (loss == Loss.BIT_FLIP) {
      corruptServer = node;
    }
    updateStrandedShards();
    return true;
  }

  private boolean permitsLoss(ShardConfiguration shard, Member faultyMember, Loss loss) {
    boolean othersLost =
        shard.members().stream()
            .allMatch(member -> member.serverId() == faultyMember.serverId() || isLost(member));
    if (loss == Loss.BIT_FLIP) {
      return !othersLost && shard.members().stream().noneMatch(this::isLost);
    }
    if (!othersLost) {
      return true;
    }
    boolean detectable =
        shard.members().size() == 1
            || (loss == Loss.EMPTY_DISK && (oldDisk == null || !isOutstanding(oldDisk)));
    return strandingPermitted && detectable;
  }

  /** A loss is outstanding until its server has registered again and no shard relies on it. */
  private boolean isOutstanding(Member lost) {
    ServerInfo server = monitor.getView().getServer(lost.serverId());
    return server.incarnation() == lost.incarnation()
        || monitor.getShards().stream()
            .map(shard -> shard.findMember(lost.serverId()))
            .anyMatch(member -> member != null && member.incarnation() <= lost.incarnation());
  }

  private boolean isLost(Member member) {
    return member.incarnation() <= lostIncarnations.getOrDefault(member.serverId(), 0L);
  }

  /** A delayed {@code declare-lost} may name a later incarnation than the one that was acquired. */
  private void recordDeclaredLosses() {
    for (ServerInfo server : monitor.getView().getServers()) {
      if (!server.hasDiskOf(server.toMember())) {
        lostIncarnations.merge(server.id(), server.incarnation(), Math::max);
      }
    }
  }

  private void updateStrandedShards() {
    for (ShardConfiguration shard : monitor.getShards()) {
      if (shard.members().stream().allMatch(this::isLost)) {
        lossIdsByStrandedShard.put(shard.shard(), ++lastLossId);
      } else if (!shard.isSealed()) {
        lossIdsByStrandedShard.remove(shard.shard());
      }
    }
  }
}
