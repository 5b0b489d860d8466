package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.RawConnection;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.StatisticsResult;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.SubscribedLog;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that exceed a limit are refused, while a server with little memory serves the others. */
@Timeout(120)
final class ConnectionLimitsAcceptanceTest {
  private static final int MAX_CLIENT_COUNT = 300;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          3,
          1,
          ClusterExtension.createStallTolerantOptions()
              .addJvmOptions(
                  NodeId.Role.SERVER, List.of("-Xmx192m", "-XX:MaxDirectMemorySize=192m"))
              .putSetting(NodeId.Role.SERVER, "max-client-connections", "" + MAX_CLIENT_COUNT)
              .putSetting(NodeId.Role.SERVER, "max-subscriptions", "1000")
              .putSetting(NodeId.Role.SERVER, "max-pending-reads", "20000")
              .putSetting(NodeId.Role.SERVER, "max-running-reads", "12")
              .putSetting(NodeId.Role.SERVER, "client-stall-timeout", "3s"));

  private final String log = UUID.randomUUID().toString();
  private final List<RawConnection> connections = new ArrayList<>();
  private GemlogClient otherClient;
  private LocalNode server;

  @BeforeEach
  void connectOtherClient() throws IOException {
    otherClient = CLUSTER.createClientBuilder().build();
    otherClient.append(log, new byte[Limits.MAX_ENTRY_BYTES]).join();
    server = CLUSTER.getMembers(log).getFirst();
  }

  @AfterEach
  void verifyOtherClient() throws IOException {
    try (GemlogClient client = otherClient) {
      client.appendIf(log, 1, new byte[1]).join();
      assertThat(server.isRunning()).isTrue();
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void clientBeyondConnectionLimitIsRefused() throws IOException {
    Message answer;
    do {
      assertThat(connections).hasSizeLessThanOrEqualTo(MAX_CLIENT_COUNT);
      answer = connectClient().receive(Message.class);
    } while (answer instanceof Hello);

    assertThat(((Refusal) answer).message()).contains("max-client-connections=300");
  }

  @Test
  void idleSocketsDoNotBlockNewClient() throws IOException {
    for (int count = 0; count < 1100; count++) {
      openSocket();
    }

    connectClient().send(createRead(1)).receive(ReadResult.class);
    assertThatThrownBy(() -> connections.getFirst().receive(Message.class))
        .isInstanceOf(EOFException.class);
  }

  @Test
  void largeFrameBeforeHelloIsRefused() throws IOException {
    assertThat(openSocket().sendPartialFrame(8193, 0).receive(Goodbye.class).reason())
        .contains("frame bytes=8193 exceeds the limit of 8192");
  }

  @Test
  void slowSenderIsRefused() throws IOException {
    assertThat(connectClient().sendPartialFrame(100, 99).receive(Refusal.class).message())
        .contains("client-stall-timeout=3000ms");
  }

  @Test
  void incompleteFramesBeyondTheHeapAreRefused() throws IOException {
    for (int count = 0; count < 40; count++) {
      try {
        connectClient().sendPartialFrame(Limits.MAX_FRAME_BYTES, 10 << 20);
      } catch (SocketException refusedWhileSending) {
        connections.removeLast().close();
      }
    }

    assertThat(connections.getFirst().receive(Refusal.class).message())
        .contains("max-client-buffer-bytes");
  }

  @Test
  void clientsThatDoNotReadAreDisconnected() throws IOException, InterruptedException {
    for (int count = 0; count < 200; count++) {
      connectClient().send(createRequests(50, this::createRead));
    }

    // A write fails once the server has closed the connection.
    for (RawConnection connection : connections) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  connection.send();
                  Thread.sleep(10);
                }
              })
          .isInstanceOf(SocketException.class);
    }
  }

  @Test
  void subscriptionsAreLimitedOverAllConnections() throws IOException {
    Message[] requests =
        createRequests(600, id -> new Subscribe(id, LogName.of(log), 9, 1, WriteCondition.NONE));
    connectClient().send(requests).send(createRead(601)).receive(ReadResult.class);

    Refusal refusal = connectClient().send(requests).receive(Refusal.class);

    assertThat(refusal.requestId()).isEqualTo(401);
    assertThat(refusal.code()).isEqualTo(RefusalCode.OVERLOADED);
    assertThat(refusal.message()).contains("max-subscriptions=1000");
  }

  @Test
  void subscriptionsOfAClientsEarlierConnectionAreReleased() throws IOException {
    Message[] requests =
        createRequests(600, id -> new Subscribe(id, LogName.of(log), 9, 1, WriteCondition.NONE));

    for (int connectionIndex = 0; connectionIndex < 2; connectionIndex++) {
      RawConnection connection =
          openSocket().send(RawConnection.createHello("", Role.CLIENT, -1, ""));
      connection.send(requests);

      for (int index = 0; index < requests.length; index++) {
        assertThat(connection.receive(ClientMessage.class)).isInstanceOf(SubscribedLog.class);
      }
    }
  }

  @Test
  void readsBeyondTheLimitsAreRefused() throws IOException {
    RawConnection connection = connectClient();
    connection.send(new Read(1, LogName.wrap(new byte[513]), 1, 1, 1, false));
    assertThat(connection.receive(Refusal.class).message()).contains("513", "512");

    // Without confirmations, no read ends while the server works through the frame.
    List<LocalNode> others = new ArrayList<>(CLUSTER.getCluster().getNodes());
    others.removeIf(node -> node.getId().equals(server.getId()));
    try {
      for (LocalNode node : others) {
        node.pause();
      }
      connection.send(createRequests(20_001, id -> new Read(id, LogName.of(log), 9, 1, 1, false)));
      assertThat(connection.receive(Refusal.class).message()).contains("max-pending-reads=20000");
    } finally {
      for (LocalNode node : others) {
        node.resume();
      }
    }
  }

  @Test
  void framesThatTakeManyIterationsAreProcessedInOrder() throws IOException {
    Message[] frame = createLongFrame();
    RawConnection connection = connectClient().send(frame).send(frame);

    for (int index = 0; index < 60; index++) {
      assertThat(connection.receive(StatisticsResult.class).requestId())
          .isEqualTo((index % 30 + 1) * 100_000L);
    }
  }

  @Test
  void inputThatEndsDuringALongFrameIsHarmless() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().port())) {
      RawConnection connection =
          new RawConnection(socket).send(RawConnection.createHello("", Role.CLIENT, 1, ""));
      connection.send(createLongFrame()).receive(StatisticsResult.class);
      connection.send(new Unsubscribe(1));
      socket.shutdownOutput();
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }

    assertThat(connectClient().send(createRead(1)).receive(ReadResult.class).entries()).hasSize(1);
  }

  private static Message[] createLongFrame() {
    return createRequests(
        3_000_000, id -> id % 100_000 == 0 ? new FetchStatistics(id) : new Unsubscribe(id));
  }

  private Read createRead(long requestId) {
    return new Read(requestId, LogName.of(log), 1, 1, Limits.MAX_ENTRY_BYTES, false);
  }

  private static Message[] createRequests(int count, LongFunction<Message> factory) {
    return LongStream.rangeClosed(1, count).mapToObj(factory).toArray(Message[]::new);
  }

  private RawConnection connectClient() throws IOException {
    return openSocket().send(RawConnection.createHello("", Role.CLIENT, connections.size(), ""));
  }

  private RawConnection openSocket() throws IOException {
    connections.add(RawConnection.open(server.getAddress()));
    return connections.getLast();
  }
}
