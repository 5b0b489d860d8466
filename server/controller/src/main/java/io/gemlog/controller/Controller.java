package io.gemlog.controller;

import static java.util.Objects.requireNonNull;

import io.gemlog.controller.raft.MessageFragments;
import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.ConfigurationLog;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.AdminMessage;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.AdminMessage.ForceRecovery;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.StoredView;
import io.gemlog.protocol.message.ControlMessage.UndecidedProposals;
import io.gemlog.protocol.message.ControllerMessage;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.message.TenantMessage;
import io.gemlog.protocol.message.TenantMessage.FetchRules;
import io.gemlog.protocol.message.TenantMessage.UsageReport;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.ConnectionRelay;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of the configuration log. It accepts connections from servers, administration clients
 * and other controllers, and routes their messages. All of its state is owned by the event loop.
 */
public final class Controller implements Node {
  /** Every setting of a controller. */
  public static final List<Setting<?>> SETTINGS =
      Stream.<Setting<?>>concat(
              NodeSettings.ALL.stream(),
              Stream.of(
                  ControllerSettings.ELECTION_TIMEOUT,
                  ControllerSettings.REPAIR_DELAY,
                  ControllerSettings.MAX_LEARNERS,
                  ControllerSettings.SHARDS_PER_SERVER,
                  ControllerSettings.MANUAL_SPLITS))
          .toList();

  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private final NodeContext context;
  private final String clusterId;
  private final ConfigurationLog log;
  private final ViewPublisher publisher;
  private final RaftGroup group;
  private final GroupFormation formation;
  private final Executor placementWorker;
  private final Map<Connection, Integer> serverIdsByConnection = new LinkedHashMap<>();

  /** The bootstrap id in the snapshot that the disk held at the start, or 0. */
  private final long storedBootstrapId;

  /** Those of the stored log, until the applied state is as recent. Any thread may read them. */
  private volatile TenantRules tenantRules;

  private final long storedViewIndex;

  /** Shows a server that reconnects whether this controller has restarted. It is not negative. */
  private final long processId;

  private long leaderTerm;
  private @Nullable Leader leader;

  /** The highest view index that any server has shown. */
  private long serverViewIndex;

  private Controller(NodeContext context) throws IOException {
    this.context = context;
    Settings settings = context.settings();
    long electionTimeoutNanos = settings.get(ControllerSettings.ELECTION_TIMEOUT);
    clusterId = settings.get(NodeSettings.CLUSTER_ID);
    publisher =
        new ViewPublisher(
            context.loop(),
            this::getView,
            serverIdsByConnection,
            settings.get(NodeSettings.ADDRESS),
            settings.get(NodeSettings.CONTROLLERS));
    log = new ConfigurationLog(this::handleStateChange);
    processId =
        (Long.reverse(context.loop().getClockMillis()) ^ context.loop().getNanoTime())
            & Long.MAX_VALUE;
    group =
        new RaftGroup(
            context,
            createHello(context, /* incarnation= */ 0),
            this::getBootstrapId,
            log,
            electionTimeoutNanos,
            this::updateRole);
    group.setBootListener(this::handleNewBoot);
    ConfigurationLog stored = new ConfigurationLog(() -> {});
    try {
      group.restoreSnapshot(stored);
      storedBootstrapId = stored.getState().getView().getLocalBootstrapId();
      group.replayLog(stored);
    } catch (RuntimeException e) {
      throw new IOException("the stored configuration log is malformed: " + e.getMessage(), e);
    }
    tenantRules = stored.getState().getView().getTenantRules();
    storedViewIndex = stored.getState().getView().getIndex();
    group.addAddresses(publisher.selectControllers(stored.getState().getView()));
    formation = new GroupFormation(context.loop(), group, this::sendToServers);
    placementWorker = context.disk().createWorker("placement", 1);
  }

  /** Starts a controller; see {@link Node.Factory#start}. */
  public static Node start(NodeContext context) throws IOException {
    SETTINGS.forEach(context.settings()::get);
    Controller controller = new Controller(context);
    context
        .network()
        .listen(
            NodeSettings.getBindAddress(context.settings()),
            connection -> controller.new Session(connection));
    controller.group.start();
    return controller;
  }

  @Override
  public void stop(Runnable onStopped) {
    group.stop(onStopped);
  }

  @Override
  public TenantRules findTenantRules() {
    return tenantRules;
  }

  /**
   * Returns whether this controller is a voter with the leader's log, so that another may stop.
   * Only the event loop may call this.
   */
  public boolean isReady() {
    return leader != null || group.isCurrentFollower();
  }

  /** Only the event loop may call this. */
  public ControllerMeasurements getMeasurements() {
    return new ControllerMeasurements(
        leader != null,
        group.hasLeader(),
        serverIdsByConnection.size(),
        getView().copy(),
        leader == null ? null : leader.findRunningMembers());
  }

