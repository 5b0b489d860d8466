package io.gemlog.bench.timeline;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.runtime.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Traces the steps that a server takes as the next primary of a shard. It runs within those steps,
 * for the first time, so it avoids the cost of linking lambdas. Owned by the loop.
 */
final class ShardObserver {
  private record PendingWrite(Connection connection, long requestId, int shard) {}

  private final TraceFile trace;
  private final int serverId;
  private final Map<Integer, ShardConfiguration> configurations = new HashMap<>();

  /** By shard, the end of the backlog that each new stream has yet to acknowledge. */
  private final Int2ObjectHashMap<Map<PeerObserver, Long>> backlogs = new Int2ObjectHashMap<>();

  /** The shards that this server has taken over, and for which it has received no write since. */
  private final IntHashSet unwrittenShards = new IntHashSet();

  private final List<PendingWrite> pendingWrites = new ArrayList<>();
  private final List<ShardConfiguration> installingShards = new ArrayList<>();
  private ShardMap shardMap = ShardMap.EMPTY;

  ShardObserver(TraceFile trace, int serverId) {
    this.trace = trace;
    this.serverId = serverId;
  }

  /** Passes each shard that has a new version to {@code onReconfigured}. */
  void beginInstallation(ClusterDelta delta, IntConsumer onReconfigured) {
    if (delta.shardCount() > shardMap.getShardCount()) {
      shardMap = delta.applyTo(shardMap);
    }
    for (ShardConfiguration next : delta.shards()) {
      ShardConfiguration previous = configurations.get(next.shard());
      if (previous == null || next.version() > previous.version()) {
        configurations.put(next.shard(), next);
        onReconfigured.accept(next.shard());
        if (previous != null && next.getPrimary().serverId() == serverId) {
          installingShards.add(next);
          trace.addEvent(EventType.RECEIVED, next.shard(), next.version());
          if (next.epoch() != previous.epoch()) {
            backlogs.remove(next.shard());
            unwrittenShards.add(next.shard());
          }
        }
      }
    }
  }

  void endInstallation() {
    for (ShardConfiguration installed : installingShards) {
      trace.addEvent(EventType.INSTALLED, installed.shard(), installed.version());
    }
    installingShards.clear();
  }

  /** Two servers may have two links, so a stream belongs to a peer and not to a connection. */
  void onSentToPeer(PeerObserver peer, Message message) {
    if (!installingShards.isEmpty() && message instanceof StartStream start) {
      recordBacklog(peer, start.shard(), start.commitPosition().sequence());
    } else if (!installingShards.isEmpty() && message instanceof Replicate replicate) {
      recordBacklog(peer, replicate.shard(), replicate.record().sequence());
    }
  }

  /** A suspended server gets a stream too, for which no commit waits. */
  private void recordBacklog(PeerObserver peer, int shard, long sequence) {
    ShardConfiguration configuration = configurations.get(shard);
    if (configuration == null || !configuration.hasCopyOn(peer.peerId)) {
      return;
    }
    if (!backlogs.containsKey(shard)) {
      backlogs.put(shard, new IdentityHashMap<>(4));
    }
    backlogs.get(shard).put(peer, sequence);
  }

  void onReceivedFromPeer(PeerObserver peer, Message message) {
    if (!backlogs.isEmpty() && message instanceof Acknowledge acknowledge) {
      Map<PeerObserver, Long> backlog = backlogs.get(acknowledge.shard());
      if (backlog != null
          && acknowledge.durableSequence() >= backlog.getOrDefault(peer, Long.MAX_VALUE)) {
        backlog.remove(peer);
        if (backlog.isEmpty()) {
          backlogs.remove(acknowledge.shard());
          trace.addEvent(EventType.ACKNOWLEDGED, acknowledge.shard(), 0);
        }
      }
    }
  }

  /** Observes a message to a client or a controller. */
  void onSent(Connection connection, Message message) {
    if (!pendingWrites.isEmpty() && message instanceof WriteResult result) {
      recordResult(connection, result.requestId());
    } else if (message instanceof Propose propose && propose.proposer().serverId() == serverId) {
      for (Proposal proposal : propose.proposals()) {
        trace.addEvent(EventType.PROPOSED, proposal.shard(), proposal.expectedVersion());
      }
    }
  }

  private void recordResult(Connection connection, long requestId) {
    for (int index = 0; index < pendingWrites.size(); index++) {
      PendingWrite write = pendingWrites.get(index);
      if (write.requestId() == requestId && write.connection().equals(connection)) {
        trace.addEvent(EventType.WRITE_ANSWERED, pendingWrites.remove(index).shard(), 0);
        return;
      }
    }
  }

  void onReceived(Connection connection, Message message) {
    if (!unwrittenShards.isEmpty() && message instanceof Write write) {
      recordWrite(connection, write);
    }
  }

  /** Inline, the first {@link PendingWrite} would discard the server's compiled input path. */
  private void recordWrite(Connection connection, Write write) {
    int shard = shardMap.getShard(write.name());
    if (unwrittenShards.remove(shard)) {
      trace.addEvent(EventType.WRITE_RECEIVED, shard, 0);
      pendingWrites.add(new PendingWrite(connection, write.requestId(), shard));
    }
  }
}
