package io.gemlog.server;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.replication.Backup;
import io.gemlog.replication.Primary;
import io.gemlog.replication.PrimaryListener;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.ServerMetrics;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.replication.control.RecoveryArchiveClient;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.NodeContext;
import io.gemlog.server.tenant.TenantService;
import io.gemlog.storage.Storage;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The shards that this server serves to clients, and what they share. Owned by the loop. */
final class ShardServices implements PrimaryListener.Factory {
  final EventLoop loop;
  final Network network;
  final ReplicationSettings settings;
  final ClusterView view;
  final ClusterClock clock;
  final RecoveryArchiveClient recoveryArchive;
  final ServerMetrics metrics;
  final WriteAdmission admission;
  final Quota subscriptionQuota;
  final PresenceRooms presence;
  final OldClients oldClients;
  final ListingQueue listings;
  final TenantService tenants;
  final AppendDispatcher appendDispatcher;

  /** The running {@link LogInspector}s. */
  int inspectionCount;

  /** The open session in which each client last subscribed. */
  final Long2ObjectHashMap<ClientSession> subscribersByClientId = new Long2ObjectHashMap<>();

  private final Int2ObjectHashMap<ShardFeeds> backupFeedsByShard = new Int2ObjectHashMap<>();

  private final Int2ObjectHashMap<ShardService> servicesByShard = new Int2ObjectHashMap<>();

  ShardServices(
      NodeContext node,
      Storage storage,
      ClusterView view,
      ControllerLink controllers,
      ServerMetrics metrics) {
    this.loop = node.loop();
    this.network = node.network();
    this.settings = ReplicationSettings.from(node.settings());
    this.view = view;
    this.clock = controllers.getClock();
    this.recoveryArchive = controllers.getRecoveryArchive();
    this.metrics = metrics;
    this.subscriptionQuota = Quota.ofSubscriptions(node.settings());
    this.oldClients = new OldClients(loop, view);
    this.presence = new PresenceRooms(loop, subscriptionQuota);
    this.listings = new ListingQueue(loop);
    this.appendDispatcher = new AppendDispatcher(loop);
    this.tenants = new TenantService(loop, view, controllers);
    this.admission = new WriteAdmission(node, storage, view, metrics, servicesByShard::size);
  }

  @Nullable ShardService findService(int shard) {
    return servicesByShard.get(shard);
  }

  @Override
  public PrimaryListener createListener(Primary primary) {
    ShardService service = new ShardService(this, primary);
    servicesByShard.put(primary.getConfiguration().shard(), service);
    return service;
  }

  ShardFeeds getBackupFeeds(Backup backup) {
    int shard = backup.getConfiguration().shard();
    ShardFeeds feeds = backupFeedsByShard.get(shard);
    if (feeds == null) {
      feeds =
          new ShardFeeds(
              this, backup.getStorage(), backup.getConfiguration(), backup::getHistoryMark);
      backup.setListener(feeds);
      backupFeedsByShard.put(shard, feeds);
    }
    return feeds;
  }

  void removeFeeds(int shard) {
    backupFeedsByShard.remove(shard);
  }

  void removeService(int shard) {
    servicesByShard.remove(shard);
    presence.stopShard(shard);
  }

  @Override
  public boolean isBacklogged() {
    return admission.isBacklogged();
  }

  @Override
  public boolean hasOldClients() {
    return oldClients.areInUse();
  }
}
