package io.gemlog.runtime.netty;

import static java.util.Objects.requireNonNullElse;

import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.NodeCredentials;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces the limits that span all of a node's accepted connections. Unidentified connections and
 * clients have separate limits, so neither can keep another node out. Owned by the loop.
 */
final class AcceptedConnections {
  /** Timeouts are counted in ticks, so a pause of this node does not count against a client. */
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Logger LOGGER = LoggerFactory.getLogger(AcceptedConnections.class);
  private static final int MAX_UNIDENTIFIED_CONNECTIONS = 1024;
  private static final int EVICTION_TICKS = 3;
  private static final int MIN_GATEWAY_RESERVE = 256;

  /** The limit on unidentified connections covers a TLS handshake and a Hello up to this size. */
  private static final int MAX_UNCHARGED_HANDSHAKE_BYTES = 8 << 10;

  /** The input of all larger handshakes. */
  private static final int MAX_HANDSHAKE_BYTES = 4 << 20;

  /** The rest stays free for the responses to quiet clients. */
  private static final double MAX_USED_SHARE = 0.97;

  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  final EventLoop loop;
  final @Nullable NodeCredentials credentials;
  final long stallTimeoutNanos;
  final LargeFrameGate frameGate;

  private final int maxClientCount;
  private final int maxUnidentifiedCount;

  /** The partitions of a server divide its file descriptors. */
  private final int partitionCount;

  private final MemoryAccount buffers;
  private final Set<AcceptedConnection> unidentified = new LinkedHashSet<>();
  private final Set<AcceptedConnection> clients = new LinkedHashSet<>();

  /** The unidentified connections with much input, oldest first. */
  private final Map<AcceptedConnection, Long> handshakeBytesByConnection = new LinkedHashMap<>();

  private long handshakeBytes;

  /** The ticks for which stalled clients are still disconnected, after another lacked capacity. */
  private int evictionTicks;

  private long nextLogNanos;
  private long refusalCount;

  /** Only the loop may call this. */
  AcceptedConnections(EventLoop loop, Settings settings, @Nullable NodeCredentials credentials) {
    this.loop = loop;
    this.credentials = credentials;

    this.stallTimeoutNanos = settings.get(ConnectionSettings.CLIENT_STALL_TIMEOUT);
    this.maxClientCount = settings.get(ConnectionSettings.MAX_CLIENT_CONNECTIONS);
    this.partitionCount = settings.get(NodeSettings.PARTITIONS);
    this.maxUnidentifiedCount =
        limitCount(DescriptorShare.UNIDENTIFIED, MAX_UNIDENTIFIED_CONNECTIONS);
    this.buffers = new MemoryAccount(settings, ConnectionSettings.MAX_CLIENT_BUFFER_BYTES);
    this.frameGate = new LargeFrameGate(loop, buffers.getLimitBytes() / 2);
    loop.scheduleRepeatedly(TICK_NANOS, this::handleTick);
  }

  private int limitCount(DescriptorShare share, int connectionCount) {
    return Math.min(
        connectionCount, Math.max(1, share.limitCount(Integer.MAX_VALUE) / partitionCount));
  }

  /** Returns the first handler of a new connection, which later asks {@code acceptor} for one. */
  ConnectionHandler addConnection(
      NettyConnection connection, Function<Connection, ConnectionHandler> acceptor) {
    if (unidentified.size() == maxUnidentifiedCount) {
      // Refusing the newest instead would let idle sockets block every new connection.
      unidentified
          .iterator()
          .next()
          .abort("connections without a Hello exceed the limit of " + maxUnidentifiedCount);
    }
    AcceptedConnection accepted = new AcceptedConnection(this, connection, acceptor);
    unidentified.add(accepted);
    return accepted;
  }

  /**
   * Notes that {@code connection} has received {@code bytes} in total, and closes the oldest large
   * handshakes beyond their limit. Returns false if it is no longer unidentified.
   */
  boolean chargeHandshake(AcceptedConnection connection, long bytes) {
    if (!unidentified.contains(connection)) {
      return false;
    }
    if (bytes > MAX_UNCHARGED_HANDSHAKE_BYTES) {
      handshakeBytes +=
          bytes - requireNonNullElse(handshakeBytesByConnection.put(connection, bytes), 0L);
    }
    while (handshakeBytes > MAX_HANDSHAKE_BYTES) {
      AcceptedConnection oldest = handshakeBytesByConnection.keySet().iterator().next();
      releaseHandshake(oldest);
      oldest.abort("connections without a Hello exceed inputBytes=" + MAX_HANDSHAKE_BYTES);
    }
    return true;
  }

