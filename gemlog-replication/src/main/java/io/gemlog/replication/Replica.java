package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This server's part in one shard: its storage, its configuration and the role that follows. */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final ReplicationContext context;
  private final ShardStorage storage;
  private final DamageRepair damageRepair;
  private ShardConfiguration configuration;
  private ReplicaRole role = new Retired();
  private Follower follower;
  private @Nullable Proposal undecidedProposal;
  private long installedViewIndex;
  private long installedNanos;

  /** The replica has no role until {@link #installConfiguration} is called. */
  Replica(ReplicationContext context, int shard, ShardStorage storage) {
    this.context = context;
    this.storage = storage;
    this.configuration =
        new ShardConfiguration(shard, 0, 0, List.of(), List.of(), RecoveryPoint.NONE);
    this.follower = new Follower(context, this);
    this.damageRepair = new DamageRepair(context, this);
  }

  int getShard() {
    return configuration.shard();
  }

  ShardConfiguration getConfiguration() {
    return configuration;
  }

  ShardStorage getStorage() {
    return storage;
  }

  ReplicaRole getRole() {
    return role;
  }

  /** Returns the receiving end of the stream, which outlives the change from learner to backup. */
  Follower getFollower() {
    return follower;
  }

  long getInstalledNanos() {
    return installedNanos;
  }

  @Nullable Proposal getUndecidedProposal() {
    return undecidedProposal;
  }

  Position getCommitPosition() {
    return storage.getPosition(storage.getCommitSequence());
  }

  /** Returns the durable tail, which in a sealed shard includes no uncommitted record. */
  Position getDurablePosition() {
    if (isSealing()) {
      return configuration.recovery().tail();
    }
    return configuration.isSealed() || storage.getDurableSequence() < storage.getCommitSequence()
        ? getCommitPosition()
        : storage.getPosition(storage.getDurableSequence());
  }

  /** Returns whether this primary has reached the sealed position, but not yet durably. */
  private boolean isSealing() {
    return configuration.isSealed()
        && configuration.getPrimary().equals(context.self())
        && storage.getDurableSequence() < storage.getCommitSequence();
  }

  /** Returns whether catching up would make this replica equal to the members. */
  private boolean canCatchUp() {
    ShardStorage.Transfer transfer = storage.getTransfer();
    return configuration
        .recovery()
        .admitsPosition(transfer == null ? getCommitPosition() : transfer.snapshot().position());
  }

  /**
   * Returns whether others may copy from this replica: not if the shard has abandoned its history.
   */
  boolean isValidSource() {
    if (!configuration.isSealed()) {
      return !(role instanceof Retired) || canCatchUp();
    }
    // The sealed position of another salvage is above every sequence, but does not cover it.
    Position commit = getCommitPosition();
    return commit.equals(configuration.recovery().getSealedPosition())
        ? !isSealing()
        : RecoveryPoint.getRecordSequence(commit) == commit.sequence();
  }

  /** Returns whether a salvage could extend the sealed shard from this replica. */
  boolean extendsSealedShard() {
    return configuration.isSealed()
        && configuration.recovery().excludesPosition(getCommitPosition());
  }

  /** Returns whether this target must drop its storage now, in order to join. */
  boolean needsReset() {
    int serverId = context.self().serverId();
    if (!(role instanceof Retired)
        || !configuration.targets().contains(serverId)
        || context.peers().getStatus(configuration.getPrimary()) != PeerStatus.HEALTHY) {
      return false;
    }
    // One running learner at a time, so that a sole member is not left as the only copy.
    return configuration.members().size() > 1
        || configuration.getLearners().stream()
            .takeWhile(learnerId -> learnerId != serverId)
            .map(context.peers()::findLatestPeer)
            .noneMatch(peer -> peer != null && peer.getStatus() == PeerStatus.HEALTHY);
  }

  /** Returns whether this member has damaged data that no other server has supplied. */
  boolean isRepairStalled() {
    return configuration.members().contains(context.self()) && damageRepair.isStalled();
  }

  /**
   * Returns the highest sequence that this replica may commit or acknowledge. An undecided proposal
   * that leaves it alone may already have made its durable tail at that time the floor.
   */
  long getAcknowledgeLimit() {
    if (undecidedProposal == null || undecidedProposal.members().size() > 1) {
      return Long.MAX_VALUE;
    }
    // After a truncation, the same sequence is a record of a later epoch, which is above the floor.
    Position floor = undecidedProposal.durablePosition();
    if (holdsPosition(floor)) {
      return floor.sequence();
    }
    LOGGER.debug(
        "The proposed floor={} of shard={} is no longer uncommitted here", floor, getShard());
    return storage.getCommitSequence();
  }

  /** Returns whether {@code position} is the commit point or an uncommitted record here. */
  boolean holdsPosition(Position position) {
    long sequence = position.sequence();
    return sequence >= storage.getCommitSequence()
        && sequence <= storage.getLastSequence()
        && storage.getPosition(sequence).equals(position);
  }

  /**
   * Adopts {@code next}, which decides any proposal and, if the epoch has risen, fences the old
   * one.
   */
  void installConfiguration(ShardConfiguration next) {
    ShardConfiguration previous = configuration;
    if (next.version() == previous.version()) {
      return;
    }
    configuration = next;
    installedViewIndex = context.view().getIndex();
    installedNanos = context.loop().getNanoTime();
    undecidedProposal = null;
    context.proposals().markDecided(getShard());
    if (next.epoch() != previous.epoch()) {
      follower = new Follower(context, this);
      commitSealedRecords();
    }
    Class<? extends ReplicaRole> roleType = selectRoleType();
    if (roleType.isInstance(role) && next.epoch() == previous.epoch()) {
      role.onReconfigured();
    } else {
      LOGGER.debug("Becoming {} of {}", roleType.getSimpleName(), next);
      role.close();
      role = createRole(roleType);
    }
  }

  /** A restart may have moved the commit point back from the end of a sealed shard. */
  private void commitSealedRecords() {
    Position tail = configuration.recovery().tail();
    if (configuration.isSealed() && holdsPosition(tail)) {
      while (storage.getCommitSequence() < tail.sequence()) {
        LOGGER.debug("Committing a record of the sealed shard={} again", getShard());
        storage.commitNextRecord();
      }
    }
  }

  private Class<? extends ReplicaRole> selectRoleType() {
    Member self = context.self();
    Member member = configuration.findMember(self.serverId());
    if (member == null && extendsSealedShard()) {
      return SealExtender.class;
    }
    if (member == null) {
      return configuration.targets().contains(self.serverId()) && canCatchUp()
          ? Learner.class
          : Retired.class;
    }
    if (!member.equals(self)) {
      return RestartedMember.class;
    }
    return configuration.getPrimary().equals(self) ? Primary.class : Backup.class;
  }

  private ReplicaRole createRole(Class<? extends ReplicaRole> type) {
    if (type == Primary.class) {
      return new Primary(context, this, role instanceof RestartedMember);
    } else if (type == Backup.class) {
      return new Backup(context, this);
    } else if (type == SealExtender.class) {
      return new SealExtender(context, this);
    } else if (type == Learner.class) {
      return new Learner(context, this);
    }
    return type == RestartedMember.class ? new RestartedMember(context, this) : new Retired();
  }

  /** Proposes {@code members} as a running member, unless an earlier proposal is undecided. */
  void proposeMembers(List<Member> members, String reason) {
    // Going alone caps acknowledgments until the controllers answer, even if the others return.
    if (undecidedProposal == null && (members.size() > 1 || context.controllers().hasLeader())) {
      LOGGER.debug("Proposing members={} for shard={}: {}", members, getShard(), reason);
      undecidedProposal =
          new Proposal(
              getShard(),
              configuration.version(),
              members,
              getDurablePosition(),
              false,
              null,
              reason);
      context.metrics().add(Metric.PROPOSALS_TOTAL, 1);
      context.proposals().sendUntilDecided(undecidedProposal);
    }
  }

  void onTick(long nowNanos) {
    role.onTick(nowNanos);
    role.evaluateMembership();
    if (!(role instanceof Retired)) {
      damageRepair.onTick(nowNanos);
    }
  }

  /** Returns a running member to copy from: a random healthy backup, or else the primary. */
  @Nullable Peer selectSource(boolean includePrimary) {
    List<Peer> sources = new ArrayList<>();
    for (Member member : configuration.members().reversed()) {
      Peer peer = context.peers().findPeer(member);
      boolean eligible =
          includePrimary || sources.isEmpty() || !member.equals(configuration.getPrimary());
      if (eligible && peer != null && peer.isConnected() && peer.getStatus() != PeerStatus.FAILED) {
        sources.add(peer);
      }
    }
    return sources.isEmpty()
        ? null
        : sources.get(context.loop().getRandom().nextInt(sources.size()));
  }

  /**
   * Returns whether this is one of two members, and the primary has installed the configuration.
   */
  boolean isSettledPair() {
    if (configuration.members().size() != 2) {
      return false;
    }
    Peer primary = context.peers().findPeer(configuration.getPrimary());
    return role instanceof Primary
        || (role instanceof Backup
            && primary != null
            && primary.getViewIndex() >= installedViewIndex);
  }

  /** Returns whether the shard is at full strength without this replica. */
  boolean isRedundant() {
    return role instanceof Retired
        && !configuration.isSealed()
        && configuration.getLearners().isEmpty()
        && configuration.members().stream()
            .allMatch(member -> context.view().getServer(member.serverId()).isCurrent(member));
  }

  void close() {
    role.close();
    role = new Retired();
    damageRepair.close();
  }
}
