package io.gemlog.replication.peer;

import static io.gemlog.replication.ReplicationSettings.TICKS_PER_HEARTBEAT;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.PeerMessage.Pace;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the {@link FailureDetector} ticks, and which peers it then probes.
 *
 * <p>At the <i>full rate</i>, every peer gets a heartbeat and a probe in each heartbeat interval. A
 * server with little traffic and no sign of a fault is <i>quiet</i>: it sends those every 2 s, and
 * probes in each interval only the peers that have named it their <i>monitor</i>. A sign of a fault
 * raises an <i>alert</i>, which returns the server and its peers to the full rate at once. Owned by
 * the loop. See journal/idle-servers.md.
 */
public final class ProbeSchedule {
  /** Such a cluster keeps the full rate, which costs each server five peers at most. */
  private static final int MAX_SMALL_CLUSTER_SIZE = 6;

  /** With this many messages from peers in one tick, the traffic costs as much as the full rate. */
  private static final int MIN_BUSY_MESSAGES = 20;

  /** Shorter than the lifetimes of a clock reading and of a report of disk space. */
  private static final long QUIET_ROUND_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long FULL_RATE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long ALERT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final ReplicationSettings settings;
  private final ClusterView view;
  private final Peers peers;
  private final int serverId;
  private LongConsumer tickTask = _ -> {};

  /** Only the latest timer is valid. */
  private long timerId;

  private long intervalNanos;
  private long lastTickNanos;
  private long nanosSinceRound;
  private long tickCount;
  private long fullRateUntilNanos;
  private long alertUntilNanos;
  private int messageCount;
  private boolean tickRequested;
  private boolean quiet;
  private boolean heartbeatDue;
  private boolean roundDue;
  private @Nullable Peer monitor;

  ProbeSchedule(
      EventLoop loop, ReplicationSettings settings, ClusterView view, Peers peers, int serverId) {
    this.loop = loop;
    this.settings = settings;
    this.view = view;
    this.peers = peers;
    this.serverId = serverId;
    this.intervalNanos = settings.getDetectorTickNanos();
    this.lastTickNanos = loop.getNanoTime();
  }

  /** Passes to each run of {@code task} the time since the last, less any delay of the timer. */
  public void startTicks(LongConsumer task) {
    tickTask = task;
    scheduleTick(intervalNanos);
  }

  /** Counts a message of replication, or a confirmation of reads. */
  public void recordMessage() {
    messageCount++;
  }

  /** Keeps this server at the full rate for a while. */
  public void requireFullRate() {
    fullRateUntilNanos = loop.getNanoTime() + FULL_RATE_NANOS;
    if (quiet) {
      requestTick();
    }
  }

  /** Keeps this server and its peers at the full rate for a while. */
  public void raiseAlert() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos >= alertUntilNanos && hasQuietPeer()) {
      requestTick();
    }
    alertUntilNanos = nowNanos + ALERT_NANOS;
    requireFullRate();
  }

  private boolean hasQuietPeer() {
    for (Peer peer : peers.getWatchedPeers()) {
      if (peer.getHealth().getPace().quiet()) {
        return true;
      }
    }
    return false;
  }

  boolean isQuiet() {
    return quiet;
  }

  /** Returns the time after the previous tick at which the current or next one is due. */
  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Returns whether the current tick sends a heartbeat to every peer. */
  boolean isHeartbeatDue() {
    return heartbeatDue;
  }

  boolean isProbeDue(Peer peer) {
    return heartbeatDue
        || (quiet
            && tickCount % Math.max(1, settings.getHeartbeatIntervalNanos() / intervalNanos) == 0
            && peer.getHealth().getPace().monitorRequested());
  }

  /** Returns whether the current tick reads the clocks of the peers. */
  boolean isRoundDue() {
    return roundDue;
  }

  Pace getPace(Peer recipient) {
    return new Pace(quiet, loop.getNanoTime() < alertUntilNanos, recipient.equals(monitor));
  }

  private void requestTick() {
    if (!tickRequested) {
      tickRequested = true;
      scheduleTick(0);
    }
  }

  private void scheduleTick(long delayNanos) {
    long id = ++timerId;
    loop.schedule(
        delayNanos,
        () -> {
          if (id == timerId) {
            runTick();
          }
        });
  }

  private void runTick() {
    long nowNanos = loop.getNanoTime();
    long elapsedNanos = Math.min(nowNanos - lastTickNanos, intervalNanos);
    lastTickNanos = nowNanos;
    if (messageCount * settings.getHeartbeatIntervalNanos() >= MIN_BUSY_MESSAGES * intervalNanos) {
      fullRateUntilNanos = nowNanos + FULL_RATE_NANOS;
    }
    messageCount = 0;

    boolean wasQuiet = quiet;
    quiet = nowNanos >= fullRateUntilNanos && view.getServerCount() > MAX_SMALL_CLUSTER_SIZE;
    nanosSinceRound += elapsedNanos;
    roundDue = nanosSinceRound >= (quiet ? QUIET_ROUND_NANOS : ClusterClock.READING_INTERVAL_NANOS);
    nanosSinceRound = roundDue ? 0 : nanosSinceRound;
    tickCount = (tickRequested || quiet != wasQuiet) ? 0 : tickCount + 1;
    heartbeatDue = (quiet && wasQuiet) ? roundDue : tickCount % TICKS_PER_HEARTBEAT == 0;
    tickRequested = false;
    if (heartbeatDue) {
      monitor = selectMonitor();
    }
    tickTask.accept(elapsedNanos);
    intervalNanos =
        quiet
            ? Math.min(settings.getHeartbeatIntervalNanos(), ReplicationSettings.TICK_NANOS)
            : settings.getDetectorTickNanos();
    if (!tickRequested) {
      scheduleTick(intervalNanos);
    }
  }

  /** Selects the healthy peer with the next id, so that few servers monitor more than one. */
  private @Nullable Peer selectMonitor() {
    Peer best = null;
    for (Peer peer : peers.getWatchedPeers()) {
      if (peer.getStatus() == PeerStatus.HEALTHY
          && !peers.isSpare(peer)
          && (best == null || getIdDistance(peer) < getIdDistance(best))) {
        best = peer;
      }
    }
    return best;
  }

  private long getIdDistance(Peer peer) {
    return Integer.toUnsignedLong(peer.getMember().serverId() - serverId);
  }
}
