package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.findFreeAddress;
import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.FairExecutor.Priority;
import io.gemlog.runtime.Settings;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class NodeConnectionsTest {
  /** A partition adopts a client's channel in a task, and passes on the input that came with it. */
  @ParameterizedTest
  @MethodSource("io.gemlog.runtime.netty.NetworkTest#getTransports")
  void taskThatCompletesAReadRunsNoOtherTask(Transport transport) throws Exception {
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    LoopThread loop = new LoopThread("test-loop", transport, events::add);
    loop.execute(
        () -> {
          new NettyConnection(loop, new FrameBuffers(), null).markAsNode();
          loop.serveNodesBetweenSockets();
          events.add("first");
        });
    loop.execute(() -> events.add("second"));

    loop.start();
    try {
      assertThat(List.of(takeNext(events), takeNext(events))).containsExactly("first", "second");
    } finally {
      loop.close(TimeUnit.SECONDS.toNanos(RuntimeFixture.TIMEOUT_SECONDS));
    }
    assertThat(events).isEmpty();
  }

  /** The first task of each priority runs in the same iteration, however long the others take. */
  @ParameterizedTest
  @MethodSource("io.gemlog.runtime.netty.NetworkTest#getTransports")
  void messageOfANodeIsHandledBetweenTheTasksOfOneIteration(Transport transport) throws Exception {
    try (RuntimeFixture node = new RuntimeFixture(transport, Settings.DEFAULTS);
        RuntimeFixture peer = new RuntimeFixture(transport)) {
      Address address = findFreeAddress();
      BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
      RecordingHandler peerHandler = new RecordingHandler();
      RecordingHandler nodeHandler = new RecordingHandler();
      peer.runOnLoop(
          () ->
              peer.runtime.listen(
                  address,
                  connection -> {
                    accepted.add(connection);
                    return peerHandler;
                  }));
      node.runOnLoop(() -> node.runtime.connect(address, nodeHandler).send(new Ping()));
      takeNext(peerHandler.messages);
      Connection toNode = takeNext(accepted);
      FutureTask<Boolean> sendTask =
          new FutureTask<>(
              () -> {
                peer.runOnLoop(() -> toNode.send(new Ping()));
                peer.runOnLoop(() -> {}); // It follows the flush.
                Thread.sleep(50);
                return true;
              });
      FutureTask<Integer> countTask = new FutureTask<>(nodeHandler.messages::size);

      node.runOnLoop(
          () -> {
            node.runtime.executeFairly(Priority.WRITE, sendTask);
            node.runtime.executeFairly(Priority.READ, countTask);
          });

      assertThat(sendTask.get()).isTrue();
      assertThat(countTask.get()).isEqualTo(1);
    }
  }
}
