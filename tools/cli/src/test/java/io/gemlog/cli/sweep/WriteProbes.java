package io.gemlog.cli.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.Polling;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.NettyRuntime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The largest writes of the Java client, and the largest state that they can build up. */
final class WriteProbes {
  private static final List<byte[]> SMALL_BATCH = List.of(new byte[1]);
  private static final List<byte[]> LARGEST_ENTRY = List.of(new byte[Limits.MAX_ENTRY_BYTES]);
  private static final List<byte[]> LONGEST_BATCH =
      Collections.nCopies(Limits.MAX_BATCH_ENTRIES, new byte[0]);

  private WriteProbes() {}

  static List<Probe> createProbes() {
    return List.of(
        new Probe("write/largest-entries", sweep -> appendAndRead(sweep, LARGEST_ENTRY)),
        new Probe("write/longest-batches", sweep -> appendAndRead(sweep, LONGEST_BATCH)),
        new Probe("write/small-property-updates", WriteProbes::updateOneProperty),
        new Probe("write/largest-properties", WriteProbes::fillPropertiesOfManyLogs),
        new Probe("write/overload", WriteProbes::overloadFromManyClients),
        new Probe("write/catch-up", WriteProbes::catchUpOnLargestLogs),
        new Probe(
            "capacity/json-logs",
            sweep ->
                createLogsUntilRefused(sweep, 12, _ -> Map.of("content-type", "application/json"))),
        new Probe(
            "capacity/producers",
            sweep -> createLogsUntilRefused(sweep, 12, WriteProbes::createProducers)),
        new Probe(
            "capacity/longest-names",
            sweep ->
                createLogsUntilRefused(
                    sweep,
                    Limits.MAX_NAME_BYTES,
                    index -> Map.of(LifecycleProperties.TTL_SECONDS, "" + (1000 + index)))),
        new Probe(
            "capacity/content-types",
            sweep ->
                createLogsUntilRefused(
                    sweep, 12, index -> Map.of("content-type", "text/" + "x".repeat(200) + index))),
        new Probe("capacity/deleted-names", WriteProbes::listAmongDeletedNames),
        new Probe(
            "capacity/full-disk", Probe.Environment.SMALL_DISK, WriteProbes::fillDiskAndDelete));
  }

  /** Returns a log with the largest entry, the longest batch and about the largest properties. */
  static String createLargestLog(Sweep sweep) {
    String log = sweep.createLogName(8);
    sweep.client.appendBatch(log, LARGEST_ENTRY).join();
    sweep.client.appendBatch(log, LONGEST_BATCH).join();
    for (int index = 0;
        index < Limits.MAX_LOG_PROPERTIES_BYTES / Limits.MAX_PROPERTIES_BYTES;
        index++) {
      LogProperties updates =
          LogProperties.of(Map.of("key" + index, "v".repeat(Limits.MAX_PROPERTIES_BYTES - 100)));
      sweep.client.appendBatchIf(log, WriteCondition.NONE, List.of(), updates).join();
    }
    return log;
  }

  /** Returns about as many properties as fit one update. Each {@code group} has other keys. */
  static LogProperties createSmallProperties(int group, String value) {
    int keyCount = Limits.MAX_PROPERTIES_BYTES / 9;
    return LogProperties.of(
        IntStream.range(group * keyCount, (group + 1) * keyCount)
            .boxed()
            .collect(
                Collectors.toMap(key -> Integer.toString(key, Character.MAX_RADIX), _ -> value)));
  }

  static void fillMostOfIndex(Sweep sweep, long heapBytes) throws InterruptedException {
    long indexBytes =
        MemoryShare.LOG_INDEX.getBytes(MemoryShare.resolveBudget(Settings.DEFAULTS, heapBytes));
    sweep.pipelineRequests(
        (int) (indexBytes / 70),
        4000,
        index -> appendEntries(sweep, "index/" + index, SMALL_BATCH, LogProperties.EMPTY));
  }

  /** Appends entries of 60 KB, 1 MiB and 10 MiB in turn. */
  static void appendPeriodically(Sweep sweep, String log) throws Exception {
    int[] sizes = {60_000, 1 << 20, Limits.MAX_ENTRY_BYTES};
    sweep.repeatStep(
        1,
        index -> {
          Thread.sleep(700);
          sweep
              .outcomes
              .trackRequest(sweep.client.append(log, new byte[sizes[index % sizes.length]]))
              .join();
        });
  }

  private static CompletableFuture<Boolean> appendEntries(
      Sweep sweep, String log, List<byte[]> entries, LogProperties updates) {
    return sweep.outcomes.trackAppend(
        log,
        entries.size(),
        sweep.client.appendBatchIf(log, WriteCondition.NONE, entries, updates));
  }

  private static void appendAndRead(Sweep sweep, List<byte[]> entries) throws Exception {
    LogProperties updates = createSmallProperties(0, "v");
    WriteCondition condition =
        new WriteCondition(0, WriteCondition.Existence.ABSENT, createSmallProperties(1, ""));
    sweep.repeatStep(
        12,
        index -> {
          String log = sweep.createLogName(Limits.MAX_NAME_BYTES, 1 + index % 3);
          try (GemlogClient client = sweep.cluster.createClientBuilder().build()) {
            sweep
                .outcomes
                .trackAppend(
                    log, entries.size(), client.appendBatchIf(log, condition, entries, updates))
                .join();
            sweep.outcomes.trackRequest(client.readLast(log, 50_000)).join();
          }
        });
  }