  private void releaseHandshake(AcceptedConnection connection) {
    handshakeBytes -= requireNonNullElse(handshakeBytesByConnection.remove(connection), 0L);
  }

  /** Counts {@code connection} as a client, or disconnects it and returns false. */
  boolean admitClient(AcceptedConnection connection, boolean isGateway) {
    int limit = limitCount(DescriptorShare.CLIENTS, maxClientCount);
    if (clients.size() >= limit + (isGateway ? computeGatewayReserve(limit) : 0)) {
      connection.disconnect(
          RefusalCode.OVERLOADED, "the node has reached max-client-connections=" + limit);
      return false;
    }
    unidentified.remove(connection);
    releaseHandshake(connection);
    if (clients.add(connection)) {
      DescriptorShare.CLIENTS.addConnections(1);
    }
    return true;
  }

  /**
   * Returns how many connections beyond {@code limit} only gateways may use, since a server's whole
   * HTTP API depends on them. They take at most a 32nd of the descriptors beyond the clients'
   * share.
   */
  private long computeGatewayReserve(int limit) {
    int descriptorLimit = limitCount(DescriptorShare.CLIENTS, Integer.MAX_VALUE);
    return Math.min(
        Math.max(limit, MIN_GATEWAY_RESERVE), descriptorLimit - limit + descriptorLimit / 8 + 1L);
  }

  /** Ends the limits on a connection that has closed or belongs to a node. */
  void removeConnection(AcceptedConnection connection) {
    releaseHandshake(connection);
    boolean wasClient = clients.remove(connection);
    DescriptorShare.CLIENTS.addConnections(wasClient ? -1 : 0);
    if (wasClient || unidentified.remove(connection)) {
      buffers.addBytes(-connection.getBufferedBytes());
    }
  }

  boolean hasBufferCapacity(AcceptedConnection client, long bytes) {
    boolean fits = buffers.hasCapacity(bytes, client.getBufferedBytes());
    evictionTicks = fits ? evictionTicks : EVICTION_TICKS;
    return fits;
  }

  /**
   * Disconnects a client whose large buffer grows beyond the limit. Always choosing the largest
   * would abort each large frame just before it is complete.
   */
  void addBufferedBytes(AcceptedConnection client, long changeBytes) {
    boolean fits = changeBytes <= 0 || hasBufferCapacity(client, changeBytes);
    buffers.addBytes(changeBytes);
    if (!fits
        && (changeBytes > MemoryAccount.SMALL_BYTES
            || buffers.getUsedBytes() > buffers.getLimitBytes() * MAX_USED_SHARE)) {
      disconnectForMemory(
          client.getBufferedBytes() > MemoryAccount.SMALL_BYTES
              ? client
              : Collections.max(
                  clients, Comparator.comparingLong(AcceptedConnection::getBufferedBytes)));
    }
  }

  void disconnectForMemory(AcceptedConnection client) {
    client.disconnect(
        RefusalCode.OVERLOADED,
        "clients exceed max-client-buffer-bytes=%d, and this one holds bufferedBytes=%d"
            .formatted(buffers.getLimitBytes(), client.getBufferedBytes()));
  }

  private void handleTick() {
    boolean evictsStalled = evictionTicks > 0;
    evictionTicks = Math.max(0, evictionTicks - 1);
    List.copyOf(unidentified).forEach(AcceptedConnection::checkHelloTimeout);
    for (AcceptedConnection client : List.copyOf(clients)) {
      client.checkProgress();
      client.checkToken();
      if (evictsStalled && client.isStalled()) {
        disconnectForMemory(client);
      }
    }
  }

  /** Logs at a bounded rate, since anyone who reaches the port can cause a refusal. */
  void logRefusal(NettyConnection connection, String reason) {
    refusalCount++;
    if (loop.getNanoTime() >= nextLogNanos) {
      nextLogNanos = loop.getNanoTime() + LOG_INTERVAL_NANOS;
      LOGGER.warn("Refused {} (refusalCount={}): {}", connection, refusalCount, reason);
    }
  }
}
