package io.gemlog.controller.raft;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ControllerMessage.RaftEnvelope;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FrameFile;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.report.RaftNodeReport;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A running MicroRaft node, on the event loop.
 *
 * <p>Durability ordering: a message leaves only when every earlier write to the store is durable.
 * The exception is a leader's entries, which it sends while it writes its own copy.
 */
final class RaftReplica {
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 4096;
  private static final int SNAPSHOT_INTERVAL_BYTES = 4 << 20;
  private static final int MAX_PENDING_ENTRIES = 64;
  private static final int MAX_HELD_MESSAGES = 1024;
  private static final int MAX_ELECTION_BACKOFF_EXPONENT = 6;

  private final EventLoop loop;
  private final LogStore store;
  private final FrameFile file;
  private final LogImage log;
  private final PeerDirectory peers;
  private final ReplicatedState state;
  private final ScaledScheduler scheduler;
  private final Runnable changeListener;
  private final long generation;
  private final RaftNode node;
  private final QuorumFilter filter;
  private int lastTermWithLeader;

  /** Creates a node on the store's log. {@code changeListener} runs after each change of role. */
  RaftReplica(
      EventLoop loop,
      LogStore store,
      PeerDirectory peers,
      ArbiterDirectory arbiters,
      ReplicatedState state,
      long electionTimeoutNanos,
      Runnable changeListener) {
    log = requireNonNull(store.findLog());
    this.loop = loop;
    this.store = store;
    this.file = store.getFile();
    this.peers = peers;
    this.state = state;
    this.changeListener = changeListener;
    scheduler = new ScaledScheduler(loop, file, electionTimeoutNanos, state::getTimeoutFactor);
    generation = log.getEnd().generation();
    lastTermWithLeader = store.getTerm();
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(ScaledScheduler.ELECTION_TIMEOUT_SECONDS)
            .setLeaderElectionTimeoutMillis(1000)
            .setCommitCountToTakeSnapshot(SNAPSHOT_INTERVAL_ENTRIES)
            .setMaxPendingLogEntryCount(MAX_PENDING_ENTRIES)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
            .build();
    node =
        RaftNode.newBuilder()
            .setGroupId(generation)
            .setRestoredState(log.toRestoredState(new Endpoint(store.getSelf()), store.getTerm()))
            .setConfig(config)
            .setExecutor(scheduler)
            .setClock(scheduler)
            .setRandom(new ElectionJitter())
            .setStore(store)
            .setTransport(new GatedTransport())
            .setStateMachine(new StateMachineAdapter())
            .setRaftNodeReportListener(this::handleReport)
            .build();
    filter = new QuorumFilter(loop, store, new QuorumRule(log, peers), arbiters, node::handle);
    node.start();
  }

  void stop() {
    scheduler.stop();
  }

  /** Returns whether the node has applied its own removal from the group. */
  boolean isTerminated() {
    return node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  @Nullable ControllerId findLeader() {
    RaftEndpoint leader = node.getTerm().getLeaderEndpoint();
    return leader == null || isTerminated() ? null : Endpoint.toController(leader);
  }

  void handleEnvelope(RaftEnvelope envelope) {
    if (envelope.generation() == generation) {
      filter.handleMessage(
          RaftMessageCodec.readMessage(generation, new ByteReader(envelope.payload())),
          envelope.senderLogEnd());
    }
  }

  void handleArbiterState(ArbiterState arbiter, boolean newlyConnected) {
    filter.handleArbiterState(arbiter, newlyConnected);
  }

  /**
   * Passes true to {@code callback} once the entry is applied, or false if its outcome is unknown.
   */
  void replicateEntry(Object entry, Consumer<Boolean> callback) {
    node.replicate(entry)
        .whenComplete((_, failure) -> scheduler.execute(() -> callback.accept(failure == null)));
  }

  /** Starts a change of the members, unless one is in progress. */
  void changeMembership(ControllerId controller, MembershipChangeMode mode) {
    if (node.getStatus() == RaftNodeStatus.ACTIVE) {
      node.changeMembership(
          new Endpoint(controller), mode, node.getCommittedMembers().getLogIndex());
    }
  }

  private void handleReport(RaftNodeReport report) {
    if (report.getReason() == RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE) {
      stopProcess(new IllegalStateException("the Raft node failed: " + report));
    }
    if (report.getTerm().getLeaderEndpoint() != null) {
      lastTermWithLeader = report.getTerm().getTerm();
    }
    scheduler.execute(changeListener);
  }

  /** Throws from a task of its own, since MicroRaft would log the exception and continue. */
  private void stopProcess(RuntimeException cause) {
    scheduler.stop();
    loop.execute(
        () -> {
          throw cause;
        });
  }

  private <T> T callStateMachine(Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      stopProcess(e);
      throw e;
    }
  }

  private final class StateMachineAdapter implements StateMachine {
    private final DeferredTask compaction = new DeferredTask(loop, () -> node.takeSnapshot());
    private List<ArbiterId> arbiters = List.of();

    @Override
    public Object runOperation(long commitIndex, Object operation) {
      if (file.getAppendedBytes() > SNAPSHOT_INTERVAL_BYTES) {
        compaction.request();
      }
      if (operation instanceof ArbiterChange change) {
        arbiters = change.arbiters();
        return change;
      }
      return callStateMachine(
          () -> {
            state.applyEntry((byte[]) operation);
            return commitIndex;
          });
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
      chunkConsumer.accept(new SnapshotContents(callStateMachine(state::encodeSnapshot), arbiters));
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
      SnapshotContents contents = (SnapshotContents) chunks.getFirst();
      arbiters = contents.arbiters();
      callStateMachine(
          () -> {
            state.restoreSnapshot(contents.state());
            return commitIndex;
          });
    }

    /** Returns an empty entry. */
    @Override
    public Object getNewTermOperation() {
      return new byte[0];
    }
  }

  private final class GatedTransport implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      if (message instanceof AppendEntriesRequest) {
        sendNow(target, message);
        return;
      }
      if (message instanceof VoteResponse vote && !filter.tryCastVote(vote)) {
        return;
      }
      if (message instanceof AppendEntriesSuccessResponse && !file.isDurable()) {
        // Acknowledges nothing, but keeps the leader from stepping down during a slow sync.
        sendNow(target, CommitGate.createPartialResponse(message, 0));
      }
      if (file.getWaiterCount() < MAX_HELD_MESSAGES) {
        file.runWhenDurable(() -> sendNow(target, message));
      }
    }

    private void sendNow(RaftEndpoint target, RaftMessage message) {
      if (!scheduler.isStopped()) {
        byte[] payload =
            ByteWriter.encode(writer -> RaftMessageCodec.writeMessage(message, writer));
        ControllerId recipient = Endpoint.toController(target);
        peers.sendMessage(
            recipient,
            new RaftEnvelope(
                generation, recipient, payload, log.getEnd(), store.getSelf(), store.getBootId()));
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return peers.findResult(Endpoint.toController(endpoint)) != null;
    }
  }

  /**
   * The random part of the time allowed for an election. Its range doubles with each term that has
   * no leader, so that an election also completes when syncing a term is slow.
   */
  @SuppressWarnings("serial")
  private final class ElectionJitter extends Random {
    private static final int BASE_RANGE_MILLIS = 1000;

    @Override
    public int nextInt(int ignoredBound) {
      int exponent =
          Math.min(node.getTerm().getTerm() - lastTermWithLeader, MAX_ELECTION_BACKOFF_EXPONENT);
      return loop.getRandom().nextInt(BASE_RANGE_MILLIS << exponent);
    }
  }
}
