package io.gemlog.controller;

import static java.util.Objects.requireNonNull;

import io.gemlog.controller.placement.Availability;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.ServerDetails;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.SlowServer;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.ShardAlerts;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which servers are reporting to this leader. It is local to one term, and never replicated. */
final class Liveness {
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A server that peers have found silent for as long has missed a report. */
  private static final long RECENT_REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** The time within which every running server reports to a new leader. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The time within which all servers reconnect and report after an outage of the network. */
  private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** How long a server that a new leader has not seen may take to start, as in a cold start. */
  private static final long STARTUP_GRACE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /**
   * A server's last report.
   *
   * @param healthyNanos when it last reported without being quarantined or slow
   * @param connection where it reported, or null once that has closed
   */
  private record Contact(
      long incarnation, long reportNanos, long healthyNanos, @Nullable Connection connection) {}

  private record ReceivedAlerts(long receivedNanos, ShardAlerts alerts) {}

  private final SlownessPolicy slowness;
  private final SlowRelapses relapses = new SlowRelapses();
  private final SoleMemberGuard soleMembers = new SoleMemberGuard();
  private final EventLoop loop;
  private final ClusterState state;
  private final long repairDelayNanos;
  private final long startNanos;
  private final Map<Integer, Contact> contacts = new HashMap<>();
  private final Map<Integer, Long> reconnectionNanosByServerId = new HashMap<>();
  private final Map<Integer, Long> lowDiskNanosByServerId = new HashMap<>();
  private final Map<Integer, ReceivedAlerts> alertsByServerId = new TreeMap<>();

  Liveness(EventLoop loop, ClusterState state, SlownessPolicy slowness, long repairDelayNanos) {
    this.slowness = slowness;
    this.loop = loop;
    this.state = state;
    this.repairDelayNanos = repairDelayNanos;
    this.startNanos = loop.getNanoTime();
  }

  /** Records a report from a current incarnation. */
  void recordReport(Report report, Connection connection) {
    int serverId = report.sender().serverId();
    long nowNanos = loop.getNanoTime();
    boolean slow = findSlowCause(serverId) != null;
    if (slow) {
      relapses.recordSlowness(report.sender(), nowNanos);
    }
    long healthyNanos = report.quarantined() || slow ? getHealthyNanos(serverId) : nowNanos;
    if (hasLostContact(report.sender())) {
      reconnectionNanosByServerId.put(serverId, nowNanos);
    }
    contacts.put(
        serverId, new Contact(report.sender().incarnation(), nowNanos, healthyNanos, connection));
    if (report.lowDisk()) {
      lowDiskNanosByServerId.put(serverId, nowNanos);
    }
  }

  /** Returns why {@code serverId} is slow or unreachable for its peers, or null if it is not. */
  SlowServer.@Nullable Cause findSlowCause(int serverId) {
    return slowness.findCause(state.getView().getServer(serverId).toMember());
  }

  /**
   * Holds for {@code repair-delay} after the last report, since a cancelled move frees the space
   * whose lack has cancelled it, and would otherwise start again at once.
   */
  private boolean hasLowDisk(int serverId) {
    Long reportNanos = lowDiskNanosByServerId.get(serverId);
    return reportNanos != null
        && loop.getNanoTime() - reportNanos < Math.max(repairDelayNanos, REPORT_TIMEOUT_NANOS);
  }

  void recordAlerts(ShardAlerts alerts) {
    alertsByServerId.put(
        alerts.sender().serverId(), new ReceivedAlerts(loop.getNanoTime(), alerts));
  }

  /** Returns the alerts that running servers are still repeating, and those of the guard. */
  List<BlockedShard> getAlerts() {
    Stream<BlockedShard> reported =
        alertsByServerId.values().stream()
            .filter(
                received -> loop.getNanoTime() - received.receivedNanos() < REPORT_TIMEOUT_NANOS)
            .map(ReceivedAlerts::alerts)
            .filter(alerts -> isRunning(alerts.sender()))
            .flatMap(alerts -> alerts.shards().stream());
    return Stream.concat(
            reported, soleMembers.listBlockedShards(state.getView(), loop.getNanoTime()))
        .toList();
  }

  void recordDisconnect(int serverId, Connection connection) {
    Contact contact = contacts.get(serverId);
    if (contact != null && connection.equals(contact.connection())) {
      contacts.put(
          serverId,
          new Contact(contact.incarnation(), contact.reportNanos(), contact.healthyNanos(), null));
    }
  }

  /** Returns whether every running server has had the time to report. */
  boolean isWarm() {
    return loop.getNanoTime() - startNanos >= WARM_UP_NANOS
        || state.getView().getServers().stream()
            .allMatch(server -> contacts.containsKey(server.id()));
  }

  /** Returns whether {@code member} is a ready incarnation that is reporting. */
  boolean isRunning(Member member) {
    Contact contact = contacts.get(member.serverId());
    return contact != null
        && contact.connection() != null
        && contact.incarnation() == member.incarnation()
        && loop.getNanoTime() - contact.reportNanos() < REPORT_TIMEOUT_NANOS
        && state.isReady(member);
  }

  /** Returns whether {@code member} or one of its siblings is running. */
  boolean isAnyPartitionRunning(Member member) {
    return state.getView().getPartitions(member.serverId()).stream()
        .anyMatch(info -> isRunning(info.id() == member.serverId() ? member : info.toMember()));
  }

  /** Sends {@code message} on the connection of the last report, if that is open. */
  void sendToServer(Member server, Message message) {
    Contact contact = contacts.get(server.serverId());
    if (contact != null && contact.connection() != null) {
      contact.connection().send(message);
    }
  }

