package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.Collections;
import org.junit.jupiter.api.Test;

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
