package io.gemlog.replication.control;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.SlowServer;
import io.gemlog.protocol.message.ArbiterMessage.RecordLogEnd;
import io.gemlog.protocol.message.ArbiterMessage.RequestVote;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.ControlMessage.RecoveriesResult;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.RequestObservation;
import io.gemlog.protocol.message.ControlMessage.SlowServers;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.message.TenantMessage.UsageReport;
import io.gemlog.protocol.message.TenantMessage.UsageTotals;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

  /** A controller answers a request for its clock every second. */
  private static final long SILENCE_TIMEOUT_NANOS = 2 * ClusterClock.READING_INTERVAL_NANOS;

  /** Exceeds the interval of reports, and ends before {@code sole-failure-timeout} by default. */
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1250);

  private static final int MIN_GROUP_SIZE = 3;
  private static final int LARGE_DELTA_SHARDS = 500;

  private final NodeContext node;
  private final ViewTracker views;
  private final Handshake handshake;
  private final ClusterClock clock;
  private final ViewLease lease;
  private final Arbiter arbiter;
  private final ClusterFile clusterFile;
  private final RecoveryArchiveClient recoveryArchive;
  private final ViewAdmission viewAdmission;
  private final List<Address> configuredAddresses;
  private final Map<Address, Channel> channels = new LinkedHashMap<>();
  private final List<Runnable> leaderListeners = new ArrayList<>();
  private Consumer<FloorsRaised> floorHandler = _ -> {};
  private BiConsumer<Connection, FetchView> fetchHandler = (_, _) -> {};
  private Runnable observationHandler = () -> {};
  private Consumer<List<SlowServer>> verdictHandler = _ -> {};
  private Consumer<UsageTotals> totalsHandler = _ -> {};
  private @Nullable Channel leader;
  private long leaderTerm;
  private long pushedIndex;
  private long lastContactNanos;
  private long lastMaintenanceNanos;

  /** When a part of a long message from the leader last arrived. Its answers wait behind that. */
  private long lastProgressNanos = Long.MIN_VALUE;

  /** When the first report since the leader's last answer was sent, or {@link Long#MAX_VALUE}. */
  private long unansweredSinceNanos = Long.MAX_VALUE;

  /** A late answer may have waited in a paused process, and its leader failed meanwhile. */
  private boolean lastAnswerLate;

  private boolean everAccepted;
  private boolean registered;
  private long incarnation;

  /** Why the last connection to each controller ended, since the last contact with a leader. */
  private final Map<Address, String> failures = new LinkedHashMap<>();

  /** The controllers whose last connection ended with a refusal. */
  private final Set<Address> refusingAddresses = new HashSet<>();

  private boolean outageLogged;

  /** The cluster may have been rolled back during an outage, which no later delta need show. */
  private boolean needsWholeView;

  private long leaderContactCount;

  /** The process that last greeted this server from each address. */
  private final Map<Address, ControllerProcess> processes = new HashMap<>();

  /** {@code initialContactCount} is the {@link #leaderContactCount} at its first handshake. */
  private record ControllerProcess(long id, long initialContactCount) {}

  public ControllerLink(NodeContext node, ViewTracker views) {
    this.node = node;
    this.views = views;
    this.clock = new ClusterClock(node.loop());
    this.lease =
        new ViewLease(node.loop()::getNanoTime, node.loop()::getClockMillis, views.getView());
    this.handshake = Handshake.of(node);
    this.arbiter = new Arbiter(node);
    this.clusterFile = new ClusterFile(node);
    this.recoveryArchive = new RecoveryArchiveClient(node.loop(), views.getView(), this::send);
    this.viewAdmission = new ViewAdmission(views.getView(), handshake.serverId(), recoveryArchive);
    leaderListeners.add(recoveryArchive::sendRequest);
    this.configuredAddresses = node.settings().get(NodeSettings.CONTROLLERS);
    this.lastContactNanos = node.loop().getNanoTime();
    views.addListener(this::onViewChanged);
    maintainChannels();
    node.loop().scheduleRepeatedly(RECONNECT_INTERVAL_NANOS, this::maintainChannels);
    node.loop().scheduleRepeatedly(ClusterClock.READING_INTERVAL_NANOS, this::requestClockReadings);
    TimeRecorder timeRecorder = new TimeRecorder(clock, views.getView(), this);
    node.loop().scheduleRepeatedly(ClusterClock.READING_INTERVAL_NANOS, timeRecorder::recordTime);
  }

  /** Returns the clock to which this link adds the readings of the controllers. */
  public ClusterClock getClock() {
    return clock;
  }

  public ViewLease getLease() {
    return lease;
  }

  public RecoveryArchiveClient getRecoveryArchive() {
    return recoveryArchive;
  }

  private void requestClockReadings() {
    for (Channel channel : channels.values()) {
      channel.pings.recordPing();
      channel.connection.send(new Ping());
    }
  }

  /** Adds a listener that resends its commands, since the previous leader may have lost them. */
  public void addLeaderListener(Runnable listener) {
    leaderListeners.add(listener);
  }

  /** Sets what answers the leader's {@link RequestObservation}. */
  public void setObservationHandler(Runnable handler) {
    observationHandler = handler;
  }

  /** Sets what answers a controller's request for this server's view. */
  void setFetchHandler(BiConsumer<Connection, FetchView> handler) {
    fetchHandler = handler;
  }

  /** Sets what receives the leader's {@link SlowServers}. */
  public void setVerdictHandler(Consumer<List<SlowServer>> handler) {
    verdictHandler = handler;
  }

  /** Sets what receives the leader's {@link UsageTotals}. */
  public void setTotalsHandler(Consumer<UsageTotals> handler) {
    totalsHandler = handler;
  }

  void setFloorHandler(Consumer<FloorsRaised> handler) {
    floorHandler = handler;
  }

  /**
   * Ties the disk to the cluster of the view, and then runs {@code onDurable}. From now on, the
   * leader's refusal does not stop this server.
   */
  void markRegistered(long assignedIncarnation, Runnable onDurable) {
    registered = true;
    incarnation = assignedIncarnation;
    clusterFile.recordView(views.getView());
    clusterFile.runWhenDurable(onDurable);
  }

  public boolean hasLeader() {
    return leader != null;
  }

  /** Returns whether the leader has answered this server's latest reports. */
  public boolean hasResponsiveLeader() {
    return leader != null
        && !lastAnswerLate
        && node.loop().getNanoTime() - lastContactNanos < RESPONSE_TIMEOUT_NANOS;
  }

  /**
   * Returns how many controllers of the view do not respond. A group that a forced recovery has
   * left below three counts as lacking the others, if the settings name that many.
   */
  public long countUnreachableControllers() {
    List<Address> group = views.getView().getControllers();
    long respondingCount =
        group.stream()
            .map(channels::get)
            .filter(Objects::nonNull)
            .filter(Channel::isResponding)
            .count();
    int expectedCount = Math.min(MIN_GROUP_SIZE, configuredAddresses.size());
    return group.isEmpty() ? 0 : Math.max(group.size(), expectedCount) - respondingCount;
  }

  /** Sends {@code command} to the leader, or drops it if there is none. */
  public void send(ControlMessage command) {
    if (leader != null) {
      leader.connection.send(command);
    }
  }

  /** Sends {@code report} to the leader, or drops it if there is none. */
  public void sendUsage(UsageReport report) {
    if (leader != null) {
      leader.connection.send(report);
    }
  }

  /** Sends {@code report} to every controller, which also exposes the connections that are dead. */
  public void broadcast(Report report) {
    unansweredSinceNanos = Math.min(unansweredSinceNanos, node.loop().getNanoTime());
    channels.values().stream()
        .filter(channel -> channel.established)
        .forEach(channel -> channel.connection.send(report));
  }

  private void onViewChanged(ClusterDelta delta) {
    clock.setReachedTime(views.getView().getMetadata().reachedTimeMillis());
    if (registered) {
      clusterFile.recordView(views.getView());
    }
    // Spares the leader a large push that a peer has supplied first.
    if (leader != null
        && !needsWholeView
        && delta.index() > pushedIndex
        && delta.shards().size() >= LARGE_DELTA_SHARDS) {
      leader.connection.send(new FetchView(delta.index(), true));
    }
  }

  private void maintainChannels() {
    long nowNanos = node.loop().getNanoTime();
    if (nowNanos - lastMaintenanceNanos > 2 * RECONNECT_INTERVAL_NANOS) {
      // A paused server has sent no report. A new connection would cost it the whole view.
      lastProgressNanos = Math.max(lastProgressNanos, nowNanos - LEADER_TIMEOUT_NANOS / 2);
    }
    lastMaintenanceNanos = nowNanos;
    if (leader != null && leader.pollPartialMessage()) {
      lastProgressNanos = nowNanos;
    }
    if (nowNanos - Math.max(lastContactNanos, lastProgressNanos) > LEADER_TIMEOUT_NANOS) {
      logOutage();
      lastContactNanos = nowNanos;
      reopenChannels();
    }
    getAddresses()
        .forEach(address -> channels.computeIfAbsent(address, _ -> new Channel(address, null)));
  }

  /** Tries each silent controller through one that responds, in case only the path has failed. */
  private void reopenChannels() {
    List<Address> relays =
        channels.values().stream()
            .filter(channel -> channel.relay == null)
            .filter(Channel::isResponding)
            .map(channel -> channel.address)
            .toList();
    Map<Address, Channel> closed = new LinkedHashMap<>(channels);
    closed.values().forEach(Channel::closeAfterSilence);
    for (Address address : getAddresses()) {
      Channel previous = closed.get(address);
      if (!relays.isEmpty()
          && !relays.contains(address)
          && (previous == null || previous.relay == null)) {
        Address relay = relays.get(node.loop().getRandom().nextInt(relays.size()));
        channels.put(address, new Channel(address, relay));
      }
    }
  }

  private List<Address> getAddresses() {
    return Stream.of(
            configuredAddresses, clusterFile.getControllers(), views.getView().getControllers())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /**
   * Stops a starting server that no controller accepts and most refuse. A minority's refusal is
   * more likely their own fault.
   */
  private void checkRefusals() {
    List<Address> addresses = getAddresses();
    List<Address> refusing = addresses.stream().filter(refusingAddresses::contains).toList();
    if (!everAccepted
        && failures.keySet().containsAll(addresses)
        && 2 * refusing.size() > addresses.size()) {
      Address address = refusing.getFirst();
      throw new NodeFailureException(
          describeRefusal(address, requireNonNull(failures.get(address))));
    }
  }

  private static String describeRefusal(Address address, String reason) {
    return "cannot use the controller at " + address + ": " + reason;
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
    lastAnswerLate =
        channel.equals(leader)
            && term == leaderTerm
            && unansweredSinceNanos < lastContactNanos - RESPONSE_TIMEOUT_NANOS;
    unansweredSinceNanos = Long.MAX_VALUE;
    everAccepted = true;
    // A rollback restarts the controllers, so none has occurred if this process is older than
    // the last contact.
    needsWholeView |=
        channel.initialContactCount == leaderContactCount && views.getView().getIndex() > 0;
    leaderContactCount++;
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
    private final @Nullable Address relay;
    private final ViewLease.PingQueue pings = lease.createPingQueue();

    /** As of the handshake, since a pending connection may complete with a later process. */
    private long initialContactCount;

    private boolean established;
    private boolean wholeViewRequested;
    private long lastMessageNanos;
    private long polledMessageNanos;
    private long polledBytes;

    Channel(Address address, @Nullable Address relay) {
      this.address = address;
      this.relay = relay;
      this.connection = node.network().connect(relay == null ? address : relay, this);
      if (relay != null) {
        connection.send(new Relay(address));
      }
      connection.send(
          handshake.createHello(incarnation).withBootstrapId(clusterFile.getBootstrapId()));
    }

    /** Returns whether bytes have arrived since the last call, but have completed no message. */
    boolean pollPartialMessage() {
      boolean partial =
          connection.getReceivedBytes() != polledBytes && lastMessageNanos == polledMessageNanos;
      polledBytes = connection.getReceivedBytes();
      polledMessageNanos = lastMessageNanos;
      return partial;
    }

    boolean isResponding() {
      return established && node.loop().getNanoTime() - lastMessageNanos < SILENCE_TIMEOUT_NANOS;
    }

    @Override
    public void onMessage(Message message) {
      lastMessageNanos = node.loop().getNanoTime();
      switch (message) {
        case Hello hello -> {
          String incompatibility = handshake.findIncompatibility(hello);
          if (incompatibility == null) {
            incompatibility =
                hello.findBootstrapMismatch(
                    registered
                        ? views.getView().getLocalBootstrapId()
                        : clusterFile.getBootstrapId());
          }
          established = incompatibility == null;
          if (incompatibility != null) {
            onRefusal(incompatibility);
            return;
          }
          onEstablished(hello);
        }
        case Ping _ ->
            connection.send(new Pong(views.getView().getIndex(), node.loop().getClockMillis()));
        case Pong pong -> {
          clock.addReading(address, pong.clockMillis());
          pings.recordPong(pong.viewIndex(), /* isEvidence= */ equals(leader));
        }
        case Leadership leadership -> onLeadership(this, leadership.term());
        case ViewUpdate(ClusterDelta delta)
            when delta.afterIndex() > 0
                && Collections.disjoint(delta.controllers(), views.getView().getControllers()) ->
            // Only the whole view shows whether this server registered with a copy of the cluster.
            connection.send(new FetchView(0, equals(leader)));
        case ViewUpdate update -> onViewUpdate(update.delta());
        case FetchView fetch -> fetchHandler.accept(connection, fetch);
        case RequestObservation _ -> observationHandler.run();
        case SlowServers verdicts -> {
          if (equals(leader)) {
            verdictHandler.accept(verdicts.servers());
          }
        }
        case UsageTotals totals -> {
          if (equals(leader)) {
            totalsHandler.accept(totals);
          }
        }
        case FloorsRaised raised -> floorHandler.accept(raised);
        case RecoveriesResult result -> {
          recoveryArchive.onResult(result);
          ClusterDelta checked = viewAdmission.pollCheckedDelta();
          if (checked != null) {
            applyDelta(checked);
          }
        }
        case RequestVote request -> arbiter.handleVoteRequest(request, connection::send);
        case RecordLogEnd request -> arbiter.recordLogEnd(request.logEnd(), connection::send);
        case Goodbye goodbye -> onRefusal(goodbye.reason());
        default ->
            onRefusal(
                "it is not a controller, since it sent " + message.getClass().getSimpleName());
      }
    }

    private void onViewUpdate(ClusterDelta delta) {
      if (viewAdmission.supersedesHeldDelta(delta)) {
        connection.send(new FetchView(0, equals(leader)));
      } else if (viewAdmission.tryAdmitDelta(delta)) {
        applyDelta(delta);
      }
    }

    private void applyDelta(ClusterDelta delta) {
      pushedIndex = delta.index();
      if (delta.afterIndex() == 0) {
        needsWholeView &= !equals(leader);
        views.applyWholeView(delta);
        return;
      }
      views.applyDelta(delta);
      if (needsWholeView && equals(leader) && !wholeViewRequested) {
        wholeViewRequested = true;
        connection.send(new FetchView(0, true));
      }
    }

    private void onEstablished(Hello hello) {
      ControllerProcess known = processes.get(address);
      if (known == null || known.id() != hello.incarnation() || known.id() == 0) {
        known = new ControllerProcess(hello.incarnation(), leaderContactCount);
        processes.put(address, known);
      }
      initialContactCount = known.initialContactCount();
      failures.remove(address);
      refusingAddresses.remove(address);
      clock.addReading(address, hello.clockMillis());
      arbiter.sendState(connection::send);
      if (outageLogged) {
        // The leader may be at an address that only a newer view names.
        connection.send(new FetchView(views.getView().getIndex(), false));
      }
    }

    /** The leader's refusal of a registration means that this server is misconfigured. */
    private void onRefusal(String reason) {
      if (!registered && equals(leader)) {
        throw new NodeFailureException(describeRefusal(address, reason));
      }
      if (refusingAddresses.add(address)) {
        LOGGER.warn("{}", describeRefusal(address, reason));
      }
      closeWithFailure(reason);
    }

    @Override
    public void onClose(boolean refused, String reason) {
      refusingAddresses.remove(address);
      closeWithFailure(reason);
    }

    void closeAfterSilence() {
      if (established || failures.containsKey(address)) {
        close();
      } else {
        closeWithFailure("no response");
      }
    }

    private void closeWithFailure(String reason) {
      failures.put(address, reason);
      close();
      checkRefusals();
    }

    private void close() {
      connection.close();
      views.removeFollower(connection);
      channels.remove(address);
      if (equals(leader)) {
        leader = null;
      }
    }
  }
}
