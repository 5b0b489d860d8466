package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.EpochBoundary;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the floors of all shards of which this server is the sole member, one batch at a time. A
 * batch passes through the configuration log even without floors, so it is also a barrier. It also
 * carries the boundaries of new epochs, for which nothing waits.
 */
public final class FloorRecorder {
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A sole member. */
  public interface Client {
    /** Returns the floor to record now. */
    Floor selectFloor();

    /** The configuration log holds {@code floor}, and confirmed the epoch in {@code round}. */
    void onFloorRaised(Floor floor, long round);
  }

  private record Batch(
      RaiseFloors command, List<Client> clients, List<Runnable> barrierCallbacks) {}

  private final EventLoop loop;
  private final Member self;
  private final ControllerLink controllers;
  private final LongSupplier startRound;
  private final Set<Client> waitingClients = new LinkedHashSet<>();

  /** Those whose latest floor is outstanding, or was refused and must be sent again. */
  private final Set<Client> unconfirmedClients = new LinkedHashSet<>();

  private final Set<Runnable> barrierCallbacks = new LinkedHashSet<>();
  private final Map<Integer, EpochBoundary> boundariesByShard = new TreeMap<>();
  private final DeferredTask sendTask;
  private @Nullable Batch outstanding;
  private long sentNanos;

  /** {@code startRound} returns a read confirmation round that covers every read so far. */
  public FloorRecorder(
      EventLoop loop, Member self, ControllerLink controllers, LongSupplier startRound) {
    this.loop = loop;
    this.self = self;
    this.controllers = controllers;
    this.startRound = startRound;
    this.sendTask = new DeferredTask(loop, this::sendNextBatch);
    controllers.addLeaderListener(this::sendOutstandingBatch);
    controllers.setFloorHandler(this::onFloorsRaised);
  }

  /** Includes {@code client} in the next batch. */
  public void requestRaise(Client client) {
    waitingClients.add(client);
    sendTask.request();
  }

  /** Leaves {@code client} out of the next batch. It may still hear of the outstanding one. */
  public void cancelRaise(Client client) {
    waitingClients.remove(client);
    unconfirmedClients.remove(client);
  }

  /** Runs {@code callback} once the controllers have decided a batch that is sent after now. */
  public void requestBarrier(Runnable callback) {
    barrierCallbacks.add(callback);
    sendTask.request();
  }

  /** Includes {@code boundary} in the next batch, in place of an earlier one of its shard. */
  public void recordBoundary(EpochBoundary boundary) {
    boundariesByShard.put(boundary.shard(), boundary);
    sendTask.request();
  }

  public void onTick(long nowNanos) {
    if (nowNanos - sentNanos >= RESEND_INTERVAL_NANOS) {
      if (outstanding == null) {
        unconfirmedClients.forEach(this::requestRaise);
      }
      sendOutstandingBatch();
    }
  }

  private void sendNextBatch() {
    if (outstanding == null
        && !(waitingClients.isEmpty()
            && barrierCallbacks.isEmpty()
            && boundariesByShard.isEmpty())) {
      List<Client> clients = List.copyOf(waitingClients);
      unconfirmedClients.addAll(clients);
      waitingClients.clear();
      List<Floor> floors = clients.stream().map(Client::selectFloor).toList();
      outstanding =
          new Batch(
              new RaiseFloors(
                  self, startRound.getAsLong(), floors, List.copyOf(boundariesByShard.values())),
              clients,
              List.copyOf(barrierCallbacks));
      barrierCallbacks.clear();
      boundariesByShard.clear();
      sendOutstandingBatch();
    }
  }

  private void sendOutstandingBatch() {
    if (outstanding != null) {
      sentNanos = loop.getNanoTime();
      controllers.send(outstanding.command());
    }
  }

  private void onFloorsRaised(FloorsRaised reply) {
    Batch batch = outstanding;
    if (batch == null || batch.command().requestId() != reply.requestId()) {
      return;
    }
    outstanding = null;
    Set<Integer> raisedShards = new HashSet<>(reply.shards());
    for (int index = 0; index < batch.clients().size(); index++) {
      Floor floor = batch.command().floors().get(index);
      if (raisedShards.contains(floor.shard())) {
        unconfirmedClients.remove(batch.clients().get(index));
        batch.clients().get(index).onFloorRaised(floor, reply.requestId());
      }
    }
    batch.barrierCallbacks().forEach(Runnable::run);
    sendTask.request();
  }
}
