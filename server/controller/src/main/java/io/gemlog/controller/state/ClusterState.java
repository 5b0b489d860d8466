package io.gemlog.controller.state;

import static io.gemlog.protocol.Checks.checkState;
import static java.util.Objects.requireNonNullElseGet;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterStatus.Reconfiguration;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.tenant.RuleBucket;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of the configuration log: the published view and the private details. The rules in this
 * package change only a draft of it, and the difference is a decision, which every controller
 * applies once it has committed.
 */
public final class ClusterState {
  private static final int MAX_HISTORY_LENGTH = 256;
  private static final int MAX_REASON_LENGTH = 256;

  private final int shardCount;
  private final int expectedServerCount;
  private final ClusterView view;
  private final DetailsTable<ServerDetails> servers;
  private final DetailsTable<ShardDetails> shards;
  private final ChangeReceipts changeReceipts;

  /** The latest boot id of each controller, by its number; in a draft, only its own. */
  private final SortedMap<Integer, Long> bootIds = new TreeMap<>();

  /** Empty in a draft. */
  private final RecoveryArchive archive = new RecoveryArchive();

  /** The latest reconfigurations; in a draft, only its own. */
  private final Deque<Reconfiguration> history = new ArrayDeque<>();

  /** In a draft, the leader's clock. */
  private long timestampMillis;

  /** Creates a state whose view is empty. The parameters are those of bootstrap, or 0 before it. */
  ClusterState(int shardCount, int expectedServerCount) {
    this(shardCount, expectedServerCount, null);
  }

  private ClusterState(int shardCount, int expectedServerCount, @Nullable ClusterState base) {
    this.shardCount = shardCount;
    this.expectedServerCount = expectedServerCount;
    view = base == null ? new ClusterView() : base.view.copy();
    servers =
        new DetailsTable<>(
            ServerDetails::writeTo, ServerDetails::readFrom, base == null ? null : base.servers);
    shards =
        new DetailsTable<>(
            ShardDetails::writeTo, ShardDetails::readFrom, base == null ? null : base.shards);
    changeReceipts = new ChangeReceipts(base == null ? null : base.changeReceipts);
  }

  /** Returns the state with which a cluster starts. */
  public static ClusterState createInitial(
      Bootstrap request, ClusterMetadata metadata, List<Address> controllers) {
    ClusterState state = new ClusterState(request.shardCount(), request.serverCount());
    state.view.applyDelta(new ClusterDelta(0, 1, metadata, 0, controllers, List.of(), List.of()));
    return state;
  }

  /**
   * Returns the shard count of bootstrap, which the view shows from placement to the first split.
   */
  public int getInitialShardCount() {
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
    return servers.get(serverId);
  }

  /** Returns the index after which a server must show its view, or 0: see {@link RebootRules}. */
  public long getAwaitedViewIndex(int serverId) {
    ServerDetails details = servers.find(serverId);
    return details == null ? 0 : details.awaitedViewIndex;
  }

  public SortedMap<Integer, Long> getBootIds() {
    return Collections.unmodifiableSortedMap(bootIds);
  }

