package io.gemlog.controller;

import io.gemlog.protocol.message.ControlMessage.Propose;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds the servers' proposals while the next entry is full. The loss of a zone changes every
 * shard, and the leader would send no heartbeat while it examined them all. A repeated proposal
 * that has waited here finds its shard decided. Local to one term of a leader.
 */
final class ProposalQueue {
  /** Further ones are dropped, and their servers repeat them. */
  private static final int MAX_PROPOSAL_COUNT = 1 << 17;

  private final CommandQueue commands;
  private final Consumer<Propose> handler;
  private final Queue<Propose> requests = new ArrayDeque<>();
  private int proposalCount;

  ProposalQueue(CommandQueue commands, Consumer<Propose> handler) {
    this.commands = commands;
    this.handler = handler;
    commands.setDecisionListener(this::handleRequests);
  }

  void addRequest(Propose request) {
    if (proposalCount < MAX_PROPOSAL_COUNT) {
      requests.add(request);
      proposalCount += request.proposals().size();
    }
    handleRequests();
  }

  private void handleRequests() {
    while (!requests.isEmpty() && !commands.hasFullBatch()) {
      Propose request = requests.remove();
      proposalCount -= request.proposals().size();
      handler.accept(request);
    }
  }
}
