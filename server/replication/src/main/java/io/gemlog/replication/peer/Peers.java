package io.gemlog.replication.peer;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.SlowServer;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Leaving;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.replication.control.Handshake;
import io.gemlog.replication.control.ViewLease;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.NodeContext;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The other data servers, of which those that share a shard with this one are watched. */
public final class Peers {
  private static final long FIRST_READMISSION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SECOND_READMISSION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each further fetch of the view repeats the whole delta, so one waits this long for another. */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** By then, the controllers know whether a failed peer has stopped reporting to them too. */
  private static final long UNREACHABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The other members of a shard, a witness in place of each, and one in reserve. */
  private static final int MIN_WATCHED_PEERS = 5;

  /** Bounds the search for witnesses while peer after peer fails. */
  private static final int MAX_SEARCHED_PEERS = 64;

  /** Receives the events of all peers. */
  public interface Listener {
    void onMessage(Peer sender, Message message);

    /** See {@link io.gemlog.runtime.PrefetchingHandler}. */
    default void prefetchMessages(List<Message> messages) {}

    /** A new link carries messages to {@code peer}. Earlier messages may have been lost. */
    void onConnected(Peer peer);

    /** The status of some peer has changed. */
    void onStatusChanged();

    /** The confirmed round of some peer has risen. */
    void onConfirmation();
  }

  /** The messages of all links that wait for a newer view. */
  public final MemoryAccount heldMemory;

  final LatencyMonitor latencyMonitor;
  final Connectivity connectivity;
  final ZoneOutage zoneOutage;

  private final ProbeSchedule probeSchedule;
  private final SilenceMonitor silenceMonitor;
  private final NodeContext node;
  private final ReplicationSettings settings;
  private final Member self;
  private final ViewTracker views;
  private final ControllerLink controllers;
  private final Handshake handshake;
  private final Listener listener;
  private final Map<Integer, Peer> peersById = new TreeMap<>();
  private final Map<Integer, ReadmissionBackoff> backoffsById = new HashMap<>();
  private final Set<PeerLink> blockedLinks = new LinkedHashSet<>();
  private final Map<Member, SlowServer.Cause> slowCauses = new HashMap<>();
  private Set<Peer> watchedPeers = new LinkedHashSet<>();

  /**
   * One watched partition of each other server, by server id. Majorities are counted among these.
   */
  private final Map<Integer, Peer> representatives = new LinkedHashMap<>();

  private Set<Integer> sharingServerIds = Set.of();
  private @Nullable PeerLink fetchingLink;
  private long fetchDeadlineNanos;
  private long majorityLateUntilNanos = Long.MIN_VALUE;
  private boolean closed;

  public Peers(
      NodeContext node,
      ReplicationSettings settings,
      Member self,
      Storage storage,
      ViewTracker views,
      ControllerLink controllers,
      Listener listener) {
    this.node = node;
    this.settings = settings;
    this.self = self;
    this.views = views;
    this.controllers = controllers;
    this.handshake = Handshake.of(node);
    this.listener = listener;
    this.probeSchedule =
        new ProbeSchedule(node.loop(), settings, views.getView(), this, self.serverId());
    this.silenceMonitor = new SilenceMonitor(node.loop(), settings, self, controllers, this);
    this.connectivity = new Connectivity(settings);
    String zone = node.settings().get(ReplicationSettings.ZONE);
    this.zoneOutage = new ZoneOutage(this, zone, settings.failureTimeoutNanos());
    this.latencyMonitor = new LatencyMonitor(node.loop(), settings, storage, this, zone);
    controllers.setVerdictHandler(this::applyVerdicts);
    this.heldMemory = new MemoryAccount("messages ahead of the view", settings.maxPendingBytes());
  }

  public ProbeSchedule getProbeSchedule() {
    return probeSchedule;
  }

  public SilenceMonitor getSilenceMonitor() {
    return silenceMonitor;
  }

