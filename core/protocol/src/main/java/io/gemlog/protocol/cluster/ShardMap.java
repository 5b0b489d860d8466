package io.gemlog.protocol.cluster;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each log name to a shard. The <i>initial</i> shards, those of bootstrap, have equal
 * ranges of the routing hash. A split leaves the lower half of a range to its shard, the
 * <i>parent</i>, and gives the upper half to a <i>child</i> with the next unused id. The parents in
 * the order of their splits therefore determine the map. It is immutable.
 */
public final class ShardMap {
  /** The map of a cluster that is not bootstrapped. It has no shard. */
  public static final ShardMap EMPTY = new ShardMap(0, new int[0]);

  /** An earlier client sizes its routes once. */
  public static final int MIN_SPLIT_PROTOCOL_VERSION = 3;

  private final int initialCount;

  /** The parent of each child, in the order of their ids. */
  private final int[] parents;

  // By shard. Its range is the one at rangeIndex of initialCount << depth equal ranges.
  private final byte[] depths;
  private final char[] rangeIndexes;
  private final int[] rangeVersions;

  /** The shard of each of as many equal ranges as the deepest shard requires. */
  private final char[] shardsByRange;

  private ShardMap(int initialCount, int[] parents) {
    this.initialCount = initialCount;
    this.parents = parents;
    int shardCount = initialCount + parents.length;
    Limits.checkLimit("shardCount", shardCount, Limits.MAX_SHARD_COUNT);
    depths = new byte[shardCount];
    rangeIndexes = new char[shardCount];
    rangeVersions = new int[shardCount];
    for (int shard = 0; shard < initialCount; shard++) {
      rangeIndexes[shard] = (char) shard;
    }
    int maxDepth = 0;
    for (int child = initialCount; child < shardCount; child++) {
      int parent = getParent(child);
      checkArgument(
          initialCount > 0 && parent >= 0 && parent < child && isSplittable(parent),
          "shard=%d cannot be the parent of shard=%d",
          parent,
          child);
      depths[child] = ++depths[parent];
      rangeIndexes[parent] = (char) (2 * rangeIndexes[parent]);
      rangeIndexes[child] = (char) (rangeIndexes[parent] + 1);
      rangeVersions[child] = rangeVersions[parent] = child + 1;
      maxDepth = Math.max(maxDepth, depths[child]);
    }
    shardsByRange = new char[Math.max(1, initialCount << maxDepth)];
    for (int shard = 0; shard < shardCount; shard++) {
      int shift = maxDepth - depths[shard];
      int index = rangeIndexes[shard];
      Arrays.fill(shardsByRange, index << shift, (index + 1) << shift, (char) shard);
    }
  }

  /** Returns the map of a cluster that was bootstrapped with {@code shardCount} shards. */
  public static ShardMap ofInitialCount(int shardCount) {
    return new ShardMap(shardCount, new int[0]);
  }

  /** Returns this map after the splits of {@code splitParents}, in that order. */
  public ShardMap withSplits(List<Integer> splitParents) {
    return replaceSplits(getShardCount(), splitParents);
  }

  /**
   * Returns a map with the first {@code keptCount} shards of this one, followed by the children of
   * {@code splitParents}. If this map never had {@code keptCount} shards, those are initial ones.
   */
  public ShardMap replaceSplits(int keptCount, List<Integer> splitParents) {
    if (keptCount == getShardCount() && splitParents.isEmpty()) {
      return this;
    }
    int nextInitialCount =
        keptCount < initialCount || keptCount > getShardCount() ? keptCount : initialCount;
    int keptSplitCount = keptCount - nextInitialCount;
    int[] nextParents = Arrays.copyOf(parents, keptSplitCount + splitParents.size());
    for (int index = 0; index < splitParents.size(); index++) {
      nextParents[keptSplitCount + index] = splitParents.get(index);
    }
    return nextInitialCount == initialCount && Arrays.equals(nextParents, parents)
        ? this
        : new ShardMap(nextInitialCount, nextParents);
  }

  public int getShardCount() {
    return depths.length;
  }

  public int getInitialCount() {
    return initialCount;
  }

  public boolean hasSplits() {
    return parents.length > 0;
  }

  /** Returns the shard count at which no shard can be split. All ranges are then equal. */
  public int getMaxShardCount() {
    return initialCount * Integer.highestOneBit(Limits.MAX_SHARD_COUNT / initialCount);
  }

