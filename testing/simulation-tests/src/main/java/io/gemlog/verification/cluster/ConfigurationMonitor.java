package io.gemlog.verification.cluster;

import static io.gemlog.verification.history.Invariant.CONFIGURATION_AGREEMENT;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the configuration log by reading the network, and checks that it has one history. Its
 * view is at least as new as any server's.
 */
public final class ConfigurationMonitor implements SimulatedNetwork.MessageObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigurationMonitor.class);

  private record ShardEpoch(int shard, long epoch) {}

  private final ClusterView view = new ClusterView();
  private final Map<Integer, NavigableMap<Long, ShardConfiguration>> versionsByShard =
      new HashMap<>();
  private final Map<ShardEpoch, Member> primariesByEpoch = new HashMap<>();
  private final Map<Member, Long> processIdsByMember = new HashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();

  public ClusterView getView() {
    return view;
  }

  public List<ShardConfiguration> getShards() {
    return IntStream.range(0, view.getShardCount()).mapToObj(view::getShard).toList();
  }

  public ShardConfiguration getShardOf(String logName) {
    return view.getShard(LogName.of(logName));
  }

  /** Returns the last configuration with every target as a member, and then all later ones. */
  public List<ShardConfiguration> listConfigurationsSinceFullStrength(int shard) {
    List<ShardConfiguration> configurations = new ArrayList<>();
    for (ShardConfiguration configuration : getVersions(shard).descendingMap().values()) {
      configurations.add(configuration);
      if (configuration.getLearners().isEmpty()) {
        break;
      }
    }
    return configurations.reversed();
  }

  /** Runs {@code listener} whenever the view has advanced. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public void onSend(SimulatedMachine source, SimulatedMachine target, Message message) {
    if (message instanceof ViewUpdate(ClusterDelta delta)) {
      delta.servers().forEach(this::checkServer);
      inheritVersions(delta);
      delta.shards().forEach(configuration -> checkShard(configuration, delta.index()));
      if (view.applyDelta(delta)) {
        listeners.forEach(Runnable::run);
      }
    }
  }

  /** Gives each new child the earlier configurations of its ancestor, which precede the split. */
  private void inheritVersions(ClusterDelta delta) {
    int count = view.getShardCount();
    if (count > 0 && delta.shardCount() > count && delta.afterIndex() <= view.getIndex()) {
      ShardMap map = delta.applyTo(view.getShardMap());
      CONFIGURATION_AGREEMENT.check(
          map.continues(view.getShardMap()), "%s does not continue %s", map, view.getShardMap());
      for (int child = count; child < map.getShardCount(); child++) {
        int ancestor = map.getAncestor(child, count);
        for (ShardConfiguration earlier :
            getVersions(ancestor).headMap(view.getShard(ancestor).version(), true).values()) {
          getVersions(child).put(earlier.version(), earlier.copyToChild(child));
        }
      }
    }
  }

  private NavigableMap<Long, ShardConfiguration> getVersions(int shard) {
    return versionsByShard.computeIfAbsent(shard, _ -> new TreeMap<>());
  }

  private void checkServer(ServerInfo server) {
    long processId = processIdsByMember.computeIfAbsent(server.toMember(), _ -> server.processId());
    CONFIGURATION_AGREEMENT.check(
        processId == server.processId(), "two processes were given %s", server.toMember());
  }

  private void checkShard(ShardConfiguration configuration, long index) {
    int shard = configuration.shard();
    ShardConfiguration known =
        getVersions(shard).putIfAbsent(configuration.version(), configuration);
    if (known == null) {
      LOGGER.trace("Published {}", configuration);
    }
    CONFIGURATION_AGREEMENT.check(
        known == null || known.getCopySet().equals(configuration.getCopySet()),
        "%s was %s before",
        configuration,
        known);
    CONFIGURATION_AGREEMENT.check(
        Partitions.countServers(configuration.getCopySet()) == configuration.getCopyCount()
            && configuration.targets().stream().map(Partitions::getServerId).distinct().count()
                == configuration.targets().size(),
        "%s names two partitions of one server",
        configuration);
    Member primary =
        primariesByEpoch.computeIfAbsent(
            new ShardEpoch(shard, configuration.epoch()), _ -> configuration.getPrimary());
    CONFIGURATION_AGREEMENT.check(
        primary.equals(configuration.getPrimary()),
        "%s had primary=%s before",
        configuration,
        primary);
    if (index >= view.getIndex() && shard < view.getShardCount()) {
      CONFIGURATION_AGREEMENT.check(
          configuration.version() >= view.getShard(shard).version(),
          "%s rolls back %s",
          configuration,
          view.getShard(shard));
    }
  }
}
