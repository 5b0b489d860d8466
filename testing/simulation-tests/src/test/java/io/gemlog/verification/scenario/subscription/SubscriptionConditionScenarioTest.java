package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The condition of a subscription across a change of primary. */
final class SubscriptionConditionScenarioTest extends ShardScenario {
  private static final WriteCondition PRESENT =
      new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, Existence.PRESENT, LogProperties.EMPTY);
  private static final WriteCondition ABSENT =
      new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, Existence.ABSENT, LogProperties.EMPTY);
  private static final WriteCondition UNOWNED =
      new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, Existence.ANY, createOwner(""));
  private static final WriteCondition OWNED_BY_A =
      new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, Existence.ANY, createOwner("a"));

  private final Caller reader = connectToPrimary();

  @Test
  void deposedPrimaryTestsNoCondition() {
    network.partition(List.of(primary.getMachine(), reader.machine()));
    waitUntil(() -> !getMembers().contains(primary));
    awaitResult(client.append("new", encode("b")));

    RecordingSubscriber recorder = subscribe(reader.client(), "new", 1, PRESENT);
    network.healAllLinks();
    runFor(ofSeconds(10));

    assertThat(recorder.completion).isNotDone();
    assertThat(decode(recorder.entries)).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void endsIfItsLogWasRecreatedDuringAFailover(long fromEntryNumber) {
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, fromEntryNumber, PRESENT);
    runDuringFailover(this::recreateLog);

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
    assertThat(decode(recorder.entries)).isSubsetOf("a");
  }

  @Test
  void endsIfItsEmptyLogWasRecreatedDuringAFailover() {
    awaitResult(client.trim(LOG, 2));
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, OWNED_BY_A);
    runDuringFailover(
        () -> {
          recreateLog();
          setOwner("a");
        });

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.entries).isEmpty();
  }

  @Test
  void continuesIfItsLogWasTrimmedToTheEndDuringAFailover() {
    awaitResult(client.delete(LOG));
    append("b");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, PRESENT);
    runDuringFailover(
        () -> {
          awaitResult(client.trim(LOG, 3));
          append("c");
        });

    assertThat(recorder.completion).isNotDone();
    assertThat(decode(recorder.entries)).containsExactly("b", "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void endsIfAPropertyWasChangedAndRestoredDuringAFailover(int earlierPageCount) {
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 1, OWNED_BY_A);
    runDuringFailover(
        () -> {
          appendPages(earlierPageCount);
          setOwner("b");
          append("b");
          setOwner("a");
        });

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
    assertThat(decode(recorder.entries)).containsExactly("a");
  }

  @Test
  void endsIfAnUnsetPropertyWasSetAndRemovedDuringAFailover() {
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, UNOWNED);
    runDuringFailover(
        () -> {
          setOwner("b");
          setOwner("");
        });

    assertThat(recorder.completion).isCompletedExceptionally();
  }

  @Test
  void endsIfItsAbsentLogWasCreatedAndDeletedDuringAFailover() {
    awaitResult(client.delete(LOG));
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, ABSENT);
    runDuringFailover(
        () -> {
          setOwner("a");
          awaitResult(client.delete(LOG));
        });

    assertThat(recorder.completion).isCompletedExceptionally();
  }

  @Test
  void continuesIfThePropertyDifferedOnlyBeforeItStarted() {
    setOwner("b");
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, OWNED_BY_A);
    runDuringFailover(
        () -> {
          appendPages(3);
          setOwner("a");
          awaitResult(client.trim(LOG, 2));
          append("b");
        });

    assertThat(recorder.completion).isNotDone();
    assertThat(recorder.entries).hasSize(4);
  }

  @Test
  void endsIfARestoredPropertyWasAlsoCompactedDuringAFailover() {
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, OWNED_BY_A);
    runDuringFailover(
        () -> {
          setOwner("b");
          setOwner("a");
          trimAndCompact(2);
        });

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow())
        .isInstanceOf(RejectedException.class)
        .hasMessageContaining("cannot be verified");
  }

  @Test
  void endsIfItsRecreatedLogWasAlsoCompactedDuringAFailover() {
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 3, PRESENT);
    runDuringFailover(
        () -> {
          recreateLog();
          setOwner("a");
          trimAndCompact(3);
        });

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void endsIfItsAbsentLogWasCreatedDeletedAndCompactedDuringAFailover() {
    awaitResult(client.delete(LOG));
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 3, ABSENT);
    runDuringFailover(
        () -> {
          append("b");
          awaitResult(client.delete(LOG));
          compactLogs();
        });

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void continuesIfOnlyATrimWasCompactedDuringAFailover() {
    setOwner("b");
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, OWNED_BY_A);
    runDuringFailover(
        () -> {
          appendPages(3);
          trimAndCompact(2);
        });

    assertThat(recorder.completion).isNotDone();
    assertThat(recorder.entries).hasSize(3);
  }

  @Test
  void continuesIfTheCompactedUpdatesPrecededTheFailover() {
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, OWNED_BY_A);
    setOwner("a");
    setOwner("a");
    runFor(ofSeconds(1));
    runDuringFailover(
        () -> {
          append("b");
          trimAndCompact(2);
        });

    assertThat(recorder.completion).isNotDone();
    assertThat(decode(recorder.entries)).containsExactly("b");
  }

  @Test
  void endsIfItReceivedOnlyTheDeliveryBeforeItsConflict() {
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, UNOWNED);
    var conflicts =
        messages
            .select(Refusal.class)
            .where(refusal -> refusal.code() == RefusalCode.CONDITION_FAILED)
            .drop();
    // The entry and the violation commit together.
    var acknowledgments = messages.select(Acknowledge.class).drop();
    beginAppend(caller, "b");
    runFor(ofMillis(50));
    acknowledgments.stopDropping();
    setOwner("b");
    waitUntil(() -> recorder.entries.size() == 1);
    conflicts.stopDropping();

    runDuringFailover(
        () -> {
          awaitResult(client.delete(LOG));
          compactLogs();
        });

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(RejectedException.class);
  }

  @Test
  void endsAtAPrimaryThatCopiedTheCompactedLog() {
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 3, PRESENT);
    network.partition(List.of(reader.machine()));
    recreateLog();
    awaitResult(client.trim(LOG, 3));
    runFor(ofSeconds(1));
    awaitResult(
        cluster
            .getAdmin()
            .eraseRemovedData(List.of(primary.getId(), backup2.getId()), ofSeconds(30)));
    wipe(backup1);
    waitForMembers(primary, backup2);
    restart(backup1);
    waitUntil(() -> getMembers().contains(backup1));
    runDuringFailover(() -> {});

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsAtAPrimaryWhoseCopyOverlappedTheCompaction(boolean restarts) {
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 2, OWNED_BY_A);
    network.partition(List.of(reader.machine()));
    powerOff(backup1);
    waitForMembers(primary, backup2);
    setOwner("b");
    runFor(ofSeconds(1));
    // The learner's round ends between the violation and the update that leaves the tombstone.
    var compactedFetches = messages.select(FetchChanges.class).to(backup2).drop();
    var intactFetches = messages.select(FetchChanges.class).to(primary).drop();
    var pages = messages.select(ChangesResult.class).from(backup2);
    restart(backup1);
    waitUntil(compactedFetches::wasSent);
    setOwner("a");
    awaitResult(client.trim(LOG, 2));
    runFor(ofSeconds(1));
    awaitResult(cluster.getAdmin().eraseRemovedData(List.of(backup2.getId()), ofSeconds(30)));
    compactedFetches.stopDropping();
    waitUntil(pages::wasSent);
    compactedFetches.drop();
    intactFetches.stopDropping();
    waitUntil(() -> getMembers().contains(backup1));
    if (restarts) {
      powerOff(backup1);
      waitForMembers(primary, backup2);
      restart(backup1);
      waitUntil(() -> getMembers().contains(backup1));
    }
    runDuringFailover(() -> {});

    assertThat(recorder.completion).isCompletedExceptionally();
    assertThat(recorder.completion.exceptionNow())
        .isInstanceOf(RejectedException.class)
        .hasMessageContaining("cannot be verified");
  }

  @Test
  void continuesAfterADelayedRequestOnAnEarlierConnection() {
    network.stallStreams(reader.machine(), primary.getMachine(), ofSeconds(10));
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 1, PRESENT);
    runFor(ofSeconds(8));
    assertThat(decode(recorder.entries)).as("entries through a relay").containsExactly("a");

    runFor(ofSeconds(2));
    append("b");
    runFor(ofSeconds(1));

    assertThat(recorder.completion).isNotDone();
    assertThat(decode(recorder.entries)).containsExactly("a", "b");
  }

  private void trimAndCompact(long beforeEntryNumber) {
    awaitResult(client.trim(LOG, beforeEntryNumber));
    compactLogs();
  }

  private void compactLogs() {
    awaitResult(cluster.getAdmin().eraseRemovedData(List.of(backup1.getId()), ofSeconds(30)));
  }

  /** Each entry fills one page of the search for a missed change. */
  private void appendPages(int pageCount) {
    for (int index = 0; index < pageCount; index++) {
      append("x".repeat(64 << 10));
    }
  }

  private void recreateLog() {
    awaitResult(client.delete(LOG));
    append("b");
    append("c");
  }

  private void setOwner(String owner) {
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), createOwner(owner)));
  }

  /** Runs {@code writes} at a new primary, before the reader can reach it. */
  private void runDuringFailover(Runnable writes) {
    network.partition(List.of(reader.machine()));
    failOver(backup1);
    writes.run();
    network.healAllLinks();
    runFor(ofSeconds(15));
  }

  private RecordingSubscriber subscribe(
      GemlogClient subscriber, String log, long fromEntryNumber, WriteCondition condition) {
    RecordingSubscriber recorder = new RecordingSubscriber();
    subscriber.subscribeWhile(log, fromEntryNumber, condition).subscribe(recorder);
    runFor(ofSeconds(1));
    return recorder;
  }

  private static LogProperties createOwner(String owner) {
    return LogProperties.of(Map.of("owner", owner));
  }
}
