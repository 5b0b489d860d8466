package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.RecoveryTail;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server that the configuration names by an earlier incarnation, at feature level 1, which has no
 * {@link Fence}. Normally a running member removes it. If none is left, it takes part in cold
 * recovery.
 *
 * <p>An unclean restart cannot prove that its disk is complete, so the restarted members compare
 * their tails, and the highest proposes itself. Two suffice once the others have had {@code
 * cold-recovery-wait} to return. The controllers know the cases in which one suffices.
 */
final class RestartedMember implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestartedMember.class);
  private static final long EXCHANGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LONE_ATTEMPT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A member that stops repeating its tail no longer counts after this long. */
  private static final long TAIL_TIMEOUT_NANOS = 4 * EXCHANGE_INTERVAL_NANOS;

  private record ReceivedTail(Position position, long receivedNanos) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final Map<Integer, ReceivedTail> tailsByServerId = new HashMap<>();
  private long firstTailNanos;
  private long nextExchangeNanos;
  private long nextLoneAttemptNanos;

  RestartedMember(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    boolean expectsTail = getOtherMembers().anyMatch(this::hasTrustedDisk);
    this.nextLoneAttemptNanos =
        context.loop().getNanoTime() + (expectsTail ? LONE_ATTEMPT_INTERVAL_NANOS : 0);
  }

  @Override
  public void evaluateMembership() {
    long nowNanos = context.loop().getNanoTime();
    if (nowNanos < nextExchangeNanos || !canRecover()) {
      return;
    }
    nextExchangeNanos = nowNanos + EXCHANGE_INTERVAL_NANOS;
    getOtherMembers()
        .forEach(member -> sendTail(context.peers().findLatestPeer(member.serverId())));
    if (nowNanos >= nextLoneAttemptNanos) {
      nextLoneAttemptNanos = nowNanos + LONE_ATTEMPT_INTERVAL_NANOS;
      proposeRecovery(null);
    }
  }

  @Override
  public void onConnected(Peer peer) {
    if (replica.getConfiguration().findMember(peer.getMember().serverId()) != null
        && canRecover()) {
      sendTail(peer);
    }
  }

  @Override
  public void onMessage(Peer sender, ShardMessage message) {
    if (message instanceof RecoveryTail other
        && other.version() == replica.getConfiguration().version()
        && canRecover()) {
      long nowNanos = context.loop().getNanoTime();
      if (tailsByServerId.isEmpty()) {
        firstTailNanos = nowNanos;
      }
      tailsByServerId.put(sender.getMember().serverId(), new ReceivedTail(other.tail(), nowNanos));
      if (getOtherMembers().allMatch(member -> precedesMember(member, nowNanos))) {
        proposeRecovery(sender.getMember());
      }
    }
  }

  /** Returns whether this server, rather than {@code member}, should recover the shard. */
  private boolean precedesMember(Member member, long nowNanos) {
    ReceivedTail tail = tailsByServerId.get(member.serverId());
    if (tail == null || nowNanos - tail.receivedNanos() > TAIL_TIMEOUT_NANOS) {
      return !hasTrustedDisk(member)
          || nowNanos - firstTailNanos >= context.settings().coldRecoveryWaitNanos();
    }
    int order = replica.getDurablePosition().compareTo(tail.position());
    return order > 0 || (order == 0 && getRank(context.self()) < getRank(member));
  }

  private boolean canRecover() {
    return context.view().getFeatureLevel() < 2
        && !mayHaveDroppedReplica()
        && hasTrustedDisk(
            requireNonNull(replica.getConfiguration().findMember(context.self().serverId())))
        && getOtherMembers()
            .allMatch(member -> context.peers().getStatus(member) == PeerStatus.FAILED);
  }

  /** A forced recovery may have adopted a configuration from before the shard moved away. */
  private boolean mayHaveDroppedReplica() {
    return context.view().getIndex() >= ClusterView.GENERATION_STEP
        && replica.getDurablePosition().equals(Position.ZERO);
  }

  private Stream<Member> getOtherMembers() {
    return replica.getConfiguration().members().stream()
        .filter(member -> member.serverId() != context.self().serverId());
  }

  private boolean hasTrustedDisk(Member member) {
    return context.view().getServer(member.serverId()).hasDiskOf(member);
  }

  /** Breaks ties in the order of the configuration, which keeps primaries spread. */
  private int getRank(Member process) {
    ShardConfiguration configuration = replica.getConfiguration();
    return configuration.members().indexOf(configuration.findMember(process.serverId()));
  }

  private void sendTail(@Nullable Peer peer) {
    if (peer != null) {
      peer.send(
          new RecoveryTail(
              replica.getShard(),
              replica.getConfiguration().version(),
              replica.getDurablePosition()));
    }
  }

  private void proposeRecovery(@Nullable Member comparedMember) {
    LOGGER.debug(
        "Proposing cold recovery of shard={} with comparedMember={}",
        replica.getShard(),
        comparedMember);
    context
        .proposals()
        .sendOnce(
            new Proposal(
                replica.getShard(),
                replica.getConfiguration().version(),
                List.of(context.self()),
                replica.getDurablePosition(),
                Proposal.Kind.COLD_RECOVERY,
                comparedMember,
                comparedMember == null
                    ? "cold recovery"
                    : "cold recovery, compared with " + comparedMember,
                List.of(),
                null));
  }
}
