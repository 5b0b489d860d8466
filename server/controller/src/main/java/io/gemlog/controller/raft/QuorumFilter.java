package io.gemlog.controller.raft;

import io.gemlog.protocol.message.ArbiterMessage;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ArbiterMessage.RequestVote;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.runtime.EventLoop;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the network and a Raft node, and routes the votes and acknowledgments of the
 * current term through a {@link VoteGate} and a {@link CommitGate}. Owned by the event loop.
 */
final class QuorumFilter {
  private final EventLoop loop;
  private final LogStore store;
  private final QuorumRule quorum;
  private final ArbiterDirectory arbiters;
  private final Consumer<RaftMessage> node;
  private final int initialTerm;
  private int term;
  private int lastVoteTerm;
  private @Nullable VoteGate votes;
  private @Nullable CommitGate commits;
  private @Nullable ArbiterMessage lastRequest;

  QuorumFilter(
      EventLoop loop,
      LogStore store,
      QuorumRule quorum,
      ArbiterDirectory arbiters,
      Consumer<RaftMessage> node) {
    this.loop = loop;
    this.store = store;
    this.quorum = quorum;
    this.arbiters = arbiters;
    this.node = node;
    this.initialTerm = store.getTerm();
  }

  void handleMessage(RaftMessage message, LogEnd senderLogEnd) {
    updateTerm();
    switch (message) {
      case VoteResponse vote when vote.isGranted() -> {
        if (isOwnResponse(vote)) {
          getVoteGate().handleVote(vote, senderLogEnd);
        }
      }
      case AppendEntriesSuccessResponse response -> {
        if (isOwnResponse(response)) {
          getCommitGate().handleResponse(response);
        }
      }
      // The voters would start the next election before slow arbiters have responded.
      case PreVoteRequest _ when votes != null && votes.isWaitingForArbiters() -> {}
      case PreVoteRequest request when request.getTerm() < term -> node.accept(raiseTerm(request));
      default -> node.accept(message);
    }
  }

  /**
   * MicroRaft refuses a pre-vote for an earlier term, and its sender does not adopt the later one.
   * If only that sender's log can win, no election would start. The election corrects its term.
   */
  private PreVoteRequest raiseTerm(PreVoteRequest request) {
    return LogCodec.MODELS
        .createPreVoteRequestBuilder()
        .setGroupId(request.getGroupId())
        .setSender(request.getSender())
        .setTerm(term)
        .setLastLogTerm(request.getLastLogTerm())
        .setLastLogIndex(request.getLastLogIndex())
        .build();
  }

  void handleArbiterState(ArbiterState state, boolean newlyConnected) {
    updateTerm();
    if (!quorum.log().getArbiters().contains(state.sender())) {
      return;
    }
    if (votes != null) {
      votes.handleArbiterState(state);
    }
    if (commits != null) {
      commits.handleArbiterState(state);
    }
    if (newlyConnected && lastRequest != null) {
      arbiters.sendRequest(state.sender(), lastRequest);
    }
  }

  /**
   * Returns whether the node may send {@code vote}. Raft would repeat a vote for the same
   * candidate, which asks twice only if its old disk has forgotten a term that it may have led.
   */
  boolean tryCastVote(VoteResponse vote) {
    if (!vote.isGranted()) {
      return true;
    }
    boolean first = vote.getTerm() > lastVoteTerm;
    lastVoteTerm = vote.getTerm();
    return first;
  }

  /** A response of the initial term belongs to a candidate or leader from before the restart. */
  private boolean isOwnResponse(RaftMessage response) {
    return response.getTerm() == term && term > initialTerm;
  }

  private void updateTerm() {
    if (term != store.getTerm()) {
      term = store.getTerm();
      votes = null;
      commits = null;
      lastRequest = null;
    }
  }

  private VoteGate getVoteGate() {
    if (votes == null) {
      LogEnd logEnd = quorum.log().getEnd();
      RequestVote request = new RequestVote(logEnd.generation() + term, logEnd);
      votes = new VoteGate(store.getSelf(), quorum, request, this::sendToArbiters, node);
    }
    return votes;
  }

  private CommitGate getCommitGate() {
    if (commits == null) {
      commits = new CommitGate(loop, store, quorum, this::sendToArbiters, node);
    }
    return commits;
  }

  private void sendToArbiters(ArbiterMessage request) {
    lastRequest = request;
    quorum.log().getArbiters().forEach(arbiter -> arbiters.sendRequest(arbiter, request));
  }
}
