package io.gemlog.replication;

import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Ticks the <i>active</i> replicas of a server. A replica is active from an event that may give it
 * periodic work, until a tick leaves it without any. Each tick also activates the {@linkplain
 * Replica#isSettled unsettled} replicas, up to a limit. A slow sweep activates every replica in
 * turn, for timers such as the expiry of sessions. Owned by the loop. See journal/idle-servers.md.
 */
final class ReplicaTicker {
  private static final long MAX_SWEEP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** One iteration of the loop ticks at most this many replicas, in about 0.2 ms. */
  private static final int SLICE_REPLICAS = 128;

  private static final int MAX_UNSETTLED_PER_TICK = 256;

  private final EventLoop loop;
  private final double sweepSharePerTick;
  private final Deque<Replica> activeReplicas = new ArrayDeque<>();

  /** As of their last ticks, in the order of their next turns. */
  private final SequencedSet<Replica> unsettledReplicas = new LinkedHashSet<>();

  private final Runnable sliceTask = this::tickSlice;

  /** How many of the first {@link #activeReplicas} still await the current tick. */
  private int dueCount;

  private int sweepIndex;
  private double sweepCredit;

  ReplicaTicker(EventLoop loop, ReplicationSettings settings) {
    this.loop = loop;
    long sweepNanos =
        Math.clamp(
            TimeUnit.MILLISECONDS.toNanos(settings.deduplicationHorizonMillis()) / 8,
            ReplicationSettings.TICK_NANOS,
            MAX_SWEEP_NANOS);
    this.sweepSharePerTick = (double) ReplicationSettings.TICK_NANOS / sweepNanos;
  }

  /** Only {@link Replica#activate} calls this. */
  void addReplica(Replica replica) {
    activeReplicas.addLast(replica);
  }

  /** Returns the replicas that are not {@linkplain Replica#isSettled settled}. */
  List<Replica> listUnsettledReplicas() {
    return List.copyOf(unsettledReplicas);
  }

  void removeReplica(Replica replica) {
    unsettledReplicas.remove(replica);
  }

  /** Continues the sweep over all {@code replicas}, and starts to tick the active ones. */
  void onTick(List<Replica> replicas) {
    for (sweepCredit += sweepSharePerTick * replicas.size();
        sweepCredit >= 1 && !replicas.isEmpty();
        sweepCredit--) {
      sweepIndex = (sweepIndex + 1) % replicas.size();
      replicas.get(sweepIndex).activate();
    }
    for (int count = Math.min(unsettledReplicas.size(), MAX_UNSETTLED_PER_TICK);
        count > 0;
        count--) {
      Replica replica = unsettledReplicas.getFirst();
      unsettledReplicas.addLast(replica);
      replica.activate();
    }
    if (dueCount == 0) {
      dueCount = activeReplicas.size();
      tickSlice();
    }
  }

  private void tickSlice() {
    long nowNanos = loop.getNanoTime();
    for (int count = 0; count < SLICE_REPLICAS && dueCount > 0; count++, dueCount--) {
      Replica replica = activeReplicas.removeFirst();
      if (replica.runTick(nowNanos)) {
        activeReplicas.addLast(replica);
      }
      if (!replica.isSettled()) {
        unsettledReplicas.add(replica);
      } else if (!unsettledReplicas.isEmpty()) {
        unsettledReplicas.remove(replica);
      }
    }
    if (dueCount > 0) {
      loop.schedule(0, sliceTask);
    }
  }
}