  private static Hello createHello(NodeContext context, long incarnation) {
    Settings settings = context.settings();
    return new Hello(
        SessionMessage.PROTOCOL_VERSION,
        settings.get(NodeSettings.CLUSTER_ID),
        Role.CONTROLLER,
        settings.get(NodeSettings.ID),
        incarnation,
        context.loop().getClockMillis(),
        "");
  }

  private ClusterView getView() {
    return log.getState().getView();
  }

  private long getBootstrapId() {
    long appliedId = getView().getLocalBootstrapId();
    return appliedId > 0 || storedBootstrapId == 0 ? appliedId : storedBootstrapId;
  }

  private void handleStateChange() {
    group.addAddresses(publisher.selectControllers(getView()));
    if (getView().getIndex() >= storedViewIndex || leader != null) {
      tenantRules = getView().getTenantRules();
    }
    publisher.requestPush();
  }

  private void handleView(
      Hello server, long processId, ClusterDelta view, long diskIncarnation, boolean diskReplaced) {
    int serverId = (int) server.id();
    formation.handleView(serverId, view, diskIncarnation);
    if (leader != null) {
      // The registered process names its disk's previous incarnation until it has seen its own.
      ServerInfo known = getView().findServer(serverId);
      boolean registered = known != null && known.incarnation() == server.incarnation();
      long incarnation = registered && diskIncarnation > 0 ? server.incarnation() : diskIncarnation;
      // One that has registered with this leader counts as running, which it is about to be.
      boolean running = known != null && processId != 0 && known.processId() == processId;
      leader
          .getRebootGuard()
          .handleView(
              serverId,
              view,
              running ? ViewCollection.RUNNING : incarnation,
              diskReplaced && !running);
    }
  }

  private void handleNewBoot() {
    if (leader != null) {
      leader.getRebootGuard().checkBoots();
    }
  }

  private void sendToServers(Message message) {
    serverIdsByConnection.keySet().forEach(connection -> connection.send(message));
  }

  /** Starts to lead once an entry of the new term is applied, and with it all committed ones. */
  private void updateRole() {
    long term = group.getLeaderTerm();
    if (term == leaderTerm) {
      return;
    }
    leaderTerm = term;
    leader = null;
    if (term > 0) {
      group.replicateEntry(
          new byte[0],
          applied -> {
            if (group.getLeaderTerm() != term) {
              return;
            }
            if (!applied) {
              leaderTerm = 0;
              context.loop().schedule(CommandQueue.RETRY_DELAY_NANOS, this::updateRole);
              return;
            }
            LOG.info("Leading term={} at viewIndex={}", term, getView().getIndex());
            CommandQueue commands =
                new CommandQueue(
                    context.loop(), group, log, () -> serverViewIndex > getView().getIndex());
            leader =
                new Leader(
                    context,
                    placementWorker,
                    group,
                    log.getState(),
                    commands,
                    serverIdsByConnection);
            sendToServers(leader.getLeadership());
          });
    }
  }

  private void handleAdminRequest(Message request, Connection connection) {
    boolean rolledBack = leader != null && leader.isRolledBack();
    if (leader != null && !rolledBack) {
      leader.handleAdminRequest(request, connection);
      return;
    }
    connection.send(
        switch (request) {
          case ForceRecovery recovery -> formation.handleForceRecovery(recovery, rolledBack);
          case Message _ when rolledBack ->
              AdminResult.ofRefusal(
                  "the configuration log, at viewIndex=%d, is behind a server at viewIndex=%d: run `gemlog admin force-recovery`"
                      .formatted(getView().getIndex(), serverViewIndex));
          case Bootstrap bootstrap -> formation.handleBootstrap(bootstrap);
          default -> AdminResult.ofRetry(group.describeRole());
        });
  }

  /** An accepted connection. What it may send depends on the role in its {@link Hello}. */
  private final class Session implements ConnectionHandler {
    private final Connection connection;
    private final MessageFragments fragments = new MessageFragments();
    private @Nullable Hello peer;
    private @Nullable ConnectionRelay relay;

    /** That of a registration on this connection, whose greeting then had no incarnation, or 0. */
    private long processId;

