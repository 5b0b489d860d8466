package io.gemlog.controller;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.SilentPeer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the servers' observations which server to suspend. A wrong decision costs no copy,
 * so this class only limits how often one is made. It reads no clock and sends nothing. Local to
 * one term of a leader. See journal/suspension-on-silence.md.
 */
final class FailurePolicy {
  /**
   * A server repeats the report of a silence every few milliseconds, unless it is paused itself.
   */
  private static final long SILENCE_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A server sends an observation every second. */
  private static final long OBSERVATION_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A running server responds to a probe within this time. */
  private static final long PROBE_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A failover is the noisiest moment of a cluster, so the thresholds rise for this long. */
  private static final long RAISED_THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int RAISED_THRESHOLD_FACTOR = 3;

  /** The servers of one machine fail together, and are reported within this time. */
  private static final long COMMON_FAULT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A server that responds again within this time of its suspension had not failed. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** After a needless suspension, every threshold is at least this multiple of its silence. */
  private static final double FLOOR_FACTOR = 1.5;

  /** Limits each rise, since one long silence is a fault, and only repeated ones are noise. */
  private static final int MAX_FLOOR_STEP = 3;

  /** In a larger cluster it is shorter in proportion, since a suspension moves less of the load. */
  private static final long FLOOR_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int SMALL_CLUSTER_SIZE = 8;

  /** What to do about the silent servers: suspend them, or ask them for a sign of life. */
  record Actions(List<Member> suspensions, List<Member> probes) {}

  private record Received(PeerObservation observation, long receivedNanos) {}

  /** {@code silenceStartNanos} is absent once the server has responded. */
  private record Suspension(long decisionNanos, OptionalLong silenceStartNanos) {}

  /** The reports of one silent server. */
  private static final class Evidence {
    private final List<Member> observers = new ArrayList<>();

    /** The observers that have waited for twice their threshold. */
    private final List<Member> lateObservers = new ArrayList<>();

    private long minThresholdNanos = Long.MAX_VALUE;

    /** The leader's probe is one observation, once it has waited for as long as the others. */
    boolean showsFailure(long probeWaitNanos) {
      return probeWaitNanos
          >= (Partitions.countServers(observers) >= 2 ? PROBE_GRACE_NANOS : minThresholdNanos);
    }

    /** Two lost packets silence two links, so a server that responds must have lost most. */
    boolean showsCutOff(PeerObservation own) {
      int lateCount = Partitions.countServers(lateObservers);
      List<Member> peers = listSilentPeers(own);
      peers.addAll(own.usablePeers());
      return lateCount >= 2 && 2 * lateCount > Partitions.countServers(peers);
    }
  }

  private final Map<Member, Received> observations = new LinkedHashMap<>();

  /** The observations that name a silent server, by the id of their sender. */
  private final Map<Integer, Received> reports = new TreeMap<>();

  /** When each server was probed that has not responded since. */
  private final Map<Member, Long> probeNanosByServer = new HashMap<>();

  private final Map<Member, Suspension> suspensions = new HashMap<>();
  private long lastSuspensionNanos = -RAISED_THRESHOLD_NANOS;
  private @Nullable Member lastSuspendedServer;
  private long floorNanos;
  private long floorTimeNanos;

  void recordObservation(PeerObservation observation, long nowNanos) {
    Member sender = observation.sender();
    Received received = new Received(observation, nowNanos);
    observations.put(sender, received);
    probeNanosByServer.remove(sender);
    recordResponse(sender, nowNanos);
    if (observation.silentPeers().isEmpty()) {
      reports.remove(sender.serverId());
    } else {
      reports.put(sender.serverId(), received);
    }
  }

  /** Under load, a needless suspension delays more requests than the silence would have. */
  private void recordResponse(Member server, long nowNanos) {
    Suspension suspension = suspensions.get(server);
    if (suspension != null
        && suspension.silenceStartNanos().isPresent()
        && isSuspended(server, nowNanos)) {
      long startNanos = suspension.silenceStartNanos().getAsLong();
      long raisedNanos =
          Math.min(
              (long) (FLOOR_FACTOR * (nowNanos - startNanos)),
              MAX_FLOOR_STEP * (suspension.decisionNanos() - startNanos));
      floorNanos = Math.max(getFloorNanos(nowNanos), raisedNanos);
      floorTimeNanos = nowNanos;
      suspensions.put(server, new Suspension(suspension.decisionNanos(), OptionalLong.empty()));
    }
  }

  private long getFloorNanos(long nowNanos) {
    double halfLifeNanos =
        FLOOR_HALF_LIFE_NANOS * Math.min(1, (double) SMALL_CLUSTER_SIZE / observations.size());
    return (long) (floorNanos * StrictMath.pow(0.5, (nowNanos - floorTimeNanos) / halfLifeNanos));
  }

  /** Forgets the processes that have sent no observation lately. */
  void forgetAbsentServers(long nowNanos) {
    observations
        .values()
        .removeIf(received -> nowNanos - received.receivedNanos() > OBSERVATION_LIFETIME_NANOS);
    probeNanosByServer.keySet().retainAll(observations.keySet());
    suspensions
        .values()
        .removeIf(suspension -> nowNanos - suspension.decisionNanos() > SUSPENSION_NANOS);
  }

  /** Returns the latest observation of each server that is not absent. */
  List<PeerObservation> getObservations() {
    return observations.values().stream().map(Received::observation).toList();
  }

