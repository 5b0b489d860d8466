package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.findFreeAddress;
import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The input of a client's socket shares the time of the {@link FairScheduler}. */
final class ClientInputTest {
  private static final int MESSAGES_PER_SLICE = 20;
  private static final Hello HELLO = new Hello(1, "", SessionMessage.Role.CLIENT, 1, 0, 0, "");

  @ParameterizedTest
  @MethodSource("io.gemlog.runtime.netty.NetworkTest#getTransports")
  void burstArrivesInOrderAndYieldsToOtherTasks(Transport transport) throws Exception {
    List<Message> burst = new ArrayList<>();
    burst.add(HELLO);
    for (int index = 0; index < 2000; index++) {
      burst.add(new Refusal(index, RefusalCode.INVALID, 0, "x".repeat(500)));
    }
    try (RuntimeFixture server = new RuntimeFixture(transport);
        RuntimeFixture client = new RuntimeFixture(transport)) {
      SlowHandler handler = new SlowHandler(server.runtime);
      Address address = listen(server, handler);

      client.runOnLoop(
          () -> burst.forEach(client.runtime.connect(address, new RecordingHandler())::send));

      for (Message expected : burst) {
        assertThat(takeNext(handler.messages)).isEqualTo(expected);
      }
      assertThat(server.callOnLoop(() -> handler.maxBatchSize)).isLessThan(2 * MESSAGES_PER_SLICE);
    }
  }

  @Test
  void writerWhoseInputIsHeldGetsPongs() throws Exception {
    Transport transport = NetworkTest.getTransports().findFirst().orElseThrow();
    var append =
        new WriteOperation.Append(EntryBatch.of(List.of(new byte[500])), LogProperties.EMPTY);
    Write write = new Write(1, 0, 0, 1, 0, LogName.of("log"), WriteCondition.NONE, append);
    try (RuntimeFixture server = new RuntimeFixture(transport);
        RuntimeFixture client = new RuntimeFixture(transport)) {
      Address address = listen(server, new SlowHandler(server.runtime));
      RecordingHandler responses = new RecordingHandler();

      // The server needs several ticks for these, and responds to none.
      client.runOnLoop(
          () -> {
            Connection connection = client.runtime.connect(address, responses);
            connection.send(HELLO);
            Collections.nCopies(20_000, write).forEach(connection::send);
          });

      assertThat(takeNext(responses.messages)).isEqualTo(new SessionMessage.Pong(0));
    }
  }

  private static Address listen(RuntimeFixture server, SlowHandler handler) throws Exception {
    Address address = findFreeAddress();
    server.runOnLoop(
        () ->
            server.runtime.listen(
                address,
                connection ->
                    new AcceptedConnections(server.runtime, Settings.DEFAULTS, null)
                        .addConnection((NettyConnection) connection, accepted -> handler)));
    return address;
  }

  /**
   * Counts the messages between two runs of the loop's tasks. A slower machine only lowers that.
   */
  private static final class SlowHandler implements ConnectionHandler {
    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    int maxBatchSize;
    private final EventLoop loop;
    private int batchSize;

    SlowHandler(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void onMessage(Message message) {
      long endNanos = loop.getNanoTime() + FairScheduler.INPUT_NANOS / MESSAGES_PER_SLICE;
      while (loop.getNanoTime() < endNanos) {
        Thread.onSpinWait();
      }
      maxBatchSize = Math.max(maxBatchSize, ++batchSize);
      loop.execute(() -> batchSize = 0);
      messages.add(message);
    }

    @Override
    public void onClose(boolean refused, String reason) {}
  }
}
