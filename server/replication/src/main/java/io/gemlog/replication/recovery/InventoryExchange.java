package io.gemlog.replication.recovery;

import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.PeerMessage.CommitBound;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Sends this server's inventory of a fenced shard to the shard's other servers, and keeps theirs,
 * for one version of the configuration. Owned by the loop.
 */
public final class InventoryExchange {
  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A server that stops repeating its inventory no longer counts after this long. */
  private static final long TIMEOUT_NANOS = 4 * SEND_INTERVAL_NANOS;

  private record Received(Member sender, Inventory inventory, long receivedNanos) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardConfiguration configuration;
  private final Map<Integer, Received> receivedByServerId = new HashMap<>();
  private long nextSendNanos;
  private boolean fenceStored;

  public InventoryExchange(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.configuration = replica.getConfiguration();
    this.nextSendNanos = context.loop().getNanoTime();
  }

  /** Must precede any inventory or reopening, since those let another server continue the shard. */
  void markFenceStored() {
    fenceStored = true;
  }

  boolean isFenceStored() {
    return fenceStored;
  }

  void sendIfDue() {
    if (context.loop().getNanoTime() >= nextSendNanos && mayRespond()) {
      nextSendNanos = context.loop().getNanoTime() + SEND_INTERVAL_NANOS;
      Inventory inventory = createInventory();
      configuration.getServerIds().stream()
          .map(context.peers()::findLatestPeer)
          .filter(Objects::nonNull)
          .forEach(peer -> sendInventory(peer, inventory));
    }
  }

  void onConnected(Peer peer) {
    if (configuration.involvesServer(peer.getMember().serverId()) && mayRespond()) {
      sendInventory(peer, createInventory());
    }
  }

  /**
   * A server whose disk has stalled cannot reopen the shard, so the others must not defer to it.
   */
  private void sendInventory(Peer peer, Inventory inventory) {
    if (context.detector().getDiskStallNanos() < context.settings().soleStallTimeoutNanos()) {
      peer.send(inventory);
    }
  }

  /** A recovery or salvage must not complete before this disk shows that it took part. */
  private boolean mayRespond() {
    return fenceStored
        && !(configuration.hasFenceState(Fence.State.SALVAGING) && context.salvages().isWriting());
  }

  void onInventory(Member sender, Inventory inventory) {
    if (inventory.version() == configuration.version()) {
      receivedByServerId.put(
          sender.serverId(), new Received(sender, inventory, context.loop().getNanoTime()));
    }
  }

  /** Returns the inventories of the running processes, this one included, by server id. */
  Map<Integer, Inventory> getInventories() {
    Map<Integer, Inventory> inventories = new TreeMap<>();
    inventories.put(context.self().serverId(), createInventory());
    receivedByServerId.forEach(
        (serverId, received) -> {
          if (context.loop().getNanoTime() - received.receivedNanos() <= TIMEOUT_NANOS
              && canReopen(received.sender())) {
            inventories.put(serverId, received.inventory());
          }
        });
    return inventories;
  }

  /**
   * A server whose heartbeats fail would reopen the shard alone, so the others do not defer to it.
   */
  private boolean canReopen(Member sender) {
    Peer peer = context.peers().findPeer(sender);
    return peer != null
        && (peer.getStatus() != PeerStatus.FAILED || context.peers().isLikelyAtFault());
  }

  /** A salvage also takes what earlier recoveries abandoned, in case nothing later has survived. */
  public Inventory createInventory() {
    boolean salvaging = configuration.hasFenceState(Fence.State.SALVAGING);
    return new Inventory(
        configuration.shard(),
        configuration.version(),
        getCommitBound(),
        context.storage().getFirstCompleteIncarnation(),
        isAppointmentStored(),
        salvaging || replica.isUsable(),
        replica.getStorage().getCommitPosition(),
        replica.getStorage().getLastPosition(),
        context.segments().getRanges(configuration.shard()).stream()
            .filter(
                range ->
                    salvaging
                        || configuration
                            .recoveries()
                            .omitPointsBefore(range.tail())
                            .admitsPosition(range.commit()))
            .toList());
  }

  private boolean isAppointmentStored() {
    Witness witness = configuration.findWitness(context.self().serverId());
    return witness != null
        && context.segments().isAppointmentStored(configuration.shard(), witness.sinceVersion());
  }

  private CommitBound getCommitBound() {
    int serverId = context.self().serverId();
    Witness witness = configuration.findWitness(serverId);
    Member named =
        witness != null && context.segments().boundsCommits(configuration.shard(), witness)
            ? witness.member()
            : configuration.findMember(serverId);
    if (named == null || !context.view().getServer(serverId).hasDiskOf(named)) {
      return CommitBound.NONE;
    }
    return named.incarnation() >= context.storage().getFirstCompleteIncarnation()
        ? CommitBound.CERTAIN
        : CommitBound.PRESUMED;
  }
}
