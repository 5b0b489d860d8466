package io.gemlog.verification.scenario.overload;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Bulk work that delays other clients. Each open bug fails with {@link OpenBugError} only, so that
 * a failure of its setup is not taken for it.
 */
final class BulkWorkScenarioTest {
  private static void assertAtMost(String name, long value, long limit) {
    checkOpenBug(() -> assertThat(value).as(name).isLessThanOrEqualTo(limit));
  }

  private static long countFailures(List<? extends CompletableFuture<?>> futures) {
    return futures.stream().filter(CompletableFuture::isCompletedExceptionally).count();
  }

  @Nested
  final class Import extends ShardScenario {
    Import() {
      super(/* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.WRITE_WINDOW, "128KiB"));
      cluster.getServers().forEach(node -> node.getDisk().setLatency(Delay.ofMillis(20, 30)));
    }

    @Test
    void smallAppendsSucceedWithoutAnImport() {
      assertThat(countFailedEdits()).isZero();
    }

    @Test
    void smallAppendsSucceedBesideAnImport() {
      startImport();

      assertThat(countFailedEdits()).isZero();
    }

    @Test
    void smallAppendsDoNotWaitForAnImport() {
      startImport();
      runFor(ofSeconds(1));

      assertThat(countFailedEdits(connectToPrimary().client().withTimeout(ofMillis(300)))).isZero();
    }

    @Test
    void smallAppendsSucceedInTheClientOfAnImporter() {
      startImport();
      GemlogClient shared = connectToPrimary().client();
      importEntries(shared);

      assertThat(countFailedEdits(shared.withTimeout(ofSeconds(3)))).isZero();
    }

    private void startImport() {
      for (int count = 0; count < 30; count++) {
        GemlogClient importer = connectToPrimary().client();
        IntStream.range(0, 4).forEach(_ -> importEntries(importer));
      }
    }

    private void importEntries(GemlogClient importer) {
      var _ = importer.append("import", new byte[16 << 10]).thenRun(() -> importEntries(importer));
    }

    private long countFailedEdits() {
      return countFailedEdits(connectToPrimary().client().withTimeout(ofSeconds(3)));
    }

    /** Appends 100 bytes 500 times a second. */
    private long countFailedEdits(GemlogClient editor) {
      List<CompletableFuture<?>> edits = new ArrayList<>();
      for (int count = 0; count < 3000; count++) {
        edits.add(editor.append(LOG, new byte[100]));
        runFor(ofMillis(2));
      }
      waitUntil(edits.getLast()::isDone);
      return countFailures(edits);
    }
  }

  @Nested
  final class Expiry extends ShardScenario {
    private static final int VERSION_COUNT = 500;

    @Test
    void versionsOfSeveralLogsExpireInSteps() {
      long expiryMillis = primary.getMachine().getProcess().getClockMillis() + 20_000;
      var expiry =
          LogProperties.of(
              Map.of(LifecycleProperties.EXPIRES_AT_MILLIS, Long.toString(expiryMillis)));
      for (String log : List.of("first", "second", "third", "fourth")) {
        var end =
            awaitResult(
                    client.appendBatchIf(log, WriteCondition.NONE, List.of(encode("a")), expiry))
                .cursor();
        IntStream.range(0, VERSION_COUNT)
            .mapToObj(index -> client.putNamedSnapshot(log, "v" + index, end, encode("a")))
            .toList()
            .forEach(this::awaitResult);
      }
      var deletes =
          messages
              .select(Replicate.class)
              .to(backup1)
              .where(sent -> sent.record().slotChanges().size() >= VERSION_COUNT);

      waitUntil(deletes::wasSent);

      assertAtMost("deletedLogCount", deletes.getSent().size(), 2);
    }

    /** Each member applies a record in one iteration of its loop, which is free in a simulation. */
    @Test
    @ExpectedToFail(
        value = "a delete has one record, with a change for each version",
        withExceptions = OpenBugError.class)
    void versionsOfOneLogAreDeletedInSteps() {
      int maxStepVersions = 1_000;
      var end = append("b").cursor();
      IntStream.range(0, maxStepVersions + VERSION_COUNT)
          .mapToObj(index -> client.putNamedSnapshot(LOG, "v" + index, end, encode("a")))
          .toList()
          .forEach(this::awaitResult);
      var records = messages.select(Replicate.class).to(backup1);

      awaitResult(client.delete(LOG));

      assertThat(awaitResult(client.listSnapshots(LOG))).isEmpty();
      assertThat(records.getSent()).isNotEmpty();
      for (Replicate sent : records.getSent()) {
        assertAtMost("slotChangeCount", sent.record().slotChanges().size(), maxStepVersions);
      }
    }
  }

  @Nested
  final class SlowFlushes extends ClusterScenario {
    private final GemlogClient client =
        createCaller(cluster.getServerAddresses()).client().withTimeout(ofSeconds(10));

    SlowFlushes() {
      super(
          /* serverCount= */ 3,
          /* shardCount= */ 6,
          Settings.DEFAULTS.with(StorageSettings.MEMTABLE_SIZE, "64KiB"),
          Settings.DEFAULTS);
    }

    @Test
    void serverWhoseFlushesAreBehindTakesNoPrimary() {
      ClusterNode server = cluster.getServer(1);
      crash(server);
      waitUntil(() -> countPrimaries(server) == 0);
      restart(server);
      waitUntil(
          () ->
              cluster.getMonitor().getShards().stream()
                  .allMatch(shard -> shard.members().size() == 3));
      assertThat(countPrimaries(server)).isZero();

      // Its flush thread gets the CPU once in 1.5 s, and each round fills several memtables.
      for (int round = 0; round < 15; round++) {
        server.getDisk().stallWorker(Storage.FLUSH_WORKER_NAME, ofMillis(1500));
        long startNanos = simulation.getNowNanos();
        for (int index = 0; index < 26; index++) {
          awaitResult(client.append("log/" + index, new byte[8 << 10]));
        }
        assertAtMost("primaryCount", countPrimaries(server), 0);
        waitUntil(() -> simulation.getNowNanos() - startNanos > ofMillis(1600).toNanos());
      }
    }

    @Test
    void everyLargeForkCompletesWhileFlushesMakeProgress() {
      for (int count = 0; count < 16; count++) {
        awaitResult(client.append("source", new byte[1 << 20]));
      }
      var forks =
          IntStream.range(0, 6).mapToObj(index -> client.fork("source", "fork/" + index)).toList();

      while (!forks.stream().allMatch(CompletableFuture::isDone)) {
        for (ClusterNode server : cluster.getServers()) {
          server.getDisk().stallWorker(Storage.FLUSH_WORKER_NAME, ofMillis(1400));
        }
        runFor(ofMillis(1401));
      }

      assertThat(forks)
          .filteredOn(CompletableFuture::isCompletedExceptionally)
          .extracting(CompletableFuture::exceptionNow)
          .extracting(Throwable::getMessage)
          .filteredOn(message -> !message.contains("flushes are behind"))
          .isSubsetOf(
              "the shard is overloaded, and the write would not complete within its timeout");
      assertAtMost("failedForkCount", countFailures(forks), 0);
    }

    @Test
    void smallAppendsPassALateFlushAtALimitedRate() {
      GemlogClient importer = createCaller(cluster.getServerAddresses()).client();
      for (ClusterNode server : cluster.getServers()) {
        server.getDisk().setLatency(Delay.ofMillis(10, 11));
        server.getDisk().stallWorker(Storage.FLUSH_WORKER_NAME, ofSeconds(4));
      }
      CompletableFuture<?> bulk;
      do {
        bulk = importer.append("log", new byte[40 << 10]);
        runFor(ofMillis(150));
      } while (bulk.isDone());

      List<CompletableFuture<?>> edits = new ArrayList<>();
      for (int count = 0; count < 200; count++) {
        edits.add(client.append("log", new byte[8]));
        runFor(ofMillis(1));
      }
      runFor(ofMillis(100));
      assertThat(edits).allMatch(edit -> edit.state() == Future.State.SUCCESS);

      List<CompletableFuture<?>> flood = new ArrayList<>();
      for (int count = 0; count < 5000; count++) {
        flood.add(client.append("log", new byte[8]));
        runFor(ofNanos(100_000));
      }
      assertThat(flood).filteredOn(CompletableFuture::isDone).hasSizeLessThan(3500);
      assertThat(bulk).isNotDone();
    }

    private long countPrimaries(ClusterNode server) {
      return cluster.getMonitor().getShards().stream()
          .filter(shard -> shard.getPrimary().serverId() == server.getId())
          .count();
    }
  }
}
