package io.gemlog.server;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The sessions of clients that cannot follow a split. The controllers postpone the first split
 * while there are any. Owned by the loop.
 */
final class OldClients {
  /** A client that reconnects, or a program that runs every few minutes, stays in use. */
  private static final long IN_USE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final EventLoop loop;
  private final ClusterView view;
  private final Set<ClientSession> sessions = new LinkedHashSet<>();
  private long inUseUntilNanos;

  OldClients(EventLoop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
    this.inUseUntilNanos = loop.getNanoTime();
  }

  void addIfOld(ClientSession session) {
    if (session.getProtocolVersion() < ShardMap.MIN_SPLIT_PROTOCOL_VERSION) {
      sessions.add(session);
    }
  }

  void removeSession(ClientSession session) {
    if (sessions.remove(session)) {
      inUseUntilNanos = loop.getNanoTime() + IN_USE_NANOS;
    }
  }

  boolean areInUse() {
    return !sessions.isEmpty() || loop.getNanoTime() - inUseUntilNanos < 0;
  }

  /** Must run after each change of the view, before any client gets it. */
  void refuseAfterSplit() {
    if (view.getShardMap().hasSplits()) {
      for (ClientSession session : List.copyOf(sessions)) {
        session.closeWithReason(
            String.valueOf(view.getShardMap().findClientRefusal(session.getProtocolVersion())));
      }
    }
  }
}
