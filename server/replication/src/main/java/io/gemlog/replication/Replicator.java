package io.gemlog.replication;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchFragment;
import io.gemlog.protocol.message.PeerMessage.FetchInventory;
import io.gemlog.protocol.message.PeerMessage.FetchRecords;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.InventoryResult;
import io.gemlog.protocol.message.PeerMessage.PageFragment;
import io.gemlog.protocol.message.PeerMessage.RecordsResult;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.replication.control.FloorRecorder;
import io.gemlog.replication.control.ProposalSender;
import io.gemlog.replication.control.SalvageFile;
import io.gemlog.replication.control.ViewLog;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.replication.peer.FailureDetector;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.Peers;
import io.gemlog.replication.recovery.InventoryExchange;
import io.gemlog.replication.transfer.HandoffAdmission;
import io.gemlog.replication.transfer.Throttle;
import io.gemlog.replication.transfer.TransferClient;
import io.gemlog.replication.transfer.TransferSource;
import io.gemlog.replication.witness.Segment;
import io.gemlog.replication.witness.Segments;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.NodeContext;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of one ready server. It routes messages, disk completions, ticks and view changes to
 * them. Only the server's event loop may call it.
 */
public final class Replicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);

  /** More than the calls after which the JVM first compiles a method. */
  private static final int WARM_UP_COUNT = 400;

  private final Storage storage;
  private final ReplicationContext context;
  private final Int2ObjectHashMap<Replica> replicasByShard = new Int2ObjectHashMap<>();
  private final List<Replica> replicas = new ArrayList<>();
  private final ReplicaReporter reporter;
  private final Readiness readiness;
  private final FailoverDrills drills;
  private final TransferSource transferSource;

  /** The shards that were on the disk at the start or were split there, and have no replica yet. */
  private final Set<Integer> recoveredShards;

  private int remainingWarmUpCount = WARM_UP_COUNT;
  private long generation;
  private int prefetchIndex;
  private long nanosSinceTick;
  private boolean closed;

  public Replicator(
      NodeContext node,
      Member self,
      Storage storage,
      SalvageFile salvages,
      ViewLog viewLog,
      ViewTracker views,
      ControllerLink controllers,
      ServerMetrics metrics,
      PrimaryListener.Factory listeners) {
    EventLoop loop = node.loop();
    ReplicationSettings settings = ReplicationSettings.from(node.settings());
    Events events = new Events();
    Peers peers = new Peers(node, settings, self, storage, views, controllers, events);
    ReadConfirmer reads = new ReadConfirmer(loop);
    Throttle throttle =
        new Throttle(loop, settings.transferBytesPerSecond(), settings.transferPageBytes());
    ProposalSender proposals = new ProposalSender(loop, self, controllers, peers::sendToAnyPeer);
    this.storage = storage;
    Segments segments = new Segments(storage, settings.transferPageBytes());
    this.transferSource =
        new TransferSource(this::findSource, segments, throttle, settings.transferPageBytes());

    this.recoveredShards = new HashSet<>(storage.getShards());
    recoveredShards.addAll(segments.getShards());
    this.context =
        new ReplicationContext(
            loop,
            settings,
            self,
            views.getView(),
            storage,
            segments,
            salvages,
            viewLog,
            controllers,
            peers,
            new FailureDetector(node, settings, self, storage, peers),
            proposals,
            new FloorRecorder(loop, self, controllers, reads::startRound),
            reads,
            new StreamBuffers(settings.maxPendingBytes()),
            new ReplicaTicker(loop, settings),
            new EvaluationQueue(loop, proposals),
            new SharingServers(self.serverId()),
            new ShardLoads(loop.getNanoTime()),
            new GracefulShutdown(),
            throttle,
            new HandoffAdmission(loop, () -> metrics.get(Metric.SUBSCRIPTIONS)),
            new TransferClient(loop, storage, throttle, settings.transferPageBytes()),
            metrics,
            listeners);
    this.reporter = new ReplicaReporter(context, storage);
    this.readiness = new Readiness(context);
    this.drills = new FailoverDrills(context);
    storage.setListener(events);
    views.addListener(this::onViewChanged);
    onViewChanged(views.getView().getDeltaAfter(0));
    peers.getProbeSchedule().startTicks(this::onDetectorTick);
  }

  public @Nullable Backup findBackup(int shard) {
    Replica replica = replicasByShard.get(shard);
    return replica != null && replica.getRole() instanceof Backup backup ? backup : null;
  }

  /** Returns whether another server may stop, as {@link Readiness} decides. */
  public boolean isReady() {
    return readiness.isReady(replicas);
  }

  /** Returns the account of the messages that wait for a newer view. */
  public MemoryAccount getHeldMemory() {
    return context.peers().heldMemory;
  }

  /** Adopts a connection on which another server has sent {@code hello}. */
  public ConnectionHandler acceptLink(Connection connection, Hello hello) {
    return context.peers().acceptLink(connection, hello);
  }

  public void onHeartbeat(Heartbeat heartbeat) {
    context.detector().onHeartbeat(heartbeat);
  }

  /** Leaves the shards without delaying their writes, for under 2 s, and runs {@code onLeft}. */
  public void leaveShards(Runnable onLeft) {
    context.gracefulShutdown().start(context, replicas, onLeft);
  }

  /** Ends all roles. The storage is not changed afterwards. */
  public void close() {
    closed = true;
    replicas.forEach(Replica::close);
    replicas.clear();
    replicasByShard.clear();
    context.peers().close();
  }

  private void onViewChanged(ClusterDelta delta) {
    if (closed) {
      return;
    }
    recoveredShards.addAll(ReplicaSplitter.splitReplicas(context));
    context.peers().retireSupersededPeers(delta.servers());
    int serverId = context.self().serverId();
    boolean isNewGeneration = generation != delta.index() / ClusterView.GENERATION_STEP;
    generation = delta.index() / ClusterView.GENERATION_STEP;
    List<Replica> changedReplicas = new ArrayList<>();
    for (ShardConfiguration configuration : delta.shards()) {
      int shard = configuration.shard();
      if (configuration.involvesServer(serverId)
          || replicasByShard.containsKey(shard)
          || recoveredShards.contains(shard)) {
        Replica replica = replicasByShard.computeIfAbsent(shard, this::createReplica);
        if (isNewGeneration && replica.hasDiscardedConfiguration(configuration)) {
          removeReplica(replica);
          replica = replicasByShard.computeIfAbsent(shard, this::createReplica);
        }
        replica.installConfiguration(configuration);
        changedReplicas.add(replica);
      }
    }
    if (!changedReplicas.isEmpty()) {
      context.peers().getProbeSchedule().requireFullRate();
    }
    if (!delta.servers().isEmpty()) {
      watchPeers();
      evaluateReplicas();
    } else if (!changedReplicas.isEmpty()) {
      // Writes may be waiting, so dropping a peer is left to the next tick.
      if (context.sharingServers().hasAddedServer()) {
        watchPeers();
      }
      changedReplicas.forEach(Replica::evaluateMembership);
    }
    context.evaluations().onViewChanged();
    context.peers().deliverHeldMessages();
  }

  private Replica createReplica(int shard) {
    Replica replica = new Replica(context, shard, storage.openShard(shard));
    replicas.add(replica);
    recoveredShards.remove(shard);
    return replica;
  }

  private void watchPeers() {
    context.peers().watchServers(context.sharingServers().takeServerIds());
  }

  private void evaluateReplicas() {
    context.evaluations().addReplicas(replicas);
  }

  private void onDetectorTick(long elapsedNanos) {
    if (closed) {
      return;
    }
    long nowNanos = context.loop().getNanoTime();
    context.detector().onTick(nowNanos);
    context
        .peers()
        .getSilenceMonitor()
        .setAvailable(
            !context.detector().isQuarantined() && !context.gracefulShutdown().hasStarted());
    nanosSinceTick += elapsedNanos;
    if (nanosSinceTick >= ReplicationSettings.TICK_NANOS) {
      nanosSinceTick -= ReplicationSettings.TICK_NANOS;
      onTick(nowNanos);
    }
  }

  private void onTick(long nowNanos) {

    boolean backlogged = context.listeners().isBacklogged();
    if (backlogged) {
      context
          .metrics()
          .add(
              Metric.BACKLOGGED_MILLISECONDS_TOTAL,
              TimeUnit.NANOSECONDS.toMillis(ReplicationSettings.TICK_NANOS));
    }
    context.throttle().onTick(replicas.size(), backlogged);
    context.handoffs().onTick(replicas.size(), storage.isOverloaded());
    if (context.detector().hasFailingReads()
        || context.peers().getWatchedPeers().stream().anyMatch(Peer::hasSlowPath)) {
      // Either can call for the handoff of a settled shard, and changes no status.
      replicas.forEach(Replica::activate);
    }
    context.ticker().onTick(replicas);
    context.evaluations().onTick();
    if (context.sharingServers().hasRemovedServer()) {
      watchPeers();
    }
    warmUpRemovalPaths();
    prefetchNextHistory();
    drills.onTick(replicas, nowNanos);
    context.proposals().onTick(nowNanos);
    context.floors().onTick(nowNanos);
    context.transfers().onTick(nowNanos);
    transferSource.onTick(nowNanos);
    // A replica can reveal that a recovery lost records only if it knows of their commit.
    storage.syncCommitPoints();
    if (reporter.isReportDue(nowNanos)) {
      List<Replica> unsettled = context.ticker().listUnsettledReplicas();
      context.loads().updateSizes(replicas);
      reporter.reportReplicas(unsettled, nowNanos);
      unsettled.forEach(this::dropUnneededData);
      if (!unsettled.isEmpty()) {
        context.peers().getProbeSchedule().requireFullRate();
      }
    }
    context.gracefulShutdown().onTick(context, replicas);
  }

  private void warmUpRemovalPaths() {
    for (int index = 0;
        index < replicas.size() && remainingWarmUpCount > 0;
        index++, remainingWarmUpCount--) {
      replicas.get(index).warmUpRemovalPath();
    }
  }

  /** Lets members verify old cursors while the controllers are down. */
  private void prefetchNextHistory() {
    if (!replicas.isEmpty()) {
      prefetchIndex = (prefetchIndex + 1) % replicas.size();
      Replica replica = replicas.get(prefetchIndex);
      if (replica.isRunningMember()) {
        context.controllers().getRecoveryArchive().prefetchHistory(replica.getConfiguration());
      }
    }
  }

  private void dropUnneededData(Replica replica) {
    int shard = replica.getShard();
    Retention retention = new Retention(context, replica);
    if (context.segments().getShards().contains(shard) && retention.areSegmentsRedundant()) {
      LOGGER.debug("Dropping the segments of shard={}", shard);
      context.segments().dropSegments(shard);
    }
    if (retention.isReplicaRedundant()) {
      LOGGER.debug("Dropping shard={}, which is at full strength elsewhere", shard);
      dropReplica(replica);
    } else if (retention.needsReset() && replica.getSealCheck().tryComplete()) {
      LOGGER.warn(
          "Dropping shard={}, which cannot catch up after {}",
          shard,
          replica.getConfiguration().recoveries().getLatestPoint());
      dropReplica(replica);
      replicasByShard
          .computeIfAbsent(shard, this::createReplica)
          .installConfiguration(replica.getConfiguration());
    }
  }

  private void dropReplica(Replica replica) {
    removeReplica(replica);
    storage.dropShard(replica.getShard());
  }

  /** Keeps the stored data of {@code replica}. */
  private void removeReplica(Replica replica) {
    replica.close();
    replicas.remove(replica);
    replicasByShard.remove(replica.getShard());
  }

  private @Nullable ShardStorage findSource(int shard, long throughSequence) {
    Replica replica = replicasByShard.get(shard);
    return replica != null && replica.canSupply(throughSequence) ? replica.getStorage() : null;
  }

  private void onShardMessage(Peer sender, ShardMessage message) {
    Replica replica = replicasByShard.get(message.shard());

    switch (message) {
      case FetchSnapshot fetch -> transferSource.respondToFetch(sender, fetch);
      case FetchChanges fetch -> transferSource.respondToFetch(sender, fetch);
      case FetchFragment fetch -> transferSource.respondToFetch(sender, fetch);
      case PageFragment fragment -> context.transfers().onFragment(fragment);
      case SnapshotResult result -> context.transfers().onReply(result.requestId(), result);
      case ChangesResult result -> context.transfers().onReply(result.requestId(), result);
      case FetchInventory fetch ->
          sender.send(
              new InventoryResult(
                  fetch.shard(),
                  fetch.requestId(),
                  replica == null
                      ? null
                      : new InventoryExchange(context, replica).createInventory()));
      case InventoryResult result -> context.transfers().onReply(result.requestId(), result);
      case FetchRecords fetch -> transferSource.respondToFetch(sender, fetch);
      case RecordsResult result -> context.transfers().onReply(result.requestId(), result);
      default -> {
        if (replica != null && !replica.getWitnessReceiver().tryHandleMessage(sender, message)) {
          replica.getRole().onMessage(sender, message);
        }
      }
    }
  }

  private final class Events implements Peers.Listener, Storage.Listener {
    private final ReplicaPrefetcher prefetcher = new ReplicaPrefetcher(replicasByShard);

    @Override
    public void prefetchMessages(List<Message> messages) {
      prefetcher.prefetchReplicas(messages);
    }

    @Override
    public void onMessage(Peer sender, Message message) {
      context.peers().getProbeSchedule().recordMessage();
      switch (message) {
        case ShardMessage shardMessage -> onShardMessage(sender, shardMessage);
        case Propose relayed -> context.controllers().send(relayed);
        default ->
            LOGGER.warn(
                "Ignoring unexpected {} from {}", message.getClass().getSimpleName(), sender);
      }
    }

    @Override
    public void onConnected(Peer peer) {
      context.detector().getFullDisks().sendReport(peer);
      context.transfers().onConnected(peer);
      for (Replica replica : replicas) {
        replica.getRole().onConnected(peer);
        replica.getWitnessReceiver().onConnected(peer);
      }
    }

    @Override
    public void onStatusChanged() {
      evaluateReplicas();
    }

    @Override
    public void onConfirmation() {
      context.peers().getProbeSchedule().recordMessage();
      context.reads().requestProgress();
    }

    @Override
    public void onShardDurable(int key) {
      Replica replica = replicasByShard.get(Segment.getShardOfKey(key));
      if (replica != null) {
        replica.getRole().onDurable();
        replica.getWitnessReceiver().onDurable();
      }
    }

    @Override
    public void onShardDamaged(int key) {
      LOGGER.warn(
          "Stored data of shard={} failed its checksum, and will be repaired from another replica",
          Segment.getShardOfKey(key));
      Replica replica = replicasByShard.get(Segment.getShardOfKey(key));
      if (replica != null) {
        replica.activate();
      }
    }
  }
}
