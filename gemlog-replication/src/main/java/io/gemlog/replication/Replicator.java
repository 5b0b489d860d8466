package io.gemlog.replication;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ClientMessage.InspectReplica;
import io.gemlog.protocol.message.ClientMessage.ReplicaStatus;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.replication.control.FloorRecorder;
import io.gemlog.replication.control.ProposalSender;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.replication.peer.FailureDetector;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.Peers;
import io.gemlog.replication.transfer.Throttle;
import io.gemlog.replication.transfer.TransferClient;
import io.gemlog.replication.transfer.TransferQueue;
import io.gemlog.replication.transfer.TransferSource;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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

  private final Storage storage;
  private final ReplicationContext context;
  private final Int2ObjectHashMap<Replica> replicasByShard = new Int2ObjectHashMap<>();
  private final List<Replica> replicas = new ArrayList<>();
  private final ReplicaReporter reporter;
  private final TransferSource transferSource;

  /** The shards that were on the disk at the start, and have no replica yet. */
  private final Set<Integer> recoveredShards;

  private boolean closed;

  public Replicator(
      NodeContext node,
      Member self,
      Storage storage,
      ViewTracker views,
      ControllerLink controllers,
      ServerMetrics metrics,
      CommitListener listener) {
    EventLoop loop = node.loop();
    ReplicationSettings settings = ReplicationSettings.from(node.settings());
    Events events = new Events();
    Peers peers = new Peers(node, settings, self, views, events);
    ReadConfirmer reads = new ReadConfirmer(loop);
    Throttle throttle = new Throttle();
    this.storage = storage;
    this.transferSource =
        new TransferSource(loop, views.getView(), this::findSource, throttle, settings);
    this.recoveredShards = new HashSet<>(storage.getShards());
    this.context =
        new ReplicationContext(
            loop,
            settings,
            self,
            views.getView(),
            controllers,
            peers,
            new FailureDetector(node, settings, self, storage, peers),
            new ProposalSender(loop, self, controllers, peers::sendToAnyPeer),
            new FloorRecorder(loop, self, controllers, reads::startRound),
            reads,
            new WriteAdmission(storage, metrics, settings),
            new Departure(),
            new JoinGate(),
            throttle,
            new TransferClient(
                loop, storage, views.getView(), throttle, settings.transferBytesPerSecond()),
            new TransferQueue(loop),
            metrics,
            listener);
    this.reporter = new ReplicaReporter(context, storage);
    storage.setListener(events);
    views.addListener(this::onViewChanged);
    onViewChanged(views.getView().getDeltaAfter(0));
    loop.scheduleRepeatedly(context.detector().getTickNanos(), this::onTick);
  }

  /** Returns the primary of {@code shard} if this server is serving as it, or null. */
  public @Nullable Primary findPrimary(int shard) {
    Replica replica = replicasByShard.get(shard);
    return replica != null && replica.getRole() instanceof Primary primary && primary.isServing()
        ? primary
        : null;
  }

  /**
   * Takes a valid write that {@link #findPrimary} cannot route, and returns true, if this server is
   * about to serve the shard.
   */
  public boolean tryHoldWrite(int shard, long clientId, Write write, Connection connection) {
    Replica replica = replicasByShard.get(shard);
    if (replica != null && replica.getRole() instanceof Primary primary) {
      primary.holdWrite(clientId, write, connection);
      return true;
    }
    return false;
  }

  /**
   * Runs {@code redirect} for a request that {@link #findPrimary} cannot route. If this server is
   * about to serve the shard, it runs then, so that the client's first retry succeeds.
   */
  public void scheduleRedirect(int shard, Runnable redirect) {
    Replica replica = replicasByShard.get(shard);
    if (replica == null
        || !(replica.getRole() instanceof Primary primary)
        || !primary.tryAddStartListener(redirect)) {
      redirect.run();
    }
  }

  /** Returns whether the server should read no more writes from busy clients for now. */
  public boolean isBacklogged() {
    return context.admission().isBacklogged();
  }

  /**
   * Returns null until a replica of a sealed shard has synced its commit point: a salvage that
   * relied on a merge which a power loss then undid would lower entry numbers.
   */
  public @Nullable ReplicaStatus inspectReplica(InspectReplica request) {
    Replica replica = replicasByShard.get(request.shard());
    if (replica == null) {
      return new ReplicaStatus(request.requestId(), context.self(), Position.ZERO, Position.ZERO);
    }
    if (replica.getHistory().hasUnsyncedSealedCommit()) {
      return null;
    }

    return new ReplicaStatus(
        request.requestId(),
        context.self(),
        replica.getHistory().getCommitPosition(),
        replica.getHistory().getDurablePosition());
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
    context.departure().start(context, replicas, onLeft);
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
    context.peers().retireSupersededPeers(delta.servers());
    int serverId = context.self().serverId();
    List<Replica> changedReplicas = new ArrayList<>();
    for (ShardConfiguration configuration : delta.shards()) {
      int shard = configuration.shard();
      if (configuration.involvesServer(serverId)
          || replicasByShard.containsKey(shard)
          || recoveredShards.contains(shard)) {
        Replica replica = replicasByShard.computeIfAbsent(shard, this::createReplica);
        replica.installConfiguration(configuration);
        changedReplicas.add(replica);
      }
    }
    if (!delta.servers().isEmpty()) {
      watchPeers();
      evaluateReplicas();
    } else if (!changedReplicas.isEmpty()) {
      watchPeers();
      changedReplicas.forEach(replica -> replica.getRole().evaluateMembership());
    }
    context.peers().deliverHeldMessages();
  }

  private Replica createReplica(int shard) {
    Replica replica = new Replica(context, shard, storage.openShard(shard));
    replicas.add(replica);
    recoveredShards.remove(shard);
    return replica;
  }

  private void watchPeers() {
    Set<Integer> serverIds = new TreeSet<>();
    for (Replica replica : replicas) {
      ShardConfiguration configuration = replica.getConfiguration();
      if (configuration.involvesServer(context.self().serverId())) {
        configuration.members().forEach(member -> serverIds.add(member.serverId()));
        serverIds.addAll(configuration.targets());
      }
    }
    context.peers().watchServers(serverIds);
  }

  private void evaluateReplicas() {
    replicas.forEach(replica -> replica.getRole().evaluateMembership());
  }

  private void onTick() {
    long nowNanos = context.loop().getNanoTime();
    if (closed || !context.detector().onTick(nowNanos)) {
      return;
    }
    boolean backlogged = isBacklogged();
    context.admission().onTick(context.settings().getHeartbeatIntervalNanos());
    context.joinGate().onTick(replicas);
    context.throttle().onTick(replicas.size(), backlogged);
    replicas.forEach(replica -> replica.onTick(nowNanos));
    context.proposals().onTick(nowNanos);
    context.floors().onTick(nowNanos);
    context.transfers().onTick(nowNanos);
    if (reporter.isReportDue(nowNanos)) {
      reporter.reportReplicas(replicas, nowNanos);
      for (Replica replica : List.copyOf(replicas)) {
        dropIfUnusable(replica);
      }
    }
    context.departure().onTick(context, replicas);
  }

  private void dropIfUnusable(Replica replica) {
    if (!(replica.getRole() instanceof Retired retired)) {
      return;
    }
    int shard = replica.getShard();
    if (retired.isRedundant()) {
      LOGGER.debug("Dropping shard={}, which is at full strength elsewhere", shard);
      dropReplica(replica);
    } else if (retired.needsReset()) {
      LOGGER.warn(
          "Dropping shard={}, which cannot catch up after {}",
          shard,
          replica.getConfiguration().recovery());
      dropReplica(replica);
      replicasByShard
          .computeIfAbsent(shard, this::createReplica)
          .installConfiguration(replica.getConfiguration());
    }
  }

  private void dropReplica(Replica replica) {
    replica.close();
    replicas.remove(replica);
    replicasByShard.remove(replica.getShard());
    storage.dropShard(replica.getShard());
  }

  private @Nullable ShardStorage findSource(int shard, Member requester, long throughSequence) {
    Replica replica = replicasByShard.get(shard);
    return replica != null
            && replica.isValidSource()
            && replica.getHistory().coversSequence(requester, throughSequence)
        ? replica.getStorage()
        : null;
  }

  private void onShardMessage(Peer sender, ShardMessage message) {
    Replica replica = replicasByShard.get(message.shard());

    switch (message) {
      case FetchSnapshot fetch -> transferSource.respondToFetch(sender, fetch);
      case FetchChanges fetch -> transferSource.respondToFetch(sender, fetch);
      case SnapshotResult result -> context.transfers().onReply(result.requestId(), result);
      case ChangesResult result -> context.transfers().onReply(result.requestId(), result);
      default -> {
        if (replica != null) {
          replica.getRole().onMessage(sender, message);
        }
      }
    }
  }

  private final class Events implements Peers.Listener, Storage.Listener {
    @Override
    public void onMessage(Peer sender, Message message) {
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
      context.transfers().onConnected(peer);
      replicas.forEach(replica -> replica.getRole().onConnected(peer));
    }

    @Override
    public void onStatusChanged() {
      context.admission().onPeerStatusChanged(context.peers().getWorstStatus());
      evaluateReplicas();
    }

    @Override
    public void onConfirmation() {
      context.reads().requestProgress();
    }

    @Override
    public void onShardDurable(int shard) {
      Replica replica = replicasByShard.get(shard);
      if (replica != null) {
        replica.getRole().onDurable();
      }
    }

    @Override
    public void onShardDamaged(int shard) {
      LOGGER.warn(
          "Stored data of shard={} failed its checksum, and will be repaired from another replica",
          shard);
    }
  }
}
