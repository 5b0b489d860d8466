package io.gemlog.protocol.cluster;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.tenant.TenantRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The published state of the configuration log as of one index. Controllers, servers and clients
 * each keep one on their event loop, and any of them can bring another up to date.
 */
public final class ClusterView {
  /** A forced recovery raises the index to a multiple of this or above. No other change does. */
  public static final long GENERATION_STEP = 1L << 32;

  private static final int SHARDS_PER_BLOCK = 128;

  private record Versioned<T>(T value, long index) {}

  private final SortedMap<Integer, Versioned<ServerInfo>> servers = new TreeMap<>();

  /** The configurations, as {@link EncodedShards} keeps them. */
  private byte[][] shards = new byte[0][];

  private long[] shardIndexes = new long[0];

  /** The highest of each block of {@link #shardIndexes}, so that a delta skips unchanged blocks. */
  private long[] blockIndexes = new long[0];

  private ShardMap shardMap = ShardMap.EMPTY;

  /**
   * By shard, the index of the latest delta that listed its parent. It never falls along the array.
   */
  private long[] splitIndexes = new long[0];

  private long lastServerChangeIndex;
  private int serverCount;
  private List<Address> controllers = List.of();
  private ClusterMetadata metadata = ClusterMetadata.NONE;
  private TenantRules tenantRules = TenantRules.EMPTY;
  private long index;

