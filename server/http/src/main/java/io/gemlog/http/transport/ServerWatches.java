package io.gemlog.http.transport;

import io.gemlog.client.ClusterObserver;
import io.gemlog.http.transport.SocketMessage.Kind;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a tab, through its standby socket, that the server of its other socket has lost a shard or
 * is silent. A socket watches one server at a time, and a notice ends the watch. Owned by the loop.
 * See journal/server-watches.md.
 */
public final class ServerWatches implements ClusterObserver {
  /** A tab's move costs this loop about 0.2 ms, so the moves take at most half of its time. */
  private static final int NOTICES_PER_STEP = 5;

  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** One failure changes the shards of a server in several steps. */
  private static final long MIN_ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Map<SocketConnection, Integer> serverIdsBySocket = new HashMap<>();
  private final Map<Integer, Set<SocketConnection>> socketsByServerId = new HashMap<>();
  private final Map<Integer, Long> nextRoundNanosByServerId = new HashMap<>();
  private final SequencedSet<SocketConnection> dueSockets = new LinkedHashSet<>();
  private final SilenceProbes probes =
      new SilenceProbes(socketsByServerId::containsKey, this::tryStartRound);
  final FailureDomains domains = new FailureDomains();

  /** Null until the first view. */
  private @Nullable SilenceTester tester;

  private boolean sending;
  private boolean probing;
  private long reachesPeersUntilNanos = Long.MIN_VALUE;

  ServerWatches(EventLoop loop) {
    this.loop = loop;
  }

  /** Replaces any earlier watch of {@code socket}. */
  void addWatch(SocketConnection socket, int serverId) {
    removeWatch(socket);
    serverIdsBySocket.put(socket, serverId);
    socketsByServerId.computeIfAbsent(serverId, _ -> new LinkedHashSet<>()).add(socket);
    scheduleProbes();
  }

  private void scheduleProbes() {
    if (!probing && !serverIdsBySocket.isEmpty()) {
      probing = true;
      loop.schedule(SilenceProbes.TICK_NANOS, this::runProbes);
    }
  }

  private void runProbes() {
    probing = false;
    if (tester != null && probes.handleTick(tester)) {
      reachesPeersUntilNanos = loop.getNanoTime() + 3 * SilenceProbes.TICK_NANOS;
    }
    scheduleProbes();
  }

  /** Returns whether most watched servers have just answered, so that this one is not cut off. */
  boolean reachesPeers() {
    return loop.getNanoTime() < reachesPeersUntilNanos;
  }

  /** Returns the id of the server that {@code socket} has watched, or 0. */
  int removeWatch(SocketConnection socket) {
    Integer serverId = serverIdsBySocket.remove(socket);
    if (serverId == null) {
      return 0;
    }
    dueSockets.remove(socket);
    socketsByServerId.computeIfPresent(
        serverId, (_, sockets) -> sockets.remove(socket) && sockets.isEmpty() ? null : sockets);
    return serverId;
  }

  /** Notifies the watchers of each server that a shard of {@code delta} lacks. */
  @Override
  public void handleViewChange(ClusterDelta delta, SilenceTester tester) {
    this.tester = tester;
    for (ServerInfo server : delta.servers()) {
      domains.putServer(server);
      probes.addServer(Partitions.getServerId(server.id()));
    }
    if (socketsByServerId.isEmpty()) {
      return;
    }
    for (ShardConfiguration configuration : delta.shards()) {
      if (configuration.lacksCopies()) {
        configuration.getLearners().forEach(id -> tryStartRound(Partitions.getServerId(id)));
      }
    }
  }

  private boolean tryStartRound(int serverId) {
    long nowNanos = loop.getNanoTime();
    if (!socketsByServerId.containsKey(serverId)
        || nowNanos < nextRoundNanosByServerId.getOrDefault(serverId, nowNanos)) {
      return false;
    }
    nextRoundNanosByServerId.put(serverId, nowNanos + MIN_ROUND_INTERVAL_NANOS);
    dueSockets.addAll(socketsByServerId.remove(serverId));
    if (!sending) {
      sendNotices();
    }
    return true;
  }

  private void sendNotices() {
    for (int count = 0; count < NOTICES_PER_STEP && !dueSockets.isEmpty(); count++) {
      SocketConnection socket = dueSockets.getFirst();
      socket.output.writeControl(Kind.SUSPICION, removeWatch(socket));
    }
    sending = !dueSockets.isEmpty();
    if (sending) {
      loop.schedule(STEP_NANOS, this::sendNotices);
    }
  }
}
