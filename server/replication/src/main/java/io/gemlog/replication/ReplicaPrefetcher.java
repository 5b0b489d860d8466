package io.gemlog.replication;

import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Loads the replicas that a peer's messages name into the CPU cache. Nearly each names another, and
 * reaches its records through a chain of cache misses, which overlap in short loops over the batch.
 * It changes no state. Owned by the loop. See journal/request-cost.md.
 */
final class ReplicaPrefetcher {
  private final Int2ObjectHashMap<Replica> replicasByShard;

  /** Java has no prefetch instruction. Storing this sum makes the compiler keep the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  ReplicaPrefetcher(Int2ObjectHashMap<Replica> replicasByShard) {
    this.replicasByShard = replicasByShard;
  }

  void prefetchReplicas(List<Message> messages) {
    @Nullable Replica[] replicas = new Replica[messages.size()];
    for (int index = 0; index < replicas.length; index++) {
      if (messages.get(index) instanceof Replicate replicate) {
        replicas[index] = replicasByShard.get(replicate.shard());
      } else if (messages.get(index) instanceof Acknowledge acknowledge) {
        replicas[index] = replicasByShard.get(acknowledge.shard());
      }
    }
    long sum = 0;
    for (Replica replica : replicas) {
      if (replica != null) {
        sum += replica.getStorage().getLastSequence();
        sum += replica.getWitnessReceiver().isAppointed() ? 1 : 0;
      }
    }
    for (Replica replica : replicas) {
      if (replica != null) {
        sum +=
            replica.getRole() instanceof Primary primary
                ? primary.prefetchStreams()
                : replica.getFollower().getMatchedSequence();
      }
    }
    for (Replica replica : replicas) {
      sum += replica == null ? 0 : replica.getStorage().prefetchRecords();
    }
    loadedSum += sum;
  }
}
