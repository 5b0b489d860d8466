package io.gemlog.server;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.storage.ErasureStatus;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * The erasures that operators wait for. Each starts once every replica that the server held at the
 * request has committed all earlier trims and deletes, or has been dropped. Owned by the loop.
 */
final class ErasureRequests {
  /** An older request is forgotten, and starts again if it is repeated. */
  private static final int MAX_REQUESTS = 64;

  private final Storage storage;
  private final ClusterView view;
  private final Supplier<Member> self;
  private final SequencedMap<Long, Request> requestsById = new LinkedHashMap<>();

  ErasureRequests(Storage storage, ClusterView view, Supplier<Member> self) {
    this.storage = storage;
    this.view = view;
    this.self = self;
  }

  /** Starts or continues the erasure that {@code message} names, and returns its state. */
  AdminResult advanceRequest(EraseData message) {
    if (view.getIndex() < message.viewIndex()) {
      return new AdminResult(Outcome.RETRY, "waits for the current view of the cluster");
    }
    Request request = requestsById.computeIfAbsent(message.requestId(), _ -> new Request());
    if (requestsById.size() > MAX_REQUESTS) {
      requestsById.pollFirstEntry();
    }
    return request.advance();
  }

  private final class Request {
    private final List<Integer> laggingShards = new ArrayList<>(storage.getShards());

    /**
     * The tail of each replica when it was first seen as a member, which has all earlier writes.
     */
    private final Map<Integer, Long> tailSequencesByShard = new HashMap<>();

    private long pass;

    AdminResult advance() {
      laggingShards.retainAll(new HashSet<>(storage.getShards()));
      laggingShards.removeIf(this::hasCommittedEarlierWrites);
      if (!laggingShards.isEmpty()) {
        return new AdminResult(
            Outcome.RETRY,
            "waits for " + laggingShards.size() + " replicas to catch up or to be dropped");
      }
      if (pass == 0) {
        pass = storage.requestErasure();
      }
      ErasureStatus status = storage.getErasureStatus();
      if (status.completedPass() < pass) {
        return new AdminResult(Outcome.RETRY, "is rewriting its files");
      }
      return status.quarantinedFiles().isEmpty()
          ? new AdminResult(Outcome.DONE, "has erased its removed data")
          : AdminResult.ofRefusal(
              "keeps the files of a damaged disk, such as %s: delete them, and repeat the command"
                  .formatted(status.quarantinedFiles().getFirst()));
    }

    /** A key beyond the shard count holds the records of a witness, which can only be dropped. */
    private boolean hasCommittedEarlierWrites(int shard) {
      if (shard >= view.getShardCount() || !view.getShard(shard).members().contains(self.get())) {
        return false;
      }
      ShardStorage replica = storage.openShard(shard);
      return replica.getCommitSequence()
          >= tailSequencesByShard.merge(shard, replica.getLastSequence(), Math::min);
    }
  }
}
