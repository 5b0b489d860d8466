package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Int2IntCounterMap;

/** The servers that the configurations of this server's shards name. Owned by the loop. */
final class SharingServers {
  private final int ownId;

  /** How often those configurations name each server. */
  private final Int2IntCounterMap countsByServerId = new Int2IntCounterMap(0);

  private boolean added;
  private boolean removed;

  SharingServers(int ownId) {
    this.ownId = ownId;
  }

  void addConfiguration(ShardConfiguration configuration) {
    countConfiguration(configuration, 1);
  }

  void removeConfiguration(ShardConfiguration configuration) {
    countConfiguration(configuration, -1);
  }

  /** Returns whether a server has been added since {@link #takeServerIds}. */
  boolean hasAddedServer() {
    return added;
  }

  boolean hasRemovedServer() {
    return removed;
  }

  Set<Integer> takeServerIds() {
    added = false;
    removed = false;
    Set<Integer> serverIds = new TreeSet<>();
    countsByServerId.forEach((serverId, _) -> serverIds.add(serverId));
    return serverIds;
  }

  private void countConfiguration(ShardConfiguration configuration, int change) {
    if (configuration.involvesServer(ownId)) {
      for (int serverId : configuration.targets()) {
        countServer(serverId, change);
      }
      for (List<Member> copySet : configuration.getCopySets()) {
        for (Member member : copySet) {
          countServer(member.serverId(), change);
        }
      }
    }
  }

  private void countServer(int serverId, int change) {
    int previousCount = countsByServerId.getAndAdd(serverId, change);
    added |= previousCount == 0;
    removed |= previousCount + change == 0;
  }
}
