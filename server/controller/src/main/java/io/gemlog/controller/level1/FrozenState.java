package io.gemlog.controller.level1;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterStatus.Reconfiguration;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The view and the private records. Fetching a record marks it as changed. */
final class FrozenState {
  private static final int MAX_HISTORY_LENGTH = 256;
  private static final int MAX_REASON_LENGTH = 256;

  static final class ServerRecord {
    @Nullable Long diskId;
    long incarnation;
    long logPosition;
    long cleanIncarnation;
    boolean quarantined;
    DrainState drainState = DrainState.ACTIVE;

    ServerRecord() {}

    ServerRecord(ByteReader reader) {
      diskId = reader.readNullable(ByteReader::readLong);
      incarnation = reader.readVarLong();
      logPosition = reader.readVarLong();
      cleanIncarnation = reader.readVarLong();
      quarantined = reader.readBoolean();
      drainState = reader.readEnum(DrainState.values());
    }

    void writeTo(ByteWriter writer) {
      writer
          .writeNullable(diskId, (id, output) -> output.writeLong(id))
          .writeVarLong(incarnation)
          .writeVarLong(logPosition)
          .writeVarLong(cleanIncarnation)
          .writeBoolean(quarantined)
          .writeEnum(drainState);
    }
  }

  static final class MembersRecord {
    final long firstVersion;
    final List<Integer> settledIds = new ArrayList<>();
    Position floor;
    boolean floorExact = true;
    String refusal = "";

    MembersRecord(long firstVersion) {
      this.firstVersion = firstVersion;
      floor = Position.ZERO;
    }

    MembersRecord(ByteReader reader) {
      firstVersion = reader.readVarLong();
      floor = Position.readFrom(reader);
      settledIds.addAll(reader.readList(ByteReader::readVarInt));
      floorExact = reader.readBoolean();
      refusal = reader.readString();
    }

    void raiseFloor(Position position) {
      floor = Collections.max(List.of(floor, position));
    }

    void writeTo(ByteWriter writer) {
      floor.writeTo(writer.writeVarLong(firstVersion));
      writer
          .writeList(settledIds, (id, output) -> output.writeVarLong(id))
          .writeBoolean(floorExact)
          .writeString(refusal);
    }
  }

  final ClusterView view = new ClusterView();
  long timestampMillis;

  private final long bootstrapShardCount;
  private final long bootstrapServerCount;
  private final SortedMap<Integer, ServerRecord> servers = new TreeMap<>();
  private final List<MembersRecord> shards;
  private final List<Reconfiguration> history;

  private final SortedSet<Integer> changedServerIds = new TreeSet<>();
  private final SortedSet<Integer> changedShards = new TreeSet<>();
  private int addedHistoryCount;
  private long exportedIndex;

  FrozenState(ByteReader snapshot) {
    bootstrapShardCount = snapshot.readVarLong();
    bootstrapServerCount = snapshot.readVarLong();
    view.applyDelta(ClusterDelta.readFrom(snapshot));
    view.getServers().forEach(server -> servers.put(server.id(), new ServerRecord(snapshot)));
    shards = snapshot.readList(MembersRecord::new);
    history = snapshot.readList(Reconfiguration::readFrom);
    exportedIndex = view.getIndex();
  }

  void writeSnapshot(ByteWriter writer) {
    writer.writeVarLong(bootstrapShardCount).writeVarLong(bootstrapServerCount);
    view.getDeltaAfter(0).writeTo(writer);
    servers.values().forEach(server -> server.writeTo(writer));
    writer.writeList(shards, MembersRecord::writeTo).writeList(history, Reconfiguration::writeTo);
  }

  /** Writes what has changed since the last call, in the format of a decision. */
  void exportChanges(ByteWriter writer) {
    view.getDeltaAfter(exportedIndex).writeTo(writer);
    writer.writeList(
        changedServerIds,
        (id, output) -> requireNonNull(servers.get(id)).writeTo(output.writeVarLong(id)));
    writer.writeList(
        changedShards, (id, output) -> shards.get(id).writeTo(output.writeVarLong(id)));
    writer.writeList(
        history.subList(Math.max(0, history.size() - addedHistoryCount), history.size()),
        Reconfiguration::writeTo);
    exportedIndex = view.getIndex();
    changedServerIds.clear();
    changedShards.clear();
    addedHistoryCount = 0;
  }

  ServerRecord getServerRecord(int serverId) {
    changedServerIds.add(serverId);
    return servers.computeIfAbsent(serverId, _ -> new ServerRecord());
  }

  MembersRecord getMembersRecord(int shard) {
    changedShards.add(shard);
    return shards.get(shard);
  }

  @Nullable ShardConfiguration findShard(int shard) {
    return shard < shards.size() ? view.getShard(shard) : null;
  }

  boolean isTrusted(Member member) {
    return member.incarnation() >= view.getServer(member.serverId()).trustedSinceIncarnation();
  }

  boolean isCurrent(Member member) {
    ServerInfo server = view.findServer(member.serverId());
    return server != null && server.incarnation() == member.incarnation() && isTrusted(member);
  }

  boolean isReady(Member member) {
    return isCurrent(member) && view.getServer(member.serverId()).ready();
  }

  void publishServer(
      Member member, ServerLocation location, long processId, boolean ready, long trustedSince) {
    ServerInfo server =
        new ServerInfo(
            member.serverId(), location, member.incarnation(), processId, ready, trustedSince);
    publishDelta(view.getControllers(), List.of(server), List.of());
  }

  void publishInitialShards(List<ShardConfiguration> configurations) {
    for (ShardConfiguration configuration : configurations) {
      shards.add(new MembersRecord(1));
      changedShards.add(configuration.shard());
    }
    publishDelta(view.getControllers(), List.of(), configurations);
  }

  /** Publishes the next version. The epoch rises with a new primary or a {@code recovery}. */
  void publishMembers(
      ShardConfiguration current,
      List<Member> members,
      Position floor,
      @Nullable RecoveryPoint recovery,
      String reason) {
    boolean sameEpoch = recovery == null && members.getFirst().equals(current.getPrimary());
    ShardConfiguration next =
        new ShardConfiguration(
            current.shard(),
            current.version() + 1,
            current.epoch() + (sameEpoch ? 0 : 1),
            members,
            current.targets(),
            recovery == null ? current.recoveries() : RecoveryHistory.ofVersion1(recovery));
    publishDelta(view.getControllers(), List.of(), List.of(next));
    if (!members.equals(current.members())) {
      shards.set(next.shard(), new MembersRecord(next.version()));
    }
    getMembersRecord(next.shard()).raiseFloor(floor);
    String shortReason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
    history.add(
        new Reconfiguration(timestampMillis, next.shard(), next.version(), members, shortReason));
    addedHistoryCount++;
    if (history.size() > MAX_HISTORY_LENGTH) {
      history.removeFirst();
    }
  }

  void publishDelta(
      List<Address> controllers, List<ServerInfo> infos, List<ShardConfiguration> configurations) {
    long index = view.getIndex();
    view.applyDelta(
        new ClusterDelta(
            index,
            index + 1,
            ClusterMetadata.NONE,
            shards.size(),
            controllers,
            infos,
            configurations));
  }
}
