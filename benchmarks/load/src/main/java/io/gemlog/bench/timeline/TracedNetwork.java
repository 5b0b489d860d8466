package io.gemlog.bench.timeline;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives a server's trace from the messages that it sends and receives, so that the server itself
 * needs no instrumentation. Owned by the loop.
 */
public final class TracedNetwork implements Network {
  /** The system property that makes a benchmark's server write a trace. */
  public static final String PROPERTY = "gemlog.bench.trace";

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A longer time between two ticks is a stall of this server, and no evidence against a peer. */
  private static final long MAX_TICK_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Network network;
  private final TraceFile trace;
  private final ShardObserver shards;
  private final Map<Integer, PeerObserver> peers = new HashMap<>();
  private final IntConsumer reconfigurationListener = this::onReconfigured;
  private long tickNanos = System.nanoTime();

  /** Wraps the network of {@code context}. */
  public TracedNetwork(NodeContext context, Path dataDirectory) {
    network = context.network();
    trace = new TraceFile(dataDirectory);
    shards = new ShardObserver(trace, NodeSettings.getPartitionId(context.settings()));
    context.loop().execute(() -> context.loop().scheduleRepeatedly(TICK_NANOS, this::onTick));
  }

  private void onTick() {
    long nowNanos = System.nanoTime();
    long gapNanos = nowNanos - tickNanos;
    tickNanos = nowNanos;
    if (gapNanos > 2 * MAX_TICK_GAP_NANOS) {
      trace.addEvent(EventType.LOOP_STALL, 0, TimeUnit.NANOSECONDS.toMillis(gapNanos));
    }
    for (PeerObserver peer : peers.values()) {
      peer.onTick(nowNanos, Math.max(0, gapNanos - MAX_TICK_GAP_NANOS));
    }
  }

  private void onReconfigured(int shard) {
    for (PeerObserver peer : peers.values()) {
      peer.onReconfigured(shard);
    }
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return new TracedConnection(traced -> network.connect(address, traced), _ -> handler);
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    network.listen(address, connection -> new TracedConnection(_ -> connection, acceptor));
  }

  @Override
  public void listenForDatagrams(Address address, Consumer<Message> receiver) throws IOException {
    network.listenForDatagrams(address, receiver);
  }

  @Override
  public void sendDatagram(Address address, Message message) {
    network.sendDatagram(address, message);
  }

  /** Stands between a connection and its handler, in both directions. */
  private final class TracedConnection implements Connection, ConnectionHandler {
    private final Connection connection;
    private final ConnectionHandler handler;
    private @Nullable PeerObserver peer;

    TracedConnection(
        Function<ConnectionHandler, Connection> connector,
        Function<Connection, ConnectionHandler> acceptor) {
      connection = connector.apply(this);
      handler = acceptor.apply(this);
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof ViewUpdate update) {
        shards.beginInstallation(update.delta(), reconfigurationListener);
        handler.onMessage(message);
        shards.endInstallation();
        return;
      }
      if (peer != null) {
        peer.onReceived(message);
        shards.onReceivedFromPeer(peer, message);
      } else if (message instanceof Hello hello && hello.role() == Role.SERVER) {
        peer = peers.computeIfAbsent((int) hello.id(), id -> new PeerObserver(trace, id));
      } else {
        shards.onReceived(this, message);
      }
      handler.onMessage(message);
    }

    @Override
    public void send(Message message) {
      observeSent(message);
      connection.send(message);
    }

    @Override
    public void sendBatched(Message message) {
      observeSent(message);
      connection.sendBatched(message);
    }

    private void observeSent(Message message) {
      if (peer != null) {
        peer.onSent(message);
        shards.onSentToPeer(peer, message);
      } else {
        shards.onSent(this, message);
      }
    }

    @Override
    public void onDrained() {
      handler.onDrained();
    }

    @Override
    public void onClose(boolean refused, String reason) {
      handler.onClose(refused, reason);
    }

    @Override
    public int getVersion() {
      return connection.getVersion();
    }

    @Override
    public long getQueuedBytes() {
      return connection.getQueuedBytes();
    }

    @Override
    public long getReceivedBytes() {
      return connection.getReceivedBytes();
    }

    @Override
    public boolean hasBufferCapacity(long bytes) {
      return connection.hasBufferCapacity(bytes);
    }

    @Override
    public void chargeBuffersTo(Connection client) {
      connection.chargeBuffersTo(((TracedConnection) client).connection);
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      connection.setReadEnabled(enabled);
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
