package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tenant chooses names that one of twelve servers stores, whose index holds 3,200 logs. */
final class ChosenNamesScenarioTest extends ClusterScenario {
  private static final int LOG_CAPACITY = 3200;
  private static final int SERVER_ID = 1;

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  ChosenNamesScenarioTest() {
    super(
        /* serverCount= */ 12,
        /* shardCount= */ 72,
        Settings.DEFAULTS.with(StorageSettings.LOG_INDEX_SIZE, 64 * LOG_CAPACITY + "B"),
        Settings.DEFAULTS);
  }

  @Test
  void otherTenantCanCreateLogsOnThatServer() {
    List<String> names = selectNames("large/", LOG_CAPACITY + LOG_CAPACITY / 8);
    var ttl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1000"));
    Function<String, CompletableFuture<?>> create = name -> client.append(name, encode("a"));
    names.subList(0, LOG_CAPACITY).stream().map(create).toList().forEach(this::awaitResult);
    runFor(ofSeconds(1));
    // These nearly use up the eighth between the capacity and the reserve.
    for (String name : names.subList(0, 88)) {
      awaitResult(client.appendBatchIf(name, WriteCondition.NONE, List.of(), ttl));
    }

    assertSomeAreRefused(names.subList(LOG_CAPACITY, names.size()), create);

    assertThat(selectNames("small/", 10).stream().map(create).toList())
        .allSatisfy(this::awaitResult);
  }

  private List<String> selectNames(String prefix, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(name -> cluster.getMonitor().getShardOf(name).hasCopyOn(SERVER_ID))
        .limit(count)
        .toList();
  }

  /** The writes leave time for the reports of the index's level. */
  private void assertSomeAreRefused(
      List<String> names, Function<String, CompletableFuture<?>> write) {
    int refusalCount = 0;
    for (String name : names) {
      CompletableFuture<?> result = write.apply(name);
      waitUntil(result::isDone);
      if (result.isCompletedExceptionally()) {
        assertThat(result.exceptionNow()).isInstanceOf(RejectedException.class);
        refusalCount++;
      }
      runFor(Duration.ofMillis(10));
    }
    assertThat(refusalCount).isPositive();
  }
}
