package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client with the default timeout asks for several times the reads that the disk can serve. */
final class ReadOverloadScenarioTest extends ShardScenario {
  private static final int ENTRY_COUNT = 200;

  private final SimulatedProcess process = simulation.addMachine("reader").startProcess();
  private final GemlogClient reader =
      GemlogClient.builder(cluster.getServerAddresses()).build(process, process.getNetwork());
  private final List<CompletableFuture<?>> reads = new ArrayList<>();

  ReadOverloadScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "16KiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "64B")
            .with(StorageSettings.READ_CACHE_SIZE, "1KiB")
            .with(StorageSettings.READ_THREADS, 1));
  }

  @Test
  void refusesTheExcessAndServesOtherReadsAndAppends() {
    for (int index = 0; index < ENTRY_COUNT; index++) {
      awaitResult(client.append(LOG, Incompressible.createBytes(index, 1_000)));
    }
    runFor(ofSeconds(1));
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(19, 20)));
    readRepeatedly();
    runFor(ofSeconds(20));
    reads.clear();

    for (int second = 0; second < 20; second++) {
      var append = reader.append(LOG, encode("edit"));
      runFor(ofSeconds(1));
      assertThat(append).isCompleted();
    }

    assertThat(reads).anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(reads)
        .filteredOn(read -> read.isDone() && !read.isCompletedExceptionally())
        .hasSizeGreaterThan(200);
  }

  private void readRepeatedly() {
    reads.add(reader.read(LOG, 1 + simulation.getRandom().nextInt(ENTRY_COUNT / 2), 1));
    simulation.schedule(ofMillis(5), this::readRepeatedly);
  }
}