  private static void updateOneProperty(Sweep sweep) throws InterruptedException {
    String log = sweep.createLogName(8);
    appendEntries(sweep, log, SMALL_BATCH, LogProperties.of(Map.of("large", "v".repeat(250_000))))
        .join();
    sweep.pipelineRequests(
        50_000,
        50_000,
        index ->
            appendEntries(sweep, log, SMALL_BATCH, LogProperties.of(Map.of("small", "" + index))));
    assertThat(sweep.client.getLastEntryNumber(log).join()).isEqualTo(50_001);
  }

  /** The properties exceed the cache many times, and each request needs those of another log. */
  private static void fillPropertiesOfManyLogs(Sweep sweep) throws Exception {
    int logCount = 80;
    for (int group = 0; group < 20; group++) {
      LogProperties updates = createSmallProperties(group, "v");
      sweep.pipelineRequests(
          logCount, logCount, index -> appendEntries(sweep, "log" + index, SMALL_BATCH, updates));
    }
    sweep.repeatStep(
        logCount,
        index -> {
          String log = "log" + index % logCount;
          appendEntries(sweep, log, SMALL_BATCH, LogProperties.of(Map.of("0", "" + index))).join();
          sweep
              .outcomes
              .trackRequest(
                  index % 2 == 0
                      ? sweep.client.trim(log, Long.MAX_VALUE)
                      : sweep.client.getState(log))
              .join();
        });
  }

  private static void overloadFromManyClients(Sweep sweep) throws Exception {
    byte[] entry = new byte[4 << 10];
    try (NettyRuntime runtime = new NettyRuntime("clients", Throwable::printStackTrace)) {
      sweep.repeatStep(
          400,
          step -> {
            try (GemlogClient client =
                sweep.cluster.createClientBuilder().build(runtime, runtime)) {
              sweep.pipelineRequests(
                  300,
                  300,
                  index -> {
                    String log = "overload/" + (step + index % 10);
                    return sweep.outcomes.trackAppend(log, 1, client.append(log, entry));
                  });
            }
          });
    }
  }

  private static void catchUpOnLargestLogs(Sweep sweep) throws Exception {
    sweep.cluster.getServer(3).stop();
    sweep.repeatStep(4, _ -> createLargestLog(sweep));
    sweep.cluster.start();
  }

  private static Map<String, String> createProducers(int logIndex) {
    return IntStream.range(0, 10)
        .boxed()
        .collect(
            Collectors.toMap(
                index -> "producer/editor-" + logIndex + "-" + index, _ -> "0 0 1 1800000000000"));
  }

  private static void createLogsUntilRefused(
      Sweep sweep, int nameBytes, IntFunction<Map<String, String>> properties) throws Exception {
    int maxCount = 4_800_000;
    String prefix = "n".repeat(nameBytes - 7);
    int count =
        sweep.pipelineRequests(
            maxCount,
            4000,
            index ->
                appendEntries(
                    sweep, prefix + index, SMALL_BATCH, LogProperties.of(properties.apply(index))));
    assertThat(count).isLessThan(maxCount);
    assertThat(sweep.outcomes.toString()).contains("log-index-size");
    listConcurrently(sweep);
  }

  private static void listAmongDeletedNames(Sweep sweep) throws Exception {
    sweep.pipelineRequests(
        2_000_000,
        4000,
        index ->
            appendEntries(sweep, "deleted/" + index, SMALL_BATCH, LogProperties.EMPTY)
                .thenCombine(
                    sweep.outcomes.trackRequest(sweep.client.delete("deleted/" + index)),
                    Boolean::logicalAnd));
    listConcurrently(sweep);
  }

  private static void listConcurrently(Sweep sweep) throws Exception {
    sweep.repeatStep(
        100, _ -> sweep.outcomes.trackRequest(sweep.client.listPage("", "", 10_000)).join());
    HttpProbes.createFlood(sweep, "", HttpProbes.formatRequest("GET /v1/streams"))
        .runBothModes(sweep);
  }

  private static void fillDiskAndDelete(Sweep sweep) throws Exception {
    List<byte[]> entries = List.of(new byte[1 << 20]);
    appendEntries(sweep, "retained", entries, LogProperties.EMPTY).join();
    // Merges and flushes free some space after the first refusal.
    for (int round = 0; round < 4; round++) {
      sweep.pipelineRequests(
          2000, 1, _ -> appendEntries(sweep, "large", entries, LogProperties.EMPTY));
      Thread.sleep(1000);
    }
    assertThat(sweep.outcomes.toString()).containsIgnoringCase("full");
    sweep.cluster.kill();
    sweep.cluster.start();
    assertThat(sweep.client.read("retained", 1, 2).join().entries()).hasSize(1);
    sweep.client.delete("large").join();
    for (int count = 0; count < 50; count++) {
      assertThat(
              Polling.waitUntil(
                  LocalCluster.DEFAULT_HEALTH_TIMEOUT,
                  () -> appendEntries(sweep, "retained", entries, LogProperties.EMPTY).join()))
          .isTrue();
    }
  }
}