  /** Returns the shard that holds {@code name}, or 0 if the map is empty. */
  public int getShard(LogName name) {
    return getShardOfHash(name.getRoutingHash());
  }

  /** Returns the shard whose range contains {@code routingHash}, or 0 if the map is empty. */
  public int getShardOfHash(long routingHash) {
    // A branch for maps without splits would make the first split deoptimize every caller.
    return shardsByRange[HashRange.computeIndex(routingHash, shardsByRange.length)];
  }

  /** Returns the shards whose ranges overlap {@code range}, in the order of their ranges. */
  public List<Integer> listShardsIn(HashRange range) {
    List<Integer> shards = new ArrayList<>();
    for (long hash = range.start(); hash < range.end(); ) {
      int shard = getShardOfHash(hash);
      shards.add(shard);
      hash = getRange(shard).end();
    }
    return shards;
  }

  /** Returns a name in each shard, by shard. Each is {@code prefix} followed by a number. */
  public List<String> createProbeNames(String prefix) {
    String[] names = new String[getShardCount()];
    for (int suffix = 0, nameCount = 0; nameCount < names.length; suffix++) {
      int shard = getShard(LogName.of(prefix + suffix));
      if (names[shard] == null) {
        names[shard] = prefix + suffix;
        nameCount++;
      }
    }
    return List.of(names);
  }

  public HashRange getRange(int shard) {
    return HashRange.ofIndex(rangeIndexes[shard], initialCount << depths[shard]);
  }

  /** Returns how often the range of an initial shard was halved to give that of {@code shard}. */
  public int getDepth(int shard) {
    return depths[shard];
  }

  /** Returns the shard count after the split that gave {@code shard} its range, or 0. */
  public int getRangeVersion(int shard) {
    return rangeVersions[shard];
  }

  public boolean isSplittable(int shard) {
    return initialCount << depths[shard] < getMaxShardCount();
  }

  /** Returns the shard whose split created {@code child}, which is not an initial shard. */
  public int getParent(int child) {
    return parents[child - initialCount];
  }

  /** Returns the parents of the shards from {@code firstChild} on, without the initial shards. */
  public List<Integer> listParents(int firstChild) {
    int firstIndex = Math.min(Math.max(0, firstChild - initialCount), parents.length);
    return Arrays.stream(parents, firstIndex, parents.length).boxed().toList();
  }

  /** Returns the shard that held the names of {@code shard} at {@code earlierShardCount}. */
  public int getAncestor(int shard, int earlierShardCount) {
    int ancestor = shard;
    while (ancestor >= Math.max(earlierShardCount, initialCount)) {
      ancestor = getParent(ancestor);
    }
    return ancestor;
  }

  /** Returns the initial shard from which {@code shard} descends. */
  public int getInitialShard(int shard) {
    return rangeIndexes[shard] >> depths[shard];
  }

  /** Returns the highest shard count at which this map and {@code other} were equal, or 0. */
  public int countCommonShards(ShardMap other) {
    if (initialCount != other.initialCount) {
      return 0;
    }
    int mismatch = Arrays.mismatch(parents, other.parents);
    return initialCount + (mismatch < 0 ? parents.length : mismatch);
  }

  /** Returns whether this map is {@code earlier}, or follows from it by splits. */
  public boolean continues(ShardMap earlier) {
    return countCommonShards(earlier) == earlier.getShardCount();
  }

  /** Returns why a client of {@code protocolVersion} must not learn this map, or null. */
  public @Nullable String findClientRefusal(int protocolVersion) {
    return protocolVersion < MIN_SPLIT_PROTOCOL_VERSION && hasSplits()
        ? "the cluster has split its shards, which a client with protocolVersion=%d cannot follow: upgrade the client to release 0.3.0 or later"
            .formatted(protocolVersion)
        : null;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(initialCount).writeList(listParents(0), (id, out) -> out.writeVarLong(id));
  }

  public static ShardMap readFrom(ByteReader reader) {
    try {
      return EMPTY.replaceSplits(reader.readVarInt(), reader.readList(ByteReader::readVarInt));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid shard map: " + e.getMessage());
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof ShardMap map
            && initialCount == map.initialCount
            && Arrays.equals(parents, map.parents));
  }

  @Override
  public int hashCode() {
    return 31 * initialCount + Arrays.hashCode(parents);
  }

  @Override
  public String toString() {
    return "ShardMap[initialCount=" + initialCount + ", shardCount=" + getShardCount() + "]";
  }
}