  void putBootIds(SortedMap<Integer, Long> newBootIds) {
    bootIds.putAll(newBootIds);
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

  public boolean hasDiskOf(Member member) {
    return view.getServer(member.serverId()).hasDiskOf(member);
  }

  public @Nullable ShardConfiguration findShard(int shard) {
    return shard < view.getShardCount() ? view.getShard(shard) : null;
  }

  /** Returns why the latest recovery of {@code shard} was refused or incomplete, or "". */
  public String getIncompleteReason(int shard) {
    return shards.get(shard).incompleteReason;
  }

  /** Returns the recoveries of {@code shard}, with those that its configuration no longer lists. */
  public RecoveryHistory getWholeHistory(int shard) {
    return archive.getHistory(view.getShard(shard));
  }

  private void archiveRecoveries(RecoveryArchive target, ClusterDelta delta) {
    int count = view.getShardCount();
    if (count == 0) {
      return;
    }
    ShardMap map = delta.applyTo(view.getShardMap());
    for (int child = count; child < delta.shardCount(); child++) {
      target.copyHistory(map.getAncestor(child, count), child);
    }
    for (ShardConfiguration next : delta.shards()) {
      ShardConfiguration previous = view.getShard(map.getAncestor(next.shard(), count));
      target.recordChange(previous.copyToChild(next.shard()), next, delta.shardCount());
    }
  }

  ChangeReceipts getChangeReceipts() {
    return changeReceipts;
  }

  ShardDetails getShardDetails(int shard) {
    return shards.get(shard);
  }

  void publishMetadata(ClusterMetadata metadata) {
    long index = view.getIndex();
    view.applyDelta(
        new ClusterDelta(
            index,
            index + 1,
            metadata,
            view.getShardCount(),
            view.getControllers(),
            List.of(),
            List.of()));
  }

  void publishRules(List<RuleBucket> changedBuckets) {
    view.applyDelta(
        new ClusterDelta(
                view.getIndex(),
                view.getIndex() + 1,
                view.getMetadata(),
                view.getShardCount(),
                view.getControllers(),
                List.of(),
                List.of())
            .withRules(changedBuckets));
  }

  /** Returns the leader's clock, in a draft. */
  long getTimestampMillis() {
    return timestampMillis;
  }

  void publishControllers(List<Address> controllers) {
    publishDelta(view.getShardCount(), controllers, List.of(), List.of());
  }

  void publishServer(ServerInfo server) {
    if (servers.find(server.id()) == null) {
      servers.put(server.id(), new ServerDetails());
    }
    publishDelta(view.getShardCount(), view.getControllers(), List.of(server), List.of());
  }

  void publishShard(ShardConfiguration configuration) {
    publishDelta(view.getShardCount(), view.getControllers(), List.of(), List.of(configuration));
  }

  void publishInitialShards(List<ShardConfiguration> configurations) {
    configurations.forEach(configuration -> shards.put(configuration.shard(), new ShardDetails()));
    publishDelta(configurations.size(), view.getControllers(), List.of(), configurations);
  }

  /** Publishes the next version of a shard, and records {@code reason} in the history. */
  void publishChange(ShardConfiguration next, String reason) {
    publishShard(next);
    recordChange(next, reason);
  }

  /** Publishes {@code next} for its shard and for a new child of it, which copies its details. */
  void publishSplit(ShardConfiguration next, String reason) {
    int child = view.getShardCount();
    shards.put(child, shards.copyRecord(shards.get(next.shard())));
    view.applyDelta(
        new ClusterDelta(
            view.getIndex(),
            view.getIndex() + 1,
            view.getMetadata(),
            child + 1,
            view.getControllers(),
            List.of(),
            List.of(next, next.copyToChild(child)),
            List.of(next.shard()),
            List.of()));
    recordChange(next, reason);
  }

  private void recordChange(ShardConfiguration next, String reason) {
    addToHistory(
        new Reconfiguration(
            timestampMillis,
            next.shard(),
            next.version(),
            next.members(),
            reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))));
  }

  private void addToHistory(Reconfiguration reconfiguration) {
    if (history.size() == MAX_HISTORY_LENGTH) {
      history.removeFirst();
    }
    history.addLast(reconfiguration);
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
            view.getMetadata(),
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
  public ClusterState adoptView(
      ClusterDelta adopted, long index, List<Address> controllers, long clockMillis) {
    // Clients may have seen decisions that the adopted view does not count.
    ClusterMetadata metadata =
        adopted
            .metadata()
            .withDecisionCount(Math.max(index, adopted.metadata().decisionCount() + 1));
    ClusterState next =
        new ClusterState(
            Math.max(shardCount, adopted.applyTo(ShardMap.EMPTY).getInitialCount()),
            expectedServerCount > 0 ? expectedServerCount : estimateInitialServerCount(adopted));
    next.view.applyDelta(
        new ClusterDelta(
            0,
            index,
            metadata,
            adopted.shardCount(),
            controllers,
            adopted.servers(),
            adopted.shards(),
            adopted.splitParents(),
            adopted.ruleBuckets()));
    LostViewRules.forgetSettledLosses(this);
    next.history.addAll(history);
    next.changeReceipts.forgetThrough(index - 1);
    next.archive.copyFrom(archive);
    archiveRecoveries(next.archive, adopted);
    next.timestampMillis = clockMillis;
    for (ServerInfo server : adopted.servers()) {
      ServerDetails details = requireNonNullElseGet(servers.find(server.id()), ServerDetails::new);
      ServerInfo known = view.findServer(server.id());
      if (known == null || known.trustedSinceIncarnation() != server.trustedSinceIncarnation()) {
        details.diskId = null;
        details.clearDiskHistory();
      }
      if (known == null || known.incarnation() != server.incarnation()) {
        details.cleanIncarnation = 0;
      }
      details.awaitedViewIndex = 0;
      if (server.ready()) {
        details.reportedIncarnation = server.incarnation();
      }
      details.drainState = server.drainState();
      next.servers.put(server.id(), details);
    }
    for (ShardConfiguration configuration : adopted.shards()) {
      ShardConfiguration known = findShard(configuration.shard());
      boolean unchanged =
          known != null
              && known.version() == configuration.version()
              && known.members().equals(configuration.members());
      ShardDetails details = unchanged ? shards.get(configuration.shard()) : new ShardDetails();
      details.floorExact = false;
      next.shards.put(configuration.shard(), details);
    }
    return next;
  }

  /** Returns the count at which the initial shards were as dense as those of {@code whole} are. */
  private static int estimateInitialServerCount(ClusterDelta whole) {
    long serverCount =
        whole.servers().stream()
            .map(server -> Partitions.getServerId(server.id()))
            .distinct()
            .count();
    long initialCount = (long) whole.shardCount() - whole.splitParents().size();
    return (int) Math.ceilDiv(serverCount * initialCount, Math.max(1, whole.shardCount()));
  }

  /** Returns a copy for the rules to change, which is valid until this state changes. */
  ClusterState createDraft(long clockMillis) {
    ClusterState draft = new ClusterState(shardCount, expectedServerCount, this);
    draft.timestampMillis = clockMillis;
    return draft;
  }

  /** Writes the records in which this draft differs from its {@code base}. */
  void writeDecision(ClusterState base, ByteWriter writer) {
    view.getDeltaAfter(base.view.getIndex()).writeTo(writer);
    servers.writeChanges(writer);
    shards.writeChanges(writer);
    writer.writeList(history, Reconfiguration::writeTo);
    writeBootIds(writer);
    changeReceipts.writeTo(writer);
  }

  void applyDecision(ByteReader reader) {
    ClusterDelta delta = ClusterDelta.readFrom(reader);
    checkState(
        delta.afterIndex() == view.getIndex(),
        "a decision made at viewIndex=%d is applied at viewIndex=%d",
        delta.afterIndex(),
        view.getIndex());
    archiveRecoveries(archive, delta);
    view.applyDelta(delta);
    servers.applyChanges(reader);
    shards.applyChanges(reader);
    reader.readList(Reconfiguration::readFrom).forEach(this::addToHistory);
    readBootIds(reader);
    changeReceipts.readFrom(reader);
    reader.checkEnd();
  }

  /** Writes a snapshot. Its version, less 1, shares the first number with the shard count. */
  public void writeTo(ByteWriter writer) {
    writer.setVersion(SessionMessage.PROTOCOL_VERSION);
    writer.writeVarLong((writer.getVersion() - 1L) << Integer.SIZE | shardCount);
    view.getDeltaAfter(0).writeTo(writer.writeVarLong(expectedServerCount));
    servers.getRecords().forEach(details -> details.writeTo(writer));
    writer
        .writeList(shards.getRecords(), ShardDetails::writeTo)
        .writeList(history, Reconfiguration::writeTo);
    archive.writeTo(writer);
    writeBootIds(writer);
    changeReceipts.writeTo(writer);
  }

  private void writeBootIds(ByteWriter writer) {
    writer.writeVarLong(bootIds.size());
    bootIds.forEach((controllerId, bootId) -> writer.writeVarLong(controllerId).writeLong(bootId));
  }

  private void readBootIds(ByteReader reader) {
    for (int count = reader.getVersion() >= 3 ? reader.readCount() : 0; count > 0; count--) {
      bootIds.put(reader.readVarInt(), reader.readLong());
    }
  }

  static ClusterState readFrom(ByteReader reader) {
    long header = reader.readVarLong();
    reader.setVersion(MessageCodec.checkVersion((header >> Integer.SIZE) + 1));
    ClusterState state = new ClusterState((int) header, reader.readVarInt());
    state.view.applyDelta(ClusterDelta.readFrom(reader));
    for (ServerInfo server : state.view.getServers()) {
      state.servers.put(server.id(), ServerDetails.readFrom(reader));
    }
    for (int shard = 0, count = reader.readCount(); shard < count; shard++) {
      state.shards.put(shard, ShardDetails.readFrom(reader));
    }
    state.history.addAll(reader.readList(Reconfiguration::readFrom));
    if (reader.getVersion() >= 3) {
      state.archive.readFrom(reader);
    }
    state.readBootIds(reader);
    state.changeReceipts.readFrom(reader);
    return state;
  }
}
