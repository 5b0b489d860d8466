package io.gemlog.server;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerHistory;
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
 * @param routesToSiblings whether this is the first of several partitions
 * @param replicator returns null until the server is ready, and again once it stops
 */
record ServerContext(
    EventLoop loop,
    Network network,
    Handshake handshake,
    boolean routesToSiblings,
    Registration registration,
    ViewTracker views,
    ShardServices shards,
    Quota readQuota,
    RunningReads runningReads,
    ListingQueue listings,
    ErasureRequests erasures,
    RulesAnnouncer rules,
    ServerMetrics metrics,
    Supplier<ServerStatistics> statistics,
    Supplier<@Nullable Replicator> replicator) {

  Hello createHello() {
    Member self = registration.getSelf();
    Hello hello = handshake.createHello(self.incarnation());
    ClusterView view = views.getView();
    return self.incarnation() == 0
        ? hello
        : hello.withHistory(
            new ServerHistory(
                view.getMetadata().bootstrapId(),
                view.getServer(self.serverId()),
                views.listControllers()));
  }
}