    Session(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(Message message) {
      if (relay != null) {
        relay.onMessage(message);
        return;
      }
      if (message instanceof Register register) {
        processId = register.processId();
      }
      if (peer == null) {
        handleHello(message);
        return;
      }
      if (!checkBootstrapId(peer)) {
        return;
      }
      Role role = peer.role();
      switch (message) {
        case ControllerMessage part when role == Role.CONTROLLER -> {
          if (fragments.assembleMessage(part) instanceof ControllerMessage raft) {
            group.handleMessage(raft, connection);
          }
        }
        case StoredView stored when role == Role.SERVER -> {
          long bootstrapId = stored.delta().metadata().bootstrapId();
          if (bootstrapId != 0 && bootstrapId == getView().getMetadata().bootstrapId()) {
            serverViewIndex = Math.max(serverViewIndex, stored.delta().index());
          }
          handleView(
              peer, processId, stored.delta(), stored.diskIncarnation(), stored.diskReplaced());
        }
        case UndecidedProposals undecided when role == Role.SERVER -> {
          if (leader != null) {
            leader.getRebootGuard().handleProposals((int) peer.id(), undecided.proposals());
          }
        }
        case Register register when role == Role.SERVER && isForeignDisk(register) ->
            refusePeer(
                "the controllers do not know this disk with incarnation=%d, which may be from another bootstrap: the server can join only with an empty data directory. Keep this one while any shard is blocked"
                    .formatted(register.disk().incarnation()));
        case Register _
            when role == Role.SERVER
                && leader != null
                && peer.hasBootstrapId()
                && !getView().getMetadata().hasBootstrapId() ->
            // The server has seen the migration from release 0.1.0, so this log is behind it.

            serverViewIndex = Math.max(serverViewIndex, getView().getIndex() + 1);
        case ControlMessage command when role == Role.SERVER -> {
          if (leader != null) {
            leader.handleCommand(command, connection);
          }
        }
        case ArbiterState arbiter when role == Role.SERVER -> {
          if (peer.hasBootstrapId() && getBootstrapId() > 0) {
            // A forced recovery may have formed a later generation that no view shows yet.
            long generationStart = arbiter.term() - arbiter.term() % ClusterView.GENERATION_STEP;
            serverViewIndex = Math.max(serverViewIndex, generationStart);
          }
          group.getArbiterDirectory().handleState(arbiter, connection);
        }
        case UsageReport report when role == Role.SERVER -> {
          if (leader != null) {
            leader.handleUsageReport(report, connection);
          }
        }
        case FetchRules _ -> connection.send(new ViewUpdate(getView().getDeltaAfter(0)));
        case AdminMessage _, TenantMessage _ -> handleAdminRequest(message, connection);
        case FetchView request when role == Role.CLIENT ->
            publisher.handleClientFetch(request, connection);
        case FetchView request -> {
          // A server follows only a leader, whose bootstrap id this session has checked.
          if (role == Role.SERVER && request.follow()) {
            serverViewIndex = Math.max(serverViewIndex, request.afterIndex());
          }
          publisher.handleFetch(request, connection);
        }
        case ViewUpdate update when role == Role.SERVER ->
            handleView(
                peer, processId, update.delta(), ViewCollection.RUNNING, /* diskReplaced= */ false);
        case Ping _ ->
            connection.send(new Pong(getView().getIndex(), context.loop().getClockMillis()));
        case Pong _ when leader != null -> leader.handlePong(connection);
        case Pong _, Goodbye _ -> {}
        default ->
            refusePeer(
                "a controller does not accept message=%s from role=%s"
                    .formatted(message.getClass().getSimpleName(), role));
      }
    }

    /** Passes on a server that cannot reach the controller at {@code target}. */
    private void startRelay(Address target) {
      relay =
          new ConnectionRelay(
              context.network(),
              connection,
              target,
              hello ->
                  hello.role() == Role.SERVER
                      && publisher.selectControllers(getView()).contains(target));
    }

    private void handleHello(Message message) {
      if (message instanceof Relay request) {
        startRelay(request.target());
        return;
      }
      if (!(message instanceof Hello hello)) {
        refusePeer("expected Hello as the first message");
        return;
      }
      String incompatibility = hello.findIncompatibility(clusterId);
      if (incompatibility != null) {
        refusePeer(incompatibility);
        return;
      }
      if (!checkBootstrapId(hello)) {
        return;
      }
      peer = hello;
      Hello response =
          createHello(context, hello.role() == Role.SERVER ? Controller.this.processId : 0);
      connection.send(response.withBootstrapId(getBootstrapId()).toResponse(hello));

      if (hello.role() == Role.SERVER) {
        serverIdsByConnection.put(connection, (int) hello.id());
        if (leader != null) {
          // A server that follows the leader may replace the configurations that the log has lost.
          leader.getRebootGuard().requestView((int) hello.id(), connection);
          connection.send(leader.getLeadership());
        }
      }
    }

    /** Each message repeats this, since a bootstrap may have followed the handshake. */
    private boolean checkBootstrapId(Hello hello) {
      String mismatch = hello.findBootstrapMismatch(getBootstrapId());

      if (mismatch != null) {
        refusePeer(mismatch);
      }
      return mismatch == null;
    }

    private boolean isForeignDisk(Register register) {
      return leader != null
          && !leader.isRolledBack()
          && !requireNonNull(peer).hasBootstrapId()
          && log.isForeignDisk(register);
    }

    private void refusePeer(String reason) {
      connection.send(new Goodbye(reason));
      connection.close();
      onClose(false, reason);
    }

    @Override
    public void onDrained() {
      if (relay != null) {
        relay.onDrained();
      }
      publisher.requestPush();
    }

    @Override
    public void onClose(boolean refused, String reason) {
      if (relay != null) {
        relay.onClose(refused, reason);
      }
      publisher.removeFollower(connection);

      Integer serverId = serverIdsByConnection.remove(connection);
      if (serverId != null) {
        group.getArbiterDirectory().removeConnection(serverId, connection);
        if (leader != null) {
          leader.handleDisconnect(serverId, connection);
        }
      }
    }
  }
}