  /** Returns the peer, or null if {@code member} is this server or is certainly not running. */
  public @Nullable Peer findPeer(Member member) {
    ServerInfo info = views.getView().findServer(member.serverId());
    if (closed
        || info == null
        || info.id() == self.serverId()
        || !info.isCurrent(member)
        || !info.ready()) {
      return null;
    }
    return peersById.computeIfAbsent(info.id(), _ -> createPeer(info));
  }

  /** Returns the latest incarnation of {@code serverId}, or null if that is not ready. */
  public @Nullable Peer findLatestPeer(int serverId) {
    return findPeer(views.getView().getServer(serverId).toMember());
  }

  private Peer createPeer(ServerInfo info) {
    ReadmissionBackoff backoff =
        backoffsById.computeIfAbsent(
            info.id(),
            _ ->
                new ReadmissionBackoff(
                    FIRST_READMISSION_DELAY_NANOS, SECOND_READMISSION_DELAY_NANOS));
    return new Peer(this, info, settings, backoff, connectivity);
  }

  public PeerStatus getStatus(Member member) {
    Peer peer = findPeer(member);
    return peer == null ? PeerStatus.FAILED : peer.getStatus();
  }

  /** Describes the evidence against {@code member}, for the reason of a reconfiguration. */
  public String describeFailure(Member member) {
    Peer peer = findPeer(member);
    if (peer == null) {
      return member + " has restarted or lost its disk";
    }
    SlowServer.Cause cause = peer.getStatus() == PeerStatus.SLOW ? findSlowCause(member) : null;
    return member
        + " "
        + (cause == null
            ? peer.getHealth().describeFailure(getNanoTime())
            : cause.getDescription());
  }

  /** Returns why the leader has found {@code member} slow, or null if it has not. */
  SlowServer.@Nullable Cause findSlowCause(Member member) {
    return slowCauses.get(member);
  }

  /**
   * Returns whether this server seems to be the one that is slow or cut off: most peers are late or
   * just were, or several find it late.
   */
  public boolean isLikelyAtFault() {
    return isMajorityLate() || getNanoTime() < majorityLateUntilNanos || countLateReports() >= 2;
  }

  /** Returns how many peers that are not late themselves find this server late. */
  private int countLateReports() {
    List<Integer> ownIds = List.of(self.serverId());
    int count = 0;
    for (Peer peer : getRepresentatives()) {
      count += !peer.getLatency().isLate() && peer.reportsLateServer(ownIds) ? 1 : 0;
    }
    return count;
  }

  /**
   * A slow peer and a silent zone are known to be at fault themselves, and a spare peer may have
   * stopped for good.
   */
  private boolean isMajorityLate() {
    int peerCount = 0;
    int lateCount = 0;
    for (Peer peer : getRepresentatives()) {
      PeerStatus status = peer.getStatus();
      if ((!isSpare(peer) || status != PeerStatus.FAILED)
          && !zoneOutage.includesZone(peer.getZone())) {
        peerCount++;
        lateCount += status != PeerStatus.HEALTHY && status != PeerStatus.SLOW ? 1 : 0;
      }
    }
    return 2 * lateCount > peerCount;
  }

  /**
   * Returns whether this server has peers, and all have been unreachable for some seconds. One that
   * still sends probes can take requests, although its heartbeats fail.
   */
  public boolean areAllUnreachable() {
    return !representatives.isEmpty()
        && getRepresentatives().stream()
            .allMatch(peer -> isUnreachable(peer) && peer.probing.lastReceived == null);
  }

  /** Returns whether {@code peer} has been failed for some seconds, and not for its disk. */
  public boolean isUnreachable(Peer peer) {
    return peer.getUnreachableNanos(getNanoTime()) >= UNREACHABLE_TIMEOUT_NANOS;
  }

  /**
   * Returns whether this server may become the only member of a shard. If it is cut off, it would
   * name witnesses that it cannot reach, so it waits until none is left to name. The controllers
   * then see that it would be alone.
   */
  public boolean mayBecomeOnlyMember() {
    return connectivity.hasRecentReply(getNanoTime())
        || countPeers(PeerStatus.FAILED) == representatives.size();
  }

