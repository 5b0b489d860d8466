package io.gemlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.NodeFailureException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Address ADDRESS = new Address("server", 7400);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final SimulatedMachine server = simulation.addMachine("server");
  private final SimulatedMachine client = simulation.addMachine("client");
  private final List<String> serverEvents = new ArrayList<>();
  private final List<String> clientEvents = new ArrayList<>();
  private Connection accepted;
  private Connection connection;

  @BeforeEach
  void connect() throws IOException {
    server
        .startProcess()
        .getNetwork()
        .listen(
            ADDRESS,
            inbound -> {
              accepted = inbound;
              return new Recorder(serverEvents);
            });
    connection = client.startProcess().getNetwork().connect(ADDRESS, new Recorder(clientEvents));
    runOneSecond();
  }

  @Test
  void holdsStreamDuringCutAndDeliversInOrder() {
    network.cutLink(client, server);
    sendMessages(1, 2);
    assertThat(serverEvents).isEmpty();

    network.healLink(client, server);
    sendMessages(3);

    assertThat(serverEvents).containsExactly("1", "2", "3");
  }

  @Test
  void closesAtCrashAndThenRefuses() {
    server.crash();
    runOneSecond();
    client.getProcess().getNetwork().connect(ADDRESS, new Recorder(clientEvents));
    runOneSecond();

    assertThat(clientEvents).containsExactly("closed", "refused");
  }

  @Test
  void staysSilentAfterPowerLossUntilRestart() {
    server.losePower();
    sendMessages(1);
    assertThat(clientEvents).isEmpty();

    server.startProcess();
    runOneSecond();

    assertThat(clientEvents).containsExactly("closed");
  }

  @Test
  void queuesBytesWhileReceiverDoesNotRead() {
    int pongBytes = 2 + Long.BYTES;
    network.setSocketBufferBytes(pongBytes);
    accepted.setReadEnabled(false);
    sendMessages(1, 2);
    assertThat(connection.getQueuedBytes()).isEqualTo(pongBytes);

    accepted.setReadEnabled(true);
    runOneSecond();

    assertThat(clientEvents).containsExactly("drained");
    assertThat(serverEvents).containsExactly("1", "2");
  }

  @Test
  void reportsResetToBothEnds() {
    network.resetConnections(client, server);
    runOneSecond();

    assertThat(clientEvents).containsExactly("closed");
    assertThat(serverEvents).containsExactly("closed");
  }

  @Test
  void deliversNothingToPausedProcess() {
    server.getProcess().pause();
    sendMessages(1);
    assertThat(serverEvents).isEmpty();

    server.getProcess().resume();
    runOneSecond();

    assertThat(serverEvents).containsExactly("1");
  }

  @Test
  void losesAndDuplicatesDatagrams() throws IOException {
    server
        .getProcess()
        .getNetwork()
        .listenForDatagrams(ADDRESS, new Recorder(serverEvents)::onMessage);
    network.setDatagramFaults(1, 0);
    client.getProcess().getNetwork().sendDatagram(ADDRESS, new Pong(1));
    network.setDatagramFaults(0, 1);
    client.getProcess().getNetwork().sendDatagram(ADDRESS, new Pong(2));
    runOneSecond();

    assertThat(serverEvents).containsExactly("2", "2");
  }

  @Test
  void stopsOnlyTheProcessForNodeFailure() {
    server
        .getProcess()
        .execute(
            () -> {
              throw new NodeFailureException("expected");
            });
    runOneSecond();

    assertThat(server.getProcess().getFailure()).hasMessage("expected");
    assertThat(clientEvents).containsExactly("closed");
  }

  @Test
  void failsTheRunForOtherExceptions() {
    server
        .getProcess()
        .execute(
            () -> {
              throw new IllegalStateException("violated");
            });

    assertThatIllegalStateException().isThrownBy(this::runOneSecond);
  }

  private void sendMessages(long... values) {
    for (long value : values) {
      connection.send(new Pong(value));
      runOneSecond();
    }
  }

  private void runOneSecond() {
    simulation.runFor(Duration.ofSeconds(1));
  }

  private record Recorder(List<String> events) implements ConnectionHandler {
    @Override
    public void onMessage(Message message) {
      events.add(String.valueOf(((Pong) message).viewIndex()));
    }

    @Override
    public void onDrained() {
      events.add("drained");
    }

    @Override
    public void onClose(boolean refused, String reason) {
      events.add(refused ? "refused" : "closed");
    }
  }
}
