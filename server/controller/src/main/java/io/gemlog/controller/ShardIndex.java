package io.gemlog.controller;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the shards of a server, and those that lack a copy, without decoding every configuration.
 * Each query first reads the changes of the view. Owned by the loop.
 */
final class ShardIndex {
  private final ClusterView view;
  private final Map<Integer, BitSet> shardsByServerId = new HashMap<>();
  private final Map<Integer, int[]> serverIdsByShard = new HashMap<>();
  private final BitSet incompleteShards = new BitSet();
  private long viewIndex;

  ShardIndex(ClusterView view) {
    this.view = view;
  }

  /** Returns the shards of which one of {@code servers} is a member or a witness. */
  BitSet findShardsWithCopyOn(List<Member> servers) {
    applyChanges();
    BitSet shards = new BitSet();
    for (Member server : servers) {
      shards.or(getShards(server.serverId()));
    }
    return shards;
  }

  /** Returns the shards with fewer copies than targets. */
  BitSet findIncompleteShards() {
    applyChanges();
    return (BitSet) incompleteShards.clone();
  }

  private BitSet getShards(int serverId) {
    return shardsByServerId.computeIfAbsent(serverId, _ -> new BitSet());
  }

  private void applyChanges() {
    for (ShardConfiguration configuration : view.getDeltaAfter(viewIndex).shards()) {
      int shard = configuration.shard();
      List<Member> copySet = configuration.getCopySet();
      int[] serverIds = new int[copySet.size()];
      int[] previousIds = serverIdsByShard.put(shard, serverIds);
      if (previousIds != null) {
        for (int serverId : previousIds) {
          getShards(serverId).clear(shard);
        }
      }
      for (int index = 0; index < serverIds.length; index++) {
        serverIds[index] = copySet.get(index).serverId();
        getShards(serverIds[index]).set(shard);
      }
      incompleteShards.set(shard, copySet.size() < configuration.targets().size());
    }
    viewIndex = view.getIndex();
  }
}
