package io.gemlog.verification.durability;

import static io.gemlog.verification.history.Invariant.P1_DURABILITY;
import static io.gemlog.verification.history.Invariant.P2_AGREEMENT;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.storage.ShardStorage;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.history.LogHistory;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads each member's disk without a server: every one of them must hold every entry by itself.
 *
 * @param requiredShardCount excludes the splits that were decided too recently to be on every disk
 */
public record ReplicaAudit(
    SimulatedCluster cluster, List<LogHistory> logs, int requiredShardCount) {
  /** What a replica holds of one log. */
  private record Contents(LogState state, List<ByteBuffer> payloads) {}

  public void checkReplicas() {
    Map<LogHistory, Contents> salvagedContents = new HashMap<>();
    for (ClusterNode server : cluster.getServers()) {
      for (int partition = 0; partition < server.getPartitionCount(); partition++) {
        int id = Partitions.getId(server.getId(), partition);
        DiskImage.open(server, partition)
            .ifPresent(image -> logs.forEach(log -> checkLog(image, id, log, salvagedContents)));
      }
    }
  }

  private void checkLog(
      DiskImage image, int id, LogHistory log, Map<LogHistory, Contents> salvagedContents) {
    ShardConfiguration shard = cluster.getMonitor().getShardOf(log.getName());
    if (shard.findMember(id) == null) {
      return;
    }
    ShardStorage replica =
        image.openReplica(
            shard.shard(), cluster.getMonitor().getView().getShardMap(), requiredShardCount);
    LogName name = LogName.of(log.getName());
    LogState state = replica.getLogState(name);
    List<Entry> entries = image.readEntries(replica, name);
    if (log.isSalvaged()) {
      Contents contents =
          new Contents(
              state, entries.stream().map(entry -> ByteBuffer.wrap(entry.data())).toList());
      Contents expected = salvagedContents.computeIfAbsent(log, _ -> contents);
      P2_AGREEMENT.check(
          contents.equals(expected),
          "%s holds the salvaged log=%s with %s, another member with other entries or %s",
          image.server(),
          name,
          state,
          expected.state);
    } else {
      P1_DURABILITY.check(
          state.lastEntryNumber() >= log.getBounds().lastEntryNumber(),
          "%s holds log=%s with %s, below %s",
          image.server(),
          name,
          state,
          log.getBounds());
      log.observeSlice(new LogSlice(state, entries), 1L, Integer.MAX_VALUE, log.getBounds());
    }
  }
}