  /** Sends {@code message} to every server that has reported. */
  void sendToAllServers(Message message) {
    for (ServerInfo server : state.getView().getServers()) {
      sendToServer(server.toMember(), message);
    }
  }

  /** Returns whether {@code serverId} has not reported to this leader for {@code repair-delay}. */
  boolean isAbsentForRepairDelay(int serverId) {
    Contact contact = contacts.get(serverId);
    return loop.getNanoTime() - (contact == null ? startNanos : contact.reportNanos())
        >= repairDelayNanos;
  }

  /** Returns what to submit now for {@code proposal}: see {@link SoleMemberGuard}. */
  Optional<Proposal> filterProposal(Member proposer, Proposal proposal) {
    if (proposal.getCopySet().size() != 1 && !proposal.isDryRun()) {
      return Optional.of(proposal);
    }
    ShardConfiguration shard = state.getView().getShard(proposal.shard());
    recordReconnectionByProposal(proposer);
    // Without two other servers, no further report could change the result.
    boolean warm = (isWarm() && !isReconnecting(proposer)) || state.getView().getServerCount() <= 2;
    if (shard.getCopyCount() == 1 || (warm && !canOthersServe(shard, proposer, Long.MAX_VALUE))) {
      return Optional.of(proposal);
    }
    return soleMembers.delayProposal(
        proposal,
        !warm || canOthersServe(shard, proposer, RECENT_REPORT_NANOS),
        loop.getNanoTime());
  }

  private boolean hasLostContact(Member member) {
    Contact contact = contacts.get(member.serverId());
    return contact != null
        && contact.incarnation() == member.incarnation()
        && !hasReported(member.serverId(), RECENT_REPORT_NANOS);
  }

  /** A server that reconnects repeats its proposals before it reports. */
  private void recordReconnectionByProposal(Member proposer) {
    if (hasLostContact(proposer)) {
      long reportNanos = requireNonNull(contacts.get(proposer.serverId())).reportNanos();
      reconnectionNanosByServerId.merge(
          proposer.serverId(),
          loop.getNanoTime(),
          (previousNanos, nowNanos) -> previousNanos > reportNanos ? previousNanos : nowNanos);
    }
  }

  /** Returns whether an outage that has interrupted {@code member} may still hide other servers. */
  private boolean isReconnecting(Member member) {
    Long reconnectionNanos = reconnectionNanosByServerId.get(member.serverId());
    return reconnectionNanos != null && loop.getNanoTime() - reconnectionNanos < RECONNECTION_NANOS;
  }

  /**
   * Returns whether two usable servers besides {@code proposer}, one of them with a copy of {@code
   * shard}, are connected and have reported within {@code maxAgeNanos}.
   */
  private boolean canOthersServe(ShardConfiguration shard, Member proposer, long maxAgeNanos) {
    Predicate<Integer> usable =
        serverId ->
            !Partitions.isSameServer(serverId, proposer.serverId())
                && hasReported(serverId, maxAgeNanos)
                && canKeepCopy(serverId, shard);
    return shard.getCopySet().stream().map(Member::serverId).anyMatch(usable)
        && contacts.keySet().stream()
            .filter(usable)
            .map(Partitions::getServerId)
            .distinct()
            .skip(1)
            .findAny()
            .isPresent();
  }

  private boolean hasReported(int serverId, long maxAgeNanos) {
    Contact contact = contacts.get(serverId);
    return contact != null
        && contact.connection() != null
        && loop.getNanoTime() - contact.reportNanos() < maxAgeNanos;
  }

  /**
   * A proposer may pass over a reachable server that has a low disk, unless that is still a member.
   */
  private boolean canKeepCopy(int serverId, ShardConfiguration shard) {
    ServerInfo server = state.getView().getServer(serverId);
    boolean runningMember = !shard.isFenced() && shard.members().contains(server.toMember());
    return !state.getServerDetails(serverId).isQuarantined()
        && (runningMember || (server.mayStoreCopy() && !hasLowDisk(serverId)));
  }

  /** The first placement includes slow servers, since a large cluster always has some. */
  Availability getInitialAvailability(ServerInfo server) {
    return getAvailability(server, findSlowCause(server.id()) == SlowServer.Cause.SILENCE);
  }

  Availability getAvailability(ServerInfo server) {
    return getAvailability(server, findSlowCause(server.id()) != null);
  }

  private Availability getAvailability(ServerInfo server, boolean slow) {
    ServerDetails details = state.getServerDetails(server.id());
    long nowNanos = loop.getNanoTime();
    if (details.getDrainState() != DrainState.ACTIVE || !server.hasDiskOf(server.toMember())) {
      return Availability.EVICTED;
    } else if (isRunning(server.toMember())
        && !details.isQuarantined()
        && (!slow || nowNanos - getHealthyNanos(server.id()) < REPORT_TIMEOUT_NANOS)) {
      if (hasLowDisk(server.id())) {
        return Availability.LOW_DISK;
      }
      return relapses.isRestricted(server.toMember(), state.getView().getServerCount(), nowNanos)
          ? Availability.BACKUP_ONLY
          : Availability.AVAILABLE;
    } else if (nowNanos - getHealthyNanos(server.id()) >= repairDelayNanos) {
      return Availability.EVICTED;
    }
    return contacts.containsKey(server.id()) || nowNanos - startNanos >= STARTUP_GRACE_NANOS
        ? Availability.SUSPECT
        : Availability.UNKNOWN;
  }

  private long getHealthyNanos(int serverId) {
    Contact contact = contacts.get(serverId);
    return contact == null ? startNanos : contact.healthyNanos();
  }
}
