package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.findFreeAddress;
import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Three loops behind one port, of a server whose fourth partition is not running. */
@ParameterizedClass
@MethodSource("io.gemlog.runtime.netty.NetworkTest#getTransports")
final class SharedPortTest {
  private static final int LOOP_COUNT = 3;
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(NodeSettings.PARTITIONS, LOOP_COUNT + 1);
  private static final Hello HELLO =
      new Hello(SessionMessage.PROTOCOL_VERSION, "", SessionMessage.Role.SERVER, 1, 0, 0, "");

  private record Datagram(int partition, boolean onOwnLoop, Message message) {}

  private final List<RuntimeFixture> loops = new ArrayList<>();
  private final List<RecordingHandler> handlers = new ArrayList<>();
  private final BlockingQueue<Datagram> datagrams = new LinkedBlockingQueue<>();
  private final RuntimeFixture client;
  private Address address;

  SharedPortTest(Transport transport) {
    client = new RuntimeFixture(transport);
    loops.add(new RuntimeFixture(transport, SETTINGS));
  }

  @BeforeEach
  void startLoops() throws Exception {
    address = findFreeAddress();
    for (int index = 0; index < LOOP_COUNT; index++) {
      int partition = index;
      if (partition > 0) {
        loops.add(new RuntimeFixture(loops.get(0), SETTINGS));
      }
      RecordingHandler handler = new RecordingHandler();
      handlers.add(handler);
      NettyRuntime runtime = loops.get(partition).runtime;
      loops
          .get(partition)
          .runOnLoop(
              () -> {
                runtime.listen(
                    address.withPartition(partition),
                    connection -> {
                      connection.send(new Pong(runtime.isLoopThread() ? partition : -1));
                      return handler;
                    });
                runtime.listenForDatagrams(
                    address.withPartition(partition),
                    message ->
                        datagrams.add(new Datagram(partition, runtime.isLoopThread(), message)));
              });
    }
  }

  @AfterEach
  void closeRuntimes() {
    client.close();
    loops.forEach(RuntimeFixture::close);
  }

  private RecordingHandler connectAndSend(int partition, int messageCount) throws Exception {
    RecordingHandler handler = new RecordingHandler();
    client.runOnLoop(
        () -> {
          Connection connection = client.runtime.connect(address.withPartition(partition), handler);
          connection.send(HELLO);
          for (int index = 0; index < messageCount; index++) {
            connection.send(new Pong(10L * index + partition));
          }
        });
    return handler;
  }

  @Test
  void eachLoopGetsAllInputOfItsConnectionsInOrder() throws Exception {
    int messageCount = 50_000;
    List<RecordingHandler> clients = new ArrayList<>();
    for (int partition = 0; partition < LOOP_COUNT; partition++) {
      clients.add(connectAndSend(partition, messageCount));
    }

    for (int partition = 0; partition < LOOP_COUNT; partition++) {
      assertThat(takeNext(clients.get(partition).messages)).isEqualTo(new Pong(partition));
      BlockingQueue<Message> received = handlers.get(partition).messages;
      assertThat(takeNext(received)).isEqualTo(HELLO);
      for (int index = 0; index < messageCount; index++) {
        assertThat(takeNext(received)).isEqualTo(new Pong(10L * index + partition));
      }
    }
  }

  @Test
  void connectionToAnAbsentPartitionClosesWithoutARefusal() throws Exception {
    assertThat(takeNext(connectAndSend(LOOP_COUNT, 0).closeEvents).refused()).isFalse();
  }

  @Test
  void connectionsThatEndWithinOrAfterThePrefixDoNoHarm() throws Exception {
    byte[] prefix = {'G', 'L', 'P', 1};
    for (int attempt = 0; attempt < 100; attempt++) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
        socket.setSoLinger(attempt % 2 == 0, 0);
        socket.getOutputStream().write(prefix, 0, attempt % (prefix.length + 1));
      }
    }

    assertThat(takeNext(connectAndSend(1, 0).messages)).isEqualTo(new Pong(1));
  }

  @Test
  void eachLoopSendsAndReceivesDatagrams() throws Exception {
    for (int index = 0; index < LOOP_COUNT; index++) {
      RuntimeFixture sender = loops.get(index);
      int partition = (index + 1) % LOOP_COUNT;
      sender.runOnLoop(
          () -> {
            sender.runtime.sendDatagram(address.withPartition(LOOP_COUNT), new Pong(0));
            sender.runtime.sendDatagram(address.withPartition(partition), new Pong(1));
          });

      assertThat(takeNext(datagrams)).isEqualTo(new Datagram(partition, true, new Pong(1)));
    }
  }
}
