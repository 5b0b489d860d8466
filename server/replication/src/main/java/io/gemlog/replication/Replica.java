package io.gemlog.replication;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.recovery.Recovering;
import io.gemlog.replication.recovery.SealCheck;
import io.gemlog.replication.repair.DamageRepair;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's part in one shard: it installs each configuration, derives the role from it, and
 * holds the proposal for the next. Owned by the loop.
 */
public final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /**
   * Every server receives every configuration, and is silent until it has. This allows twice the
   * controllers' pace: 20 s for 1,000 servers with 40,000 shards, and under 1 ms for 6 with 240.
   */
  private static final long FIRST_VIEW_NANOS_PER_COPY = 500;

  private static final long FENCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReplicationContext context;
  private final ShardStorage storage;
  private final DamageRepair damageRepair;
  private final WitnessStreamReceiver witnessReceiver;
  private final HistoryResolver historyResolver;
  private final SoleMemberDryRun dryRun;
  private ShardConfiguration configuration;
  private @Nullable ShardConfiguration predecessor;

  private ReplicaRole role;
  private ReplicaRole.Type roleType = ReplicaRole.Type.RETIRED;
  private Follower follower;
  private SealCheck sealCheck;
  private @Nullable Proposal undecidedProposal;

  // These two repeat the fields above for the hot path, whose compiled code a failover would
  // otherwise invalidate: it brings a proposal, and a list of members of another class.
  private @Nullable Position proposedFloor;
  private int copyCount;

  private long installedNanos;
  private @Nullable Member previousPrimary;
  private long nextFenceNanos;
  private boolean active;
  private boolean closed;

  /** The replica has no role until {@link #installConfiguration} is called. */
  Replica(ReplicationContext context, int shard, ShardStorage storage) {
    this.context = context;
    this.storage = storage;
    this.configuration =
        new ShardConfiguration(shard, 0, 0, List.of(), List.of(), RecoveryHistory.EMPTY);
    this.role = new Retired();
    this.follower = new Follower(context, this, storage);
    this.sealCheck = new SealCheck(context, this);
    this.witnessReceiver = new WitnessStreamReceiver(context, this);
    this.dryRun = new SoleMemberDryRun(context, this);
    this.historyResolver = new HistoryResolver(context, storage);
    this.damageRepair = new DamageRepair(context, this);
  }

  public int getShard() {
    return configuration.shard();
  }

  public ShardConfiguration getConfiguration() {
    return configuration;
  }

  /** Returns the mark of a response that is created now. */
  HistoryMark getHistoryMark() {
    Position commit = storage.getCommitPosition();
    return new HistoryMark(
        configuration.recoveries().lineage().branchId(), commit.epoch(), commit.sequence());
  }

  /** Returns the version before the current one, or null if this replica did not install it. */
  @Nullable ShardConfiguration getPredecessor() {
    return predecessor;
  }

  int getCopyCount() {
    return copyCount;
  }

  /** Returns a number of copies that every record had when it committed, or has now. */
  int getMinCopyCount() {
    int smallestSize = copyCount;
    for (List<Member> copySet : configuration.formerCopySets()) {
      smallestSize = Math.min(smallestSize, copySet.size());
    }
    return Math.max(
        Math.max(smallestSize, context.settings().minReplicas()), configuration.members().size());
  }

  /** Returns whether the shard has enough copies to commit anything. */
  boolean hasMinReplicas() {
    return copyCount >= context.settings().minReplicas();
  }

  /** Returns whether the shard's data on this server must wait for the whole recovery history. */
  boolean isFetchingHistory() {
    return historyResolver.isFetching();
  }

  SealCheck getSealCheck() {
    return sealCheck;
  }

  WitnessStreamReceiver getWitnessReceiver() {
    return witnessReceiver;
  }

  public boolean isRunningMember() {
    return roleType == ReplicaRole.Type.PRIMARY || roleType == ReplicaRole.Type.BACKUP;
  }

  public ShardStorage getStorage() {
    return storage;
  }

  public ReplicaRole getRole() {
    return role;
  }

  /** Returns the receiving end of the stream, which outlives the change from learner to backup. */
  Follower getFollower() {
    return follower;
  }

  /** Returns the process from which the current primary has taken this shard, if that is known. */
  @Nullable Member getPreviousPrimary() {
    return previousPrimary;
  }

  long getInstalledNanos() {
    return installedNanos;
  }

  public @Nullable Proposal getUndecidedProposal() {
    return undecidedProposal;
  }

  Position getDurablePosition() {
    return storage.getPosition(Math.max(storage.getDurableSequence(), storage.getCommitSequence()));
  }

  /**
   * Returns false if a recovery has abandoned changes that this replica has committed or copied.
   */
  public boolean isUsable() {
    ShardStorage.Transfer transfer = storage.getTransfer();
    return transfer == null
        ? getMissedRecoveries().admitsPosition(storage.getCommitPosition())
            && !mayRevealLoss(storage.getLastPosition())
        : configuration.recoveries().admitsPosition(transfer.snapshot().position());
  }

  /**
   * Returns whether a recovery without this disk may have left out an acknowledged {@code tail}.
   */
  boolean mayRevealLoss(Position tail) {
    RecoveryHistory recoveries = configuration.recoveries();
    return !recoveries.points().isEmpty()
        && recoveries.omitPoints(this::hasSupplied).mayRevealLoss(tail);
  }

  /** Returns whether {@code point} is a salvage that had to wait for this disk. */
  boolean hasSupplied(RecoveryPoint point) {
    Position seal = point.seal();
    return seal != null
        && context
            .salvages()
            .hasSupplied(
                getShard(), seal.epoch(), context.view().getServer(context.self().serverId()));
  }

  /**
   * Returns whether a salvage in {@code next} must wait for this disk. It may have done without one
   * that returned after it began.
   */
  private boolean isAwaited(ShardConfiguration next, boolean startedEarlier) {
    int serverId = context.self().serverId();
    long trustedSince = context.view().getServer(serverId).trustedSinceIncarnation();
    return next.getCopySets().stream()
        .flatMap(List::stream)
        .anyMatch(
            holder ->
                holder.serverId() == serverId
                    && (startedEarlier || holder.incarnation() >= trustedSince));
  }

  /** Of two logs that end in one epoch, one is a prefix of the other. */
  private boolean agreesWithSalvage(RecoveryPoint point) {
    return hasSupplied(point)
        || (point.seal() != null && point.tail().epoch() == storage.getCommitPosition().epoch());
  }

  /** Returns the recoveries that may have left out the commit of this replica. */
  RecoveryHistory getMissedRecoveries() {
    RecoveryHistory recoveries = configuration.recoveries();
    return recoveries.points().isEmpty()
        ? recoveries
        : recoveries.omitPointsBefore(storage.getLastPosition());
  }

  /**
   * Returns whether others may copy the changes up to {@code sequence}, or a snapshot if that is 0.
   * A replica that predates the seal can still supply a repair.
   */
  boolean canSupply(long sequence) {
    return sequence <= storage.getCommitSequence()
        && (isUsable()
            || (sequence > 0
                && !getMissedRecoveries()
                    .omitPoints(this::agreesWithSalvage)
                    .excludesPosition(storage.getCommitPosition())));
  }

  /** Returns whether this member has damaged data that no other server has supplied. */
  boolean isRepairStalled() {
    return isRunningMember() && damageRepair.isStalled();
  }

  /**
   * Returns the highest sequence that this replica may commit or acknowledge. An undecided proposal
   * that leaves it alone may already have made its durable tail at that time the floor.
   */
  long getAcknowledgeLimit() {
    Position floor = proposedFloor;
    if (floor == null) {
      return Long.MAX_VALUE;
    }
    // After a truncation, the same sequence is a record of a later epoch, which is above the floor.
    if (storage.holdsPosition(floor)) {
      return floor.sequence();
    }
    LOGGER.debug(
        "The proposed floor={} of shard={} is no longer uncommitted here", floor, getShard());
    return storage.getCommitSequence();
  }

  /**
   * Returns whether a forced recovery, whose view has {@code next}, may have discarded the
   * installed configuration. It has not awaited this server then, which no primary knew as a
   * member.
   */
  boolean hasDiscardedConfiguration(ShardConfiguration next) {
    return !isRunningMember()
        && next.recoveries().lineage().branchId() == configuration.recoveries().lineage().branchId()
        && (next.epoch() < configuration.epoch()
            || (next.version() <= configuration.version()
                && !next.withWholeHistory(configuration.recoveries()).equals(configuration)));
  }

  /**
   * Adopts {@code next}, which decides any proposal and, if the epoch has risen, fences the old
   * one.
   */
  void installConfiguration(ShardConfiguration next) {
    ShardConfiguration previous = configuration;
    if (next.version() <= previous.version()
        && next.recoveries().lineage().branchId() != previous.recoveries().lineage().branchId()) {
      throw createRollbackFailure("version=" + previous.version());
    }
    if (next.version() == previous.version()) {
      return;
    }
    checkState(
        next.version() > previous.version() && next.epoch() >= previous.epoch(),
        "%s does not follow %s",
        next,
        previous);
    activate();
    if (next.hasFenceState(Fence.State.SALVAGING) && isAwaited(next, previous.version() > 0)) {
      context.salvages().recordSalvage(getShard(), next.epoch(), context.self());
    }
    context.sharingServers().addConfiguration(next);
    context.sharingServers().removeConfiguration(previous);
    configuration = historyResolver.resolveHistory(next);
    checkCommitIsInherited();
    predecessor = next.version() == previous.version() + 1 ? previous : null;

    installedNanos = context.loop().getNanoTime();
    if (previous.version() > 0 && !next.getPrimary().equals(previous.getPrimary())) {
      previousPrimary = previous.getPrimary();
    }
    undecidedProposal = null;
    proposedFloor = null;
    copyCount = next.getCopyCount();
    context.proposals().markDecided(getShard());
    if (next.epoch() != previous.epoch()) {
      follower = new Follower(context, this, storage);
      sealCheck = new SealCheck(context, this);
    }
    witnessReceiver.onReconfigured();
    markRemovedMembers(previous);
    ReplicaRole.Type nextType = selectRoleType();
    if (nextType == roleType && next.epoch() == previous.epoch() && !next.isFenced()) {
      role.onReconfigured();
    } else {
      transitionToRole(nextType);
    }
  }

  /** This server may not have noticed the silence for which the leader has removed a member. */
  private void markRemovedMembers(ShardConfiguration previous) {
    for (Member member : previous.members()) {
      if (!previous.isFenced()
          && !configuration.members().contains(member)
          && configuration.targets().contains(member.serverId())) {
        Peer peer = context.peers().findPeer(member);
        if (peer != null) {
          peer.markSuspended();
        }
      }
    }
  }

  /** A recovery records no point if it heard every holder that the rolled back controllers knew. */
  private void checkCommitIsInherited() {
    ShardStorage.Transfer transfer = storage.getTransfer();
    Position commit =
        transfer == null ? storage.getCommitPosition() : transfer.snapshot().position();
    if (configuration.recoveries().lineage().omitsCommit(commit) && isUsable()) {
      throw createRollbackFailure("commit=" + commit);
    }
  }

  private NodeFailureException createRollbackFailure(String omittedState) {
    return new NodeFailureException(
        "the cluster was rolled back without this disk, and has recovered shard=%d without its %s: the server can join only with an empty data directory. Keep this one, which may hold entries that the cluster lacks"
            .formatted(getShard(), omittedState));
  }

  private ReplicaRole.Type selectRoleType() {
    Member self = context.self();
    Member member = configuration.findMember(self.serverId());
    if (configuration.isFenced()) {
      return configuration.involvesServer(self.serverId()) && !isFetchingHistory()
          ? ReplicaRole.Type.RECOVERING
          : ReplicaRole.Type.RETIRED;
    }
    if (member == null) {
      boolean learning =
          configuration.targets().contains(self.serverId()) && isUsable() && !isFetchingHistory();
      return learning ? ReplicaRole.Type.LEARNER : ReplicaRole.Type.RETIRED;
    }
    if (!member.equals(self)) {
      return ReplicaRole.Type.RETIRED;
    }
    return configuration.getPrimary().equals(self)
        ? ReplicaRole.Type.PRIMARY
        : ReplicaRole.Type.BACKUP;
  }

  private void transitionToRole(ReplicaRole.Type type) {
    LOGGER.debug("Becoming {} of {}", type, configuration);
    role.close();
    damageRepair.close();
    role =
        switch (type) {
          case PRIMARY -> new Primary(context, this, /* afterRecovery= */ !isRunningMember());
          case BACKUP -> new Backup(context, this);
          case LEARNER -> new Learner(context, this);

          case RECOVERING -> new Recovering(context, this);
          case RETIRED -> new Retired();
        };
    countRole(-1);
    roleType = type;
    countRole(1);
  }

  private void countRole(int change) {
    if (isRunningMember()) {
      boolean primary = roleType == ReplicaRole.Type.PRIMARY;
      context.metrics().add(primary ? Metric.PRIMARY_SHARDS : Metric.BACKUP_SHARDS, change);
    }
  }

  /** Proposes {@code members} as a running member. */
  void proposeMembers(List<Member> members, String reason) {
    proposeChange(Proposal.Kind.MEMBERS, members, List.of(), null, reason);
  }

  /**
   * Proposes this running member as the primary, without the {@code failed} members and witnesses.
   */
  void proposeRemoval(List<Member> failed, String reason) {
    List<Member> members = new ArrayList<>(configuration.members());
    members.removeAll(failed);
    members.remove(context.self());
    members.addFirst(context.self());
    proposeChange(Proposal.Kind.MEMBERS, members, failed, null, reason);
  }

  /** Prepares a removal and discards it, so that a real one runs linked and compiled code. */
  void warmUpRemovalPath() {
    List<Member> members = List.of(context.self());
    List<Member> failed = RemovalSelector.selectFailed(context, configuration);
    List<Member> witnesses =
        new WitnessSelector(context, configuration).selectWitnesses(members, failed);
    Proposal proposal =
        createProposal(
            Proposal.Kind.MEMBERS,
            members,
            witnesses,
            null,
            RemovalSelector.describeFailures(context, failed));
    ByteWriter.encode(
        SessionMessage.PROTOCOL_VERSION,
        new ControlMessage.Propose(context.self(), List.of(proposal))::writeTo);
  }

  /** Proposes to end the fence, with this server as the only member. */
  public void proposeReopening(@Nullable RecoveryPoint recovery, String reason) {
    proposeChange(Proposal.Kind.REOPEN, List.of(context.self()), List.of(), recovery, reason);
  }

  /**
   * Adds witnesses to {@code members} and proposes them, unless an earlier proposal is undecided.
   */
  private void proposeChange(
      Proposal.Kind kind,
      List<Member> members,
      List<Member> removed,
      @Nullable RecoveryPoint recovery,
      String reason) {
    boolean removesLastPeer =
        members.size() == 1
            && (configuration.isFenced()
                || configuration.members().size() > 1
                || !removed.isEmpty());
    if (undecidedProposal != null
        || isForming()
        || (removesLastPeer && !context.peers().mayBecomeOnlyMember())) {
      return;
    }
    List<Member> witnesses =
        new WitnessSelector(context, configuration).selectWitnesses(members, removed);
    boolean alone = members.size() + witnesses.size() == 1;
    Proposal proposal = createProposal(kind, members, witnesses, recovery, reason);
    // Going alone caps acknowledgments until the controllers answer, even if the others return.
    if (!alone || (context.controllers().hasResponsiveLeader() && dryRun.tryComplete(proposal))) {
      LOGGER.debug(
          "Proposing members={} witnesses={} for shard={}: {}",
          members,
          witnesses,
          getShard(),
          reason);
      activate();
      undecidedProposal = proposal;
      if (alone) {
        proposedFloor = proposal.durablePosition();
      }
      context.metrics().add(Metric.PROPOSALS_TOTAL, 1);
      sendProposal(proposal);
    }
  }

  /** Controllers with old disks must learn from this disk which servers a decision let continue. */
  private void sendProposal(Proposal proposal) {
    if (configuration.isFenced() || proposal.getPossibleSuccessorIds(configuration).isEmpty()) {
      context.proposals().sendUntilDecided(proposal);
      return;
    }
    context
        .viewLog()
        .writeProposal(
            proposal,
            () -> {
              if (proposal.equals(undecidedProposal) && isRunningMember()) {
                context.proposals().sendUntilDecided(proposal);
              }
            });
  }

  private Proposal createProposal(
      Proposal.Kind kind,
      List<Member> members,
      List<Member> witnesses,
      @Nullable RecoveryPoint recovery,
      String reason) {
    return new Proposal(
        getShard(),
        configuration.version(),
        members,
        getDurablePosition(),
        kind,
        reason,
        witnesses,
        recovery);
  }

  /** Proposes whatever change is due. It runs after every event that could require one. */
  void evaluateMembership() {
    role.evaluateMembership();
    if (!isRunningMember() && needsFence() && context.loop().getNanoTime() >= nextFenceNanos) {
      nextFenceNanos = context.loop().getNanoTime() + FENCE_INTERVAL_NANOS;
      context
          .proposals()
          .sendOnce(Proposal.ofFence(configuration, Proposal.Kind.FENCE, "no member responds"));
    }
  }

  private boolean needsFence() {
    return !configuration.isFenced()
        && configuration.involvesServer(context.self().serverId())
        && configuration.members().stream()
            .allMatch(member -> context.peers().getStatus(member) == PeerStatus.FAILED);
  }

  /** Returns whether the other members may still be waiting for the cluster's first view. */
  private boolean isForming() {
    ClusterView view = context.view();
    return configuration.version() == 1
        && context.loop().getNanoTime() - installedNanos
            < FIRST_VIEW_NANOS_PER_COPY * view.getShardCount() * view.getServerCount();
  }

  private void adoptWholeHistory() {
    configuration = historyResolver.resolveHistory(context.view().getShard(getShard()));
    if (!isFetchingHistory()) {
      checkCommitIsInherited();
      if (!isRunningMember()) {
        transitionToRole(selectRoleType());
      }
    }
  }

  /** Makes the {@link ReplicaTicker} tick this replica, at least once. */
  void activate() {
    if (!active) {
      active = true;
      context.ticker().addReplica(this);
      role.onActivated();
      damageRepair.onActivated();
    }
  }

  /** Reacts to a change in the state of some peer. */
  void onPeersChanged() {
    if (!closed) {
      evaluateMembership();
      if (role.hasTickWork() || !isRunningMember()) {
        activate();
      }
    }
  }

  /** A request has arrived, which may have to wait for a change of members. */
  void onRequest() {
    activate();
    context.evaluations().expediteReplica(this);
  }

  boolean isActiveMember() {
    return active && isRunningMember();
  }

  boolean isRunningBackup() {
    return roleType == ReplicaRole.Type.BACKUP;
  }

  /**
   * Returns whether this replica adds nothing to the server's reports and gauges but its role, and
   * has no change of members, repair or deletion ahead.
   */
  boolean isSettled() {
    return closed
        || (isRunningMember()
            && (roleType == ReplicaRole.Type.BACKUP || isAtTargets())
            && undecidedProposal == null
            && !isFetchingHistory()
            && !damageRepair.hasTickWork()
            && !context.segments().getShards().contains(getShard())
            && new Retention(context, this).findLostCommit() == null);
  }

  private boolean isAtTargets() {
    List<Integer> targets = configuration.targets();
    for (Member member : configuration.members()) {
      if (!targets.contains(member.serverId())) {
        return false;
      }
    }
    return configuration.members().size() == targets.size()
        && targets.getFirst() == context.self().serverId()
        && configuration.witnesses().isEmpty()
        && configuration.formerCopySets().isEmpty()
        && !configuration.isSealed();
  }

  /** Does the periodic work, and returns whether the replica is still active. */
  boolean runTick(long nowNanos) {
    if (closed) {
      return false;
    }
    if (isFetchingHistory()) {
      adoptWholeHistory();
    }
    role.onTick(nowNanos);
    if (!context.evaluations().isDeferred(this)) {
      evaluateMembership();
    }
    damageRepair.onTick(nowNanos);
    active = role.hasTickWork() || damageRepair.hasTickWork();
    return active;
  }

  void close() {
    closed = true;
    context.sharingServers().removeConfiguration(configuration);
    context.ticker().removeReplica(this);
    transitionToRole(ReplicaRole.Type.RETIRED);
  }
}