  /** Returns whether a stream that has been stalled for {@code stalledNanos} has failed. */
  public boolean hasStallTimedOut(long stalledNanos) {
    return connectivity.hasTimedOut(stalledNanos, settings.soleStallTimeoutNanos(), getNanoTime());
  }

  public int countPeers(PeerStatus minStatus) {
    int count = 0;
    for (Peer peer : getRepresentatives()) {
      count += peer.getStatus().isAtLeast(minStatus) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether the controllers are likely to decide a proposal, which peers can relay. */
  public boolean isLeaderAvailable() {
    return hasResponsiveLeader() || watchedPeers.stream().anyMatch(Peer::reachesLeader);
  }

  /** Sends {@code message} to a random healthy peer, if there is one. */
  public void sendToAnyPeer(Message message) {
    List<Peer> healthy =
        getRepresentatives().stream()
            .filter(peer -> peer.getStatus() == PeerStatus.HEALTHY)
            .toList();
    if (!healthy.isEmpty()) {
      healthy.get(node.loop().getRandom().nextInt(healthy.size())).send(message);
    }
  }

  /** Retires the incarnations that {@code servers} supersede. Call it first after a view change. */
  public void retireSupersededPeers(List<ServerInfo> servers) {
    for (ServerInfo info : servers) {
      Peer peer = peersById.get(info.id());
      if (peer != null && !info.isCurrent(peer.getMember())) {
        peersById.remove(info.id());
        watchedPeers.remove(peer);
        representatives.values().remove(peer);
        peer.retire(node.loop().getNanoTime());
      }
    }
  }

  /** Exchanges heartbeats with, and keeps links to, {@code serverIds} and enough spare servers. */
  public void watchServers(Set<Integer> serverIds) {
    sharingServerIds = serverIds;
    Set<Peer> previous = watchedPeers;
    watchedPeers = new LinkedHashSet<>();
    representatives.clear();
    for (int serverId : serverIds) {
      watchServer(serverId, previous);
    }
    for (Peer peer : List.copyOf(previous)) {
      if (needsReport(peer)) {
        watchServer(peer.getMember().serverId(), previous);
      }
    }
    if (lacksSparePeers()) {
      List<ServerInfo> servers = new ArrayList<>(views.getView().getServers());
      Collections.rotate(servers, -servers.indexOf(views.getView().getServer(self.serverId())));
      for (int index = 1; index < servers.size() && lacksSparePeers(); index++) {
        int id = servers.get(index).id();
        if (!Partitions.isSameServer(id, self.serverId())
            && servers.get(index).mayStoreCopy()
            && !zoneOutage.includesZone(servers.get(index).location().zone())
            && !representatives.containsKey(Partitions.getServerId(id))) {
          watchServer(id, previous);
        }
      }
    }
    previous.forEach(Peer::disconnect);
    updateClockSources();
  }

  void requestClockReadings() {
    updateClockSources();
    watchedPeers.forEach(Peer::requestClockReading);
  }

  /** A drained server may have stopped for good. */
  private void updateClockSources() {
    Set<Address> sources = new HashSet<>(views.getView().getControllers());
    for (Peer peer : getRepresentatives()) {
      if (!isDraining(peer)) {
        sources.add(peer.getAddress().withPartition(0));
      }
    }
    controllers.getClock().setExpectedSources(sources);
  }

  /** A faulty peer stays watched after its replicas have moved, or placement would return them. */
  private boolean needsReport(Peer peer) {
    return (peer.isSlow() || peer.getStatus() == PeerStatus.FAILED) && !isDraining(peer);
  }

  private void watchServer(int serverId, Set<Peer> previous) {
    Peer peer = findLatestPeer(serverId);
    if (peer == null || !watchedPeers.add(peer)) {
      return;
    }
    if (!Partitions.isSameServer(serverId, self.serverId())) {
      representatives.putIfAbsent(Partitions.getServerId(serverId), peer);
    }
    if (!previous.remove(peer)) {
      peer.startWatching(node.loop().getNanoTime(), self.serverId() > serverId && !isSpare(peer));
    }
  }

  /**
   * Each failed peer adds two, so that the search for a running server widens quickly. Any other
   * that cannot be a witness adds one, as does one in a silent zone, which the search skips.
   */
  private boolean lacksSparePeers() {
    int requiredCount = MIN_WATCHED_PEERS;
    for (Peer peer : getRepresentatives()) {
      if (peer.getStatus() == PeerStatus.FAILED) {
        requiredCount += zoneOutage.includesZone(peer.getZone()) ? 1 : 2;
      } else if (!canWitness(peer)) {
        requiredCount++;
      }
    }
    return representatives.size() < Math.min(requiredCount, MAX_SEARCHED_PEERS);
  }

  /** Silence does not count until the peer has failed, since it may be this server's fault. */
  private boolean canWitness(Peer peer) {
    return !peer.isSlow()
        && !peer.getHealth().isQuarantined()
        && !peer.getHealth().getSpace(getNanoTime()).isFull()
        && !isDraining(peer);
  }

  /** Returns whether placement gives {@code peer} no replica. */
  boolean isDraining(Peer peer) {
    return views.getView().getServer(peer.getMember().serverId()).draining();
  }

  boolean hasSpareServer() {
    return views.getView().hasSpareServer();
  }

  /** Returns whether {@code peer} shares no shard with this server, and so may not watch it. */
  boolean isSpare(Peer peer) {
    return !sharingServerIds.contains(peer.getMember().serverId());
  }

  private void onStatusChanged() {
    probeSchedule.raiseAlert();
    watchServers(sharingServerIds);
    listener.onStatusChanged();
    latencyMonitor.requestObservation();
  }

  /** Dials a peer that is not watched, for a few requests. Watched peers are dialed anyway. */
  public void openTemporaryLink(Peer peer) {
    if (!watchedPeers.contains(peer)) {
      peer.dialUnwatched(node.loop().getNanoTime());
    }
  }

  /** Undoes {@link #openTemporaryLink}. */
  public void closeTemporaryLink(Peer peer) {
    if (!watchedPeers.contains(peer)) {
      peer.disconnect();
    }
  }

  /** Delivers the messages that waited for the view. Call it last after a view change. */
  public void deliverHeldMessages() {
    blockedLinks.removeIf(link -> !link.deliverHeldMessages());
  }

  /** Adopts a connection on which another server has sent {@code hello}. */
  public ConnectionHandler acceptLink(Connection connection, Hello hello) {
    PeerLink link = new PeerLink(this, views, null, _ -> connection);
    link.onMessage(hello);
    return link;
  }

  /** Asks the watched peers to remove this server from their shards. */
  public void announceLeaving() {
    watchedPeers.forEach(peer -> peer.send(new Leaving()));
  }

  /** Tells every peer of the shutdown, so that it reconfigures without waiting for a timeout. */
  public void close() {
    closed = true;
    for (Peer peer : peersById.values()) {
      peer.send(new Goodbye("the server is stopping"));
      peer.disconnect();
    }
    watchedPeers.clear();
    representatives.clear();
  }

  public Collection<Peer> getWatchedPeers() {
    return watchedPeers;
  }

  /** Returns one watched partition of each other server. */
  Collection<Peer> getRepresentatives() {
    return representatives.values();
  }

  /** Returns the representative of the server of {@code peer}, or {@code peer} if it has none. */
  Peer getRepresentative(Peer peer) {
    return representatives.getOrDefault(Partitions.getServerId(peer.getMember().serverId()), peer);
  }

  private void applyVerdicts(List<SlowServer> slowServers) {
    slowCauses.clear();
    slowServers.forEach(slow -> slowCauses.put(slow.server(), slow.cause()));
    boolean changed = false;
    for (Peer peer : watchedPeers) {
      changed |= peer.applyVerdict();
    }
    if (changed) {
      onStatusChanged();
    }
  }

  /** Updates links and statuses. A blocked link gets until now to be helped by the controllers. */
  void onTick(long nowNanos) {
    zoneOutage.updateSilentZone(nowNanos);
    boolean changed = false;
    for (Peer peer : watchedPeers) {
      changed |= peer.updateStatus(nowNanos, settings);
      peer.maintainLinks(nowNanos);
    }
    if (isMajorityLate()) {
      majorityLateUntilNanos = nowNanos + settings.failureTimeoutNanos();
    }
    if (changed) {
      onStatusChanged();
    } else if (representatives.size() + 1 < views.getView().getServerCount() && lacksSparePeers()) {
      watchServers(sharingServerIds);
    }
    deliverHeldMessages();
    PeerLink link = blockedLinks.stream().filter(this::mayFetchView).findFirst().orElse(null);
    if (link != null && (fetchingLink == null || nowNanos >= fetchDeadlineNanos)) {
      link.fetchView();
      fetchingLink = link;
      fetchDeadlineNanos = nowNanos + FETCH_TIMEOUT_NANOS;
      blockedLinks.remove(link);
      blockedLinks.add(link);
    }
  }

  /**
   * A process that the view does not name yet may belong to a copy of the cluster. While the leader
   * responds, only the leader introduces it, and a healthy process has no successor.
   */
  private boolean mayFetchView(PeerLink link) {
    return link.isEstablished()
        || (!controllers.hasResponsiveLeader()
            && watchedPeers.stream()
                .noneMatch(
                    peer ->
                        peer.getStatus() == PeerStatus.HEALTHY
                            && link.claimsToSucceed(peer.getMember())));
  }

  PeerLink dial(Peer peer) {
    return new PeerLink(this, views, peer, link -> node.network().connect(peer.getAddress(), link));
  }

  /** Redials at once: if the peer has crashed, the refusal is the quickest proof. */
  void onLinkClosed(Peer peer, PeerLink link, boolean stopped) {
    long nowNanos = node.loop().getNanoTime();
    if (stopped && peer.getStatus() != PeerStatus.FAILED) {
      connectivity.recordFirstRefusal();
    }
    peer.onLinkClosed(link, stopped, nowNanos);
    if (stopped) {
      connectivity.recordResponse(nowNanos);
    }
    if (watchedPeers.contains(peer)) {
      peer.maintainLinks(nowNanos);
      if (stopped && peer.updateStatus(nowNanos, settings)) {
        onStatusChanged();
      } else if (peer.getStatus() == PeerStatus.HEALTHY && peer.awaitsRedial()) {
        // Linux closes the listener of a killed process last, so the first redial is often reset.
        node.loop().schedule(peer.getNextDialNanos() - nowNanos, () -> redialIfWatched(peer));
      }
    }
  }

  private void redialIfWatched(Peer peer) {
    if (watchedPeers.contains(peer)) {
      peer.maintainLinks(node.loop().getNanoTime());
    }
  }

  void onViewFetched(PeerLink link) {
    if (link.equals(fetchingLink)) {
      fetchingLink = null;
    }
  }

  void addBlockedLink(PeerLink link) {
    blockedLinks.add(link);
  }

  void addClockReading(Peer peer, long clockMillis) {
    if (!Partitions.isSameServer(peer.getMember().serverId(), self.serverId())) {
      controllers.getClock().addReading(peer.getAddress(), clockMillis);
    }
  }

  ViewLease.PingQueue createPingQueue() {
    return controllers.getLease().createPingQueue();
  }

  /**
   * Peers keep the lease while the controllers are down. One may have been paused together with
   * this server, so none restores an expired lease while the leader can.
   */
  boolean mayConfirmView(Peer peer) {
    return !Partitions.isSameServer(peer.getMember().serverId(), self.serverId())
        && (controllers.getLease().isValid() || !controllers.hasLeader());
  }

  long getLocalClockMillis() {
    return node.loop().getClockMillis();
  }

  boolean hasResponsiveLeader() {
    return controllers.hasResponsiveLeader();
  }

  long getNanoTime() {
    return node.loop().getNanoTime();
  }

  Listener getListener() {
    return listener;
  }

  Hello createHello() {
    return handshake.createHello(self.incarnation());
  }

  @Nullable String findIncompatibility(Hello hello) {
    return handshake.findIncompatibility(hello);
  }
}
