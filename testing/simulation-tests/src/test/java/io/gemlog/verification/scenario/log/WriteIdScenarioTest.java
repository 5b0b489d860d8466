package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.StaleWriteIdException;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two gateways relay the attempts of one writer. */
final class WriteIdScenarioTest extends ShardScenario {
  private static final long WRITER_ID = 77;

  private final SimulatedProcess process = simulation.addMachine("gateway").startProcess();

  /** Its forks take one write for each entry. */
  private final GemlogClient gateway =
      GemlogClient.builder(cluster.getServerAddresses())
          .maxResultBytes(1)
          .build(process, process.getNetwork());

  private final long startMillis = process.getClockMillis();

  private WriteId createId(long callNumber, long attemptNumber) {
    return new WriteId(WRITER_ID, callNumber, attemptNumber, startMillis, WriteId.Role.COMPLETION);
  }

  private CompletableFuture<Acknowledgment> deleteLog(WriteId id) {
    return gateway.withWriteId(LOG, id, WriteOperation.Delete.class).delete(LOG);
  }

  private Optional<Long> resolveCall(String log, WriteId id) {
    return awaitResult(client.resolveCall(log, id));
  }

  private void assertLogExists() {
    assertThat(awaitResult(client.getState(LOG)).exists()).isTrue();
  }

  @Test
  void returnsCompletionAfterFailoverAndRestart() {
    awaitResult(deleteLog(createId(1, 1)));
    append("b");
    failOver(backup1);
    assertThat(resolveCall(LOG, createId(1, 2))).contains(1L);
    powerOff(backup1, backup2);
    restart(primary, backup1, backup2);
    runFor(ofSeconds(5));
    assertThat(resolveCall(LOG, createId(1, 3))).contains(1L);
    assertFails(deleteLog(createId(1, 3)), StaleWriteIdException.class);
    assertThat(resolveCall(LOG, createId(4, 5))).isEmpty();
    assertLogExists();
  }

  @Test
  void refusesAttemptBelowResolution() {
    assertThat(resolveCall(LOG, createId(1, 2))).isEmpty();
    var late = deleteLog(createId(1, 1));
    var unrelated = gateway.append("other", encode("x"));
    assertFails(late, StaleWriteIdException.class);
    awaitResult(unrelated);
    assertLogExists();
    awaitResult(deleteLog(createId(1, 2)));
    assertThat(resolveCall(LOG, createId(1, 3))).contains(1L);
  }

  @Test
  void refusesAttemptsBeyondHorizon() {
    assertThat(resolveCall(LOG, createId(1, 2))).isEmpty();
    runFor(ofMinutes(4));
    assertFails(client.resolveCall(LOG, createId(1, 3)), StaleWriteIdException.class);
    var late = deleteLog(createId(1, 1));
    assertFails(late, StaleWriteIdException.class);
    assertLogExists();

    long clockMillis = ((StaleWriteIdException) late.exceptionNow()).getClockMillis();
    long futureMillis = clockMillis + ofMinutes(60).toMillis();
    assertFails(
        deleteLog(new WriteId(WRITER_ID, 4, 4, futureMillis, WriteId.Role.COMPLETION)),
        StaleWriteIdException.class);
    awaitResult(deleteLog(new WriteId(WRITER_ID, 5, 5, clockMillis, WriteId.Role.COMPLETION)));
  }

  @Test
  void resolvesAttemptThatIsDatedFarAhead() {
    long futureMillis = startMillis + ofMinutes(60).toMillis();
    assertThat(resolveCall(LOG, createId(2, 3).withCreatedMillis(futureMillis))).isEmpty();
    awaitResult(deleteLog(createId(2, 3).withCreatedMillis(futureMillis)));
    append("b");

    assertFails(
        deleteLog(createId(1, 1).withCreatedMillis(futureMillis)), StaleWriteIdException.class);
    assertLogExists();
  }

  @Test
  void continuesCallThatOutlastsHorizon() {
    GemlogClient relay = gateway.withWriteId(LOG, createId(1, 1), WriteOperation.Delete.class);
    for (int minute = 0; minute < 5; minute++) {
      awaitResult(relay.trim(LOG, 1));
      awaitResult(connectToPrimary().client().append("other", encode("x")));
      runFor(ofMinutes(1));
    }
    awaitResult(relay.delete(LOG));
    assertThat(resolveCall(LOG, createId(1, 2))).contains(1L);
  }

  @Test
  void completesForkOnlyWithItsPublication() {
    append("b");
    append("c");
    var lastPages =
        messages
            .select(Write.class)
            .where(
                write ->
                    write.operation() instanceof WriteOperation.Fork fork
                        && fork.firstEntryNumber() > 2)
            .drop();
    var first =
        gateway.withWriteId("copy", createId(1, 1), WriteOperation.Fork.class).fork(LOG, "copy");
    waitUntil(first::isCompletedExceptionally);
    assertThat(lastPages.wasSent()).isTrue();
    lastPages.stopDropping();
    assertThat(resolveCall("copy", createId(1, 2))).isEmpty();

    awaitResult(
        gateway.withWriteId("copy", createId(1, 2), WriteOperation.Fork.class).fork(LOG, "copy"));
    assertThat(resolveCall("copy", createId(1, 3))).contains(3L);
  }

  @Test
  void returnsEpochOfFence() {
    awaitResult(client.fence(LOG));
    long epoch =
        awaitResult(
            gateway.withWriteId(LOG, createId(1, 1), WriteOperation.Fence.class).fence(LOG));
    awaitResult(client.fence(LOG));
    assertThat(resolveCall(LOG, createId(1, 2))).contains(epoch);
  }

  @Test
  void acknowledgesRetriedCreationWithCursorOfNewLog() {
    awaitResult(client.delete(LOG));
    var results = messages.select(WriteResult.class).drop();
    var creation =
        client.appendBatchIf(
            LOG, WriteCondition.NONE, List.of(), LogProperties.of(Map.of("title", "new")));
    runFor(ofMillis(100));
    assertThat(results.wasSent()).isTrue();
    results.stopDropping();
    failOver(backup1);
    LogCursor cursor = awaitResult(creation).cursor();
    assertThat(cursor).isEqualTo(awaitResult(client.readLast(LOG, 1)).getCursor());
  }
}
