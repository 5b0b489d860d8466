package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.protocol.message.PeerMessage.Pace;
import io.gemlog.protocol.message.PeerMessage.ViewMarker;
import io.gemlog.replication.control.Handshake;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Network;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Another data server, which responds to the handshake, to heartbeats and to probes. It records all
 * other messages, and sends only what a test passes to it.
 */
final class ScriptedPeer implements ConnectionHandler {
  private final SimulatedProcess process;
  private final List<Message> receivedMessages = new ArrayList<>();
  private @Nullable Connection connection;

  ScriptedPeer(Simulation simulation, ServerInfo server, String clusterId, Address testedAddress)
      throws IOException {
    Address address = server.location().address();
    process = simulation.addMachine(address.host()).startProcess();
    Handshake handshake = new Handshake(process::getClockMillis, clusterId, server.id());
    Network network = process.getNetwork();
    network.listen(
        address,
        accepted -> {
          connection = accepted;
          accepted.send(handshake.createHello(server.incarnation()));
          accepted.send(new ViewMarker(1));
          return this;
        });
    network.listenForDatagrams(
        address,
        request ->
            network.sendDatagram(
                testedAddress, createReply((Heartbeat) request, server.toMember())));
  }

  private static Heartbeat createReply(Heartbeat request, Member sender) {
    return new Heartbeat(
        request.clusterIdHash(),
        sender,
        request.counter(),
        request.counter(),
        false,
        0,
        0,
        false,
        /* failingReads= */ false,
        Pace.FULL);
  }

  void sendMessage(Message message) {
    process.execute(() -> requireNonNull(connection).send(message));
  }

  <T extends Message> List<T> getMessages(Class<T> type) {
    return receivedMessages.stream().filter(type::isInstance).map(type::cast).toList();
  }

  @Override
  public void onMessage(Message message) {
    receivedMessages.add(message);
    if (message instanceof LatencyProbe probe && !probe.reply()) {
      sendMessage(new LatencyProbe(probe.id(), /* reply= */ true, 0, 0, List.of(), false, 0));
    }
  }

  @Override
  public void onClose(boolean refused, String reason) {}
}
