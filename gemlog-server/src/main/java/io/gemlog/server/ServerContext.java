package io.gemlog.server;

import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.replication.Replicator;
import io.gemlog.replication.ServerMetrics;
import io.gemlog.replication.control.Handshake;
import io.gemlog.replication.control.Registration;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the accepted connections of one server share. Owned by the loop.
 *
 * @param replicator returns null until the server is ready, and again once it stops
 */
record ServerContext(
    EventLoop loop,
    Network network,
    Handshake handshake,
    Registration registration,
    ViewTracker views,
    InputScheduler inputs,
    Subscriptions subscriptions,
    Quota readQuota,
    RunningReads runningReads,
    ConfirmedQueries confirmedQueries,
    ServerMetrics metrics,
    Supplier<ServerStatistics> statistics,
    Supplier<@Nullable Replicator> replicator) {

  Hello createHello() {
    return handshake.createHello(registration.getSelf().incarnation());
  }
}
