package io.gemlog.verification;

import static io.gemlog.verification.history.Invariant.SPARE_COPY;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that no shard lacks a copy for long while its primary reaches the controllers and a spare
 * server. It reads that from the primary's probes, since each new one shows that the previous one
 * was answered. It assumes that the network delivers heartbeats, so start it after the faults.
 */
final class SpareAudit implements SimulatedNetwork.MessageObserver {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Exceeds the longest heartbeat interval of any topology. */
  private static final long MAX_PROBE_GAP_NANOS = Duration.ofMillis(250).toNanos();

  private record Link(int primaryId, int spareId) {}

  /** An uninterrupted series of probes, of which the last has {@code lastId}. */
  private record ProbeSeries(long startNanos, long lastNanos, long lastId) {}

  private record ShardVersion(int shard, long version) {}

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Map<Link, ProbeSeries> seriesByLink = new HashMap<>();
  private final Map<ShardVersion, Long> firstSeenNanos = new HashMap<>();
  private final Map<ShardVersion, Integer> proposedCopyCounts = new HashMap<>();

  SpareAudit(Simulation simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
  }

  @Override
  public void onSend(SimulatedMachine source, SimulatedMachine target, Message message) {
    if (message instanceof Heartbeat heartbeat && heartbeat.quarantined()) {
      seriesByLink
          .keySet()
          .removeIf(link -> Partitions.isSameServer(link.spareId(), heartbeat.sender().serverId()));
    } else if (message instanceof Propose propose) {
      // The controllers may have to delay the decision, as after their reboot.
      for (Proposal proposal : propose.proposals()) {
        proposedCopyCounts.merge(
            new ShardVersion(proposal.shard(), proposal.expectedVersion()),
            proposal.isDryRun() ? 0 : proposal.getCopySet().size(),
            Math::max);
      }
    }
  }

  @Override
  public void onSessionSend(Hello sender, Hello receiver, Message message) {
    if (message instanceof LatencyProbe probe && !probe.reply()) {
      recordProbe(new Link((int) sender.id(), (int) receiver.id()), probe);
    }
  }

  private void recordProbe(Link link, LatencyProbe probe) {
    long nowNanos = simulation.getNowNanos();
    ProbeSeries previous = seriesByLink.get(link);
    boolean continued =
        previous != null
            && probe.id() == previous.lastId() + 1
            && nowNanos - previous.lastNanos() <= MAX_PROBE_GAP_NANOS
            && probe.reachesLeader()
            && !probe.lateServerIds().contains(link.spareId());
    long startNanos = previous != null && continued ? previous.startNanos() : nowNanos;
    seriesByLink.put(link, new ProbeSeries(startNanos, nowNanos, probe.id()));
    if (nowNanos - startNanos >= TIMEOUT_NANOS) {
      cluster.getMonitor().getShards().forEach(shard -> checkShard(shard, link, nowNanos));
    }
  }

  private void checkShard(ShardConfiguration shard, Link link, long nowNanos) {
    ClusterView view = cluster.getMonitor().getView();
    if (shard.getCopyCount() < shard.targets().size()
        && view.getServerCount() > shard.targets().size()
        && !shard.isFenced()
        && view.getServer(link.primaryId()).toMember().equals(shard.getPrimary())
        && !shard.hasCopyOn(link.spareId())
        && !Partitions.isSameServer(link.primaryId(), link.spareId())
        // The link to the partition that the configuration names stands for its server.
        && !shard.hasSiblingOf(link.spareId())
        && view.getServer(link.spareId()).drainState() != DrainState.DECOMMISSIONED) {
      ShardVersion version = new ShardVersion(shard.shard(), shard.version());
      long sinceNanos = firstSeenNanos.computeIfAbsent(version, _ -> nowNanos);
      SPARE_COPY.check(
          nowNanos - sinceNanos < TIMEOUT_NANOS
              || proposedCopyCounts.getOrDefault(version, 0) > shard.getCopyCount(),
          "%s lacks a copy although its primary reaches serverId=%d",
          shard,
          link.spareId());
    }
  }
}
