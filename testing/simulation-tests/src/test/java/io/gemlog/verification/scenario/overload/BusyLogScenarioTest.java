package io.gemlog.verification.scenario.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.StatisticsResult;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One log takes far more writes than all others. */
final class BusyLogScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 12;
  private static final String BUSY_LOG = "busy";
  private static final int ENTRY_BYTES = 10_000;

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final ClusterNode primary = findPrimary(BUSY_LOG);
  private final String otherLog =
      IntStream.range(0, 100)
          .mapToObj(index -> "other/" + index)
          .filter(log -> !findPrimary(log).equals(primary))
          .findFirst()
          .orElseThrow();

  BusyLogScenarioTest() {
    super(/* serverCount= */ 3, SHARD_COUNT, SERVER_SETTINGS, Settings.DEFAULTS);
    awaitResult(client.append(BUSY_LOG, new byte[0]));
    runFor(ofSeconds(2));
  }

  @Test
  void creditLimitsAFloodToHalfOfTheWriteWindow() {
    awaitResult(client.append(otherLog, new byte[1]));
    var writes = messages.select(Write.class);
    List<CompletableFuture<?>> flood = startFlood(client);

    for (int index = 300; index < flood.size(); index += 100) {
      awaitResult(flood.get(index));
      long answeredCount = flood.stream().filter(CompletableFuture::isDone).count();
      assertThat(writes.getSent().size() - answeredCount)
          .isLessThanOrEqualTo(
              SERVER_SETTINGS.get(ReplicationSettings.WRITE_WINDOW) / 2 / ENTRY_BYTES);
    }
  }

  @Test
  void floodAloneGetsAtLeastTheDefaultCredit() {
    var results = messages.select(WriteResult.class);

    startFlood(client).forEach(this::awaitResult);

    assertThat(results.getSent())
        .isNotEmpty()
        .allMatch(result -> result.creditBytes() >= WriteResult.DEFAULT_CREDIT_BYTES);
  }

  @Test
  void floodingClientsWaitWithoutRefusalsAndCountAsBackloggedTime() {
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(49, 50)));
    var refusals = messages.select(Refusal.class);

    startFloods(8).forEach(this::awaitResult);

    assertThat(refusals.wasSent()).isFalse();
    assertThat(fetchBackloggedMillis()).isPositive();
  }

  @Test
  void writesToAnotherShardOfThePrimaryPassTheFloods() {
    String neighborLog =
        IntStream.range(0, 100)
            .mapToObj(index -> "other/" + index)
            .filter(log -> findPrimary(log).equals(primary) && getShard(log) != getShard(BUSY_LOG))
            .findFirst()
            .orElseThrow();
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(49, 50)));
    List<CompletableFuture<?>> floods = startFloods(8);

    for (int count = 0; count < 10; count++) {
      var append = client.append(neighborLog, new byte[ENTRY_BYTES]);
      runFor(ofMillis(250)); // The write and the sync of the running batch, and of the next.
      assertThat(append).isCompleted();
    }
    assertThat(floods.getLast()).isNotDone();
    floods.forEach(this::awaitResult);
  }

  /** The initial credit would carry half of these writes. */
  @Test
  void busyLogIsNotStarvedByALongRoundTrip() {
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(99, 100)));
    List<CompletableFuture<?>> appends = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      appends.add(client.append(index % 50 == 0 ? otherLog : BUSY_LOG, new byte[ENTRY_BYTES]));
      runFor(ofMillis(3));
    }
    runFor(ofMillis(500));

    assertThat(appends).allMatch(CompletableFuture::isDone);
  }

  /** A window of the default buffer size would carry a third of the log's 1 MB/s. */
  @Test
  void subscriberKeepsUpAlthoughItsCreditArrivesLate() {
    Caller reader = createCaller(cluster.getServerAddresses());
    LastEntrySubscriber subscriber = new LastEntrySubscriber();
    reader.client().subscribe(BUSY_LOG, 1).subscribe(subscriber);
    runFor(ofSeconds(1));
    network.setExtraDelay(reader.machine(), primary.getMachine(), ofMillis(600));
    long lastEntryNumber = 0;
    for (int index = 0; index < 1000; index++) {
      lastEntryNumber =
          awaitResult(client.append(BUSY_LOG, new byte[ENTRY_BYTES])).lastEntryNumber();
      runFor(ofMillis(8));
    }

    assertThat(subscriber.lastEntryNumber).isEqualTo(lastEntryNumber);
  }

  @Test
  void tailReadPassesReadsThatWaitForTheDisk() {
    startFlood(client).forEach(this::awaitResult);
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(49, 50)));
    var historyReads =
        IntStream.rangeClosed(1, 40).mapToObj(number -> client.read(BUSY_LOG, number, 1)).toList();
    awaitResult(client.readLast(BUSY_LOG, 1));

    assertThat(historyReads).noneMatch(CompletableFuture::isDone);
    historyReads.forEach(this::awaitResult);
  }

  /** The first of the clients is {@link #client}. */
  private List<CompletableFuture<?>> startFloods(int clientCount) {
    List<CompletableFuture<?>> floods = new ArrayList<>(startFlood(client));
    for (int count = 1; count < clientCount; count++) {
      floods.addAll(startFlood(createCaller(cluster.getServerAddresses()).client()));
    }
    return floods;
  }

  private static List<CompletableFuture<?>> startFlood(GemlogClient writer) {
    return IntStream.range(0, 1000)
        .<CompletableFuture<?>>mapToObj(_ -> writer.append(BUSY_LOG, new byte[ENTRY_BYTES]))
        .toList();
  }

  private long fetchBackloggedMillis() {
    var results = messages.select(StatisticsResult.class).from(primary);
    awaitResult(cluster.getAdmin().getReport());
    return results.getSent().getLast().statistics().getValue(Metric.BACKLOGGED_MILLISECONDS_TOTAL);
  }

  private static int getShard(String log) {
    return LogName.of(log).getRangeIndex(SHARD_COUNT);
  }

  private ClusterNode findPrimary(String log) {
    int shard = getShard(log);
    return cluster.getServer(
        cluster.getMonitor().getView().getShard(shard).getPrimary().serverId());
  }

  private static final class LastEntrySubscriber implements Flow.Subscriber<Entry> {
    long lastEntryNumber;

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(Entry entry) {
      lastEntryNumber = entry.number();
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onComplete() {}
  }
}
