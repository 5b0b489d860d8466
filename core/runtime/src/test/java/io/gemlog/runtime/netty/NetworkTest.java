package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.findFreeAddress;
import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static io.gemlog.runtime.netty.TestFrames.encodeFrame;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.PrefetchingHandler;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Two runtimes on loopback, with each transport that this platform has. */
@ParameterizedClass
@MethodSource("getTransports")
final class NetworkTest {
  private final Transport transport;
  private final RuntimeFixture server;
  private final RuntimeFixture client;
  private final RecordingHandler serverHandler = new RecordingHandler();
  private final RecordingHandler clientHandler = new RecordingHandler();
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
  private Address address;

  NetworkTest(Transport transport) {
    this.transport = transport;
    server = new RuntimeFixture(transport);
    client = new RuntimeFixture(transport);
  }

  static Stream<Transport> getTransports() {
    return Stream.of(Transport.findBest(), Transport.NIO).distinct();
  }

  @BeforeEach
  void startListener() throws Exception {
    address = findFreeAddress();
    server.runOnLoop(() -> server.runtime.listen(address, this::acceptConnection));
  }

  @AfterEach
  void closeRuntimes() {
    client.close();
    server.close();
  }

  private ConnectionHandler acceptConnection(Connection connection) {
    accepted.add(connection);
    return serverHandler;
  }

  private Connection connectAndSend(Address target, Message... messages) throws Exception {
    return client.callOnLoop(
        () -> {
          Connection connection = client.runtime.connect(target, clientHandler);
          Arrays.stream(messages).forEach(connection::send);
          return connection;
        });
  }

