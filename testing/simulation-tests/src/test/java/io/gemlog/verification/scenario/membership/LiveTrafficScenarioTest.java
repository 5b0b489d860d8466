package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Servers leave and return while clients keep writing. */
final class LiveTrafficScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 12;

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final ClusterNode server = cluster.getServer(1);
  private final List<CompletableFuture<?>> appends = new ArrayList<>();
  private boolean writing = true;

  LiveTrafficScenarioTest() {
    super(
        /* serverCount= */ 3,
        SHARD_COUNT,
        SERVER_SETTINGS
            .with(ReplicationSettings.TRANSFER_RATE, "256KiB")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "4KiB"),
        Settings.DEFAULTS);
  }

  @Test
  void stoppingServerLeavesItsShardsBeforeItExits() {
    startWriting(this::selectNextLog, 16, ofMillis(5));
    runFor(ofSeconds(1));
    server.setDowntime(Duration.ofDays(1));
    server.getMachine().stopNode();
    waitUntil(() -> !server.getMachine().isRunning());

    assertThat(cluster.getMonitor().getShards())
        .allMatch(shard -> shard.members().size() == 2 && shard.findMember(server.getId()) == null);
    assertAppendsSucceed();
  }

  @Test
  void stoppingServerExitsAlthoughTheControllersAreSilent() {
    startWriting(this::selectNextLog, 16, ofMillis(5));
    runFor(ofSeconds(1));
    cluster.getControllers().forEach(this::powerOff);
    server.setDowntime(Duration.ofDays(1));
    server.getMachine().stopNode();
    runFor(ofSeconds(2));

    assertThat(server.getMachine().isRunning()).isFalse();
  }

  @Test
  void returningServerCopiesEveryShardBeforeItJoinsOne() {
    powerOff(server);
    startWriting(this::selectNextLog, 1024, ofMillis(2));
    runFor(ofSeconds(2));
    assertAppendsSucceed();
    var streamRequests = messages.select(RequestStream.class);
    var lastPages =
        messages
            .select(ChangesResult.class)
            .where(result -> result.page() != null && result.page().last());
    restart(server);
    waitUntil(streamRequests::wasSent);

    assertThat(lastPages.getSent().stream().map(ChangesResult::shard).distinct())
        .hasSize(SHARD_COUNT);
  }

  @Test
  void learnerJoinsAlthoughWritesExceedTheTransferRate() {
    powerOff(server);
    startWriting(() -> "hot", 1024, ofMillis(1));
    runFor(ofSeconds(2));
    restart(server);
    waitUntil(() -> cluster.getUnconvergedShards().isEmpty());

    assertAppendsSucceed();
  }

  private String selectNextLog() {
    return "log/" + appends.size();
  }

  private void startWriting(Supplier<String> logs, int entryBytes, Duration interval) {
    if (writing) {
      appends.add(client.append(logs.get(), new byte[entryBytes]));
      simulation.schedule(interval, () -> startWriting(logs, entryBytes, interval));
    }
  }

  private void assertAppendsSucceed() {
    writing = false;
    appends.forEach(this::awaitResult);
  }
}
