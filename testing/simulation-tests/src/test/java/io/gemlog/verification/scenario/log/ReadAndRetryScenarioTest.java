package io.gemlog.verification.scenario.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.ConfirmationRequest;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.storage.Storage;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.WallClocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Published failures in which a client got a stale, uncommitted or false answer. */
final class ReadAndRetryScenarioTest extends ShardScenario {
  /** Redpanda #2954: a deposed primary answers a read from its own state. */
  @Test
  void isolatedPrimaryAnswersNoRead() {
    Caller reader = connectToPrimary();
    network.partition(List.of(primary.getMachine(), reader.machine()));
    waitUntil(() -> !getMembers().contains(primary));
    append("n");

    var confirmations = messages.select(ConfirmationRequest.class).from(primary);
    var read = reader.client().getLastEntryNumber(LOG);
    assertPending(read);
    assertThat(confirmations.wasSent()).isTrue();

    network.healAllLinks();
    assertThat(awaitResult(read)).isEqualTo(2);
  }

  @Test
  void clientThatLostAWriteAtAFastClockCanWriteToTheNextPrimary() {
    GemlogClient writer = WallClocks.connectWithSkew(this, Duration.ofHours(1)).client();
    var writes = messages.select(Write.class).drop();
    assertFails(writer.append(LOG, encode("lost")), OutcomeUnknownException.class);
    long lostMillis = writes.getSent().getFirst().createdMillis();
    failOver(backup1);
    writes.stopDropping();

    awaitResult(writer.append(LOG, encode("n")));

    assertThat(writes.getSent().getLast().createdMillis()).isGreaterThanOrEqualTo(lostMillis);
    assertEntries("a", "n");
  }

  /** KIP-207: a new primary serves its stale commit point. */
  @Test
  void newPrimaryCommitsInheritedRecordsBeforeServing() {
    messages.select(Commit.class).from(primary).drop();
    append("n");
    var acknowledgments = messages.select(Acknowledge.class).to(backup1).drop();
    failOver(backup1);

    var arrivals = messages.select(Read.class).to(backup1);
    var read = client.getLastEntryNumber(LOG);
    waitUntil(arrivals::wasSent);
    assertPending(read);

    acknowledgments.stopDropping();
    assertThat(awaitResult(read)).isEqualTo(2);
  }

  /** Elasticsearch #19269, #52400: an isolated primary shows a write that is later discarded. */
  @Test
  void uncommittedEntryIsInvisibleToReadsSubscriptionsAndConflicts() {
    Caller writer = connectToPrimary();
    Caller reader = connectToPrimary();
    List<Entry> delivered = subscribe(reader);
    waitUntil(() -> delivered.size() == 1);
    network.partition(List.of(primary.getMachine(), writer.machine(), reader.machine()));
    beginAppend(writer, "x");
    writer.machine().crash();

    var read = reader.client().read(LOG, 2, 1);
    var competingAppend = reader.client().appendIf(LOG, 1, encode("r"));
    assertPending(read, competingAppend);
    append("y");
    network.healAllLinks();

    assertThat(decode(awaitResult(read).entries())).containsExactly("y");
    assertFails(competingAppend, ConflictException.class);
    waitUntil(() -> delivered.size() == 2);
    assertThat(decode(delivered)).containsExactly("a", "y");
  }

  /** Elasticsearch #9967, Jepsen on Aerospike 3.99: a retry conflicts with its own original. */
  @Test
  void retriedConditionalAppendReportsOriginalSuccess() {
    var replies = messages.select(WriteResult.class).from(primary).drop();
    var append = client.appendIf(LOG, 1, encode("n"));
    waitUntil(replies::wasSent);
    assertThat(append).isNotDone();

    failOver(backup1);

    assertEntryNumber(append, 2);
    assertEntries("a", "n");
  }

  /** Pulsar #5218: a retry is acknowledged as a duplicate of a write that was never stored. */
  @Test
  void duplicateSucceedsOnlyWhenOriginalCommits() {
    messages.select(Replicate.class).from(primary).drop();
    PendingAppend append = beginAppend(caller, "n");
    var retries = messages.select(Write.class).to(primary);
    network.resetConnections(caller.machine(), primary.getMachine());
    waitUntil(retries::wasSent);
    assertPending(append.future());

    wipe(primary);

    assertEntryNumber(append.future(), 2);
    assertEveryReplicaHolds("a", "n");
  }

  /** The deliveries of one append take several iterations, during which others commit. */
  @Test
  void largeFanOutDeliversEveryEntryToEarlyAndLateSubscribersAcrossAFailover() {
    List<Caller> readers = List.of(connectToPrimary(), connectToPrimary(), connectToPrimary());
    List<List<Entry>> deliveries = new ArrayList<>();
    List<String> expected = new ArrayList<>(List.of("a"));
    for (int index = 0; index < 120; index++) {
      deliveries.add(subscribe(readers.get(index % readers.size())));
      expected.add(index + "x".repeat(index % 10 == 0 ? 40_000 : 10_000));
      var _ = client.append(LOG, encode(expected.getLast()));
      runFor(Duration.ofNanos(200_000));
      if (index == 90) {
        failOver(backup1);
      }
    }

    waitUntil(() -> deliveries.stream().allMatch(entries -> entries.size() >= expected.size()));
    assertThat(deliveries).allSatisfy(entries -> assertThat(decode(entries)).isEqualTo(expected));
  }

  /** The log is too long for a read on the loop, so only a shared page can avoid the workers. */
  @Test
  void laggingSubscribersShareThePageThatOneOfThemHasRead() {
    int entryCount = 400;
    int subscriberCount = 64;
    int maxRunningReads = 8;
    for (int number = 2; number <= entryCount; number++) {
      append("n");
    }
    Caller reader = connectToPrimary();
    var sent = messages.select(Delivery.class).from(primary);
    primary.getDisk().stallWorker(Storage.READ_WORKER_NAME, Duration.ofMillis(100));
    List<List<Entry>> deliveries =
        Stream.generate(() -> subscribe(reader)).limit(subscriberCount).toList();

    simulation.runUntil(sent::wasSent, Duration.ofSeconds(1));
    primary.getDisk().stallWorker(Storage.READ_WORKER_NAME, Duration.ofSeconds(2));
    runFor(Duration.ofSeconds(1));

    assertThat(deliveries)
        .filteredOn(entries -> entries.size() == entryCount)
        .hasSizeGreaterThan(subscriberCount - maxRunningReads);
  }

  /** Returns the list that receives the entries of a new subscription. */
  private static List<Entry> subscribe(Caller reader) {
    List<Entry> delivered = new ArrayList<>();
    reader
        .client()
        .subscribe(LOG, 1)
        .subscribe(
            new Flow.Subscriber<>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(Entry entry) {
                delivered.add(entry);
              }

              @Override
              public void onError(Throwable failure) {
                throw new AssertionError("the subscription failed", failure);
              }

              @Override
              public void onComplete() {
                throw new AssertionError("the subscription completed");
              }
            });
    return delivered;
  }
}
