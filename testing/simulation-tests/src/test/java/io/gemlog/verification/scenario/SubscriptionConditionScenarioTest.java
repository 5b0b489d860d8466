package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The condition of a subscription across a change of primary. */
final class SubscriptionConditionScenarioTest extends ShardScenario {
  private static final WriteCondition PRESENT =
      new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, Existence.PRESENT, LogProperties.EMPTY);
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

  @Test
  @ExpectedToFail(
      value = "a resumed subscription is tested against deletes and the current state only",
      withExceptions = AssertionError.class)
  void endsIfAPropertyWasChangedAndRestoredDuringAFailover() {
    setOwner("a");
    RecordingSubscriber recorder = subscribe(reader.client(), LOG, 1, OWNED_BY_A);
    runDuringFailover(
        () -> {
          setOwner("b");
          setOwner("a");
        });

    assertThat(recorder.completion).isCompletedExceptionally();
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
