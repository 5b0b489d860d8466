package io.gemlog.controller.state;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterStatus.Reconfiguration;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of the configuration log: the published view and the private details. Only the rules in
 * this package change it, and only by applying committed commands.
 */
public final class ClusterState {
  private static final int MAX_HISTORY_LENGTH = 256;
  private static final int MAX_REASON_LENGTH = 256;

  private final int shardCount;
  private final int expectedServerCount;
  private final ClusterView view = new ClusterView();
  private final SortedMap<Integer, ServerDetails> servers = new TreeMap<>();
  private final List<ShardDetails> shards = new ArrayList<>();
  private final Deque<Reconfiguration> history = new ArrayDeque<>();

  /** The leader's clock in the entry that is being applied. */
  long timestampMillis;

  /** Creates a state whose view is empty. The parameters are those of bootstrap, or 0 before it. */
  ClusterState(int shardCount, int expectedServerCount) {
    this.shardCount = shardCount;
    this.expectedServerCount = expectedServerCount;
  }

  /** Returns the state with which a cluster starts. */
  public static ClusterState createInitial(Bootstrap request, List<Address> controllers) {
    ClusterState state = new ClusterState(request.shardCount(), request.serverCount());
    state.publishControllers(controllers);
    return state;
  }

  /** Returns the shard count of bootstrap, which the view shows only once the shards are placed. */
  public int getShardCount() {
    return shardCount;
  }

  public int getExpectedServerCount() {
    return expectedServerCount;
  }

  /** Returns the view, which callers must not change. */
  public ClusterView getView() {
    return view;
  }

  public ServerDetails getServerDetails(int serverId) {
    return requireNonNull(servers.get(serverId));
  }

  public List<Reconfiguration> getHistory() {
    return List.copyOf(history);
  }

  /** Returns whether {@code member} is the latest incarnation and has not been declared lost. */
  public boolean isCurrent(Member member) {
    ServerInfo server = view.findServer(member.serverId());
    return server != null && server.isCurrent(member);
  }

  /** Returns whether {@code member} is current, and may therefore be named in a configuration. */
  public boolean isReady(Member member) {
    return isCurrent(member) && view.getServer(member.serverId()).ready();
  }

  boolean hasDiskOf(Member member) {
    return view.getServer(member.serverId()).hasDiskOf(member);
  }

  public @Nullable ShardConfiguration findShard(int shard) {
    return shard < view.getShardCount() ? view.getShard(shard) : null;
  }

  ShardDetails getShardDetails(int shard) {
    return shards.get(shard);
  }

  void publishControllers(List<Address> controllers) {
    publishDelta(view.getShardCount(), controllers, List.of(), List.of());
  }

  void publishServer(ServerInfo server) {
    servers.computeIfAbsent(server.id(), _ -> new ServerDetails());
    publishDelta(view.getShardCount(), view.getControllers(), List.of(server), List.of());
  }

  void publishShard(ShardConfiguration configuration) {
    publishDelta(view.getShardCount(), view.getControllers(), List.of(), List.of(configuration));
  }

  void publishInitialShards(List<ShardConfiguration> configurations) {
    configurations.forEach(
        configuration -> shards.add(new ShardDetails(configuration.version(), Position.ZERO)));
    publishDelta(configurations.size(), view.getControllers(), List.of(), configurations);
  }

  /** Publishes the next version of a shard, and records {@code reason} in the history. */
  void publishMembers(
      ShardConfiguration current, List<Member> members, Position floor, String reason) {
    long epoch = current.epoch() + (members.getFirst().equals(current.getPrimary()) ? 0 : 1);
    publishVersion(current, epoch, members, floor, current.recovery(), reason);
  }

  /** Begins an epoch in which {@code member} continues alone from {@code tail}. */
  void publishRecovery(
      ShardConfiguration current,
      Member member,
      Position tail,
      RecoveryPoint recovery,
      String reason) {

    publishVersion(current, current.epoch() + 1, List.of(member), tail, recovery, reason);
  }

  private void publishVersion(
      ShardConfiguration current,
      long epoch,
      List<Member> members,
      Position floor,
      RecoveryPoint recovery,
      String reason) {
    int shard = current.shard();
    long version = current.version() + 1;
    if (members.equals(current.members())) {
      shards.get(shard).raiseFloor(floor);
    } else {
      shards.set(shard, new ShardDetails(version, floor));
    }
    publishShard(
        new ShardConfiguration(shard, version, epoch, members, current.targets(), recovery));
    if (history.size() == MAX_HISTORY_LENGTH) {
      history.removeFirst();
    }
    history.addLast(
        new Reconfiguration(
            timestampMillis,
            shard,
            version,
            members,
            reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))));
  }

  private void publishDelta(
      int count,
      List<Address> controllers,
      List<ServerInfo> changedServers,
      List<ShardConfiguration> changedShards) {
    view.applyDelta(
        new ClusterDelta(
            view.getIndex(),
            view.getIndex() + 1,
            count,
            controllers,
            changedServers,
            changedShards));
  }

  /**
   * Returns the state with which a forced recovery starts: {@code adopted} at the given {@code
   * index}, with those of this state's details that still apply to it.
   *
   * @param adopted a whole view
   */
  public ClusterState adoptView(ClusterDelta adopted, long index, List<Address> controllers) {
    ClusterState next =
        new ClusterState(Math.max(shardCount, adopted.shardCount()), expectedServerCount);
    next.view.applyDelta(
        new ClusterDelta(
            0, index, adopted.shardCount(), controllers, adopted.servers(), adopted.shards()));
    next.history.addAll(history);
    for (ServerInfo server : adopted.servers()) {
      ServerDetails details = servers.getOrDefault(server.id(), new ServerDetails());
      ServerInfo known = view.findServer(server.id());
      if (known == null || known.trustedSinceIncarnation() != server.trustedSinceIncarnation()) {
        details.diskId = null;
        details.clearDiskHistory();
      }
      if (known == null || known.incarnation() != server.incarnation()) {
        details.cleanIncarnation = 0;
      }
      if (server.ready()) {
        details.reportedIncarnation = server.incarnation();
      }
      next.servers.put(server.id(), details);
    }
    for (ShardConfiguration configuration : adopted.shards()) {
      ShardConfiguration known = findShard(configuration.shard());
      boolean unchanged =
          known != null
              && known.version() == configuration.version()
              && known.members().equals(configuration.members());
      ShardDetails details =
          unchanged
              ? shards.get(configuration.shard())
              : new ShardDetails(configuration.version(), Position.ZERO);
      details.floorExact = false;
      next.shards.add(details);
    }
    return next;
  }

  public void writeTo(ByteWriter writer) {
    view.getDeltaAfter(0)
        .writeTo(writer.writeVarLong(shardCount).writeVarLong(expectedServerCount));
    servers.values().forEach(details -> details.writeTo(writer));
    writer.writeList(shards, ShardDetails::writeTo).writeList(history, Reconfiguration::writeTo);
  }

  static ClusterState readFrom(ByteReader reader) {
    ClusterState state = new ClusterState(reader.readVarInt(), reader.readVarInt());
    state.view.applyDelta(ClusterDelta.readFrom(reader));
    for (ServerInfo server : state.view.getServers()) {
      state.servers.put(server.id(), ServerDetails.readFrom(reader));
    }
    state.shards.addAll(reader.readList(ShardDetails::readFrom));
    state.history.addAll(reader.readList(Reconfiguration::readFrom));
    return state;
  }
}