  private Socket openRawSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port());
    socket.setSoTimeout(RuntimeFixture.TIMEOUT_SECONDS * 1000);
    return socket;
  }

  @Test
  void deliversMessagesInOrderInBothDirections() throws Exception {
    Message[] messages = new Message[50_000];
    Arrays.setAll(messages, Pong::new);
    connectAndSend(address, messages);
    for (Message message : messages) {
      assertThat(takeNext(serverHandler.messages)).isEqualTo(message);
    }
    Connection serverSide = takeNext(accepted);
    server.runOnLoop(() -> serverSide.send(new Ping()));
    assertThat(takeNext(clientHandler.messages)).isEqualTo(new Ping());
  }

  @Test
  void prefetchingHandlerGetsMessagesInOrderAndNoneAfterItsClose() throws Exception {
    int lastIndex = 50;
    List<Message> prefetched = new ArrayList<>();
    List<Message> delivered = new ArrayList<>();
    CompletableFuture<Connection> connection = new CompletableFuture<>();
    PrefetchingHandler handler =
        new PrefetchingHandler() {
          @Override
          public void prefetchMessages(List<Message> messages) {
            prefetched.addAll(messages);
          }

          @Override
          public void onMessage(Message message) {
            delivered.add(message);
            if (message.equals(new Pong(lastIndex))) {
              connection.join().close();
            }
          }

          @Override
          public void onClose(boolean refused, String reason) {}
        };
    client.runOnLoop(() -> connection.complete(client.runtime.connect(address, handler)));
    Connection serverSide = takeNext(accepted);
    List<Pong> messages = LongStream.range(0, 2L * lastIndex).mapToObj(Pong::new).toList();

    server.runOnLoop(() -> messages.forEach(serverSide::send));
    takeNext(serverHandler.closeEvents);

    assertThat(client.callOnLoop(() -> delivered)).isEqualTo(messages.subList(0, lastIndex + 1));
    assertThat(prefetched).contains(new Pong(lastIndex + 1L));
  }

  @Test
  void connectsByHostName() throws Exception {
    connectAndSend(new Address("localhost", address.port()), new Ping());
    assertThat(takeNext(serverHandler.messages)).isEqualTo(new Ping());
  }

  @Test
  void sendsOneFramePerIterationAfterDeferredTasks() throws Exception {
    try (Socket socket = openRawSocket()) {
      Connection connection = takeNext(accepted);
      server.runOnLoop(
          () -> {
            server.runtime.execute(() -> connection.send(new FetchView(2, false)));
            connection.send(new FetchView(1, false));
          });
      byte[] expected = encodeFrame(new byte[] {5, 1, 0, 5, 2, 0});
      assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
    }
  }

  @Test
  void sendsTheLargestMessageBehindASmallOne() throws Exception {
    int tagAndLengthBytes = 5;
    Goodbye largest = new Goodbye("x".repeat(Limits.MAX_FRAME_BYTES - tagAndLengthBytes));
    connectAndSend(address, new Pong(1), largest, new Pong(2));
    assertThat(takeNext(serverHandler.messages)).isEqualTo(new Pong(1));
    assertThat(takeNext(serverHandler.messages).equals(largest)).isTrue();
    assertThat(takeNext(serverHandler.messages)).isEqualTo(new Pong(2));
  }

  @Test
  void closesTheConnectionInsteadOfSendingAnOversizedMessage() throws Exception {
    connectAndSend(address, new Goodbye("x".repeat(Limits.MAX_FRAME_BYTES)));
    assertThat(takeNext(clientHandler.closeEvents).reason())
        .isEqualTo("Goodbye message bytes=16777221 exceeds the limit of 16777216");
  }

  @Test
  void queuesOutputWhileTheReceiverIsPausedAndReportsTheDrain() throws Exception {
    Connection connection = connectAndSend(address, new Ping());
    takeNext(serverHandler.messages);
    takeNext(clientHandler.drainEvents);
    Connection serverSide = takeNext(accepted);
    server.runOnLoop(() -> serverSide.setReadEnabled(false));
    Goodbye large = new Goodbye("x".repeat(1 << 20));
    int messageCount = 48;
    for (int index = 0; index < messageCount; index++) {
      client.runOnLoop(() -> connection.send(large));
    }
    client.runOnLoop(() -> connection.send(new Pong(1)));
    assertThat(client.callOnLoop(connection::getQueuedBytes)).isGreaterThan(1 << 20);
    assertThat(serverHandler.messages).isEmpty();

    clientHandler.drainEvents.clear();
    server.runOnLoop(() -> serverSide.setReadEnabled(true));
    for (int index = 0; index < messageCount; index++) {
      assertThat(takeNext(serverHandler.messages).equals(large)).isTrue();
    }
    assertThat(takeNext(serverHandler.messages)).isEqualTo(new Pong(1));
    takeNext(clientHandler.drainEvents);
    assertThat(client.callOnLoop(connection::getQueuedBytes)).isZero();
  }

  @Test
  void continuesASmallFrameThatTheSocketAcceptedInPart() throws Exception {
    Connection connection = connectAndSend(address, new Ping());
    takeNext(serverHandler.messages);
    Connection serverSide = takeNext(accepted);
    server.runOnLoop(() -> serverSide.setReadEnabled(false));
    String padding = "x".repeat(NettyConnection.TARGET_FRAME_BYTES - 1000);
    int messageCount = 0;
    // Each task sees the result of the flushes of earlier iterations.
    while (client.callOnLoop(connection::getQueuedBytes) < 4L * padding.length()) {
      Goodbye message = new Goodbye(messageCount++ + padding);
      client.runOnLoop(() -> connection.send(message));
    }

    server.runOnLoop(() -> serverSide.setReadEnabled(true));
    for (int index = 0; index < messageCount; index++) {
      assertThat(takeNext(serverHandler.messages).equals(new Goodbye(index + padding))).isTrue();
    }
  }

  @Test
  void reportsADrainAfterABurstThatTheSocketAcceptedWhole() throws Exception {
    connectAndSend(address);
    Connection serverSide = takeNext(accepted);
    server.runOnLoop(
        () -> serverSide.send(new Goodbye("x".repeat(NettyConnection.TARGET_FRAME_BYTES))));
    takeNext(serverHandler.drainEvents);
    assertThat(server.callOnLoop(serverSide::getQueuedBytes)).isZero();
  }

  @Test
  void closeSendsPendingMessagesAndNotifiesOnlyTheOtherSide() throws Exception {
    connectAndSend(address);
    Connection serverSide = takeNext(accepted);
    server.runOnLoop(
        () -> {
          serverSide.send(new Goodbye("done"));
          serverSide.close();
          serverSide.send(new Ping());
        });
    assertThat(takeNext(clientHandler.closeEvents).refused()).isFalse();
    assertThat(clientHandler.messages).containsExactly(new Goodbye("done"));
    server.close();
    assertThat(serverHandler.closeEvents).isEmpty();
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    server.close();
    connectAndSend(address, new Ping());
    assertThat(takeNext(clientHandler.closeEvents).refused()).isTrue();
  }

  @Test
  void refusesMalformedInputAndKeepsOtherConnections() throws Exception {
    Connection healthy = connectAndSend(address);
    byte[] corrupt = encodeFrame(new Pong(1));
    corrupt[corrupt.length - 1]++;
    assertRefusal(corrupt, "does not match expectedChecksum");
    assertRefusal("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII), "exceeds the limit of 16777216");
    assertRefusal("HTTP/1.1 400 Bad Request\r\n".getBytes(US_ASCII), "port of an HTTP server");
    assertRefusal(encodeFrame(new byte[] {0}), "unknown message tag=0");
    assertRefusal(encodeFrame(new byte[] {4}), "truncated input");
    client.runOnLoop(() -> healthy.send(new Ping()));
    assertThat(takeNext(serverHandler.messages)).isEqualTo(new Ping());
  }

  private void assertRefusal(byte[] input, String expectedReason) throws Exception {
    try (Socket socket = openRawSocket()) {
      socket.getOutputStream().write(input);
      ByteReader response = new ByteReader(socket.getInputStream().readAllBytes());
      response.skipBytes(Frames.HEADER_BYTES);
      assertThat(((Goodbye) MessageCodec.readMessage(response)).reason()).contains(expectedReason);
      assertThat(takeNext(serverHandler.closeEvents).reason()).contains(expectedReason);
    }
  }

  @Test
  void anExceptionInAHandlerStopsTheLoopAndClosesItsSockets() throws Exception {
    Address otherAddress = findFreeAddress();
    RuntimeException failure = new IllegalArgumentException("invariant violated");
    ConnectionHandler failingHandler =
        new ConnectionHandler() {
          @Override
          public void onMessage(Message message) {
            serverHandler.onMessage(message);
            accepted.element().send(new Ping());
            throw failure;
          }

          @Override
          public void onClose(boolean refused, String reason) {
            serverHandler.onClose(refused, reason);
          }
        };
    server.runOnLoop(
        () ->
            server.runtime.listen(
                otherAddress,
                connection -> {
                  accepted.add(connection);
                  return failingHandler;
                }));
    connectAndSend(otherAddress, new Pong(1), new Pong(2));
    assertThat(takeNext(server.failures)).isSameAs(failure);
    takeNext(clientHandler.closeEvents);
    assertThat(clientHandler.messages).isEmpty();
    assertThat(serverHandler.messages).containsExactly(new Pong(1));
    assertThat(serverHandler.closeEvents).isEmpty();
  }

  @Test
  void namesTheAddressOfAPortInUse() throws Exception {
    server.runOnLoop(() -> server.runtime.listenForDatagrams(address, message -> {}));
    assertThatThrownBy(
            () -> client.runOnLoop(() -> client.runtime.listen(address, this::acceptConnection)))
        .isInstanceOf(IOException.class)
        .hasMessageStartingWith("cannot listen on TCP address=" + address + ": ");
    assertThatThrownBy(
            () -> client.runOnLoop(() -> client.runtime.listenForDatagrams(address, message -> {})))
        .isInstanceOf(IOException.class)
        .hasMessageStartingWith("cannot listen on UDP address=" + address + ": ");
  }

  @Test
  void bindsAgainRightAfterAClose() throws Exception {
    server.runOnLoop(() -> server.runtime.listenForDatagrams(address, message -> {}));
    connectAndSend(address, new Pong(1));
    takeNext(serverHandler.messages);
    server.close();
    try (RuntimeFixture restarted = new RuntimeFixture(transport)) {
      restarted.runOnLoop(() -> restarted.runtime.listen(address, this::acceptConnection));
      restarted.runOnLoop(() -> restarted.runtime.listenForDatagrams(address, message -> {}));
      connectAndSend(address, new Pong(2));
      assertThat(takeNext(serverHandler.messages)).isEqualTo(new Pong(2));
    }
  }

  @Test
  void deliversDatagramsAndDropsMalformedOnes() throws Exception {
    Address clientAddress = findFreeAddress();
    server.runOnLoop(() -> server.runtime.listenForDatagrams(address, serverHandler::onMessage));
    byte[] valid = encodeFrame(new Pong(1));
    byte[] corrupt = valid.clone();
    corrupt[corrupt.length - 1]++;
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      InetSocketAddress target = new InetSocketAddress(address.host(), address.port());
      for (byte[] data :
          List.of(corrupt, new byte[0], Arrays.copyOf(valid, 9), Arrays.copyOf(valid, 11))) {
        socket.send(new DatagramPacket(data, data.length, target));
      }
    }
    client.runOnLoop(
        () -> {
          client.runtime.listenForDatagrams(clientAddress, clientHandler::onMessage);
          client.runtime.sendDatagram(new Address(address.host(), 0), new Pong(2));
          client.runtime.sendDatagram(address, new Pong(3));
          client.runtime.sendDatagram(address, new Pong(4));
        });
    assertThat(takeNext(serverHandler.messages)).isEqualTo(new Pong(3));
    assertThat(takeNext(serverHandler.messages)).isEqualTo(new Pong(4));
  }
}
