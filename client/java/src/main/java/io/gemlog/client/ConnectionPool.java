package io.gemlog.client;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.security.ClientTls;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The client's connections, one per address, and the identity that they present. */
final class ConnectionPool {
  /** If more servers are silent, they have probably failed, and relays would burden the others. */
  private static final int MAX_RELAY_HANDSHAKES = 8;

  final EventLoop loop;
  final Network network;
  final @Nullable ClientTls tls;
  final ServerConnection.Listener listener;
  final ClusterView view;
  final AtomicInteger sheddingCount = new AtomicInteger();
  final LoadShedder.Group writeShedders;
  final LoadShedder.Group readShedders;

  /** More unsent bytes than this cannot all belong to incomplete requests. */
  final long maxQueuedBytes;

  private final Map<Address, ServerConnection> connections = new LinkedHashMap<>();
  private final TokenSource tokens;
  private final List<Address> bootstrapAddresses;
  private String clusterId;

  /** Drawn on the loop, at the first connection. */
  private final long incarnation;

  private long clientId;

  ConnectionPool(
      EventLoop loop,
      Network network,
      ClientOptions options,
      ClusterView view,
      ServerConnection.Listener listener) {
    this.loop = loop;
    this.incarnation = options.isGateway() ? Hello.GATEWAY_INCARNATION : 0;
    this.network = network;
    this.listener = listener;
    this.view = view;
    this.writeShedders = new LoadShedder.Group(loop::getNanoTime, sheddingCount);
    this.readShedders = new LoadShedder.Group(loop::getNanoTime, sheddingCount);
    this.tls = options.tls();
    this.bootstrapAddresses = options.bootstrapAddresses();
    this.tokens = new TokenSource(options.tokenSupplier());
    this.clusterId = options.clusterId();
    long queryCount = (long) options.maxPendingRequests() + options.maxSubscriptions();
    this.maxQueuedBytes =
        2 * (Math.min(options.maxPendingBytes(), 1L << 60) + queryCount * Limits.MAX_NAME_BYTES);
  }

  ServerConnection getConnection(Address address) {
    return connections.computeIfAbsent(address, key -> new ServerConnection(this, key));
  }

  ServerConnection getConnection(ClusterView view, Member member) {
    return getConnection(view.getServer(member.serverId()).location().address());
  }

  /**
   * Returns a random server that answers directly and could relay to {@code target}. Returns null
   * if there is none, or while {@link #MAX_RELAY_HANDSHAKES} are unanswered.
   */
  @Nullable Address findRelay(ServerConnection target) {
    if (connections.values().stream().filter(ServerConnection::isAwaitingRelay).count()
        >= MAX_RELAY_HANDSHAKES) {
      return null;
    }
    List<ServerConnection> relays =
        connections.values().stream()
            .filter(
                relay ->
                    relay.isReady()
                        && !relay.isRelayed()
                        && !relay.isSuspected()
                        && !relay.sharesServerWith(target))
            .toList();
    return relays.isEmpty()
        ? null
        : relays.get(loop.getRandom().nextInt(relays.size())).getAddress();
  }

  boolean isAnyServerInDoubt() {
    return connections.values().stream().anyMatch(ServerConnection::isInDoubt);
  }

  Hello createHello() {
    while (clientId == 0) {
      clientId = loop.getRandom().nextLong();
    }
    return new Hello(
        SessionMessage.PROTOCOL_VERSION,
        clusterId,
        Role.CLIENT,
        clientId,
        incarnation,
        loop.getClockMillis(),
        tokens.getToken());
  }

  /** Returns why the sender is unusable, or null. The first usable sender fixes the cluster id. */
  @Nullable String acceptHello(Hello hello) {
    if (hello.role() != Role.SERVER) {
      return "role=" + hello.role() + " is not a data server";
    }
    String expectedClusterId = clusterId.isEmpty() ? hello.clusterId() : clusterId;
    String incompatibility = hello.findIncompatibility(expectedClusterId);
    if (incompatibility == null) {
      clusterId = expectedClusterId;
    }
    return incompatibility;
  }

  /**
   * Returns whether the sender of {@code hello} belongs to the cluster of which the view's is a
   * copy. The bootstrap addresses define the client's cluster, so they also lead it through a move
   * of all controllers.
   */
  boolean isOutsideCluster(Address address, Hello hello) {
    return hello.history() != null
        && hello.history().followsOtherControllers(view.getControllers())
        && !bootstrapAddresses.contains(address.withPartition(0));
  }

  void handleTick() {
    // A copy, since the loss of one connection may add another.
    List.copyOf(connections.values()).forEach(ServerConnection::handleTick);
  }

  void close() {
    connections.values().forEach(ServerConnection::close);
  }

  String getClusterId() {
    return clusterId;
  }
}
