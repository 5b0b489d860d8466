package io.gemlog.cli.acceptance;

import static io.gemlog.cli.ClusterExtension.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.trace.EditingTrace;
import io.gemlog.bench.trace.TraceReplay;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The promises of a cluster of 5 servers and 3 controllers, with real processes and disks. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
final class FailoverAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(5, 3);

  private static final int LOG_COUNT = 100;
  private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(10);

  /** Optional recorded traces, in a directory beside the repository. */
  private static final Path TRACE_DIRECTORY = Path.of("../../../shared/data/editing-traces");

  @Test
  void tracesSurviveRestartOfPrimaryAndPauseOfAnotherServer() throws Exception {
    LocalCluster cluster = CLUSTER.getCluster();
    TraceReplay.Options options = new TraceReplay.Options(LOG_COUNT, 1, /* rate= */ 0);
    try (TraceReplay replay =
        TraceReplay.start(CLUSTER.createClientBuilder(), loadTraces(), options)) {
      List<LocalNode> members = CLUSTER.getMembers(replay.getLogNames().getFirst());
      LocalNode primary = members.get(0);
      LocalNode backup = members.get(1);

      replay.waitUntilProgress(0.1, REPLAY_TIMEOUT);
      primary.kill();
      replay.waitUntilProgress(0.2, REPLAY_TIMEOUT);
      backup.pause();
      assertThat(replay.getProgress()).as("progress at the last fault").isLessThan(1);
      cluster.startNode(primary.getId());
      replay.waitUntilProgress(0.6, REPLAY_TIMEOUT);
      backup.resume();

      RunResult result = replay.awaitResult(REPLAY_TIMEOUT);
      assertThat(result.errors()).isEmpty();
      assertThat(result.violations()).isEmpty();
      assertThat(result.readBackLogCount()).isEqualTo(LOG_COUNT);
    }
    cluster.waitUntilHealthy(LocalCluster.DEFAULT_HEALTH_TIMEOUT);
  }

  @Test
  void acknowledgedEntriesSurviveKillOfEveryProcessUnderLoad() throws Exception {
    AtomicLongArray acknowledgedNumbers = new AtomicLongArray(LOG_COUNT);
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      CountDownLatch writtenLogs = new CountDownLatch(LOG_COUNT);
      for (int index = 0; index < LOG_COUNT; index++) {
        appendUntilFailure(client, index, acknowledgedNumbers, writtenLogs);
      }
      assertThat(writtenLogs.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      CLUSTER.getCluster().kill();
    }

    CLUSTER.getCluster().start();

    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      for (int index = 0; index < LOG_COUNT; index++) {
        long acknowledgedNumber = acknowledgedNumbers.get(index);
        // The append that was in flight may have taken effect too.
        assertThat(verifyEntries(client, "restart/" + index))
            .isBetween(acknowledgedNumber, acknowledgedNumber + 1);
      }
    }
  }

  /** Counts {@code writtenLogs} down at the log's 50th acknowledgment. */
  private static CompletableFuture<Void> appendUntilFailure(
      GemlogClient client, int index, AtomicLongArray numbers, CountDownLatch writtenLogs) {
    String log = "restart/" + index;
    return client
        .append(log, encodeEntry(log, numbers.get(index) + 1))
        .thenAccept(
            acknowledgment -> {
              numbers.set(index, acknowledgment.lastEntryNumber());
              if (acknowledgment.lastEntryNumber() == 50) {
                writtenLogs.countDown();
              }
              appendUntilFailure(client, index, numbers, writtenLogs);
            });
  }

  static byte[] encodeEntry(String log, long number) {
    return (log + "#" + number).getBytes(UTF_8);
  }

  /** Asserts that each entry is at its own number, and returns the number of entries. */
  static long verifyEntries(GemlogClient client, String log) {
    long entryCount = 0;
    for (Entry entry : client.read(log, 1, Integer.MAX_VALUE).join().entries()) {
      assertThat(entry.number()).isEqualTo(++entryCount);
      assertThat(entry.data()).isEqualTo(encodeEntry(log, entryCount));
    }
    return entryCount;
  }

  /** Returns one trace per log. The longest recorded trace, by far, goes to one log only. */
  private static List<EditingTrace> loadTraces() throws IOException {
    if (!Files.isDirectory(TRACE_DIRECTORY)) {
      return IntStream.range(0, 10).mapToObj(seed -> EditingTrace.generate(seed, 5_000)).toList();
    }
    List<EditingTrace> recorded = new ArrayList<>(EditingTrace.readDirectory(TRACE_DIRECTORY));
    recorded.sort(Comparator.comparingInt(trace -> trace.transactions().size()));
    int shortCount = Math.max(1, recorded.size() - 1);
    return IntStream.range(0, LOG_COUNT)
        .mapToObj(index -> index == 0 ? recorded.getLast() : recorded.get(index % shortCount))
        .toList();
  }
}