  /** Returns whether a server other than {@code server} was suspended a moment ago. */
  boolean isAfterFailover(Member server, long nowNanos) {
    return nowNanos - lastSuspensionNanos < RAISED_THRESHOLD_NANOS
        && !(lastSuspendedServer != null
            && Partitions.isSameServer(server.serverId(), lastSuspendedServer.serverId()));
  }

  /**
   * Returns the peers with which {@code server} could continue a shard, or none if it must not
   * become a primary itself.
   */
  List<Member> getUsablePeers(Member server, long nowNanos) {
    Received received = observations.get(server);
    if (received == null
        || nowNanos - received.receivedNanos() > OBSERVATION_LIFETIME_NANOS
        || isInDoubt(server, nowNanos)) {
      return List.of();
    }
    List<Member> usable = new ArrayList<>();
    for (Member peer : received.observation().usablePeers()) {
      if (!isInDoubt(peer, nowNanos)) {
        usable.add(peer);
      }
    }
    return usable;
  }

  private boolean isInDoubt(Member server, long nowNanos) {
    return isSuspended(server, nowNanos)
        || nowNanos - probeNanosByServer.getOrDefault(server, nowNanos) > COMMON_FAULT_NANOS;
  }

  private boolean isSuspended(Member server, long nowNanos) {
    Suspension suspension = suspensions.get(server);
    return suspension != null && nowNanos - suspension.decisionNanos() <= SUSPENSION_NANOS;
  }

  /**
   * A server stays among the suspensions while it is reported, since a shard may have been in
   * another change at first. Call {@link #recordSuspension} for each that takes effect.
   */
  Actions selectActions(int serverCount, long nowNanos) {
    Map<Member, Evidence> evidenceByServer = collectEvidence(nowNanos);
    Actions actions = new Actions(new ArrayList<>(), new ArrayList<>());
    // If that many seem silent, the cause is common, and the others would not do better.
    boolean isCommonCause =
        Partitions.countServers(evidenceByServer.keySet()) > Math.max(1, serverCount / 3);
    for (Map.Entry<Member, Evidence> entry : evidenceByServer.entrySet()) {
      Member server = entry.getKey();
      Evidence evidence = entry.getValue();
      Received own = observations.get(server);
      boolean isConfirmed;
      if (own != null && nowNanos - own.receivedNanos() < evidence.minThresholdNanos) {
        isConfirmed = evidence.showsCutOff(own.observation());
      } else {
        Long probeNanos = probeNanosByServer.putIfAbsent(server, nowNanos);
        if (probeNanos == null) {
          actions.probes().add(server);
        }
        isConfirmed = probeNanos != null && evidence.showsFailure(nowNanos - probeNanos);
      }
      if (isSuspended(server, nowNanos) || (isConfirmed && !isCommonCause)) {
        actions.suspensions().add(server);
      }
    }
    return actions;
  }

  private Map<Member, Evidence> collectEvidence(long nowNanos) {
    reports.values().removeIf(report -> nowNanos - report.receivedNanos() > SILENCE_LIFETIME_NANOS);
    long sinceSuspensionNanos = nowNanos - lastSuspensionNanos;
    boolean isThresholdRaised =
        sinceSuspensionNanos > COMMON_FAULT_NANOS && sinceSuspensionNanos < RAISED_THRESHOLD_NANOS;
    Map<Member, Evidence> evidenceByServer = new LinkedHashMap<>();
    for (Received report : reports.values()) {
      PeerObservation observation = report.observation();
      // A server that hears fewer peers than it misses is probably cut off itself.
      if (Partitions.countServers(listSilentPeers(observation))
          > Partitions.countServers(observation.usablePeers())) {
        continue;
      }
      for (SilentPeer silent : observation.silentPeers()) {
        long thresholdNanos =
            isSuspended(silent.server(), nowNanos)
                ? silent.thresholdNanos()
                : Math.max(
                    silent.thresholdNanos() * (isThresholdRaised ? RAISED_THRESHOLD_FACTOR : 1),
                    getFloorNanos(nowNanos));
        if (silent.silenceNanos() >= thresholdNanos) {
          evidenceByServer.putIfAbsent(silent.server(), new Evidence());
          Evidence evidence = evidenceByServer.get(silent.server());
          evidence.observers.add(observation.sender());
          if (silent.silenceNanos() >= 2 * thresholdNanos) {
            evidence.lateObservers.add(observation.sender());
          }
          evidence.minThresholdNanos = Math.min(evidence.minThresholdNanos, thresholdNanos);
        }
      }
    }
    return evidenceByServer;
  }

  private static List<Member> listSilentPeers(PeerObservation observation) {
    List<Member> peers = new ArrayList<>();
    for (SilentPeer silent : observation.silentPeers()) {
      peers.add(silent.server());
    }
    return peers;
  }

  void recordSuspension(Member server, long nowNanos) {
    if (!isSuspended(server, nowNanos)) {
      long silenceNanos = 0;
      for (Received report : reports.values()) {
        for (SilentPeer silent : report.observation().silentPeers()) {
          silenceNanos =
              Math.max(silenceNanos, silent.server().equals(server) ? silent.silenceNanos() : 0);
        }
      }
      suspensions.put(server, new Suspension(nowNanos, OptionalLong.of(nowNanos - silenceNanos)));
      lastSuspensionNanos = nowNanos;
      lastSuspendedServer = server;
    }
  }
}
