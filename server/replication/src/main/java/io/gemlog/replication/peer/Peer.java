package io.gemlog.replication.peer;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.PeerDelay.Lateness;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Confirmation;
import io.gemlog.protocol.message.PeerMessage.ConfirmationRequest;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.protocol.message.PeerMessage.Leaving;
import io.gemlog.protocol.message.PeerMessage.PauseNotice;
import io.gemlog.protocol.message.PeerMessage.SpaceReport;
import io.gemlog.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of another data server: the links to it, its health and its read confirmations.
 */
public final class Peer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);
  private static final long MIN_DIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_DIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long DIAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The higher id waits this long before it dials, so that a pair normally shares one connection.
   */
  private static final long PASSIVE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * A server may keep up only as a backup, so it gets no primary for this long after it was slow,
   * or suspended twice within {@link #RELAPSE_NANOS}.
   */
  private static final long SLOW_HANDOFF_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long RELAPSE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** One suspension can reach the shards in several decisions. */
  private static final long SAME_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  final LatencyMonitor.ProbingState probing = new LatencyMonitor.ProbingState();
  final PeerSilence silence;
  final TransferProgress transferProgress = new TransferProgress();

  private final Peers peers;
  private final Member member;
  private final Address address;
  private final String zone;
  private final String host;
  private final PeerHealth health;
  private final PeerLatency latency;
  private final ReadmissionBackoff backoff;
  private final ReadmissionBackoff handoffBackoff =
      new ReadmissionBackoff(TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(8));

  /** Messages arrive on any of these, and leave on the first. */
  private final List<PeerLink> links = new ArrayList<>(2);

  private @Nullable PeerLink dialingLink;
  private long nextDialNanos;
  private long dialDelayNanos = MIN_DIAL_DELAY_NANOS;
  private PeerStatus status = PeerStatus.HEALTHY;

  /** The status without the leader's verdict. */
  private PeerStatus heartbeatStatus = PeerStatus.HEALTHY;

  private long handoffAllowedNanos = Long.MIN_VALUE;
  private long suspensionNanos;

  /** The latest suspension whose silence this server has noticed itself. */
  private long silentSuspensionNanos;

  /** The first probe whose reply ends a suspension, or 0 if the peer is not suspended. */
  private long resumingProbeId;

  private boolean linksStalled;

  /** Whether the heartbeats alone showed a failure at the last update. */
  private boolean heartbeatsFailed;

  /** Whether this incarnation was last suspected while most other peers were healthy. */
  private boolean suspectedAlone;

  /** Whether the links were kept for a transfer when the peer failed. */
  private boolean disconnectDeferred;

  private long requestedRound;
  private long requestNanos;
  private long watchedNanos;
  private long viewIndex;
  private long confirmedRound;
  private long answeredRound;
  private long lastStreamId;
  private long connectedNanos;
  private long respondingNanos;

  Peer(
      Peers peers,
      ServerInfo info,
      ReplicationSettings settings,
      ReadmissionBackoff backoff,
      Connectivity connectivity) {
    this.peers = peers;
    this.member = info.toMember();
    this.address = info.location().address();
    this.zone = info.location().zone();
    this.host = info.location().host();
    this.health = new PeerHealth(settings, connectivity);
    this.latency = new PeerLatency(settings);
    this.silence = new PeerSilence(settings, peers.getNanoTime());
    this.backoff = backoff;
    this.silentSuspensionNanos = peers.getNanoTime() - RELAPSE_NANOS;
  }

  public Member getMember() {
    return member;
  }

  public PeerStatus getStatus() {
    return status;
  }

  /** Returns whether the peer is healthy, and has been for long enough after repeated failures. */
  public boolean isAdmitted(long nowNanos) {
    return status == PeerStatus.HEALTHY && backoff.isAdmitted(nowNanos);
  }

  /**
   * Returns whether the peer is healthy, and may add a missing copy. Its backoff prevents that only
   * in a cluster without a spare server, where a process that keeps pausing counts as slow.
   */
  public boolean mayRestoreCopy(long nowNanos) {
    return isAdmitted(nowNanos)
        || (status == PeerStatus.HEALTHY && (!suspectedAlone || peers.hasSpareServer()));
  }

  /**
   * Returns whether the peer can store a copy although it is quarantined. In a cluster with spare
   * servers, that is better than none.
   */
  public boolean isUsableDespiteQuarantine(long nowNanos) {
    return status == PeerStatus.SUSPECTED && isConnected() && health.hasOnlySlowDisk(nowNanos);
  }

  /** Returns false for a while after the peer was slow, or lacked a path to another server. */
  public boolean mayBecomePrimary(long nowNanos) {
    return nowNanos >= handoffAllowedNanos && handoffBackoff.isAdmitted(nowNanos);
  }

  /** Returns whether its replies have been late for long, even if no other server finds so. */
  public boolean hasSlowPath() {
    return latency.getLateness() == Lateness.LASTING;
  }

  /** Returns whether this peer is healthy and not late, and its reports are current. */
  public boolean isWithinLatencyLimit() {
    return status == PeerStatus.HEALTHY && !latency.isLate() && probing.lastReceived != null;
  }

  /** Returns whether this peer finds one of {@code serverIds} late or silent. */
  public boolean reportsLateServer(List<Integer> serverIds) {
    LatencyProbe probe = probing.lastReceived;
    return probe != null && !Collections.disjoint(probe.lateServerIds(), serverIds);
  }

  /** Delays the handoffs to this peer, for longer after each relapse. */
  public void delayHandoffs(long nowNanos) {
    handoffBackoff.recordFailing(nowNanos);
  }

  /** Returns false if the peer has failed, or has had no link since its links stalled. */
  public boolean isPossiblyReachable() {
    return status != PeerStatus.FAILED && !linksStalled;
  }

  /** Returns for how long the peer has answered no heartbeat, or not the current probe. */
  public long getUnresponsiveNanos(long nowNanos) {
    return Math.max(health.getSilenceNanos(nowNanos), latency.getWaitNanos(nowNanos));
  }

  /** Returns an index that the peer's view is known to have reached. */
  public long getViewIndex() {
    return viewIndex;
  }

  public boolean isConnected() {
    return !links.isEmpty();
  }

  /**
   * Sends {@code message}, or drops it if there is no link. See {@link Peers.Listener#onConnected}.
   */
  public void send(Message message) {
    if (isConnected()) {
      links.getFirst().send(message);
    }
  }

  /** Like {@link #send}, for a message to which the peer responds. Its silence counts from now. */
  public void sendRequest(Message request) {
    send(request);
    if (!silence.isWaiting() && connectedNanos != 0) {
      long nowNanos = peers.getNanoTime();
      silence.startWaiting(nowNanos, getReceivedBytes());
      peers.getSilenceMonitor().startTicking(nowNanos);
    }
  }

  long getReceivedBytes() {
    long receivedBytes = 0;
    for (int index = 0; index < links.size(); index++) {
      receivedBytes += links.get(index).getReceivedBytes();
    }
    return receivedBytes;
  }

  /**
   * Counts a peer that a shard has just removed as late, so that nothing waits for it again, until
   * it answers a new probe. By then it has read all that was sent before.
   */
  public void markSuspended() {
    if (resumingProbeId == 0) {
      suspensionNanos = peers.getNanoTime();
    }
    resumingProbeId = latency.getNextProbeId();
    if (status == PeerStatus.HEALTHY) {
      status = PeerStatus.LATE;
    }
  }

  void onProbeAnswered(long probeId) {
    if (resumingProbeId != 0 && probeId >= resumingProbeId) {
      resumingProbeId = 0;
      // The member that a drill has exchanged was never silent.
      if (silence.wasSilentAt(suspensionNanos)) {
        recordSilentSuspension();
      }
    }
  }

  private void recordSilentSuspension() {
    long gapNanos = suspensionNanos - silentSuspensionNanos;
    if (gapNanos > SAME_SUSPENSION_NANOS && gapNanos < RELAPSE_NANOS) {
      handoffAllowedNanos = peers.getNanoTime() + SLOW_HANDOFF_DELAY_NANOS;
    }
    silentSuspensionNanos = suspensionNanos;
  }

  public long getQueuedBytes() {
    return isConnected() ? links.getFirst().getQueuedBytes() : 0;
  }

  /** Returns an id above that of every earlier stream to this peer. */
  public long createStreamId() {
    return ++lastStreamId;
  }

  public long getConfirmedRound() {
    return confirmedRound;
  }

  /** Asks for a confirmation of {@code round}, unless one is outstanding: reads batch meanwhile. */
  public void requestConfirmation(long round, long nowNanos) {
    if (confirmedRound == requestedRound) {
      requestedRound = round;
      requestNanos = nowNanos;
      sendRequest(new ConfirmationRequest(round));
    }
  }

  /** Closes all links, because they seem to deliver nothing, unless a transfer shows otherwise. */
  public void markLinksStalled() {
    if (!hasTransferProgress()) {
      linksStalled = true;
      disconnect();
    }
  }

  /**
   * Returns whether one message has been arriving since the previous tick, and tells the peer of
   * its progress. Each tick calls this while a request of a transfer awaits its reply.
   */
  public boolean pollTransferProgress(long nowNanos) {
    if (transferProgress.pollInput(getReceivedBytes(), nowNanos)) {
      transferProgress.recordProgress(nowNanos);
      send(Confirmation.PROGRESS);
    }
    return transferProgress.isReceiving(nowNanos);
  }

  public boolean hasTransferProgress() {
    return transferProgress.isRecent(peers.getNanoTime());
  }

  void disconnect() {
    disconnectDeferred = false;
    transferProgress.clearProgress();
    links.forEach(PeerLink::close);
    links.clear();
    cancelDial();
  }

  Address getAddress() {
    return address;
  }

  boolean reachesLeader() {
    LatencyProbe probe = probing.lastReceived;
    return probe != null && probe.reachesLeader();
  }

  boolean isSlow() {
    return peers.findSlowCause(member) != null;
  }

  String getZone() {
    return zone;
  }

  String getHost() {
    return host;
  }

  PeerLatency getLatency() {
    return latency;
  }

  PeerHealth getHealth() {
    return health;
  }

  void startWatching(long nowNanos, boolean passive) {
    health.startWatching(nowNanos);
    resetStatus();
    watchedNanos = nowNanos;
    respondingNanos = nowNanos;
    nextDialNanos = passive ? nowNanos + PASSIVE_DELAY_NANOS : nowNanos;
    maintainLinks(nowNanos);
  }

  /** Forgets the status, which nothing keeps current while the peer is not watched, and dials. */
  void dialUnwatched(long nowNanos) {
    resetStatus();
    maintainLinks(nowNanos);
  }

  private void resetStatus() {
    status = PeerStatus.HEALTHY;
    heartbeatStatus = PeerStatus.HEALTHY;
    resumingProbeId = 0;
    silence.cancelWait();
    latency.cancelProbe();
  }

  /** Discounts time during which this server was itself paused. */
  void discountPause(long pauseNanos, long nowNanos) {
    health.discountPause(pauseNanos, nowNanos);
    watchedNanos = Math.min(nowNanos, Math.max(requestNanos, watchedNanos) + pauseNanos);
  }

  /** Recomputes the status, and returns whether it changed. */
  boolean updateStatus(long nowNanos, ReplicationSettings settings) {
    long confirmationWaitNanos =
        confirmedRound < requestedRound ? nowNanos - Math.max(requestNanos, watchedNanos) : 0;
    long timeoutNanos = settings.soleStallTimeoutNanos();
    boolean linkStalled =
        peers.connectivity.hasTimedOut(
            Math.max(confirmationWaitNanos, latency.getWaitNanos(nowNanos)),
            timeoutNanos,
            nowNanos);
    boolean disconnectDue =
        disconnectDeferred || (linkStalled && nowNanos - connectedNanos >= timeoutNanos);
    if (disconnectDue && isConnected() && !hasTransferProgress()) {
      // TCP's retransmission backoff would delay the recovery of a link that stays stalled.
      disconnect();
    }
    health.setInSilentZone(peers.zoneOutage.includesZone(zone));
    PeerStatus healthStatus = health.getStatus(nowNanos);
    if (heartbeatsFailed && healthStatus == PeerStatus.HEALTHY) {
      // The attempt in progress began during the outage, and may only time out.
      nextDialNanos = nowNanos;
    }
    heartbeatsFailed = healthStatus == PeerStatus.FAILED;
    boolean wasSuspected = heartbeatStatus.isAtLeast(PeerStatus.SUSPECTED);
    heartbeatStatus = linkStalled ? PeerStatus.FAILED : healthStatus;
    if (heartbeatStatus.isAtLeast(PeerStatus.SUSPECTED)) {
      // An outage that most peers share says nothing about this one.
      suspectedAlone = wasSuspected ? suspectedAlone : !peers.isLikelyAtFault();
      if (suspectedAlone) {
        backoff.recordFailing(nowNanos);
      }
    }
    if (heartbeatStatus != PeerStatus.FAILED || health.isQuarantined()) {
      respondingNanos = nowNanos;
    }
    return applyVerdict();
  }

  /** Returns for how long the peer has been failed for another reason than its disk. */
  long getUnreachableNanos(long nowNanos) {
    return nowNanos - respondingNanos;
  }

  /** Adopts the leader's verdict, and returns whether the status changed. */
  boolean applyVerdict() {
    PeerStatus previous = status;
    boolean slow = isSlow();
    if (slow) {
      handoffAllowedNanos = peers.getNanoTime() + SLOW_HANDOFF_DELAY_NANOS;
    }
    status =
        slow && !heartbeatStatus.isAtLeast(PeerStatus.SLOW) ? PeerStatus.SLOW : heartbeatStatus;
    if (status == PeerStatus.HEALTHY && resumingProbeId != 0) {
      status = PeerStatus.LATE;
    }
    if (status == previous) {
      return false;
    }
    if (status.isAtLeast(PeerStatus.SUSPECTED) || previous.isAtLeast(PeerStatus.SUSPECTED)) {
      LOGGER.info("Peer {} is now {}", member, status);
    } else {
      LOGGER.debug("Peer {} is now {}", member, status);
    }
    disconnectDeferred = status == PeerStatus.FAILED && hasTransferProgress();
    if (status == PeerStatus.FAILED && isConnected() && !disconnectDeferred) {
      // After a long partition, TCP's retransmission backoff would delay these links for much
      // longer.
      disconnect();
    }
    return true;
  }

  /** Marks this incarnation as replaced by a later one. */
  void retire(long nowNanos) {
    backoff.recordFailing(nowNanos);
    status = PeerStatus.FAILED;
    disconnect();
  }

  void maintainLinks(long nowNanos) {
    if (!isConnected() && nowNanos >= nextDialNanos) {
      cancelDial();
      dialingLink = peers.dial(this);
      nextDialNanos = nowNanos + DIAL_TIMEOUT_NANOS;
    }
  }

  boolean awaitsRedial() {
    return !isConnected() && dialingLink == null;
  }

  long getNextDialNanos() {
    return nextDialNanos;
  }

  private void cancelDial() {
    if (dialingLink != null) {
      dialingLink.close();
      dialingLink = null;
    }
  }

  void onLinkEstablished(PeerLink link) {
    if (link.equals(dialingLink)) {
      dialingLink = null;
    }
    health.setStopped(false);
    linksStalled = false;
    dialDelayNanos = MIN_DIAL_DELAY_NANOS;
    if (dialingLink == null) {
      // An attempt in progress keeps its timeout: the peer may already be answering on that link.
      nextDialNanos = 0;
    }
    links.add(link);
    if (links.size() == 1) {
      connectedNanos = peers.getNanoTime();
      resumeSending();
    }
  }

  void onLinkClosed(PeerLink link, boolean stopped, long nowNanos) {
    if (link.equals(dialingLink)) {
      dialingLink = null;
      nextDialNanos = nowNanos + dialDelayNanos;
      dialDelayNanos = Math.min(2 * dialDelayNanos, MAX_DIAL_DELAY_NANOS);
    }
    boolean wasSending = isConnected() && links.getFirst().equals(link);
    links.remove(link);
    if (stopped) {
      health.setStopped(true);
      disconnect();
    } else if (wasSending && isConnected()) {
      resumeSending();
    }
  }

  /** Repeats what an earlier link may have lost. */
  private void resumeSending() {
    peers.latencyMonitor.onConnected(this);
    if (confirmedRound < requestedRound) {
      send(new ConfirmationRequest(requestedRound));
    }
    if (answeredRound > 0) {
      send(new Confirmation(answeredRound));
    }
    peers.getListener().onConnected(this);
  }

  void requestClockReading() {
    if (isConnected()) {
      links.getFirst().requestClockReading();
    }
  }

  void onViewMarker(long index) {
    viewIndex = Math.max(viewIndex, index);
  }

  void announceView() {
    if (isConnected()) {
      links.getFirst().announceView();
    }
  }

  void onMessage(Message message) {
    switch (message) {
      case ConfirmationRequest request -> {
        answeredRound = Math.max(answeredRound, request.round());
        send(new Confirmation(answeredRound));
      }
      case Confirmation confirmation when confirmation.equals(Confirmation.PROGRESS) ->
          transferProgress.recordProgress(peers.getNanoTime());
      case Confirmation confirmation -> {
        // A branch would discard the compiled message path when a returning peer repeats a round.
        confirmedRound = Math.max(confirmedRound, confirmation.round());
        peers.getListener().onConfirmation();
      }
      case LatencyProbe probe -> peers.latencyMonitor.onProbe(this, probe);
      case PauseNotice notice -> silence.expectPause(notice.pauseNanos(), peers.getNanoTime());
      case Leaving _ -> health.markLeaving();
      case SpaceReport report -> health.recordSpace(report, peers.getNanoTime());
      default -> peers.getListener().onMessage(this, message);
    }
  }

  @Override
  public String toString() {
    return member.toString();
  }
}
