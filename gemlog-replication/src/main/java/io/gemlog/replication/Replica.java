package io.gemlog.replication;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's part in one shard: it installs each configuration, derives the role from it, and
 * holds the proposal for the next. Owned by the loop.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /**
   * Every server receives every configuration, and is silent until it has. This allows twice the
   * controllers' pace: 20 s for 1,000 servers with 40,000 shards, and under 1 ms for 6 with 240.
   */
  private static final long FIRST_VIEW_NANOS_PER_COPY = 500;

  private final ReplicationContext context;
  private final ShardStorage storage;
  private final DamageRepair damageRepair;
  private ShardConfiguration configuration;
  private ReplicaHistory history;
  private ReplicaRole role;
  private ReplicaRole.Type roleType = ReplicaRole.Type.RETIRED;
  private Follower follower;
  private @Nullable Proposal undecidedProposal;

  // These two repeat the fields above for the hot path, whose compiled code a failover would
  // otherwise invalidate: it brings a proposal, and a list of members of another class.
  private @Nullable Position proposedFloor;
  private int memberCount;

  private long installedViewIndex;
  private long installedNanos;

  /** The replica has no role until {@link #installConfiguration} is called. */
  Replica(ReplicationContext context, int shard, ShardStorage storage) {
    this.context = context;
    this.storage = storage;
    this.configuration =
        new ShardConfiguration(shard, 0, 0, List.of(), List.of(), RecoveryPoint.NONE);
    this.history = new ReplicaHistory(context.self(), configuration, storage);
    this.role = new Retired(context, this);
    this.follower = new Follower(context, this);
    this.damageRepair = new DamageRepair(context, this);
  }

  int getShard() {
    return configuration.shard();
  }

  ShardConfiguration getConfiguration() {
    return configuration;
  }

  int getMemberCount() {
    return memberCount;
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

  /** Returns how the stored records relate to the current configuration. */
  ReplicaHistory getHistory() {
    return history;
  }

  /**
   * Returns whether others may copy from this replica: not if the shard has abandoned its history.
   */
  boolean isValidSource() {
    return configuration.isSealed()
        ? history.isValidSealedSource()
        : !(role instanceof Retired) || history.canCatchUp();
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
    Position floor = proposedFloor;
    if (floor == null) {
      return Long.MAX_VALUE;
    }
    // After a truncation, the same sequence is a record of a later epoch, which is above the floor.
    if (history.holdsPosition(floor)) {
      return floor.sequence();
    }
    LOGGER.debug(
        "The proposed floor={} of shard={} is no longer uncommitted here", floor, getShard());
    return storage.getCommitSequence();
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
    history = new ReplicaHistory(context.self(), next, storage);
    installedViewIndex = context.view().getIndex();
    installedNanos = context.loop().getNanoTime();
    undecidedProposal = null;
    proposedFloor = null;
    memberCount = next.members().size();
    context.proposals().markDecided(getShard());
    if (next.epoch() != previous.epoch()) {
      follower = new Follower(context, this);
      history.commitSealedRecords();
    }
    ReplicaRole.Type nextType = selectRoleType();
    if (nextType == roleType && next.epoch() == previous.epoch()) {
      role.onReconfigured();
    } else {
      transitionToRole(nextType);
    }
  }

  private ReplicaRole.Type selectRoleType() {
    Member self = context.self();
    Member member = configuration.findMember(self.serverId());
    if (member == null) {
      if (history.extendsSealedShard()) {
        return ReplicaRole.Type.SEAL_EXTENDER;
      }
      boolean learning = configuration.targets().contains(self.serverId()) && history.canCatchUp();
      return learning ? ReplicaRole.Type.LEARNER : ReplicaRole.Type.RETIRED;
    }
    if (!member.equals(self)) {
      return ReplicaRole.Type.RESTARTED_MEMBER;
    }
    return configuration.getPrimary().equals(self)
        ? ReplicaRole.Type.PRIMARY
        : ReplicaRole.Type.BACKUP;
  }

  private void transitionToRole(ReplicaRole.Type type) {
    LOGGER.debug("Becoming {} of {}", type, configuration);
    role.close();
    role =
        switch (type) {
          case PRIMARY ->
              new Primary(context, this, /* afterColdRecovery= */ role instanceof RestartedMember);
          case BACKUP -> new Backup(context, this);
          case LEARNER -> new Learner(context, this);
          case RESTARTED_MEMBER -> new RestartedMember(context, this);
          case SEAL_EXTENDER -> new SealExtender(context, this);
          case RETIRED -> new Retired(context, this);
        };
    roleType = type;
  }

  /** Proposes {@code members} as a running member, unless an earlier proposal is undecided. */
  void proposeMembers(List<Member> members, String reason) {
    // Going alone caps acknowledgments until the controllers answer, even if the others return.
    boolean permitted = members.size() > 1 || context.controllers().hasLeader();
    if (undecidedProposal == null && permitted && !isForming()) {
      LOGGER.debug("Proposing members={} for shard={}: {}", members, getShard(), reason);
      undecidedProposal =
          new Proposal(
              getShard(),
              configuration.version(),
              members,
              history.getDurablePosition(),
              false,
              null,
              reason);
      proposedFloor = members.size() == 1 ? undecidedProposal.durablePosition() : null;
      context.metrics().add(Metric.PROPOSALS_TOTAL, 1);
      context.proposals().sendUntilDecided(undecidedProposal);
    }
  }

  /** Returns whether the other members may still be waiting for the cluster's first view. */
  private boolean isForming() {
    ClusterView view = context.view();
    return configuration.version() == 1
        && context.loop().getNanoTime() - installedNanos
            < FIRST_VIEW_NANOS_PER_COPY * view.getShardCount() * view.getServerCount();
  }

  void onTick(long nowNanos) {
    role.onTick(nowNanos);
    role.evaluateMembership();
    if (!(role instanceof Retired)) {
      damageRepair.onTick(nowNanos);
    }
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

  void close() {
    transitionToRole(ReplicaRole.Type.RETIRED);
    damageRepair.close();
  }
}
