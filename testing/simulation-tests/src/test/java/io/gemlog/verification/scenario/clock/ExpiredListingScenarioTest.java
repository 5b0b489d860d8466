package io.gemlog.verification.scenario.clock;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Listings of a shard with many expired logs. Times are simulated. */
final class ExpiredListingScenarioTest extends ShardScenario {
  private static final int LOG_COUNT = 5_000;

  @Test
  void smallPagePassesLogsThatExpiredAfterAFailover() {
    createExpiringLogs(/* intervalMillis= */ 0);
    List<String> names = IntStream.range(10, 30).mapToObj("kept/%d"::formatted).toList();
    names.forEach(name -> awaitResult(client.append(name, encode("a"))));
    failOver(backup1);
    runFor(ofSeconds(10));

    var page = awaitResult(client.withTimeout(ofSeconds(3)).listPage("", "", 2));

    assertThat(page.names()).isEqualTo(names.subList(0, 2));
    assertThat(awaitResult(client.list("kept/"))).isEqualTo(names);
  }

  @Test
  void listingSucceedsWhileLogsKeepExpiring() {
    createExpiringLogs(/* intervalMillis= */ 1);
    runFor(ofSeconds(5));

    assertThat(awaitResult(client.withTimeout(ofSeconds(1)).list("")))
        .contains(LOG, "expiring/4999")
        .doesNotContain("expiring/0000");
  }

  @Test
  void listingOmitsExpiredLogsWhoseDeletionIsPaced() {
    int versionCount = 500;
    long expiryMillis = primary.getMachine().getProcess().getClockMillis() + 20_000;
    var expiry = LogProperties.of(Map.of(EXPIRES_AT_MILLIS, Long.toString(expiryMillis)));
    List<String> logs = List.of("first", "second", "third", "fourth");
    for (String log : logs) {
      var end =
          awaitResult(client.appendBatchIf(log, WriteCondition.NONE, List.of(encode("a")), expiry))
              .cursor();
      IntStream.range(0, versionCount)
          .mapToObj(index -> client.putNamedSnapshot(log, "v" + index, end, encode("a")))
          .toList()
          .forEach(this::awaitResult);
    }
    var deletes =
        messages
            .select(Replicate.class)
            .to(backup1)
            .where(sent -> sent.record().slotChanges().size() >= versionCount);
    waitUntil(deletes::wasSent);
    assertThat(deletes.getSent()).hasSizeLessThan(logs.size());

    assertThat(awaitResult(client.list(""))).containsExactly(LOG);
  }

  /** The first log expires in 5 s. */
  private void createExpiringLogs(long intervalMillis) {
    long firstMillis = caller.machine().getProcess().getClockMillis() + 5_000;
    IntStream.range(0, LOG_COUNT)
        .mapToObj(
            index ->
                client.appendBatchIf(
                    "expiring/%04d".formatted(index),
                    WriteCondition.NONE,
                    List.of(encode("a")),
                    LogProperties.of(
                        Map.of(
                            EXPIRES_AT_MILLIS,
                            Long.toString(firstMillis + index * intervalMillis)))))
        .toList()
        .forEach(this::awaitResult);
  }
}