  public long getIndex() {
    return index;
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /**
   * Returns the bootstrap id or {@link ClusterMetadata#UNASSIGNED_BOOTSTRAP_ID}, or 0 while empty.
   */
  public long getLocalBootstrapId() {
    return index > 0 && metadata.bootstrapId() == 0
        ? ClusterMetadata.UNASSIGNED_BOOTSTRAP_ID
        : metadata.bootstrapId();
  }

  /** Returns the number of shards, which is 0 until the cluster is bootstrapped. */
  public int getShardCount() {
    return shards.length;
  }

  /** Decodes a configuration, so a caller on a hot path should keep the result. */
  public ShardConfiguration getShard(int shard) {
    return EncodedShards.decodeConfiguration(shards[shard]);
  }

  /** Decodes the configuration of the shard that holds {@code name}. */
  public ShardConfiguration getShard(LogName name) {
    return getShard(shardMap.getShard(name));
  }

  public ShardMap getShardMap() {
    return shardMap;
  }

  /** Returns the rules, which are empty in the view of a client. */
  public TenantRules getTenantRules() {
    return tenantRules;
  }

  public List<Address> getControllers() {
    return controllers;
  }

  public @Nullable ServerInfo findServer(int serverId) {
    Versioned<ServerInfo> server = servers.get(serverId);
    return server == null ? null : server.value();
  }

  /** Returns a server that a shard configuration names. */
  public ServerInfo getServer(int serverId) {
    return requireNonNull(findServer(serverId), () -> "unknown serverId=" + serverId);
  }

  /** Returns the number of servers, each of which may have several {@link Partitions}. */
  public int getServerCount() {
    return serverCount;
  }

  public int getPartitionCount() {
    return servers.size();
  }

  /** Returns the partitions of the server that has the one with {@code id}, in order. */
  public List<ServerInfo> getPartitions(int id) {
    int serverId = Partitions.getServerId(id);
    int maxCount = serverId > Partitions.MAX_SERVER_ID ? 1 : Partitions.MAX_COUNT;
    List<ServerInfo> partitions = new ArrayList<>();
    for (int partition = 0; partition < maxCount; partition++) {
      ServerInfo info = findServer(Partitions.getId(serverId, partition));
      if (info != null) {
        partitions.add(info);
      }
    }
    return partitions;
  }

  /** Returns whether more servers may store a copy than a shard has copies. */
  public boolean hasSpareServer() {
    return hasSpareServer(/* countsDrained= */ true);
  }

  /** The same, with or without the drained servers. */
  public boolean hasSpareServer(boolean countsDrained) {
    int count = 0;
    for (Versioned<ServerInfo> entry : servers.values()) {
      ServerInfo server = entry.value();
      if (Partitions.getPartition(server.id()) == 0
          && server.mayStoreCopy()
          && (countsDrained || !server.draining())
          && ++count > ShardConfiguration.REPLICATION_FACTOR) {
        return true;
      }
    }
    return false;
  }

  /** Returns all partitions of all servers in id order. */
  public List<ServerInfo> getServers() {
    return servers.values().stream().map(Versioned::value).toList();
  }

  /** Returns a copy that later changes do not affect, and that another thread may own. */
  public ClusterView copy() {
    ClusterView copy = new ClusterView();
    copy.servers.putAll(servers);
    copy.shards = shards.clone();
    copy.shardIndexes = shardIndexes.clone();
    copy.blockIndexes = blockIndexes.clone();
    copy.shardMap = shardMap;
    copy.splitIndexes = splitIndexes;
    copy.lastServerChangeIndex = lastServerChangeIndex;
    copy.serverCount = serverCount;
    copy.controllers = controllers;
    copy.metadata = metadata;
    copy.tenantRules = tenantRules;
    copy.index = index;
    return copy;
  }

  public void incrementDecisionCount() {
    metadata = metadata.withDecisionCount(metadata.decisionCount() + 1);
  }

  /**
   * Applies {@code delta} unless it is older or would leave a gap. Returns whether the index rose.
   */
  public boolean applyDelta(ClusterDelta delta) {
    if (delta.index() == index && delta.metadata().decisionCount() > metadata.decisionCount()) {
      metadata = delta.metadata();
    }
    if (delta.index() <= index || delta.afterIndex() > index || lacksShardsOf(delta)) {
      return false;
    }
    index = delta.index();
    controllers = delta.controllers();
    tenantRules = tenantRules.withBuckets(delta.ruleBuckets(), index);
    if (delta.metadata().hasBootstrapId() || !metadata.hasBootstrapId()) {
      metadata = delta.metadata();
    }
    if (shards.length != delta.shardCount() || !delta.splitParents().isEmpty()) {
      applySplits(delta);
    }
    for (ServerInfo server : delta.servers()) {
      if (servers.put(server.id(), new Versioned<>(server, index)) == null
          && getPartitions(server.id()).size() == 1) {
        serverCount++;
      }
      lastServerChangeIndex = index;
    }
    for (byte[] encoding : EncodedShards.of(delta.shards()).getEncodings()) {
      int shard = EncodedShards.decodeShard(encoding);
      shards[shard] = encoding;
      shardIndexes[shard] = index;
      blockIndexes[shard / SHARDS_PER_BLOCK] = index;
    }
    return true;
  }

  /** Only a delta from the other side of a rollback has more shards than it brings. */
  private boolean lacksShardsOf(ClusterDelta delta) {
    return shards.length > 0
        && delta.shardCount() - delta.splitParents().size() > shards.length
        && delta.shards().size() < delta.shardCount();
  }

  private void applySplits(ClusterDelta delta) {
    int count = delta.shardCount();
    shardMap = delta.applyTo(shardMap);
    shards = Arrays.copyOf(shards, count);
    shardIndexes = Arrays.copyOf(shardIndexes, count);
    blockIndexes = Arrays.copyOf(blockIndexes, (count + SHARDS_PER_BLOCK - 1) / SHARDS_PER_BLOCK);
    splitIndexes = Arrays.copyOf(splitIndexes, count);
    Arrays.fill(splitIndexes, count - delta.splitParents().size(), count, index);
  }

  /** Returns a delta that brings a view at {@code afterIndex} or later up to this one. */
  public ClusterDelta getDeltaAfter(long afterIndex) {
    return new ClusterDelta(
        afterIndex,
        index,
        metadata,
        shards.length,
        controllers,
        getServersAfter(afterIndex),
        getShardsAfter(afterIndex),
        getSplitParentsAfter(afterIndex),
        tenantRules.getBucketsAfter(afterIndex));
  }

  /**
   * Returns the same, but names {@code configuredControllers} while this view is empty, so that an
   * operator can reach them through any node.
   */
  public ClusterDelta getDeltaAfter(long afterIndex, List<Address> configuredControllers) {
    return index > 0
        ? getDeltaAfter(afterIndex)
        : new ClusterDelta(afterIndex, 0, metadata, 0, configuredControllers, List.of(), List.of());
  }

  private List<Integer> getSplitParentsAfter(long afterIndex) {
    int firstChild = shards.length;
    while (firstChild > 0 && splitIndexes[firstChild - 1] > afterIndex) {
      firstChild--;
    }
    return firstChild == shards.length ? List.of() : shardMap.listParents(firstChild);
  }

  private List<ServerInfo> getServersAfter(long afterIndex) {
    if (lastServerChangeIndex <= afterIndex) {
      return List.of();
    }
    return servers.values().stream()
        .filter(server -> server.index() > afterIndex)
        .map(Versioned::value)
        .toList();
  }

  private List<ShardConfiguration> getShardsAfter(long afterIndex) {
    List<byte[]> changed = new ArrayList<>();
    for (int block = 0; block < blockIndexes.length; block++) {
      if (blockIndexes[block] > afterIndex) {
        int end = Math.min(shards.length, (block + 1) * SHARDS_PER_BLOCK);
        for (int shard = block * SHARDS_PER_BLOCK; shard < end; shard++) {
          if (shardIndexes[shard] > afterIndex) {
            changed.add(shards[shard]);
          }
        }
      }
    }
    return new EncodedShards(changed);
  }
}
