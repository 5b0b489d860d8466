package io.gemlog.controller;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.PeerDelay;
import io.gemlog.protocol.cluster.PeerDelay.Lateness;
import io.gemlog.protocol.cluster.SlowServer;
import io.gemlog.protocol.cluster.SlowServer.Cause;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the servers' observations which ones are slow or unreachable. A verdict needs most
 * of a server's peers, and links between the other servers that do much better. It reads no clock
 * and sends nothing. Local to one term of a leader. See journal/slowness-at-the-leader.md.
 */
final class SlownessPolicy {
  /** A verdict needs this multiple of the time for which the other links are overdue. */
  private static final int VERDICT_FACTOR = 4;

  /** Added while over a fifth of the other links are late. It is about a second of overdue time. */
  private static final int NOISE_MARGIN_PERMILLE = 100;

  /**
   * Added if the other links have recently been overdue at all, and no spare server permits an
   * early verdict. Under equal loss, two links are often punctual for some seconds by chance.
   */
  private static final int COSTLY_MARGIN_PERMILLE = 250;

  /** Of the other links. It is the highest that ignores one bad path among three servers. */
  private static final int REFERENCE_PERCENTILE = 66;

  /** A verdict ends below this multiple. */
  private static final int RELEASE_FACTOR = 2;

  /** One of so many servers may be slow before that has lasted, so overload cannot spread. */
  private static final int SERVERS_PER_EARLY_VERDICT = 8;

  /** Servers notice the start or the end of an outage of all links within this time. */
  private static final long ISOLATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What {@code observer} has measured. */
  private record Link(Member observer, PeerDelay delay) {}

  private Map<Member, Cause> slowCauses = Map.of();
  private Set<Member> unreachableServers = Set.of();

  /** Since when two running servers have reached each other, or {@link Long#MAX_VALUE}. */
  private long connectedSinceNanos = Long.MAX_VALUE;

