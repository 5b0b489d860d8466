package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogPage;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a listing costs, counted in messages and in the order of answers. */
final class ListingScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 48;
  private static final List<String> NAMES =
      IntStream.range(0, 3_000).mapToObj("doc/%04d"::formatted).toList();

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  ListingScenarioTest() {
    super(
        /* serverCount= */ 3,
        SHARD_COUNT,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "1B"),
        Settings.DEFAULTS);
    NAMES.stream()
        .map(name -> client.append(name, encode("a")))
        .toList()
        .forEach(this::awaitResult);
    awaitResult(client.append("other", encode("a")));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, SessionMessage.PROTOCOL_VERSION})
  void pagesHoldAllNamesInOrder(int protocolVersion) {
    Caller caller = createCaller(cluster.getServerAddresses());
    caller.machine().setMaxProtocolVersion(protocolVersion);

    for (int start = 0; start < NAMES.size(); start += 300) {
      String afterName = start == 0 ? "" : NAMES.get(start - 1);
      assertThat(awaitResult(caller.client().listPage("doc/", afterName, 300)))
          .isEqualTo(new LogPage(NAMES.subList(start, start + 300), start + 300 == NAMES.size()));
    }
  }

  @Test
  void laterPageReadsNoDiskAndTransfersFewNames() {
    awaitResult(client.listPage("", "", 1));
    NAMES.subList(0, 1_000).stream().map(client::delete).toList().forEach(this::awaitResult);
    cluster.getServers().forEach(server -> server.getDisk().stall(Duration.ofMinutes(5)));
    var results = messages.select(ListResult.class);

    assertThat(awaitResult(client.listPage("doc/", "", 100)).names())
        .isEqualTo(NAMES.subList(1_000, 1_100));
    assertThat(results.getSent().stream().mapToInt(result -> result.names().size()).sum())
        .isLessThan(400);
  }

  @Test
  void cancelledListingSendsNoFurtherRequest() {
    var requests = messages.select(ListLogs.class);

    client.list("").cancel(false);
    runFor(ofSeconds(1));

    assertThat(requests.getSent()).hasSize(1);
  }

  @Test
  void readFromDiskPassesListingsOfItsConnection() {
    cluster.getServers().forEach(server -> server.getDisk().setLatency(Delay.ofMillis(19, 20)));
    var requests = messages.select(ListLogs.class);
    var listings = IntStream.range(0, 100).mapToObj(_ -> client.list("other")).toList();
    waitUntil(() -> requests.getSent().size() > 1_000);

    awaitResult(client.withTimeout(ofMillis(100)).read(NAMES.getFirst(), 1, 1));

    assertThat(listings).noneMatch(CompletableFuture::isDone);
    assertThat(listings).map(this::awaitResult).containsOnly(List.of("other"));
  }
}
