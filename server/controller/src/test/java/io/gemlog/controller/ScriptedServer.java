package io.gemlog.controller;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.message.ArbiterMessage.RecordLogEnd;
import io.gemlog.protocol.message.ArbiterMessage.RequestVote;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.replication.control.Arbiter;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The control connection of a data server: it registers, reports, follows the view and arbitrates.
 */
final class ScriptedServer {
  final ClusterView view = new ClusterView();
  final int id;
  final SimulatedMachine machine;
  private final List<Address> controllers;
  private final Map<Address, Connection> connections = new LinkedHashMap<>();
  private SimulatedProcess process;
  private @Nullable Arbiter arbiter;
  private @Nullable Connection leader;
  private long leaderTerm;
  private long contactNanos;
  private long logPosition;

  ScriptedServer(SimulatedMachine machine, int id, List<Address> controllers) {
    this.id = id;
    this.machine = machine;
    this.controllers = controllers;
    startProcess();
  }

  /** The view and the incarnation outlive a restart. */
  void startProcess() {
    connections.clear();
    leader = null;
    process = machine.startProcess();
    contactNanos = process.getNanoTime();
    NodeContext node =
        new NodeContext(
            process,
            process.getNetwork(),
            process.getDisk(),
            Settings.DEFAULTS.with(NodeSettings.ID, id));
    process.runNow(
        () -> {
          arbiter = new Arbiter(node);
          process.scheduleRepeatedly(
              TimeUnit.MILLISECONDS.toNanos(250), this::sendPeriodicMessages);
        });
  }

  Member getMember() {
    return new Member(id, 1);
  }

  long getLeaderTerm() {
    return leaderTerm;
  }

  void sendCommand(ControlMessage command) {
    process.execute(
        () -> {
          if (leader != null) {
            leader.send(command);
          }
        });
  }

  private void sendPeriodicMessages() {
    if (process.getNanoTime() - contactNanos > TimeUnit.SECONDS.toNanos(3)) {
      contactNanos = process.getNanoTime();
      connections.values().forEach(Connection::close);
      connections.clear();
      leader = null;
    }
    controllers.forEach(address -> connections.computeIfAbsent(address, this::connect));
    ServerLocation location =
        new ServerLocation(new Address("server" + id, 1), "zone", "host" + id);
    sendCommand(
        view.findServer(id) == null
            ? new Register(id, 0, id, location, new DiskState(id, 0, 0, false, false), 0)
            : new Report(getMember(), ++logPosition, false));
  }

  private Connection connect(Address address) {
    Connection connection =
        process
            .getNetwork()
            .connect(
                address,
                new ConnectionHandler() {
                  @Override
                  public void onMessage(Message message) {
                    handleMessage(connections.get(address), message);
                  }

                  @Override
                  public void onClose(boolean refused, String reason) {
                    if (connections.remove(address).equals(leader)) {
                      leader = null;
                    }
                  }
                });
    connection.send(new Hello(SessionMessage.PROTOCOL_VERSION, "test", Role.SERVER, id, 0, 0, ""));
    return connection;
  }

  private void handleMessage(Connection connection, Message message) {
    switch (message) {
      case Leadership leadership when leader == null || leadership.term() >= leaderTerm -> {
        contactNanos = process.getNanoTime();
        if (!connection.equals(leader) || leadership.term() != leaderTerm) {
          leader = connection;
          leaderTerm = leadership.term();
          connection.send(new FetchView(view.getIndex(), true));
        }
      }
      case ViewUpdate update -> view.applyDelta(update.delta());
      case FetchView fetch ->
          connection.send(new ViewUpdate(view.getDeltaAfter(fetch.afterIndex())));
      case Hello _ when connection.getVersion() >= 2 ->
          requireNonNull(arbiter).sendState(connection::send);
      case RequestVote request ->
          requireNonNull(arbiter).handleVoteRequest(request, connection::send);
      case RecordLogEnd request ->
          requireNonNull(arbiter).recordLogEnd(request.logEnd(), connection::send);
      default -> {}
    }
  }
}
