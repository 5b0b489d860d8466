package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.ClientTurns.ITERATION_FRACTION;
import static io.gemlog.runtime.netty.ClientTurns.MIN_SLICE_NANOS;
import static io.gemlog.runtime.netty.RuntimeFixture.findFreeAddress;
import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ClientTurnsTest {
  private static final int TURNS_PER_SLICE = 4;

  /** No machine writes to this many sockets in one slice. */
  private static final int CLIENT_COUNT = 300;

  private static final int ROUND_COUNT = 20;

  private long nowNanos;
  private final ClientTurns turns = new ClientTurns(() -> nowNanos);
  private final List<Integer> servedIds = new ArrayList<>();

  @Test
  void continuesARoundInTheNextSlice() {
    IntStream.range(0, TURNS_PER_SLICE + 1).forEach(this::addTurn);

    assertThat(runSliceAfter(MIN_SLICE_NANOS * 1000)).containsExactly(0, 1, 2, 3);
    assertThat(turns.isBacklogged()).isTrue();
    addTurn(0);
    assertThat(runSliceAfter(0)).containsExactly(4, 0);
    assertThat(turns.isBacklogged()).isFalse();
  }

  @Test
  void keepsItsShareOfLongIterations() {
    IntStream.range(0, 100).forEach(this::addTurn);
    runSliceAfter(0);

    assertThat(runSliceAfter(3 * ITERATION_FRACTION * MIN_SLICE_NANOS))
        .hasSize(3 * TURNS_PER_SLICE);
  }

  @ParameterizedTest
  @MethodSource("io.gemlog.runtime.netty.NetworkTest#getTransports")
  void servesEveryClientOfABackloggedLoop(Transport transport) throws Exception {
    try (RuntimeFixture server = new RuntimeFixture(transport);
        RuntimeFixture client = new RuntimeFixture(transport)) {
      Address address = findFreeAddress();
      BlockingQueue<Connection> accepted = listenForClients(server, address);
      BlockingQueue<Long> finalCounts = new LinkedBlockingQueue<>();
      List<Connection> connections = new ArrayList<>();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        client.runOnLoop(
            () -> {
              Counter counter = new Counter(finalCounts);
              counter.connection = client.runtime.connect(address, counter);
              counter.connection.send(new Hello(1, "", SessionMessage.Role.CLIENT, 1, 0, 0, ""));
            });
        connections.add(takeNext(accepted));
      }

      BlockingQueue<Boolean> hadUnsentOutput = new LinkedBlockingQueue<>();
      server.runOnLoop(
          () -> {
            connections.forEach(connection -> connection.send(new Pong(0)));
            Connection last = connections.get(CLIENT_COUNT - 1);
            server.runtime.schedule(0, () -> hadUnsentOutput.add(last.getQueuedBytes() > 0));
          });

      assertThat(takeNext(hadUnsentOutput)).as("in the next iteration").isTrue();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        assertThat(takeNext(finalCounts)).isEqualTo(2 * ROUND_COUNT);
      }
    }
  }

  private static BlockingQueue<Connection> listenForClients(RuntimeFixture server, Address address)
      throws Exception {
    BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    server.runOnLoop(
        () -> {
          var clients = new AcceptedConnections(server.runtime, Settings.DEFAULTS, null);
          server.runtime.listen(
              address,
              socket ->
                  clients.addConnection(
                      (NettyConnection) socket,
                      connection -> {
                        Counter counter = new Counter(new LinkedBlockingQueue<>());
                        counter.connection = connection;
                        accepted.add(connection);
                        return counter;
                      }));
        });
    return accepted;
  }

  private void addTurn(int id) {
    turns.addTurn(
        () -> {
          nowNanos += MIN_SLICE_NANOS / TURNS_PER_SLICE;
          servedIds.add(id);
        });
  }

  private List<Integer> runSliceAfter(long delayNanos) {
    nowNanos += delayNanos;
    servedIds.clear();
    turns.runSlice();
    return servedIds;
  }

  /** Responds to each number with the next, for {@link #ROUND_COUNT} round trips. */
  private static final class Counter implements ConnectionHandler {
    Connection connection;
    private final BlockingQueue<Long> finalCounts;

    Counter(BlockingQueue<Long> finalCounts) {
      this.finalCounts = finalCounts;
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Pong pong && pong.viewIndex() < 2 * ROUND_COUNT) {
        connection.send(new Pong(pong.viewIndex() + 1));
      } else if (message instanceof Pong pong) {
        finalCounts.add(pong.viewIndex());
      }
    }

    @Override
    public void onClose(boolean refused, String reason) {}
  }
}
