package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.message.ArbiterMessage.RecordLogEnd;
import io.gemlog.protocol.message.ArbiterMessage.RequestVote;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's connections to all controllers. A new leader announces itself on them, so a controller
 * failover needs no timeout here.
 */
public final class ControllerLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerLink.class);
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * A leader answers every registration and report. After this silence, all connections are
   * presumed broken.
   */
  private static final long LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int LARGE_DELTA_SHARDS = 500;

  private final NodeContext node;
  private final ViewTracker views;
  private final Handshake handshake;
  private final ClusterClock clock;
  private final Arbiter arbiter;
  private final List<Address> configuredAddresses;
  private final Map<Address, Channel> channels = new LinkedHashMap<>();
  private final List<Runnable> leaderListeners = new ArrayList<>();
  private Consumer<FloorsRaised> floorHandler = _ -> {};
  private @Nullable Channel leader;
  private long leaderTerm;
  private long pushedIndex;
  private long lastContactNanos;
  private boolean everAccepted;
  private boolean registered;

  /** Why the last connection to each controller ended, since the last contact with a leader. */
  private final Map<Address, String> failures = new LinkedHashMap<>();

  private boolean outageLogged;

  public ControllerLink(NodeContext node, ViewTracker views) {
    this.node = node;
    this.views = views;
    this.clock = new ClusterClock(node.loop());
    this.handshake = Handshake.of(node);
    this.arbiter = new Arbiter(node);
    this.configuredAddresses = node.settings().get(NodeSettings.CONTROLLERS);
    this.lastContactNanos = node.loop().getNanoTime();
    views.addListener(this::onViewChanged);
    maintainChannels();
    node.loop().scheduleRepeatedly(RECONNECT_INTERVAL_NANOS, this::maintainChannels);
    node.loop().scheduleRepeatedly(ClusterClock.READING_INTERVAL_NANOS, this::requestClockReadings);
  }

  /** Returns the clock to which this link adds the readings of the controllers. */
  public ClusterClock getClock() {
    return clock;
  }

  private void requestClockReadings() {
    channels.values().forEach(channel -> ClusterClock.requestReading(channel.connection));
  }

  /** Adds a listener that resends its commands, since the previous leader may have lost them. */
  public void addLeaderListener(Runnable listener) {
    leaderListeners.add(listener);
  }

  void setFloorHandler(Consumer<FloorsRaised> handler) {
    floorHandler = handler;
  }

  /** From now on, the leader's refusal does not stop this server. */
  void markRegistered() {
    registered = true;
  }

  public boolean hasLeader() {
    return leader != null;
  }

  /** Returns how many controllers of the view have not completed a handshake on an open channel. */
  public long countUnreachableControllers() {
    return views.getView().getControllers().stream()
        .map(channels::get)
        .filter(channel -> channel == null || !channel.established)
        .count();
  }

  /** Sends {@code command} to the leader, or drops it if there is none. */
  public void send(ControlMessage command) {
    if (leader != null) {
      leader.connection.send(command);
    }
  }

  /** Sends {@code report} to every controller, which also exposes the connections that are dead. */
  public void broadcast(Report report) {
    channels.values().stream()
        .filter(channel -> channel.established)
        .forEach(channel -> channel.connection.send(report));
  }

  /** Sends {@code message} to every controller but the leader. */
  public void sendToFollowers(ControlMessage message) {
    for (Channel channel : channels.values()) {
      if (channel.established && !channel.equals(leader)) {
        channel.connection.send(message);
      }
    }
  }

  /** Spares the leader a large push that a peer has supplied first. */
  private void onViewChanged(ClusterDelta delta) {
    if (leader != null
        && delta.index() > pushedIndex
        && delta.shards().size() >= LARGE_DELTA_SHARDS) {
      leader.connection.send(new FetchView(delta.index(), true));
    }
  }

  private void maintainChannels() {
    long nowNanos = node.loop().getNanoTime();
    if (nowNanos - lastContactNanos > LEADER_TIMEOUT_NANOS) {
      logOutage();
      lastContactNanos = nowNanos;
      List.copyOf(channels.values()).forEach(Channel::close);
    }
    for (List<Address> addresses : List.of(configuredAddresses, views.getView().getControllers())) {
      addresses.forEach(address -> channels.computeIfAbsent(address, Channel::new));
    }
  }

  private void logOutage() {
    if (!outageLogged) {
      outageLogged = true;
      LOGGER.warn(
          "No leader among controllers={} responds. They may be down, or waiting for `gemlog admin"
              + " bootstrap`. Connection failures: {}",
          configuredAddresses,
          failures);
    }
  }

  private void onLeadership(Channel channel, long term) {
    if (leader != null && term < leaderTerm) {
      return;
    }
    lastContactNanos = node.loop().getNanoTime();
    everAccepted = true;
    failures.clear();
    outageLogged = false;
    if (!channel.equals(leader) || term != leaderTerm) {
      LOGGER.info("Following the controller at {} in term={}", channel.address, term);
      leader = channel;
      leaderTerm = term;
      channel.connection.send(new FetchView(views.getView().getIndex(), true));
      leaderListeners.forEach(Runnable::run);
    }
  }

  private final class Channel implements ConnectionHandler {
    private final Address address;
    private final Connection connection;
    private boolean established;

    Channel(Address address) {
      this.address = address;
      this.connection = node.network().connect(address, this);
      connection.send(handshake.createHello(0));
    }

    @Override
    public void onMessage(Message message) {
      switch (message) {
        case Hello hello -> {
          String incompatibility = handshake.findIncompatibility(hello);
          established = incompatibility == null;
          if (incompatibility != null) {
            onRefusal(incompatibility);
            return;
          }
          clock.addReading(address, hello.clockMillis());
          if (connection.getVersion() >= 2) {
            arbiter.sendState(connection::send);
          }
        }
        case Pong pong -> clock.addReading(address, pong.clockMillis());
        case Leadership leadership -> onLeadership(this, leadership.term());
        case ViewUpdate update -> {
          pushedIndex = update.delta().index();
          views.applyDelta(update.delta());
        }
        case FetchView fetch -> views.respondToNode(connection, fetch);
        case FloorsRaised raised -> floorHandler.accept(raised);
        case RequestVote request -> arbiter.handleVoteRequest(request, connection::send);
        case RecordLogEnd request -> arbiter.recordLogEnd(request.logEnd(), connection::send);
        case Goodbye goodbye -> onRefusal(goodbye.reason());
        default ->
            onRefusal(
                "it is not a controller, since it sent " + message.getClass().getSimpleName());
      }
    }

    /**
     * A refusal means that this server is misconfigured if no leader has accepted its connection,
     * or if the leader refuses its registration. Otherwise the refusing controller is at fault.
     */
    private void onRefusal(String reason) {
      String description = "cannot use the controller at " + address + ": " + reason;
      if (!everAccepted || (!registered && equals(leader))) {
        throw new NodeFailureException(description);
      }
      LOGGER.warn("{}", description);
      close();
    }

    @Override
    public void onClose(boolean refused, String reason) {
      failures.put(address, reason);
      close();
    }

    void close() {
      connection.close();
      views.removeFollower(connection);
      channels.remove(address);
      if (equals(leader)) {
        leader = null;
      }
    }
  }
}
