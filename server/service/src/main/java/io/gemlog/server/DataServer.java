package io.gemlog.server;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.Replicator;
import io.gemlog.replication.ServerMetrics;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.replication.control.Handshake;
import io.gemlog.replication.control.Registration;
import io.gemlog.replication.control.SalvageFile;
import io.gemlog.replication.control.ViewStore;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops a data server, or one partition of a {@link PartitionedServer}: storage,
 * replication and client sessions on one event loop.
 */
public final class DataServer implements Node {
  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              NodeSettings.ALL,
              List.<Setting<?>>of(NodeSettings.PARTITIONS),
              Quota.SETTINGS,
              ReplicationSettings.ALL,
              StorageSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private final NodeContext node;
  private final Storage storage;
  private final ViewTracker views;

  private final Quota readQuota;
  private final ShardServices shards;
  private final ServerMetrics metrics;
  private final ControllerLink controllers;
  private final ViewStore viewStore;
  private final SalvageFile salvages;
  private final Registration registration;
  private final RulesAnnouncer rulesAnnouncer;

  /** Null until the server is ready, and again once it stops. */
  private @Nullable Replicator replicator;

  /** Null until the server is ready: only then is its view known to be current. */
  private volatile @Nullable TenantRules tenantRules;

  private DataServer(NodeContext node, Storage storage) {
    this.node = node;
    this.storage = storage;
    this.views = new ViewTracker(node.settings().get(NodeSettings.CONTROLLERS));
    this.metrics = new ServerMetrics(node.loop());

    this.readQuota = Quota.ofPendingReads(node.settings());

    this.controllers = new ControllerLink(node, views);
    this.shards = new ShardServices(node, storage, views.getView(), controllers, metrics);
    views.addListener(_ -> shards.oldClients.refuseAfterSplit());
    this.rulesAnnouncer = new RulesAnnouncer(node.loop(), views.getView());
    views.addListener(_ -> updateTenantRules());
    this.viewStore = new ViewStore(node, views, controllers, storage);
    this.salvages = new SalvageFile(node);
    this.registration =
        new Registration(node, storage, views, controllers, viewStore, this::startReplication);
  }

  /** Starts a server, as a {@link Node.Factory}. */
  public static DataServer start(NodeContext node) throws IOException {
    SETTINGS.forEach(node.settings()::get);
    DataServer server = new DataServer(node, DiskStorage.open(node));
    ServerContext context = server.createContext();
    Address address = NodeSettings.getBindAddress(node.settings());
    node.network().listen(address, connection -> new InboundConnection(context, connection));
    node.network().listenForDatagrams(address, server::onDatagram);
    return server;
  }

  private ServerContext createContext() {
    return new ServerContext(
        node.loop(),
        node.network(),
        Handshake.of(node, controllers.getClock()::getMillis),
        node.settings().get(NodeSettings.PARTITIONS) > 1
            && node.settings().get(NodeSettings.PARTITION) == 0,
        registration,
        views,
        shards,
        readQuota,
        new RunningReads(node.loop(), node.settings()),
        shards.listings,
        new ErasureRequests(node.loop(), storage, views.getView(), registration::getSelf),
        rulesAnnouncer,
        metrics,
        this::getStatistics,
        () -> replicator);
  }

  private void updateTenantRules() {
    shards.tenants.updateRules();
    rulesAnnouncer.handleViewChange();
    if (tenantRules != null) {
      tenantRules = views.getView().getTenantRules();
    }
    controllers.getLease().applyPendingAnswer();
  }

  @Override
  public @Nullable TenantRules findTenantRules() {
    return tenantRules;
  }

  @Override
  public boolean mayLackRevocations() {
    return tenantRules != null && !controllers.getLease().isValid();
  }

  /** Makes tokens wait until the view has reached {@code index}. Any thread may call this. */
  public void requireViewIndex(long index) {
    controllers.getLease().requireIndex(index);
  }

  private void startReplication(Member self) {
    controllers.getLease().startLease();
    tenantRules = views.getView().getTenantRules();
    viewStore.startWriting(self);
    replicator =
        new Replicator(
            node, self, storage, salvages, viewStore.getLog(), views, controllers, metrics, shards);
  }

  private void onDatagram(Message message) {
    if (replicator != null && message instanceof Heartbeat heartbeat) {
      replicator.onHeartbeat(heartbeat);
    }
  }

  @Override
  public void stop(Runnable onStopped) {
    if (replicator == null) {
      close(onStopped);
    } else {
      replicator.leaveShards(() -> close(onStopped));
    }
  }

  private void close(Runnable onStopped) {
    registration.cancel();
    viewStore.releaseStorage();
    if (replicator != null) {
      replicator.close();
      replicator = null;
    }
    storage.close(onStopped);
  }

  /** Returns whether another server may stop. Only the event loop may call this. */
  public boolean isReady() {
    return replicator != null && replicator.isReady();
  }

  public ClusterClock getClock() {
    return controllers.getClock();
  }

  /** Returns the current measurements. Only the event loop may call this. */
  public ServerStatistics getStatistics() {
    metrics.set(Metric.CLUSTER_SHARDS, views.getView().getShardCount());
    metrics.set(
        Metric.CLUSTER_SERVERS,
        views.getView().getServers().stream()
            .filter(server -> Partitions.getPartition(server.id()) == 0)
            .filter(server -> !server.draining() && server.hasDiskOf(server.toMember()))
            .count());
    metrics.set(Metric.READY, replicator == null ? 0 : 1);
    metrics.set(Metric.UNREACHABLE_CONTROLLERS, controllers.countUnreachableControllers());
    metrics.set(
        Metric.UNCONFIRMED_CLOCK_STEP_SECONDS,
        TimeUnit.MILLISECONDS.toSeconds(controllers.getClock().getUnconfirmedStepMillis()));
    metrics.set(Metric.CONTROLLER_CONNECTED, controllers.hasLeader() ? 1 : 0);
    metrics.set(
        Metric.SYNC_LATENCY_MICROSECONDS,
        TimeUnit.NANOSECONDS.toMicros(storage.getSyncLatencyNanos()));
    metrics.set(
        Metric.ERASURE_LAG_SECONDS,
        TimeUnit.NANOSECONDS.toSeconds(
            node.loop().getNanoTime() - storage.getErasureStatus().startNanos()));
    return metrics.toStatistics(registration.getSelf().serverId());
  }

  /** Returns what requests and replication have charged. Only the event loop may use the result. */
  public List<MemoryAccount> getMemoryAccounts() {
    List<MemoryAccount> accounts =
        new ArrayList<>(replicator == null ? List.of() : List.of(replicator.getHeldMemory()));
    Collections.addAll(
        accounts,
        storage.getMemory().writes(),
        storage.getMemory().sessions(),
        shards.subscriptionQuota.getMemory(),
        readQuota.getMemory());
    return accounts;
  }

  /** Only the event loop may use the result. */
  public ServerMetrics getMetrics() {
    return metrics;
  }
}
