package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.ArbiterMessage;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ArbiterMessage.RequestVote;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds back the votes of one term from a candidate's Raft node, which would lead with a majority,
 * until they satisfy the {@link QuorumRule}. Owned by the event loop.
 */
final class VoteGate {
  private final QuorumRule quorum;
  private final RequestVote request;
  private final Consumer<ArbiterMessage> arbiters;
  private final Consumer<RaftMessage> node;
  private final Set<ControllerId> voters = new HashSet<>();
  private final Set<ArbiterId> votingArbiters = new HashSet<>();
  private final List<VoteResponse> heldVotes = new ArrayList<>();

  VoteGate(
      ControllerId self,
      QuorumRule quorum,
      RequestVote request,
      Consumer<ArbiterMessage> arbiters,
      Consumer<RaftMessage> node) {
    this.quorum = quorum;
    this.request = request;
    this.arbiters = arbiters;
    this.node = node;
    voters.add(self);
  }

  boolean isWaitingForArbiters() {
    return !heldVotes.isEmpty() && quorum.hasMajority(voters::contains);
  }

  /**
   * Counts a granted vote, unless the voter's log is ahead. It then responds to a process that had
   * more of the log, before this disk was rolled back.
   */
  void handleVote(VoteResponse vote, LogEnd voterLogEnd) {
    boolean requested = isWaitingForArbiters();
    if (voterLogEnd.compareTo(request.logEnd()) <= 0
        && voters.add(Endpoint.toController(vote.getSender()))) {
      heldVotes.add(vote);
      releaseVotes();
    }
    if (!requested && isWaitingForArbiters()) {
      arbiters.accept(request);
    }
  }

  void handleArbiterState(ArbiterState state) {
    if (state.voteGranted() && state.term() == request.term()) {
      votingArbiters.add(state.sender());
      releaseVotes();
    }
  }

  private void releaseVotes() {
    if (quorum.hasQuorum(voters::contains, votingArbiters::contains)) {
      heldVotes.forEach(node);
      heldVotes.clear();
    }
  }
}
