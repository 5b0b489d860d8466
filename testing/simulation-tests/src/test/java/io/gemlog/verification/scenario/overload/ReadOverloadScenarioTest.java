package io.gemlog.verification.scenario.overload;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Entry;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @BeforeEach
  void appendEntries() {
    for (int index = 0; index < ENTRY_COUNT; index++) {
      awaitResult(client.append(LOG, Incompressible.createBytes(index, 1_000)));
    }
    runFor(ofSeconds(1));
  }

  @Test
  void refusesTheExcessAndServesOtherReadsAndAppends() {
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

  @Test
  void subscriptionGetsAnEntryInMemoryWhileReadsWaitForTheDisk() {
    primary.getDisk().stallWorker(Storage.FLUSH_WORKER_NAME, ofSeconds(2));
    long entryNumber = append("recent").lastEntryNumber();
    primary.getDisk().stallWorker(Storage.READ_WORKER_NAME, ofSeconds(2));
    readRepeatedly();
    runFor(ofMillis(200));

    var subscriber = RecordingSubscriber.subscribe(reader, LOG, entryNumber);
    runFor(ofMillis(200));

    assertThat(subscriber.entries).extracting(Entry::number).containsExactly(entryNumber);
  }

  @Test
  void readsDoNotQueueWhileTheReadThreadsRunHalfOfTheTime() {
    assertThat(measureReadBacklog(/* stall= */ ofMillis(80))).isLessThan(ofSeconds(2));
  }

  /** During a repair on two cores, the read threads ran for a sixteenth of their runnable time. */
  @Test
  @ExpectedToFail(
      value = "reads queue for the primary's read threads until the client's overload limit",
      withExceptions = OpenBugError.class)
  void readsDoNotQueueWhileTheReadThreadsLackCpuTime() {
    Duration backlog = measureReadBacklog(/* stall= */ ofMillis(150));

    checkOpenBug(() -> assertThat(backlog).isLessThan(ofSeconds(2)));
  }

  /**
   * Stops the primary's read threads for {@code stall} of every 160 ms, and returns how long the
   * reads that are pending after 8 s still take. Any failure other than an overload rejection is
   * rethrown.
   */
  private Duration measureReadBacklog(Duration stall) {
    for (int period = 0; period < 200; period++) {
      simulation.schedule(
          ofMillis(160L * period),
          () -> primary.getDisk().stallWorker(Storage.READ_WORKER_NAME, stall));
    }
    readRepeatedly();
    runFor(ofSeconds(8));

    long startNanos = simulation.getNowNanos();
    for (CompletableFuture<?> read : List.copyOf(reads)) {
      if (!awaitResult(
          read.handle((_, failure) -> failure != null && isOverloadRejection(failure)))) {
        awaitResult(read);
      }
    }
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  private static boolean isOverloadRejection(Throwable failure) {
    return unwrapFailure(failure) instanceof RejectedException rejection
        && String.valueOf(rejection.getMessage()).contains("the shard is overloaded");
  }

  private void readRepeatedly() {
    reads.add(reader.read(LOG, 1 + simulation.getRandom().nextInt(ENTRY_COUNT / 2), 1));
    simulation.schedule(ofMillis(5), this::readRepeatedly);
  }
}
