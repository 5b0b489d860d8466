package io.gemlog.verification.scenario.overload;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingSubscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One shard commits nothing, while its clients send more than its primary may hold in memory. */
final class StalledShardScenarioTest extends ClusterScenario {
  private static final String STALLED_LOG = "stalled";
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final int WRITER_COUNT = 80;
  private static final int APPENDS_PER_WRITER = 30;
  private static final int ENTRY_BYTES = 10_000;

  /** Writes to both logs, on one connection. */
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  private final ShardConfiguration stalledShard = cluster.getMonitor().getShardOf(STALLED_LOG);
  private final String neighborLog =
      IntStream.range(0, 1000)
          .mapToObj(index -> "other/" + index)
          .filter(this::isNeighborLog)
          .findFirst()
          .orElseThrow();
  private final List<List<CompletableFuture<Acknowledgment>>> stalledAppendsByWriter =
      new ArrayList<>();

  StalledShardScenarioTest() {
    super(
        /* serverCount= */ 3,
        /* shardCount= */ 120,
        SERVER_SETTINGS.with(ReplicationSettings.MAX_PENDING_BYTES, MAX_PENDING_BYTES + "B"),
        Settings.DEFAULTS);
  }

  @Test
  void anotherShardOfThePrimaryServesAppendsReadsAndSubscriptions() {
    RecordingSubscriber subscriber = RecordingSubscriber.subscribe(client, neighborLog, 1);
    stallShard();

    for (int entryCount = 1; entryCount <= 200; entryCount++) {
      var append = client.append(neighborLog, new byte[ENTRY_BYTES]);
      var read = client.readLast(neighborLog, 1);
      runFor(ofMillis(10));
      assertThat(append).isCompleted();
      assertThat(read).isCompleted();
      assertThat(subscriber.entries).hasSize(entryCount);
    }
    assertThat(stalledAppendsByWriter).noneMatch(appends -> appends.getFirst().isDone());
  }

  @Test
  void stalledWritesStayWithinTheMemoryLimitAndThenApplyOnceInOrder() {
    var refusals = messages.select(Refusal.class);
    stallShard();
    for (int millis = 0; millis < 2000; millis++) {
      runFor(ofMillis(1));
      assertThat(getPendingWriteBytes()).isBetween(1L, MAX_PENDING_BYTES);
    }
    assertThat(refusals.wasSent()).isTrue();

    messages.stopDropping();

    for (List<CompletableFuture<Acknowledgment>> appends : stalledAppendsByWriter) {
      assertThat(appends).map(append -> awaitResult(append).lastEntryNumber()).isSorted();
    }
    assertThat(awaitResult(client.getLastEntryNumber(STALLED_LOG)))
        .isEqualTo(WRITER_COUNT * APPENDS_PER_WRITER);
    assertThat(getPendingWriteBytes()).isZero();
  }

  @Test
  void burstToAnotherShardOfThePrimaryIsNotThrottled() {
    long baselineNanos = measureNeighborBurstNanos();
    stallShard();
    runFor(ofMillis(200));

    assertThat(measureNeighborBurstNanos()).isLessThan(4 * baselineNanos);
  }

  private long measureNeighborBurstNanos() {
    long startNanos = simulation.getNowNanos();
    startAppends(client, neighborLog, 500).forEach(this::awaitResult);
    return simulation.getNowNanos() - startNanos;
  }

  private void stallShard() {
    messages.select(Replicate.class).where(sent -> sent.shard() == stalledShard.shard()).drop();
    messages.select(Propose.class).drop();
    for (int index = 0; index < WRITER_COUNT; index++) {
      GemlogClient writer =
          index == 0 ? client : createCaller(cluster.getServerAddresses()).client();
      stalledAppendsByWriter.add(startAppends(writer, STALLED_LOG, APPENDS_PER_WRITER));
    }
  }

  private static List<CompletableFuture<Acknowledgment>> startAppends(
      GemlogClient writer, String log, int count) {
    return Stream.generate(() -> writer.append(log, new byte[ENTRY_BYTES])).limit(count).toList();
  }

  private boolean isNeighborLog(String log) {
    ShardConfiguration configuration = cluster.getMonitor().getShardOf(log);
    return configuration.shard() != stalledShard.shard()
        && configuration.getPrimary().equals(stalledShard.getPrimary());
  }

  private long getPendingWriteBytes() {
    ClusterNode primary = cluster.getServer(stalledShard.getPrimary().serverId());
    DataServer server = (DataServer) requireNonNull(primary.getMachine().findNode());
    return server.getStatistics().getValue(Metric.PENDING_WRITE_BYTES);
  }
}
