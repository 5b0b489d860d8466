package io.gemlog.cli.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.Retention;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.tenant.QuotaLimits;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Snapshots, forks, fences, retentions and tenants' rules, at their largest sizes and counts. */
final class LifecycleProbes {
  private static final byte[] SMALL_ENTRY = new byte[1];
  private static final int MAX_REQUEST_COUNT = 2_000_000;

  private LifecycleProbes() {}

  static List<Probe> createProbes() {
    return List.of(
        new Probe("snapshot/largest", LifecycleProbes::putLargestSnapshots),
        new Probe("snapshot/most-versions", LifecycleProbes::putMostVersions),
        new Probe("fork/largest-log", LifecycleProbes::forkLargestLog),
        new Probe("fork/http", LifecycleProbes::forkThroughHttp),
        new Probe("capacity/versions", LifecycleProbes::putVersionsUntilRefused),
        new Probe("capacity/forks", LifecycleProbes::forkUntilRefused),
        new Probe(
            "capacity/fences",
            sweep -> repeatUntilIndexIsFull(sweep, index -> sweep.client.fence("absent/" + index))),
        new Probe("capacity/retentions", LifecycleProbes::setRetentionsUntilRefused),
        new Probe("tenant/most-quotas", LifecycleProbes::setQuotasUntilRefused),
        new Probe("tenant/deletions", LifecycleProbes::deleteManyPrefixes));
  }

  private static void repeatUntilIndexIsFull(Sweep sweep, IntFunction<CompletableFuture<?>> request)
      throws InterruptedException {
    sweep.pipelineRequests(
        MAX_REQUEST_COUNT, 2000, index -> sweep.outcomes.trackRequest(request.apply(index)));
    assertThat(sweep.outcomes.toString()).contains("log-index-size");
  }

  private static void putLargestSnapshots(Sweep sweep) throws Exception {
    byte[] data = new byte[Limits.MAX_SNAPSHOT_BYTES];
    sweep.repeatStep(
        12,
        index -> {
          String log = sweep.createLogName(Limits.MAX_NAME_BYTES, 1 + index % 3);
          try (GemlogClient client = sweep.cluster.createClientBuilder().build()) {
            LogCursor cursor = client.append(log, SMALL_ENTRY).join().cursor();
            if (sweep.outcomes.trackRequest(client.putSnapshot(log, cursor, data)).join()) {
              sweep.outcomes.trackRequest(client.getSnapshot(log)).join();
              sweep.outcomes.addCheck(
                  reader ->
                      assertThat(reader.getSnapshot(log).join().orElseThrow().data())
                          .isEqualTo(data));
            }
          }
        });
  }

  private static void putMostVersions(Sweep sweep) throws Exception {
    String log = sweep.createLogName(Limits.MAX_NAME_BYTES);
    LogCursor cursor = sweep.client.append(log, SMALL_ENTRY).join().cursor();
    String prefix = "v".repeat(Limits.MAX_SNAPSHOT_NAME_BYTES - 6);
    sweep.pipelineRequests(
        10 * Limits.MAX_NAMED_SNAPSHOTS,
        100,
        index ->
            sweep.outcomes.trackRequest(
                sweep.client.putNamedSnapshot(log, prefix + index, cursor, SMALL_ENTRY)));
    sweep.outcomes.addCheck(
        reader -> assertThat(reader.listSnapshots(log).join()).hasSize(Limits.MAX_NAMED_SNAPSHOTS));
    HttpProbes.createFlood(sweep, "", HttpProbes.formatRequest("GET /v1/snapshots/" + log))
        .runBothModes(sweep);
  }

  private static void putVersionsUntilRefused(Sweep sweep) throws InterruptedException {
    List<LogCursor> cursors =
        IntStream.range(0, 500)
            .mapToObj(index -> sweep.client.append("log/" + index, SMALL_ENTRY).join().cursor())
            .toList();
    repeatUntilIndexIsFull(
        sweep,
        index ->
            sweep.client.putNamedSnapshot(
                "log/" + index % cursors.size(),
                "version-" + index,
                cursors.get(index % cursors.size()),
                SMALL_ENTRY));
  }

