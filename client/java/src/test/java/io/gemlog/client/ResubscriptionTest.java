package io.gemlog.client;

import static io.gemlog.client.ScriptedCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.SessionMessage.Ping;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All durations here are simulated. */
class ResubscriptionTest {
  private static final int LOG_COUNT = 500;

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedServer primary = cluster.servers.get(0);
  private final ScriptedServer successor = cluster.servers.get(1);
  private final GemlogClient client = cluster.createConnectedClient();
  private final List<RecordingSubscriber> subscribers =
      IntStream.range(0, LOG_COUNT)
          .mapToObj(index -> RecordingSubscriber.subscribe(client, "log" + index, Long.MAX_VALUE))
          .toList();

  @BeforeEach
  void startSubscriptions() {
    cluster.runForMillis(10);
  }

  @Test
  void writesWaitBehindOneBatchAtMost() {
    successor.script = (message, normal) -> message instanceof Ping ? null : normal.get();
    cluster.machines.getFirst().getProcess().pause();
    var repeated = client.append("repeated", encodeText("data"));
    cluster.runForMillis(10);
    cluster.changePrimary(1);
    cluster.awaitResult(repeated);
    cluster.awaitResult(client.append("new", encodeText("data")));

    assertThat(successor.received)
        .filteredOn(message -> message instanceof Write || message instanceof Subscribe)
        .hasSize(2 + SubscriptionScheduler.FIRST_BATCH_SIZE)
        .first()
        .isInstanceOf(Write.class);

    cluster.runForMillis(300);
    assertThat(successor.getSubscriptionCount()).as("without any pong").isEqualTo(LOG_COUNT);
  }

  @Test
  void pongStartsTheNextBatch() {
    cluster.changePrimary(1);
    cluster.runForMillis(15);

    assertThat(successor.getSubscriptionCount()).isEqualTo(LOG_COUNT);
    assertThat(primary.getSubscriptionCount()).isZero();
  }

  @Test
  void activeLogsGoFirst() {
    List<Subscribe> active = primary.getReceived(Subscribe.class).subList(LOG_COUNT - 5, LOG_COUNT);
    List<Entry> entries = List.of(new Entry(1, ScriptedServer.CLOCK_MILLIS, encodeText("data")));
    cluster
        .machines
        .getFirst()
        .getProcess()
        .execute(
            () ->
                active.forEach(
                    request ->
                        primary.sendToAll(
                            new Delivery(request.requestId(), entries, 1, HistoryMark.NONE))));
    cluster.runForMillis(10);
    cluster.changePrimary(1);
    cluster.runForMillis(15);

    List<LogName> repeated =
        successor.getReceived(Subscribe.class).stream().map(Subscribe::name).toList();
    assertThat(repeated.subList(0, active.size()))
        .containsExactlyInAnyOrderElementsOf(active.stream().map(Subscribe::name).toList());
  }

  @Test
  void secondFailoverAndCancellationsDuringTheBatchesLoseNothing() {
    successor.script = (message, normal) -> message instanceof Ping ? null : normal.get();
    cluster.changePrimary(1);
    cluster.runForMillis(50);
    assertThat(successor.getSubscriptionCount()).isBetween(1, LOG_COUNT - 1);
    subscribers.subList(0, LOG_COUNT / 2).forEach(subscriber -> subscriber.subscription.cancel());
    cluster.changePrimary(2);
    IntStream.range(0, LOG_COUNT)
        .forEach(index -> cluster.appendEntries("log" + index, List.of("news")));
    cluster.runForMillis(100);

    assertThat(cluster.servers.stream().map(ScriptedServer::getSubscriptionCount))
        .containsExactly(0, 0, LOG_COUNT / 2);
    assertThat(subscribers.subList(LOG_COUNT / 2, LOG_COUNT))
        .allSatisfy(subscriber -> assertThat(subscriber.texts).containsExactly("news"));
  }
}
