package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OrderConflictException;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.producer.OrderVerdict.Cause;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Producers whose appends reach the primary through two clients, as through two HTTP servers. */
final class ProducerScenarioTest extends ShardScenario {
  private final GemlogClient other = connectToPrimary().client();

  @Test
  void reversedPipelineTakesOneWriteForEachAppend() {
    var writes = messages.select(Write.class);
    var appends =
        IntStream.of(3, 2, 1, 0)
            .mapToObj(sequence -> appendAs(sequence == 2 ? other : client, 0, sequence))
            .toList();

    assertThat(appends.stream().map(append -> awaitResult(append).lastEntryNumber()))
        .containsExactly(5L, 4L, 3L, 2L);
    assertThat(writes.getSent()).hasSize(4);
    assertEntries("a", "0.0", "0.1", "0.2", "0.3");
  }

  @Test
  void heldAppendDelaysNoOtherWriteOfItsClient() {
    var early = appendAs(client, 0, 1);

    assertEntryNumber(client.append(LOG, encode("b")), 2);
    assertThat(early).isNotDone();
    assertThat(awaitVerdict(early).cause()).isEqualTo(Cause.SEQUENCE_GAP);
    assertEntries("a", "b");
  }

  @Test
  void hedgedPipelineIsStoredOnceAndEachDuplicateGetsItsOwnEntries() {
    for (int sequence = 0; sequence < 5; sequence++) {
      awaitResult(appendAs(client, 0, sequence));
      append("rival");
    }
    failOver(backup1);

    for (int sequence = 0; sequence < 5; sequence++) {
      OrderVerdict verdict = awaitVerdict(appendAs(other, 0, sequence));
      assertThat(verdict.cause()).isEqualTo(Cause.DUPLICATE);
      assertThat(verdict.storedRange())
          .isEqualTo(new EntryRange(2 + 2L * sequence, 2 + 2L * sequence));
    }
  }

  @Test
  void duplicateWaitsForTheCommitOfItsOriginal() {
    backup1.getDisk().stall(ofMillis(200));
    var original = appendAs(client, 0, 0);
    runFor(ofMillis(10));
    var duplicate = appendAs(other, 0, 0);
    runFor(ofMillis(100));

    assertThat(duplicate).isNotDone();
    assertThat(awaitVerdict(duplicate).cause()).isEqualTo(Cause.DUPLICATE);
    assertEntryNumber(original, 2);
  }

  @Test
  void heldAppendIsAnsweredFromItsReceiptAfterAFailover() {
    messages.select(WriteResult.class).from(primary).drop();
    var second = appendAs(client, 0, 1);
    var first = appendAs(client, 0, 0);
    runFor(ofMillis(50));
    failOver(backup1);

    assertEntryNumber(first, 2);
    assertEntryNumber(second, 3);
    assertEntries("a", "0.0", "0.1");
  }

  @Test
  void appendThatAFailedPrimaryHeldHasNoEffectAndCanBeRepeated() {
    var early = appendAs(client, 0, 1);
    append("b");
    failOver(backup1);
    awaitResult(appendAs(other, 0, 0));

    assertFails(early, ConflictException.class);
    assertEntryNumber(appendAs(client, 0, 1), 4);
  }

  @Test
  void fenceSurvivesAFailoverAndRefusesAHeldAppend() {
    awaitResult(appendAs(client, 0, 0));
    var held = appendAs(client, 0, 2);
    awaitResult(appendAs(other, 1, 0));
    assertThat(awaitVerdict(held).cause()).isEqualTo(Cause.STALE_EPOCH);
    failOver(backup1);

    assertThat(awaitVerdict(appendAs(client, 0, 1)).cause()).isEqualTo(Cause.STALE_EPOCH);
    assertEntries("a", "0.0", "1.0");
  }

  @Test
  void laterSequencesAreNotHeldSoonAfterATimeout() {
    awaitResult(appendAs(client, 0, 0));
    awaitVerdict(appendAs(client, 0, 2));

    var unheld = appendAs(client, 0, 3);
    runFor(Duration.ofMillis(50));
    assertThat(unheld).isCompletedExceptionally();

    runFor(Duration.ofSeconds(1));
    var appends =
        IntStream.of(3, 2, 1).mapToObj(sequence -> appendAs(client, 0, sequence)).toList();
    appends.forEach(this::awaitResult);
  }

  private static CompletableFuture<Acknowledgment> appendAs(
      GemlogClient gateway, int epoch, int sequence) {
    return gateway.appendInOrder(
        LOG,
        new AppendOrder(Producer.of("ann", "editor", epoch, sequence), null),
        WriteCondition.NONE,
        List.of(encode(epoch + "." + sequence)),
        LogProperties.EMPTY);
  }

  private OrderVerdict awaitVerdict(CompletableFuture<Acknowledgment> append) {
    Throwable failure = catchThrowable(() -> awaitResult(append));
    assertThat(failure).hasCauseInstanceOf(OrderConflictException.class);
    return ((OrderConflictException) failure.getCause()).getVerdict();
  }
}
