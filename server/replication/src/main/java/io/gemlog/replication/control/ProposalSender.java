package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a server's proposals in batches, and repeats each until its outcome is certain. */
public final class ProposalSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProposalSender.class);
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_RESEND_INTERVAL_NANOS = 8 * RESEND_INTERVAL_NANOS;

  /** The leader delays a proposal with one copy, and decides it only when a repetition arrives. */
  private static final long MAX_SOLE_RESEND_INTERVAL_NANOS = 2 * RESEND_INTERVAL_NANOS;

  private static final int MAX_BATCH_SIZE = 4096;

  private record Undecided(Proposal proposal, long sentNanos, long intervalNanos) {}

  private final EventLoop loop;
  private final Member self;
  private final ControllerLink controllers;
  private final Consumer<Propose> relay;
  private final Map<Integer, Undecided> undecided = new LinkedHashMap<>();
  private final List<Proposal> unsent = new ArrayList<>();

  /** The proposals since the last tick, by reason. Writes would wait for logging them at once. */
  private final Map<String, Integer> unloggedCounts = new TreeMap<>();

  private final DeferredTask sendTask;

  /** {@code relay} asks a peer to forward a batch, in case only this server is cut off. */
  public ProposalSender(
      EventLoop loop, Member self, ControllerLink controllers, Consumer<Propose> relay) {
    this.loop = loop;
    this.self = self;
    this.controllers = controllers;
    this.relay = relay;
    this.sendTask = new DeferredTask(loop, this::sendUnsent);
    controllers.addLeaderListener(
        () -> undecided.values().forEach(entry -> sendOnce(entry.proposal())));
  }

  /** Sends {@code proposal} until {@link #markDecided} is called for its shard. */
  public void sendUntilDecided(Proposal proposal) {
    undecided.put(
        proposal.shard(), new Undecided(proposal, loop.getNanoTime(), RESEND_INTERVAL_NANOS));
    sendOnce(proposal);
  }

  public void sendOnce(Proposal proposal) {
    unsent.add(proposal);
    sendTask.request();
  }

  public int getUndecidedCount() {
    return undecided.size();
  }

  public void markDecided(int shard) {
    undecided.remove(shard);
  }

  /** Repeats the overdue proposals, directly and through a peer, at growing intervals. */
  public void onTick(long nowNanos) {
    unloggedCounts.forEach(
        (reason, count) -> LOGGER.info("Proposed to reconfigure shardCount={}: {}", count, reason));
    unloggedCounts.clear();
    List<Proposal> overdue = new ArrayList<>();
    undecided.replaceAll(
        (_, entry) -> {
          if (nowNanos - entry.sentNanos() < entry.intervalNanos()) {
            return entry;
          }
          overdue.add(entry.proposal());
          long maxIntervalNanos =
              entry.proposal().getCopySet().size() == 1
                  ? MAX_SOLE_RESEND_INTERVAL_NANOS
                  : MAX_RESEND_INTERVAL_NANOS;
          return new Undecided(
              entry.proposal(), nowNanos, Math.min(2 * entry.intervalNanos(), maxIntervalNanos));
        });
    sendBatches(overdue, relay.andThen(controllers::send));
  }

  private void sendUnsent() {
    for (Proposal proposal : unsent) {
      unloggedCounts.put(proposal.reason(), unloggedCounts.getOrDefault(proposal.reason(), 0) + 1);
    }
    sendBatches(unsent, controllers.hasLeader() ? controllers::send : relay);
    unsent.clear();
  }

  private void sendBatches(List<Proposal> proposals, Consumer<Propose> destination) {
    for (int start = 0; start < proposals.size(); start += MAX_BATCH_SIZE) {
      int end = Math.min(proposals.size(), start + MAX_BATCH_SIZE);
      destination.accept(new Propose(self, List.copyOf(proposals.subList(start, end))));
    }
  }
}
