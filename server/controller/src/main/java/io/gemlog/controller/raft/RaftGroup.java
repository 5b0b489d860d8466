package io.gemlog.controller.raft;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ControllerMessage;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.protocol.message.ControllerMessage.Probe;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import io.gemlog.protocol.message.ControllerMessage.RaftEnvelope;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This controller's part in the Raft group. Owned by the event loop.
 *
 * <p>It starts out recovering. It runs a Raft node once {@link RecoveryRule} has chosen a log and
 * that log is durable, and recovers again if the group removes it or a new generation appears.
 */
public final class RaftGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Address address;
  private final ReplicatedState state;
  private final long electionTimeoutNanos;
  private final Runnable roleListener;
  private final LogStore store;
  private final VoterBoots voterBoots;
  private final PeerDirectory peers;
  private final ArbiterDirectory arbiterDirectory = new ArbiterDirectory(this::handleArbiterState);
  private final StallDetector stallDetector = new StallDetector();
  private @Nullable RaftReplica replica;
  private RecoveryRule.@Nullable Adopt pendingAdoption;
  private long lastProgressNanos;
  private Runnable bootListener = () -> {};
  private String waitReason = "starting";
  private boolean stopped;

  /**
   * Loads the disk, blocking.
   *
   * @param bootstrapId returns the id of the cluster to which this disk belongs, or 0
   * @param roleListener runs whenever {@link #getLeaderTerm} may have changed
   */
  public RaftGroup(
      NodeContext context,
      Hello hello,
      LongSupplier bootstrapId,
      ReplicatedState state,
      long electionTimeoutNanos,
      Runnable roleListener)
      throws IOException {
    this.loop = context.loop();
    this.address = context.settings().get(NodeSettings.ADDRESS);
    this.state = state;
    this.electionTimeoutNanos = electionTimeoutNanos;
    this.roleListener = roleListener;
    store = new LogStore(context);
    voterBoots = new VoterBoots(store);
    peers = new PeerDirectory(context, hello, bootstrapId, this::handleProbeResult);
    lastProgressNanos = loop.getNanoTime();
  }

  public void start() {
    loop.execute(this::runPeriodicWork);
    loop.scheduleRepeatedly(PROBE_INTERVAL_NANOS, this::runPeriodicWork);
  }

  /** Stops taking part, and runs {@code onStopped} when the log is durable. */
  public void stop(Runnable onStopped) {
    stopped = true;
    stopReplica();
    store.getFile().close(onStopped);
  }

  /** Returns a number that rises with every election, across generations, or 0 on a non-leader. */
  public long getLeaderTerm() {
    return store.getSelf().equals(findLeader()) ? getLogEnd().generation() + store.getTerm() : 0;
  }

  /** Returns whether this node is the leader or follows one. */
  public boolean hasLeader() {
    return findLeader() != null;
  }

  /**
   * Returns whether the leader's latest probe result has this voter, and no entry that it lacks.
   */
  public boolean isCurrentFollower() {
    ControllerId leader = findLeader();
    ProbeResult result =
        leader == null || leader.equals(store.getSelf()) ? null : peers.findResult(leader);
    return result != null
        && result.sender().equals(result.leader())
        && result.voters().contains(store.getSelf())
        && getLogEnd().compareTo(result.logEnd()) >= 0;
  }

  /** Passes the entry's result to {@code callback}, or nothing if its outcome is unknown. */
  public void replicateEntry(byte[] entry, Consumer<Boolean> callback) {
    requireNonNull(replica).replicateEntry(entry, callback);
  }

  /** Handles a message that another controller sent on {@code connection}. */
  public void handleMessage(ControllerMessage message, Connection connection) {
    if (message instanceof Probe probe) {
      peers.addAddress(probe.sender());
      MessageFragments.sendMessage(connection, describeSelf(probe.includeLog()));
    } else if (message instanceof RaftEnvelope envelope
        && replica != null
        && envelope.recipient().equals(store.getSelf())) {
      if (getVoters().contains(new Endpoint(envelope.sender()))
          && voterBoots.recordBoot(envelope.sender().id(), envelope.senderBootId())) {
        bootListener.run();
      }
      replica.handleEnvelope(envelope);
    }
  }

  /**
   * Returns the boot ids, by controller number, of the voters that have taken part in this term.
   */
  public SortedMap<Integer, Long> getVoterBootIds() {
    return voterBoots.getBootIds();
  }

  /** {@code listener} runs when those have changed, before the message that shows it is handled. */
  public void setBootListener(Runnable listener) {
    bootListener = listener;
  }

  public int getVoterCount() {
    return getVoters().size();
  }

  private Collection<RaftEndpoint> getVoters() {
    return requireNonNull(store.findLog()).getMembers().getVotingMembers();
  }

  /** Returns the state of every controller that is responding, this one first. */
  public List<ProbeResult> getRespondingControllers() {
    return Stream.concat(
            Stream.of(describeSelf(false)),
            peers.getResults().stream().filter(result -> !result.sender().equals(store.getSelf())))
        .toList();
  }

  /** Returns the configured addresses at which no controller is responding. */
  public List<Address> getSilentAddresses() {
    return peers.getSilentAddresses();
  }

  /** Returns the time since any controller last had a leader, or this one started a Raft node. */
  public long getLeaderlessNanos() {
    return loop.getNanoTime() - lastProgressNanos;
  }

  /** Says why this controller is not the leader. */
  public String describeRole() {
    if (replica == null) {
      return waitReason;
    }
    ControllerId leader = findLeader();
    return leader != null
        ? "the leader is " + ControllerId.formatId(leader.id())
        : new GroupStatus(describeSelf(false), peers)
            .explainMissingLeader(getArbiters(), arbiterDirectory);
  }

  /** Returns the members of the group in id order. */
  public List<ControllerStatus> getMemberStatuses() {
    return new GroupStatus(describeSelf(false), peers).getMemberStatuses();
  }

  public ArbiterDirectory getArbiterDirectory() {
    return arbiterDirectory;
  }

  public List<ArbiterId> getArbiters() {
    LogImage log = store.findLog();
    return log == null ? List.of() : log.getArbiters();
  }

  /**
   * Adds or removes one arbiter, and runs {@code onEnded} when that is committed or has failed. The
   * leader must have committed an entry of its term, and its previous change must have ended.
   */
  public void changeArbiters(List<ArbiterId> arbiters, Runnable onEnded) {
    requireNonNull(replica).replicateEntry(new ArbiterChange(arbiters), _ -> onEnded.run());
  }

  /**
   * Starts to remove a stopped controller. The leader repeats this while the result is to retry.
   */
  public AdminResult removeController(int controllerId) {
    return MembershipRule.decideRemoval(
        controllerId,
        getRespondingControllers(),
        voter ->
            requireNonNull(replica).changeMembership(voter, MembershipChangeMode.REMOVE_MEMBER));
  }

  /** Adds controllers that may be missing from the settings, since they joined later. */
  public void addAddresses(List<Address> addresses) {
    addresses.forEach(peers::addAddress);
  }

  /** Brings {@code target} to this controller's snapshot, which is committed, if it has one. */
  public void restoreSnapshot(ReplicatedState target) {
    LogImage log = store.findLog();
    if (log != null) {
      target.restoreSnapshot(log.getSnapshotState());
    }
  }

  /** Brings {@code target} to the end of this controller's log, if it has one. */
  public void replayLog(ReplicatedState target) {
    LogImage log = store.findLog();
    if (log != null) {
      log.replayInto(target);
    }
  }

  /** Forms a group of the responding controllers, which copy its first snapshot from this one. */
  public void formGroup(long generation, byte[] snapshot) {
    List<ControllerId> voters =
        getRespondingControllers().stream().map(ProbeResult::sender).toList();
    LOG.info("Forming generation={} with voters={}", generation, voters);
    stopReplica();
    store.installLog(1, LogImage.createInitial(generation, voters, snapshot));
    lastProgressNanos = loop.getNanoTime();
    store.getFile().runWhenDurable(this::continueRecovery);
  }

  private void handleArbiterState(ArbiterState arbiter, boolean newlyConnected) {
    if (replica != null) {
      replica.handleArbiterState(arbiter, newlyConnected);
    }
  }

  private void runPeriodicWork() {
    if (stopped) {
      return;
    }
    peers.probePeers();
    List<ProbeResult> results = getRespondingControllers();
    if (results.stream().anyMatch(result -> result.leader() != null)) {
      lastProgressNanos = loop.getNanoTime();
    }
    if (replica == null) {
      continueRecovery();
    } else if (replica.isTerminated()) {
      // Even if the leader has added this identity again, replaying its removal would stop the
      // node.
      stopReplica();
      discardIdentity();
    } else if (results.stream().anyMatch(this::supersedesReplica)) {
      stopReplica();
    } else if (getLeaderTerm() > 0) {
      MembershipRule.Change change = MembershipRule.findChange(results.getFirst(), results);
      if (change != null) {
        replica.changeMembership(change.controller(), change.mode());
      }
    } else {
      requestLogIfStalled();
    }
  }

  private void requestLogIfStalled() {
    ControllerId leader = findLeader();
    ProbeResult result = leader == null ? null : peers.findResult(leader);
    if (stallDetector.detectStall(getLogEnd(), result, loop.getNanoTime())) {
      LOG.warn("Replication has stalled at {}; copying the log of {}", getLogEnd(), leader);
      peers.requestLog(requireNonNull(leader));
    }
  }

  /** Returns whether {@code result} has a log that this node would accept as appended entries. */
  private boolean extendsOwnLog(ProbeResult result) {
    return result.log().length > 0
        && result.sender().equals(findLeader())
        && result.sender().equals(result.leader())
        && result.term() == store.getTerm()
        && result.logEnd().compareTo(getLogEnd()) > 0;
  }

  /** Returns whether {@code result} shows a later generation, or a leader that has removed this. */
  private boolean supersedesReplica(ProbeResult result) {
    return result.logEnd().generation() > getLogEnd().generation()
        || (result.sender().equals(result.leader())
            && !result.hasMember(store.getSelf())
            && result.logEnd().compareTo(getLogEnd()) > 0);
  }

  private void handleProbeResult(ProbeResult result) {
    RecoveryRule.Adopt adoption = pendingAdoption;
    if (adoption != null
        && result.log().length > 0
        && result.logEnd().compareTo(adoption.source().logEnd()) >= 0) {
      startReplica(
          Math.max(adoption.term(), result.term()),
          LogImage.readFrom(new ByteReader(result.log())));
    } else if (extendsOwnLog(result)) {
      stopReplica();
      startReplica(result.term(), LogImage.readFrom(new ByteReader(result.log())));
    } else {
      continueRecovery();
    }
  }

  private void continueRecovery() {
    boolean fetching =
        pendingAdoption != null && peers.isTransferring(pendingAdoption.source().sender());
    if (stopped || replica != null || fetching || !store.getFile().isDurable()) {
      return;
    }
    pendingAdoption = null;
    switch (RecoveryRule.decideRecovery(getRespondingControllers())) {
      case RecoveryRule.Wait wait -> {
        if (!wait.reason().equals(waitReason)) {
          waitReason = wait.reason();
          LOG.info("{}: {}", store.getSelf(), waitReason);
        }
      }
      case RecoveryRule.Reformat _ -> discardIdentity();
      case RecoveryRule.Adopt adoption -> adoptLog(adoption);
    }
  }

  private void discardIdentity() {
    LOG.warn("The group has removed {}; rejoining under a new identity", store.getSelf());
    store.reformatDisk();
  }

  private void adoptLog(RecoveryRule.Adopt adoption) {
    ControllerId source = adoption.source().sender();
    if (source.equals(store.getSelf())) {
      startReplica(adoption.term(), requireNonNull(store.findLog()));
    } else {
      waitReason = "copying the log of " + source;
      pendingAdoption = adoption;
      peers.requestLog(source);
    }
  }

  private void startReplica(int term, LogImage log) {
    pendingAdoption = null;
    store.installLog(term, log);
    store
        .getFile()
        .runWhenDurable(
            () -> {
              if (!stopped && log.equals(store.findLog())) {
                LOG.info("{} starts with term={} at {}", store.getSelf(), term, log.getEnd());
                lastProgressNanos = loop.getNanoTime();
                replica =
                    new RaftReplica(
                        loop,
                        store,
                        peers,
                        arbiterDirectory,
                        state,
                        electionTimeoutNanos,
                        roleListener);
              }
            });
  }

  private void stopReplica() {
    pendingAdoption = null;
    if (replica != null) {
      replica.stop();
      replica = null;
      waitReason = "recovering";
      roleListener.run();
    }
  }

  private @Nullable ControllerId findLeader() {
    return replica == null ? null : replica.findLeader();
  }

  private LogEnd getLogEnd() {
    LogImage log = store.findLog();
    return log == null ? LogEnd.NONE : log.getEnd();
  }

  private ProbeResult describeSelf(boolean includeLog) {
    LogImage log = store.findLog();
    List<ControllerId> voters = new ArrayList<>();
    List<ControllerId> learners = new ArrayList<>();
    if (log != null) {
      RaftGroupMembersView members = log.getMembers();
      for (RaftEndpoint member : members.getMembers()) {
        (members.getVotingMembers().contains(member) ? voters : learners)
            .add(Endpoint.toController(member));
      }
    }
    byte[] encodedLog = log != null && includeLog ? ByteWriter.encode(log::writeTo) : new byte[0];
    return new ProbeResult(
        store.getSelf(),
        address,
        store.getTerm(),
        findLeader(),
        getLogEnd(),
        voters,
        learners,
        getArbiters().size(),
        encodedLog);
  }
}
