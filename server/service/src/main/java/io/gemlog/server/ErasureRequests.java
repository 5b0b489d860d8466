package io.gemlog.server;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.replication.witness.Segment;
import io.gemlog.runtime.EventLoop;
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
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The erasures that operators wait for. Each starts once every replica that the server held at the
 * request has committed all earlier trims and deletes, or has been dropped. It starts again when
 * the server copies data, since the source may not have erased it yet. Owned by the loop.
 */
final class ErasureRequests {
  /** An older request is forgotten, and starts again if it is repeated. */
  private static final int MAX_REQUESTS = 64;

  private final EventLoop loop;
  private final Storage storage;
  private final ClusterView view;
  private final Supplier<Member> self;
  private final SequencedMap<Long, Request> requestsById = new LinkedHashMap<>();

  ErasureRequests(EventLoop loop, Storage storage, ClusterView view, Supplier<Member> self) {
    this.loop = loop;
    this.storage = storage;
    this.view = view;
    this.self = self;
  }

  /** Starts or continues the erasure that {@code message} names, and returns its state. */
  AdminResult advanceRequest(EraseData message) {
    if (view.getIndex() < message.viewIndex()) {
      return new AdminResult(Outcome.RETRY, "waits for the current view of the cluster");
    }
    Request request =
        requestsById.compute(
            message.requestId(),
            (_, earlier) -> earlier == null || earlier.hasCopiedData() ? new Request() : earlier);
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

    private final Set<ShardStorage> replicas = listReplicas();

    private @Nullable UnfinishedForks forks;
    private List<LogName> abandonedForks = List.of();
    private long pass;

    boolean hasCopiedData() {
      ErasureStatus status = storage.getErasureStatus();
      return !replicas.containsAll(listReplicas())
          || (pass > 0 && status.completedPass() >= pass && status.repairedSincePass());
    }

    /** A new segment of a witness has only records that follow the request. */
    private Set<ShardStorage> listReplicas() {
      return storage.getShards().stream()
          .filter(key -> key < Limits.MAX_SHARD_COUNT || key >= Segment.getScratchKey(0))
          .map(storage::openShard)
          .collect(Collectors.toSet());
    }

    AdminResult advance() {
      laggingShards.retainAll(new HashSet<>(storage.getShards()));
      laggingShards.removeIf(this::hasCommittedEarlierWrites);
      if (!laggingShards.isEmpty()) {
        return new AdminResult(
            Outcome.RETRY,
            "waits for " + laggingShards.size() + " replicas to catch up or to be dropped");
      }
      if (pass == 0) {
        List<ShardStorage> current = storage.getShards().stream().map(storage::openShard).toList();
        forks = forks == null ? new UnfinishedForks(loop, current) : forks;
        List<LogName> abandoned = forks.findAbandonedCopies(current);
        if (abandoned == null) {
          return new AdminResult(Outcome.RETRY, "waits for the copies of unfinished forks");
        }
        abandonedForks = abandoned;
        pass = storage.requestErasure();
      }
      ErasureStatus status = storage.getErasureStatus();
      if (status.completedPass() < pass) {
        return new AdminResult(Outcome.RETRY, "is rewriting its files");
      }
      if (!abandonedForks.isEmpty()) {
        return AdminResult.ofRefusal(
            "keeps what unfinished forks have copied to logs such as %s: repeat those forks or delete those logs, and repeat the command"
                .formatted(abandonedForks));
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
