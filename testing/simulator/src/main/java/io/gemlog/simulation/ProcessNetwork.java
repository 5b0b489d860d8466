package io.gemlog.simulation;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Network;
import java.io.IOException;
import java.net.BindException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sockets of one process. The host of a bind address is ignored. */
final class ProcessNetwork implements Network {
  final ClientInputQueue clientInput;
  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final SimulatedProcess process;
  private final Map<Integer, Function<Connection, ConnectionHandler>> acceptors = new HashMap<>();
  private final Map<Integer, Consumer<Message>> receivers = new HashMap<>();
  private final List<SimulatedConnection> unflushedConnections = new ArrayList<>();

  ProcessNetwork(Simulation simulation, SimulatedMachine machine, SimulatedProcess process) {
    this.simulation = simulation;
    this.machine = machine;
    this.process = process;
    this.clientInput = new ClientInputQueue(machine);
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return SimulatedConnection.open(
        simulation, machine, resolve(address), getPortKey(address), handler);
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    bindPort(acceptors, address, acceptor);
  }

  @Override
  public void listenForDatagrams(Address address, Consumer<Message> receiver) throws IOException {
    bindPort(receivers, address, receiver);
  }

  @Override
  public void sendDatagram(Address address, Message message) {
    SimulatedMachine target = resolve(address);
    byte[] bytes = ByteWriter.encode(writer -> MessageCodec.writeMessage(message, writer));
    process.chargeMessageCost();
    simulation.addToTrace(Arrays.hashCode(bytes));
    simulation.getNetwork().notifyObservers(machine, target, message);
    if (!simulation.getNetwork().isDropped(machine, target, message)) {
      simulation.getNetwork().sendDatagram(machine, target, getPortKey(address), bytes);
    }
  }

  @Nullable Function<Connection, ConnectionHandler> findAcceptor(int port) {
    return acceptors.get(port);
  }

  void receiveDatagram(int port, Message message) {
    Consumer<Message> receiver = receivers.get(port);
    if (receiver != null) {
      process.execute(
          () -> {
            process.chargeMessageCost();
            receiver.accept(message);
          });
    }
  }

  void requestFlush(SimulatedConnection connection) {
    unflushedConnections.add(connection);
    process.requestIteration();
  }

  void flushConnections() {
    unflushedConnections.forEach(SimulatedConnection::flush);
    unflushedConnections.clear();
    clientInput.endIteration(process);
  }

  void abortConnections() {
    // Pending events reach this object, and must not keep the ended node's memory.
    acceptors.clear();
    receivers.clear();
    clientInput.clear();
    for (SimulatedConnection connection :
        List.copyOf(simulation.getNetwork().getOpenConnections())) {
      connection.abortIfOn(machine);
    }
  }

  private SimulatedMachine resolve(Address address) {
    SimulatedMachine target = simulation.findMachine(address.host());
    if (target == null) {
      throw new IllegalArgumentException("no simulated machine has the host of address=" + address);
    }
    return target;
  }

  /** Each partition listens on a simulated port of its own. */
  private static int getPortKey(Address address) {
    return address.partition() << Short.SIZE | address.port();
  }

  private static <T> void bindPort(Map<Integer, T> ports, Address address, T owner)
      throws BindException {
    if (ports.putIfAbsent(getPortKey(address), owner) != null) {
      throw new BindException("address=" + address + " is in use");
    }
  }
}
