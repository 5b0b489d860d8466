package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rules after a reboot of several controllers, whose log may then lack decisions. Every
 * server's view is <i>awaited</i>, and a shard is <i>frozen</i> while that of a server is which
 * could have made its next decision. A frozen shard keeps its version, so a higher one in any view
 * is a lost decision, and is adopted. testing/model/reboots.pml checks these rules.
 */
public final class RebootRules {
  private static final Logger LOG = LoggerFactory.getLogger(RebootRules.class);

  private RebootRules() {}

  public static boolean isFrozen(ClusterState state, ShardConfiguration shard) {
    return isFrozenSince(state, shard, Long.MAX_VALUE);
  }

  /**
   * Returns the servers of which one has seen any later configuration of {@code shard}. Before the
   * reboot, a former holder could have replaced a sole member at its floor without telling it.
   */
  public static Collection<Integer> getDecidingServerIds(
      ShardConfiguration shard, boolean floorOutdated) {
    return floorOutdated && shard.getCopyCount() == 1
        ? shard.getHolders()
        : shard.getCopySet().stream().map(Member::serverId).toList();
  }

  /** Returns whether several controllers have rebooted since the last floor of {@code shard}. */
  public static boolean isFloorOutdated(ClusterState state, int shard) {
    return state.getShardDetails(shard).floorOutdated;
  }

  /** Returns whether {@code shard} has been frozen since {@code viewIndex} or earlier. */
  private static boolean isFrozenSince(
      ClusterState state, ShardConfiguration shard, long viewIndex) {
    for (int serverId :
        getDecidingServerIds(
            shard, shard.getCopyCount() == 1 && isFloorOutdated(state, shard.shard()))) {
      long awaitedViewIndex = state.getAwaitedViewIndex(serverId);
      if (awaitedViewIndex > 0 && awaitedViewIndex <= viewIndex) {
        return true;
      }
    }
    return false;
  }

  static void recordBoots(ClusterState state, Command.RecordBoots command) {
    state.putBootIds(command.bootIds());
    if (!command.mayHaveLostDecisions()) {
      return;
    }
    ClusterView view = state.getView();
    for (ServerInfo server : view.getServers()) {
      ServerDetails details = state.getServerDetails(server.id());
      if (details.awaitedViewIndex == 0 && server.hasDiskOf(server.toMember())) {
        details.awaitedViewIndex = view.getIndex();
      }
    }
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      // No view shows that a sole member has raised its floor.
      if (view.getShard(shard).getCopyCount() == 1) {
        state.getShardDetails(shard).floorOutdated = true;
      }
    }
  }

  static void applyView(ClusterState state, Command.ShowView view) {
    long awaitedViewIndex = state.getAwaitedViewIndex(view.serverId());
    if (awaitedViewIndex == 0) {
      return;
    }
    for (ShardConfiguration shown : view.shards()) {
      ShardConfiguration current = state.findShard(shown.shard());
      if (current != null
          && shown.version() > current.version()
          && isFrozenSince(state, current, awaitedViewIndex)) {
        view.servers().stream()
            .filter(server -> shown.involvesServer(server.id()))
            .forEach(server -> addIfUnknown(state, server, awaitedViewIndex));
        adoptConfiguration(state, shown, view.serverId());
      }
    }
    state.getServerDetails(view.serverId()).awaitedViewIndex = 0;
  }

  private static void addIfUnknown(ClusterState state, ServerInfo server, long awaitedViewIndex) {
    if (state.getView().findServer(server.id()) == null) {
      state.publishServer(server);
      state.getServerDetails(server.id()).awaitedViewIndex = awaitedViewIndex;
    }
  }

  private static void adoptConfiguration(
      ClusterState state, ShardConfiguration shown, int serverId) {
    String reason =
        "the controllers had lost this configuration, which "
            + ServerInfo.formatId(serverId)
            + " has stored";
    LOG.warn("Adopting version={} of shard={}: {}", shown.version(), shown.shard(), reason);
    state.getShardDetails(shown.shard()).floorExact = false;
    state.getShardDetails(shown.shard()).floorOutdated = true;
    state.publishChange(shown, reason);
  }
}