  private static void forkLargestLog(Sweep sweep) throws Exception {
    String source = WriteProbes.createLargestLog(sweep);
    sweep.repeatStep(
        12,
        index -> {
          String target = sweep.createLogName(Limits.MAX_NAME_BYTES, 1 + index % 3);
          try (GemlogClient client = sweep.cluster.createClientBuilder().build()) {
            if (sweep.outcomes.trackRequest(client.fork(source, target)).join()) {
              expectSameLength(sweep, source, target);
            }
          }
        });
  }

  private static void forkThroughHttp(Sweep sweep) throws Exception {
    String source = sweep.createLogName(Limits.MAX_NAME_BYTES);
    sweep.client.appendBatch(source, Collections.nCopies(40, new byte[100_000])).join();
    try (HttpClient http = sweep.createHttpClient(HttpClient.Version.HTTP_1_1)) {
      sweep.repeatStep(
          200,
          index -> {
            String target = sweep.createLogName(Limits.MAX_NAME_BYTES, 1 + index % 3);
            int status =
                HttpProbes.sendRequest(
                    sweep,
                    http,
                    "PUT",
                    HttpProbes.STREAM_PATH + target,
                    new byte[0],
                    "Stream-Forked-From",
                    HttpProbes.STREAM_PATH + source);
            if (status == 201) {
              expectSameLength(sweep, source, target);
            }
          });
    }
  }

  private static void expectSameLength(Sweep sweep, String source, String target) {
    sweep.outcomes.addCheck(
        reader ->
            assertThat(reader.getLastEntryNumber(target).join())
                .isEqualTo(reader.getLastEntryNumber(source).join()));
  }

  private static void forkUntilRefused(Sweep sweep) throws InterruptedException {
    String source = HttpProbes.createSmallLog(sweep);
    repeatUntilIndexIsFull(sweep, index -> sweep.client.fork(source, "fork/" + index));
    expectSameLength(sweep, source, "fork/0");
  }

  private static void setRetentionsUntilRefused(Sweep sweep) throws InterruptedException {
    LogProperties retention = new Retention(1L, Duration.ofSeconds(5)).toPropertyUpdates();
    List<byte[]> entries = Collections.nCopies(3, SMALL_ENTRY);
    repeatUntilIndexIsFull(
        sweep,
        index ->
            sweep.client.appendBatchIf("log/" + index, WriteCondition.NONE, entries, retention));
    sweep.outcomes.addCheck(
        reader -> assertThat(reader.read("log/0", 1, 3).join().entries()).hasSizeLessThan(2));
  }

  private static void setQuotasUntilRefused(Sweep sweep) throws Exception {
    String prefix = "q".repeat(Limits.MAX_NAME_BYTES - 8);
    QuotaLimits limits = new QuotaLimits(10L, 1L << 20, 1L << 20);
    try (AdminClient admin = sweep.cluster.connectAdmin(LocalCluster.DEFAULT_HEALTH_TIMEOUT)) {
      int count =
          sweep.pipelineRequests(
              MAX_REQUEST_COUNT,
              32,
              index ->
                  sweep.outcomes.trackRequest(
                      admin.getTenants().setQuota(prefix + index + "/", limits)));
      assertThat(count).isBetween(10_000, 20_000);
      sweep.pipelineRequests(
          count,
          2000,
          index -> {
            String log = prefix + index + "/a";
            return sweep.outcomes.trackAppend(log, 1, sweep.client.append(log, SMALL_ENTRY));
          });
    }
  }

  private static void deleteManyPrefixes(Sweep sweep) throws Exception {
    int prefixCount = 300;
    sweep.pipelineRequests(
        60_000,
        4000,
        index ->
            sweep.outcomes.trackRequest(
                sweep.client.append(index % prefixCount + "/" + index, SMALL_ENTRY)));
    Set<String> deletedPrefixes = ConcurrentHashMap.newKeySet();
    try (AdminClient admin = sweep.cluster.connectAdmin(LocalCluster.DEFAULT_HEALTH_TIMEOUT)) {
      Sweep.runThreads(
          prefixCount,
          index -> {
            String prefix = index + "/";
            var deletion = admin.getTenants().deletePrefix(prefix, Duration.ofMinutes(8));
            if (sweep.outcomes.trackRequest(deletion).join()) {
              deletedPrefixes.add(prefix);
            }
          });
    }
    assertThat(deletedPrefixes).hasSizeGreaterThanOrEqualTo(256);
    sweep.outcomes.addCheck(
        reader -> assertThat(deletedPrefixes).allMatch(name -> reader.list(name).join().isEmpty()));
  }
}
