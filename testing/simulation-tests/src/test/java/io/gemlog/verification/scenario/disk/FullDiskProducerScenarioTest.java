package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.OrderConflictException;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict.Cause;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer learns the outcome of an earlier append by repeating it, also on a full disk. */
final class FullDiskProducerScenarioTest extends ShardScenario {
  FullDiskProducerScenarioTest() {
    super(/* serverCount= */ 3, FullDiskScenarioTest.SETTINGS);
  }

  @BeforeEach
  void fillDiskAfterAppend() {
    awaitResult(submitAppend(1, 0, "m"));
    backup2.getDisk().setCapacityBytes(1 << 20);
    runFor(ofSeconds(5));
    assertStorageFull(submitAppend(1, 1, "n"));
  }

  @Test
  void repetitionIsADuplicate() {
    assertVerdict(submitAppend(1, 0, "m"), Cause.DUPLICATE);
    assertEntries("a", "1.0");
  }

  @Test
  void repetitionBehindARefusedAppendIsADuplicate() {
    var refused = submitAppend(1, 1, "n");
    var repetition = submitAppend(1, 0, "m");

    assertStorageFull(refused);
    assertVerdict(repetition, Cause.DUPLICATE);
  }

  @Test
  void appendThatMayHaveBeenStoredIsNotRefusedForSpace() {
    assertVerdict(submitAppend(0, 0, "n"), Cause.STALE_EPOCH);
    assertVerdict(
        client.appendInOrder(
            LOG,
            new AppendOrder(null, "m"),
            WriteCondition.NONE,
            List.of(encode("b")),
            LogProperties.EMPTY),
        Cause.SEQUENCE_REGRESSION);
  }

  @Test
  void earlyAppendIsRefusedInsteadOfHeld() {
    assertStorageFull(submitAppend(2, 1, "n"));
  }

  private CompletableFuture<Acknowledgment> submitAppend(
      int epoch, int sequence, String streamSequence) {
    return client.appendInOrder(
        LOG,
        new AppendOrder(Producer.of("ann", "editor", epoch, sequence), streamSequence),
        WriteCondition.NONE,
        List.of(encode(epoch + "." + sequence)),
        LogProperties.EMPTY);
  }

  private void assertStorageFull(CompletableFuture<?> append) {
    waitUntil(append::isDone);
    assertThat(append.exceptionNow())
        .isInstanceOfSatisfying(
            RejectedException.class,
            rejection ->
                assertThat(rejection.getReason()).isEqualTo(RejectedException.Reason.STORAGE_FULL));
  }

  private void assertVerdict(CompletableFuture<?> append, Cause expectedCause) {
    waitUntil(append::isDone);
    assertThat(append.exceptionNow())
        .isInstanceOfSatisfying(
            OrderConflictException.class,
            conflict -> assertThat(conflict.getVerdict().cause()).isEqualTo(expectedCause));
  }
}