  /** Returns the servers that their peers should replace. */
  List<SlowServer> getSlowServers() {
    return slowCauses.entrySet().stream()
        .map(entry -> new SlowServer(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns why {@code server} is slow or unreachable for its peers, or null if it is not. */
  @Nullable Cause findCause(Member server) {
    return unreachableServers.contains(server) ? Cause.SILENCE : slowCauses.get(server);
  }

  /**
   * Recomputes the verdicts, and returns whether {@link #getSlowServers} has changed.
   *
   * @param observations the latest of each running server
   * @param mayDecideEarly accepts the servers for which {@link Lateness#REPEATED} suffices
   */
  boolean updateVerdicts(
      List<PeerObservation> observations, Predicate<Member> mayDecideEarly, long nowNanos) {
    Set<Member> running = new HashSet<>();
    Set<Member> isolated = new HashSet<>();
    Map<Member, List<Link>> linksByServer = new LinkedHashMap<>();
    Map<Integer, Set<Member>> observedByServerId = new HashMap<>();
    for (PeerObservation observation : observations) {
      Member observer = observation.sender();
      // Siblings share their faults and their paths, so they are one observer.
      Set<Member> observedServers =
          observedByServerId.computeIfAbsent(
              Partitions.getServerId(observer.serverId()), _ -> new HashSet<>());
      running.add(observer);
      List<PeerDelay> delays =
          observation.delays().stream()
              .filter(
                  delay -> !Partitions.areSiblings(delay.server().serverId(), observer.serverId()))
              .toList();
      if (!delays.isEmpty() && delays.stream().allMatch(PeerDelay::unreachable)) {
        isolated.add(observer);
      } else if (!slowCauses.containsKey(observer)) {
        for (PeerDelay delay : delays) {
          if (observedServers.add(delay.server())) {
            linksByServer
                .computeIfAbsent(delay.server(), _ -> new ArrayList<>())
                .add(new Link(observer, delay));
          }
        }
      }
    }
    updateUnreachableServers(linksByServer, running, isolated, nowNanos);
    Map<Member, Cause> previous = slowCauses;
    slowCauses = selectSlowServers(linksByServer, running, mayDecideEarly);
    return !slowCauses.keySet().equals(previous.keySet());
  }

  /** A server that does not report is down, which its peers cannot tell from unreachable. */
  private void updateUnreachableServers(
      Map<Member, List<Link>> linksByServer,
      Set<Member> running,
      Set<Member> isolated,
      long nowNanos) {
    unreachableServers = new HashSet<>();
    for (Member server : running) {
      if (isMajority(linksByServer.getOrDefault(server, List.of()), PeerDelay::unreachable)) {
        unreachableServers.add(server);
      }
    }
    if (2 * Partitions.countServers(unreachableServers) >= Partitions.countServers(running)) {
      unreachableServers.clear();
    }
    boolean hasConnectedPair =
        Partitions.countServers(running) - Partitions.countServers(isolated) >= 2;
    connectedSinceNanos =
        hasConnectedPair ? Math.min(connectedSinceNanos, nowNanos) : Long.MAX_VALUE;
    if (hasConnectedPair && nowNanos - connectedSinceNanos >= ISOLATION_NANOS) {
      unreachableServers.addAll(isolated);
    }
  }

  private Map<Member, Cause> selectSlowServers(
      Map<Member, List<Link>> linksByServer,
      Set<Member> running,
      Predicate<Member> mayDecideEarly) {
    Map<Member, List<Link>> suspects = new LinkedHashMap<>();
    linksByServer.forEach(
        (server, links) -> {
          if (isMajority(links, delay -> delay.lateness() != Lateness.NONE)
              && (slowCauses.containsKey(server) || countLinks(links, Lateness.REPEATED) >= 2)) {
            suspects.put(server, links);
          }
        });
    Map<Member, Cause> verdicts = new LinkedHashMap<>();
    if (suspects.isEmpty()) {
      return verdicts;
    }
    Predicate<Member> isReference =
        server -> running.contains(server) && !suspects.containsKey(server);
    // If half of the servers are late, the cause is common, and the others would not do better.
    boolean isCommonCause =
        Partitions.countServers(running.stream().filter(isReference).toList())
            <= Partitions.countServers(suspects.keySet());
    List<Link> referenceLinks =
        linksByServer.values().stream()
            .flatMap(List::stream)
            .filter(
                link ->
                    isReference.test(link.observer()) && isReference.test(link.delay().server()))
            .toList();
    int referencePermille = getPermille(referenceLinks, REFERENCE_PERCENTILE);
    long lateLinkCount = countLinks(referenceLinks, Lateness.BRIEF);
    int marginPermille = 5 * lateLinkCount > referenceLinks.size() ? NOISE_MARGIN_PERMILLE : 0;
    Set<Integer> earlyServerIds =
        slowCauses.keySet().stream()
            .filter(
                server ->
                    countLinks(suspects.getOrDefault(server, List.of()), Lateness.LASTING) == 0)
            .map(server -> Partitions.getServerId(server.serverId()))
            .collect(Collectors.toCollection(HashSet::new));
    long maxEarlyCount = Math.max(1, Partitions.countServers(running) / SERVERS_PER_EARLY_VERDICT);
    for (Map.Entry<Member, List<Link>> suspect : suspects.entrySet()) {
      List<Link> links = suspect.getValue();
      int permille = getPermille(links, /* percentile= */ 50);
      int minPermille =
          VERDICT_FACTOR * referencePermille
              + (referencePermille > 0 && !mayDecideEarly.test(suspect.getKey())
                  ? COSTLY_MARGIN_PERMILLE
                  : marginPermille);
      // Packet loss delays the links in turn. Among noisy links, that needs more evidence.
      boolean isCorroborated =
          lateLinkCount == 0
              || isMajority(links, delay -> delay.lateness().isAtLeast(Lateness.REPEATED));
      if (slowCauses.containsKey(suspect.getKey())
          ? permille >= RELEASE_FACTOR * referencePermille
          : !isCommonCause
              && isCorroborated
              && permille >= minPermille
              && (countLinks(links, Lateness.LASTING) > 0
                  || (mayDecideEarly.test(suspect.getKey())
                      && tryAddServer(earlyServerIds, suspect.getKey(), maxEarlyCount)))) {
        verdicts.put(suspect.getKey(), findMostCommonCause(links));
      }
    }
    return verdicts;
  }

  /** Returns whether the server of {@code member} is one of at most {@code maxCount}. */
  private static boolean tryAddServer(Set<Integer> serverIds, Member member, long maxCount) {
    int serverId = Partitions.getServerId(member.serverId());
    if (serverIds.size() < maxCount) {
      serverIds.add(serverId);
    }
    return serverIds.contains(serverId);
  }

  private static long countLinks(List<Link> links, Lateness minLateness) {
    return links.stream().filter(link -> link.delay().lateness().isAtLeast(minLateness)).count();
  }

  /** One observer may itself be at fault, or its path. */
  private static boolean isMajority(List<Link> links, Predicate<PeerDelay> condition) {
    int count = 0;
    for (Link link : links) {
      count += condition.test(link.delay()) ? 1 : 0;
    }
    return count >= 2 && 2 * count > links.size();
  }

  private static int getPermille(List<Link> links, int percentile) {
    int[] sorted =
        links.stream().mapToInt(link -> link.delay().overduePermille()).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length * percentile / 100];
  }

  private static Cause findMostCommonCause(List<Link> links) {
    List<Cause> causes =
        links.stream()
            .map(Link::delay)
            .filter(delay -> delay.lateness() != Lateness.NONE)
            .map(PeerDelay::cause)
            .toList();
    return Collections.max(
        new LinkedHashSet<>(causes),
        Comparator.comparingInt(cause -> Collections.frequency(causes, cause)));
  }
}
