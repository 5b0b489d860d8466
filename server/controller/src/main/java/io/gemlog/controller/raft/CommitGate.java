package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.ArbiterMessage;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ArbiterMessage.RecordLogEnd;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.runtime.EventLoop;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds back the acknowledgments of one term from a leader's Raft node, which would commit with a
 * majority, until they satisfy the {@link QuorumRule}. Owned by the event loop.
 *
 * <p>The arbiters learn of an entry only when a majority has stored it, so they never refuse the
 * candidate of a majority with intact disks.
 */
final class CommitGate {
  /** How long a voter that has kept up may follow the majority before the arbiters are asked. */
  private static final long ARBITER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A leader that lacks a quorum for this long hears nothing more, and so steps down. */
  private static final long QUORUM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final LogStore store;
  private final QuorumRule quorum;
  private final int term;
  private final Consumer<ArbiterMessage> arbiters;
  private final Consumer<RaftMessage> node;
  private final Map<ControllerId, Long> storedIndexes = new HashMap<>();
  private final Map<ArbiterId, Long> recordedIndexes = new HashMap<>();
  private final Map<ControllerId, AppendEntriesSuccessResponse> heldResponses =
      new LinkedHashMap<>();

  /** The node may commit through this index. */
  private long quorumIndex;

  private long majorityIndex;
  private long ownSyncIndex;

  /** When a majority was last not waiting for the rest of a quorum. */
  private long progressNanos;

  CommitGate(
      EventLoop loop,
      LogStore store,
      QuorumRule quorum,
      Consumer<ArbiterMessage> arbiters,
      Consumer<RaftMessage> node) {
    this.loop = loop;
    this.store = store;
    this.quorum = quorum;
    this.term = store.getTerm();
    this.arbiters = arbiters;
    this.node = node;
    // Raft commits no entry of an earlier term by counting its copies.
    quorumIndex = quorum.log().getLastIndexBefore(term);
    majorityIndex = quorumIndex;
  }

  void handleResponse(AppendEntriesSuccessResponse response) {
    ControllerId follower = Endpoint.toController(response.getSender());
    watchOwnLog();
    recordStoredIndex(follower, response.getLastLogIndex());
    if (loop.getNanoTime() - progressNanos < QUORUM_TIMEOUT_NANOS && !tryPassResponse(response)) {
      heldResponses.put(follower, response);
    }
  }

  void handleArbiterState(ArbiterState state) {
    if (state.logEnd().equals(createLogEnd(state.logEnd().index()))) {
      recordedIndexes.put(state.sender(), state.logEnd().index());
      advanceQuorumIndex();
    }
  }

  private void watchOwnLog() {
    long index = quorum.log().getEnd().index();
    if (index > ownSyncIndex) {
      ownSyncIndex = index;
      store.getFile().runWhenDurable(() -> recordStoredIndex(store.getSelf(), index));
    }
  }

  private void recordStoredIndex(ControllerId controller, long index) {
    if (store.getTerm() != term) {
      return;
    }
    if (majorityIndex == quorumIndex) {
      progressNanos = loop.getNanoTime();
    }
    storedIndexes.merge(controller, index, Math::max);
    long previousIndex = majorityIndex;
    while (quorum.hasMajority(hasReached(storedIndexes, majorityIndex + 1))) {
      majorityIndex++;
    }
    advanceQuorumIndex();
    if (majorityIndex > Math.max(previousIndex, quorumIndex)) {
      scheduleArbiterRequest(majorityIndex);
    }
  }

  private void scheduleArbiterRequest(long index) {
    boolean votersSufficed = quorum.hasQuorum(hasReached(storedIndexes, quorumIndex), _ -> false);
    Runnable request =
        () -> {
          if (index > quorumIndex && store.getTerm() == term) {
            arbiters.accept(new RecordLogEnd(createLogEnd(majorityIndex)));
          }
        };
    if (votersSufficed) {
      loop.schedule(ARBITER_DELAY_NANOS, request);
    } else {
      request.run();
    }
  }

  private void advanceQuorumIndex() {
    long previousIndex = quorumIndex;
    while (quorumIndex < majorityIndex
        && quorum.hasQuorum(
            hasReached(storedIndexes, quorumIndex + 1),
            hasReached(recordedIndexes, quorumIndex + 1))) {
      quorumIndex++;
    }
    if (quorumIndex > previousIndex) {
      progressNanos = loop.getNanoTime();
      heldResponses.values().removeIf(this::tryPassResponse);
    }
  }

  /** Passes on what {@link #quorumIndex} permits of {@code response}, and returns whether all. */
  private boolean tryPassResponse(AppendEntriesSuccessResponse response) {
    boolean whole = response.getLastLogIndex() <= quorumIndex;
    node.accept(whole ? response : createPartialResponse(response, quorumIndex));
    return whole;
  }

  /** Returns an acknowledgment of {@code index} that leaves the leader's request outstanding. */
  static RaftMessage createPartialResponse(RaftMessage response, long index) {
    return LogCodec.MODELS
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(response.getGroupId())
        .setSender(response.getSender())
        .setTerm(response.getTerm())
        .setLastLogIndex(index)
        .build();
  }

  private LogEnd createLogEnd(long index) {
    return new LogEnd(quorum.log().getEnd().generation(), term, index);
  }

  private static <N> Predicate<N> hasReached(Map<N, Long> indexes, long index) {
    return member -> indexes.getOrDefault(member, 0L) >= index;
  }
}
