package io.gemlog.replication;

import io.gemlog.replication.control.ProposalSender;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Lets each replica react to a change in the state of the peers. With thousands of replicas, those
 * for which a request waits go first. The others follow at the pace of the controllers' decisions,
 * so that an urgent proposal never queues behind many. Owned by the loop. See
 * journal/mass-reconfiguration.md.
 */
final class EvaluationQueue {
  /** Up to this many replicas are evaluated at once, without the queue. */
  static final int MAX_IMMEDIATE_REPLICAS = 1024;

  /** The queue waits while this many proposals are undecided, but never for longer than a tick. */
  private static final int MAX_UNDECIDED_PROPOSALS = 256;

  private static final int SLICE_REPLICAS = 128;

  private final EventLoop loop;
  private final ProposalSender proposals;
  private final SequencedSet<Replica> urgentReplicas = new LinkedHashSet<>();
  private final SequencedSet<Replica> idleReplicas = new LinkedHashSet<>();
  private final Runnable sliceTask = this::evaluateSlice;
  private boolean sliceScheduled;

  /** The proposals that were undecided at the last tick, and may stay so. */
  private int ignoredProposalCount;

  EvaluationQueue(EventLoop loop, ProposalSender proposals) {
    this.loop = loop;
    this.proposals = proposals;
  }

  /**
   * A backup precedes the primaries, since earlier clients announce no request that waits for it.
   */
  void addReplicas(List<Replica> replicas) {
    if (replicas.size() <= MAX_IMMEDIATE_REPLICAS) {
      replicas.forEach(Replica::onPeersChanged);
      return;
    }
    for (Replica replica : replicas) {
      if (replica.isActiveMember()) {
        urgentReplicas.add(replica);
      } else if (replica.isRunningBackup()) {
        idleReplicas.addFirst(replica);
      } else {
        idleReplicas.add(replica);
      }
    }
    scheduleSlice();
  }

  /** A request waits for {@code replica}. */
  void expediteReplica(Replica replica) {
    if (!idleReplicas.isEmpty() && idleReplicas.remove(replica)) {
      urgentReplicas.add(replica);
      scheduleSlice();
    }
  }

  /** Returns whether {@code replica} awaits its turn, and must propose nothing before. */
  boolean isDeferred(Replica replica) {
    return !idleReplicas.isEmpty() && idleReplicas.contains(replica);
  }

  void onViewChanged() {
    ignoredProposalCount = 0;
    scheduleSlice();
  }

  void onTick() {
    ignoredProposalCount = proposals.getUndecidedCount();
    scheduleSlice();
  }

  private boolean mayEvaluateIdleReplica() {
    return !idleReplicas.isEmpty()
        && proposals.getUndecidedCount() - ignoredProposalCount < MAX_UNDECIDED_PROPOSALS;
  }

  private void scheduleSlice() {
    if (!sliceScheduled && (!urgentReplicas.isEmpty() || mayEvaluateIdleReplica())) {
      sliceScheduled = true;
      loop.schedule(0, sliceTask);
    }
  }

  private void evaluateSlice() {
    sliceScheduled = false;
    for (int count = 0; count < SLICE_REPLICAS; count++) {
      if (!urgentReplicas.isEmpty()) {
        urgentReplicas.removeFirst().onPeersChanged();
      } else if (mayEvaluateIdleReplica()) {
        idleReplicas.removeFirst().onPeersChanged();
      }
    }
    scheduleSlice();
  }
}
