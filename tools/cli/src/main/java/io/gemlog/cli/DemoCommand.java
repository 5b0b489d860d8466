package io.gemlog.cli;

import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Interval;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.trace.EditingTrace;
import io.gemlog.bench.trace.TraceReplay;
import io.gemlog.cli.admin.AdminDescribeCommand;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(description = "Kill a primary of a temporary cluster under load, and verify every edit.")
final class DemoCommand extends Subcommand {
  private static final int NODE_COUNT = 3;
  private static final int DOCUMENT_COUNT = 30;
  private static final int SUBSCRIBERS_PER_DOCUMENT = 2;
  private static final int EDITS_PER_SECOND = 1500;
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration PHASE = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Override
  protected void run(StandardStreams streams) throws IOException, InterruptedException {
    printStep(streams, "Starting %d data servers and %d controllers...", NODE_COUNT, NODE_COUNT);
    try (TemporaryCluster temporary = TemporaryCluster.start(NODE_COUNT, NODE_COUNT);
        AdminClient admin =
            AdminClient.connect(temporary.getCluster().getControllerAddresses(), TIMEOUT);
        TraceReplay replay = startEditors(temporary.getCluster())) {
      printStep(
          streams,
          "%d editors save %,d edits a second. Each document has %d live subscribers.",
          DOCUMENT_COUNT,
          EDITS_PER_SECOND,
          SUBSCRIBERS_PER_DOCUMENT);
      LogName log = LogName.of(replay.getLogNames().getFirst());
      Thread.sleep(WARM_UP);
      ShardConfiguration before = AdminDescribeCommand.getConfiguration(admin, log);
      long healthyNanos = System.nanoTime();
      Thread.sleep(PHASE);

      LocalNode primary =
          temporary.getCluster().getServer(Partitions.getServerId(before.getPrimary().serverId()));
      printStep(streams, "Killing %s, the primary of the first document, with SIGKILL...", primary);
      long killNanos = System.nanoTime();
      primary.kill();
      Thread.sleep(PHASE);
      long recoveredNanos = System.nanoTime();
      ShardConfiguration after = AdminDescribeCommand.getConfiguration(admin, log);
      printStep(
          streams,
          "%s has taken over, in epoch %d.",
          temporary.getCluster().getServer(Partitions.getServerId(after.getPrimary().serverId())),
          after.epoch());

      RunResult result = replay.awaitResult(TIMEOUT);
      // Edits that were in flight at the kill belong to the failover.
      long failoverNanos = killNanos - PHASE.dividedBy(10).toNanos();
      printStep(
          streams,
          "\nLongest wait for a save: %d ms before the kill, %d ms during the failover.",
          replay.getMetrics().getLongestSave(healthyNanos, failoverNanos).toMillis(),
          replay.getMetrics().getLongestSave(failoverNanos, recoveredNanos).toMillis());
      reportResult(streams, result);
    }
    printStep(streams, "The cluster is removed. To start one that stays: gemlog cluster start");
  }

  private static TraceReplay startEditors(LocalCluster cluster) {
    long seconds = WARM_UP.plus(PHASE.multipliedBy(2)).toSeconds() + 1;
    int editCount = (int) (seconds * EDITS_PER_SECOND / DOCUMENT_COUNT);
    List<EditingTrace> traces =
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(seed -> EditingTrace.generate(seed, editCount))
            .toList();
    return TraceReplay.start(
        GemlogClient.builder(cluster.getBootstrapAddresses()).timeout(TIMEOUT),
        traces,
        new TraceReplay.Options(DOCUMENT_COUNT, SUBSCRIBERS_PER_DOCUMENT, EDITS_PER_SECOND));
  }

  private static void reportResult(StandardStreams streams, RunResult result) throws IOException {
    if (result.violationCount() > 0 || !result.errors().isEmpty()) {
      throw new IOException(
          "verification failed: violations=%s errors=%s"
              .formatted(result.violations(), result.errors()));
    }
    Interval total = result.measurement().sumWithDrain();
    printStep(
        streams,
        "Saved %,d edits with a median wait of %.1f ms, and none failed.",
        total.getCount(Counter.ACKNOWLEDGED_APPENDS),
        total.getPercentileMillis(Latency.APPEND, 50));
    printStep(
        streams,
        "Verified: every subscriber and a fresh reader rebuilt all %d documents exactly.",
        result.readBackLogCount());
  }

  private static void printStep(StandardStreams streams, String template, Object... arguments)
      throws IOException {
    streams.printLine(template.formatted(arguments));
    streams.output().flush();
  }
}
