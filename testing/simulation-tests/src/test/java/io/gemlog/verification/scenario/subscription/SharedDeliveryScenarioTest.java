package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.SharedDelivery;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.scenario.MessageScript;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many subscribers of one log, which the primary serves in rounds, one connection at a time. */
final class SharedDeliveryScenarioTest extends ShardScenario {
  /** A round through this many connections takes several iterations of the primary's loop. */
  private static final int CONNECTION_COUNT = 100;

  private final MessageScript.Selection<Delivery> singleDeliveries =
      messages.select(Delivery.class);
  private final MessageScript.Selection<SharedDelivery> sharedDeliveries =
      messages.select(SharedDelivery.class);

  @Test
  void eachConnectionGetsOneCopy() {
    List<RecordingSubscriber> subscribers = addSubscribers(createReaders(3), 50);
    runFor(ofSeconds(1));

    append("b");

    assertDelivered(subscribers, "b");
    assertThat(singleDeliveries.getSent()).isEmpty();
    assertThat(sharedDeliveries.getSent())
        .extracting(sent -> sent.requestIds().size())
        .containsExactly(50, 50, 50);
  }

  @Test
  void subscriberThatOverwritesItsDataAffectsNoOther() {
    List<String> receivedData = new ArrayList<>();
    for (RecordingSubscriber subscriber : addSubscribers(List.of(client), 3)) {
      subscriber.entryAction =
          entry -> {
            receivedData.addAll(decode(List.of(entry)));
            entry.data()[0] = 'x';
          };
    }
    runFor(ofSeconds(1));

    append("b");
    runFor(ofSeconds(1));

    assertThat(sharedDeliveries.getSent()).hasSize(1);
    assertThat(receivedData).containsExactly("b", "b", "b");
  }

  @Test
  void joinsAndCancellationsDuringARoundAffectNoOtherSubscriber() {
    List<GemlogClient> readers = createReaders(CONNECTION_COUNT);
    List<RecordingSubscriber> subscribers = addSubscribers(readers, 2);
    List<RecordingSubscriber> cancelled = addSubscribers(readers, 6);
    subscribers.addAll(addSubscribers(readers, 2));
    runFor(ofSeconds(1));
    var append = client.append(LOG, encode("b"));

    interruptRound(
        () -> {
          cancelled.forEach(RecordingSubscriber::cancel);
          subscribers.addAll(addSubscribers(readers, 1));
        });
    awaitResult(append);
    append("c");

    assertDelivered(subscribers, "b", "c");
    assertNoMemoryAfterCancelling(subscribers);
  }

  @Test
  void replacingAllSubscribersDuringARoundLosesNoEntry() {
    List<RecordingSubscriber> cancelled = addSubscribers(createReaders(CONNECTION_COUNT), 2);
    List<RecordingSubscriber> subscribers = new ArrayList<>();
    runFor(ofSeconds(1));
    var append = client.append(LOG, encode("b"));

    interruptRound(
        () -> {
          cancelled.forEach(RecordingSubscriber::cancel);
          runFor(ofMillis(1));
          subscribers.addAll(addSubscribers(List.of(client), 2));
        });
    awaitResult(append);
    append("c");

    assertDelivered(subscribers, "b", "c");
    assertNoMemoryAfterCancelling(subscribers);
  }

  @Test
  void conditionThatFailsDuringARoundEndsItsSubscribersAfterTheEarlierEntries() {
    WriteCondition isOpen =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.ANY, createState("open"));
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), createState("open")));
    List<GemlogClient> readers = createReaders(CONNECTION_COUNT);
    List<RecordingSubscriber> unconditional = addSubscribers(readers, 2);
    List<RecordingSubscriber> conditional = addSubscribers(readers, 1, isOpen);
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMicros(200, 201)));
    runFor(ofSeconds(1));

    // The second append is replicated while the acknowledgments of the first are in transit.
    network.setExtraDelay(backup1.getMachine(), primary.getMachine(), ofMillis(3));
    var firstAppend = client.append(LOG, encode("b"));
    runFor(ofMillis(2));
    var secondAppend =
        client.appendBatchIf(LOG, WriteCondition.NONE, List.of(encode("c")), createState("locked"));
    interruptRound(() -> {});

    assertDelivered(unconditional, "b", "c");
    assertDelivered(conditional, "b");
    conditional.forEach(subscriber -> assertFails(subscriber.completion, ConflictException.class));
    assertThat(List.of(firstAppend, secondAppend)).allMatch(CompletableFuture::isDone);
    assertThat(sharedDeliveries.getSent())
        .as("the rest of the round gets both entries in one message")
        .extracting(sent -> sent.entries().size())
        .contains(1, 2);
    assertNoMemoryAfterCancelling(unconditional);
  }

  /**
   * Pauses the primary within its next round, until the messages of {@code action} have arrived.
   */
  private void interruptRound(Runnable action) {
    simulation.runUntil(sharedDeliveries::wasSent, ofSeconds(1));
    primary.getMachine().getProcess().pause();
    action.run();
    runFor(ofMillis(3));
    assertThat(sharedDeliveries.getSent()).hasSizeLessThan(CONNECTION_COUNT);
    primary.getMachine().getProcess().resume();
  }

  private static LogProperties createState(String state) {
    return LogProperties.of(Map.of("state", state));
  }

  private List<GemlogClient> createReaders(int count) {
    return Stream.generate(() -> connectToPrimary().client()).limit(count).toList();
  }

  private List<RecordingSubscriber> addSubscribers(List<GemlogClient> readers, int countPerReader) {
    return addSubscribers(readers, countPerReader, WriteCondition.NONE);
  }

  /** Subscribes after the initial entry. The primary receives the readers' requests interleaved. */
  private List<RecordingSubscriber> addSubscribers(
      List<GemlogClient> readers, int countPerReader, WriteCondition condition) {
    List<RecordingSubscriber> subscribers = new ArrayList<>();
    for (int count = 0; count < countPerReader; count++) {
      for (GemlogClient reader : readers) {
        subscribers.add(new RecordingSubscriber());
        reader.subscribeWhile(LOG, 2, condition).subscribe(subscribers.getLast());
      }
      runFor(ofMillis(1));
    }
    return subscribers;
  }

  private void assertDelivered(List<RecordingSubscriber> subscribers, String... expected) {
    runFor(ofSeconds(1));
    subscribers.forEach(
        subscriber -> assertThat(decode(subscriber.entries)).containsExactly(expected));
  }

  private void assertNoMemoryAfterCancelling(List<RecordingSubscriber> subscribers) {
    subscribers.forEach(RecordingSubscriber::cancel);
    runFor(ofSeconds(1));
    assertThat(((DataServer) requireNonNull(primary.getMachine().findNode())).getMemoryAccounts())
        .filteredOn(account -> account.toString().contains("subscriptions"))
        .extracting(MemoryAccount::getUsedBytes)
        .containsExactly(0L);
  }
}
