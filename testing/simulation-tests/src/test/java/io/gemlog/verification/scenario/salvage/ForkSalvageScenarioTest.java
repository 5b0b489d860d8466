package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Salvages of forks from a witness that has missed some records. */
final class ForkSalvageScenarioTest extends ShardScenario {
  private static final String FORK = "fork";

  private void salvageFromWitness(Runnable lostWrites, Runnable witnessedWrites) {
    powerOff(backup2);
    lostWrites.run();
    var fetches = messages.select(FetchChanges.class).drop();
    restart(backup2);
    waitUntil(() -> getConfiguration().findWitness(backup2.getId()) != null);
    runFor(ofMillis(100));
    witnessedWrites.run();
    append("witnessed");
    wipe(primary, backup1);
    fetches.stopDropping();
    restart(primary, backup1);
    salvageAsAdvised();
  }

  @Test
  void numbersBeforeAForkAreNotLostEntries() {
    append("b");
    awaitResult(client.trim(LOG, 2));
    salvageFromWitness(() -> append("c"), () -> awaitResult(client.fork(LOG, FORK)));

    LogSlice fork = awaitSurvivingSlice(client.read(FORK, 1, 10));
    assertThat(fork.state().firstEntryNumber()).isEqualTo(2);
    assertThat(decode(fork.entries())).containsExactly("b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortTrimProvesALostMark(boolean losesEntry) {
    awaitResult(client.delete(LOG));
    List.of("b", "c", "d").forEach(this::append);
    // With such properties, the record of a trim has none.
    updateProperty("large", "x".repeat(3_000));
    awaitResult(client.putSnapshot(LOG, LogCursor.ofEntryNumber(4), encode("state")));
    runFor(ofSeconds(1));

    salvageFromWitness(
        () -> {
          awaitResult(client.trim(LOG, 3));
          if (losesEntry) {
            append("lost");
          }
        },
        () -> awaitResult(client.trim(LOG, 4)));

    LogSlice slice =
        awaitSurvivingSlice(client.readWithProperties(LOG, 4, 1, 1 << 10, LogStart.ALL_KEYS));
    assertThat(decode(slice.entries())).containsExactly("d");
    assertThat(LogStart.of(slice.state())).isEqualTo(LogStart.TRIMMED);
  }

  @Test
  void appendProvesALostPublication() {
    awaitResult(client.appendBatch(LOG, Collections.nCopies(4, new byte[600_000])));
    var publications =
        messages
            .select(Write.class)
            .where(
                write ->
                    write.operation() instanceof WriteOperation.Fork fork
                        && fork.stagedChecksum().isEmpty())
            .drop();
    var interrupted = client.withTimeout(ofSeconds(3)).fork(LOG, FORK);
    waitUntil(interrupted::isCompletedExceptionally);
    publications.stopDropping();
    salvageFromWitness(
        () -> awaitResult(client.fork(LOG, FORK)),
        () -> awaitResult(client.append(FORK, encode("own"))));

    assertThat(decode(awaitSurvivingSlice(client.read(FORK, 6, 1)).entries()))
        .containsExactly("own");
  }
}
