package io.gemlog.verification;

import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.verification.cluster.ConfigurationMonitor;
import java.util.HashSet;
import java.util.Set;

/**
 * The shards of which a primary has ever sent a commit or a floor. A write's record follows the
 * first commit of its epoch and carries it, so no other shard has acknowledged a write.
 */
final class CommittedShards {
  private final Set<Integer> shards = new HashSet<>();
  private int knownShardCount;

  CommittedShards(SimulatedNetwork network, ConfigurationMonitor monitor) {
    network.addObserver((_, _, message) -> recordMessage(message));
    monitor.addListener(() -> recordSplits(monitor.getView().getShardMap()));
  }

  boolean containsShard(int shard) {
    return shards.contains(shard);
  }

  private void recordMessage(Message message) {
    switch (message) {
      case Replicate sent -> recordCommit(sent.shard(), sent.commitSequence());
      case Commit sent -> recordCommit(sent.shard(), sent.commitSequence());
      case StartStream sent -> recordCommit(sent.shard(), sent.commitPosition().sequence());
      case RaiseFloors sent ->
          sent.floors().forEach(floor -> recordCommit(floor.shard(), floor.position().sequence()));
      default -> {}
    }
  }

  private void recordCommit(int shard, long sequence) {
    if (sequence > 0) {
      shards.add(shard);
    }
  }

  private void recordSplits(ShardMap map) {
    for (int child = knownShardCount; knownShardCount > 0 && child < map.getShardCount(); child++) {
      if (shards.contains(map.getAncestor(child, knownShardCount))) {
        shards.add(child);
      }
    }
    knownShardCount = Math.max(knownShardCount, map.getShardCount());
  }
}
