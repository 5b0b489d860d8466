package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.replication.control.SalvageFile;
import io.gemlog.replication.control.ViewLog;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Replicator}, of server 1, with a simulated disk and one shard. Servers 2 and 3 are
 * scripted. There is no controller: a test installs each configuration itself. Each action runs
 * until its messages and syncs have completed.
 */
abstract class ReplicatorFixture {
  static final int SHARD = 0;
  static final Duration DISK_STALL = Duration.ofMillis(50);
  private static final Duration ACTION_DURATION = Duration.ofMillis(5);
  private static final String CLUSTER_ID = "test";
  private static final List<Integer> SERVER_IDS = List.of(1, 2, 3);

  final Simulation simulation = new Simulation(1);
  final SimulatedMachine machine = simulation.addMachine(getAddress(1).host());
  final ScriptedPeer peer2 = createPeer(2);
  final ScriptedPeer peer3 = createPeer(3);

  /** One for each epoch in which server 1 has been the primary. */
  final List<RecordingListener> listeners = new ArrayList<>();

  private final SimulatedProcess process = machine.startProcess();
  private final ViewTracker views = new ViewTracker(List.of());
  private @Nullable Storage storage;

  final void startReplicator(Settings settings) {
    simulation.getNetwork().setDelay(Delay.ofMicros(50, 100));
    machine.getDisk().setLatency(Delay.ofMicros(50, 100));
    NodeContext node =
        process.createContext(
            settings
                .with(NodeSettings.CLUSTER_ID, CLUSTER_ID)
                .with(NodeSettings.ID, 1)
                .with(NodeSettings.ADDRESS, getAddress(1))
                .with(
                    NodeSettings.CONTROLLERS,
                    simulation.addMachine("controller").getName() + ":7400"));
    try {
      storage = DiskStorage.open(node);
      Replicator replicator =
          new Replicator(
              node,
              new Member(1, 1),
              storage,
              new SalvageFile(node),
              new ViewLog(storage, views.getView()),
              views,
              new ControllerLink(node, views),
              new ServerMetrics(process),
              new ListenerFactory());
      node.network()
          .listenForDatagrams(
              getAddress(1), message -> replicator.onHeartbeat((Heartbeat) message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Installs the next view, in which the shard has the members {@code serverIds}, primary first.
   */
  final void installConfiguration(long epoch, int... serverIds) {
    long index = getNextViewIndex();
    List<Member> members = IntStream.of(serverIds).mapToObj(id -> new Member(id, 1)).toList();
    ClusterDelta delta =
        new ClusterDelta(
            index - 1,
            index,
            new ClusterMetadata(1, index),
            /* shardCount= */ 1,
            /* controllers= */ List.of(),
            SERVER_IDS.stream().map(ReplicatorFixture::createServerInfo).toList(),
            List.of(
                new ShardConfiguration(
                    SHARD, index, epoch, members, SERVER_IDS, RecoveryHistory.EMPTY)));
    runOnLoop(() -> views.applyDelta(delta));
  }

  final long getNextViewIndex() {
    return views.getView().getIndex() + 1;
  }

  final ShardStorage getStorage() {
    return requireNonNull(storage).openShard(SHARD);
  }

  final void runOnLoop(Runnable action) {
    process.execute(action);
    simulation.runFor(ACTION_DURATION);
  }

  final void receiveFrom(ScriptedPeer sender, Message... messages) {
    List.of(messages).forEach(sender::sendMessage);
    simulation.runFor(ACTION_DURATION);
  }

  /**
   * Receives a stream from the start of the shard, in which none of {@code records} is committed.
   */
  final void receiveStream(ScriptedPeer sender, long epoch, long streamId, ShardRecord... records) {
    sender.sendMessage(new StartStream(SHARD, epoch, streamId, Position.ZERO, 0));
    for (ShardRecord record : records) {
      sender.sendMessage(new Replicate(SHARD, streamId, 0, record));
    }
    simulation.runFor(ACTION_DURATION);
  }

  static ShardRecord createRecord(long epoch, long sequence, String log) {
    return new ShardRecord(epoch, sequence, null, createAppend(log));
  }

  /** Returns the first append of {@code log}. */
  static LogChange createAppend(String log) {
    return new LogChange.Append(
        LogName.of(log), 1, 1, EntryBatch.of(List.of(new byte[1])), LogProperties.EMPTY);
  }

  private ScriptedPeer createPeer(int serverId) {
    try {
      return new ScriptedPeer(simulation, createServerInfo(serverId), CLUSTER_ID, getAddress(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ServerInfo createServerInfo(int serverId) {
    Address address = getAddress(serverId);
    return new ServerInfo(
        serverId, new ServerLocation(address, "", address.host()), 1, serverId, true, 1);
  }

  private static Address getAddress(int serverId) {
    return new Address(ServerInfo.formatId(serverId), 7400);
  }

  private final class ListenerFactory implements PrimaryListener.Factory {
    @Override
    public PrimaryListener createListener(Primary primary) {
      listeners.add(new RecordingListener(primary));
      return listeners.getLast();
    }

    @Override
    public boolean isBacklogged() {
      return false;
    }
  }
}
