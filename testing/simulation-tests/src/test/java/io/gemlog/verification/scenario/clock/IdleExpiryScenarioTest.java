package io.gemlog.verification.scenario.clock;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static io.gemlog.protocol.LifecycleProperties.RETAIN_ENTRIES;
import static io.gemlog.protocol.LifecycleProperties.RETAIN_SECONDS;
import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.MessageScript;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.WallClocks;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that get no request expire and are trimmed on time, whichever primary has their timers. */
final class IdleExpiryScenarioTest extends ShardScenario {
  /** Their timers take several times the share of {@code memory-budget}. */
  private static final int MANY_LOGS = 3_000;

  private static final String LONG_PREFIX = "x".repeat(400);

  private final MessageScript.Selection<Replicate> records = messages.select(Replicate.class);

  IdleExpiryScenarioTest() {
    super(3, SERVER_SETTINGS.with(MemoryShare.BUDGET, "182MiB"));
  }

  @Test
  void inheritedLogsExpireAndAreTrimmedThroughRepeatedFailovers() {
    createLogs("ttl/", 10, TTL_SECONDS, 20);
    createLogs("aged/", 10, RETAIN_SECONDS, 20);

    for (int count = 0; count < 3; count++) {
      ClusterNode failed = getMembers().getFirst();
      failOver(getMembers().get(1));
      restart(failed);
      waitUntil(() -> getMembers().size() == 3);
      runFor(ofSeconds(4));
    }
    runFor(ofSeconds(12));

    assertThat(countEmptiedLogs("ttl/")).isEqualTo(10);
    assertThat(countEmptiedLogs("aged/")).isEqualTo(10);
  }

  @Test
  void shortRetentionsApplyBesideMoreLongOnesThanTimersFit() {
    createLogs(LONG_PREFIX, MANY_LOGS, RETAIN_SECONDS, 86_400);
    runFor(ofSeconds(5));

    createLogs(LONG_PREFIX + "aged/", 10, RETAIN_SECONDS, 2);
    createLogs(LONG_PREFIX + "counted/", 10, RETAIN_ENTRIES, 0);
    runFor(ofSeconds(3));

    assertThat(countEmptiedLogs(LONG_PREFIX)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {TTL_SECONDS, RETAIN_SECONDS})
  void moreLogsThanTimersFitAreNeitherEarlyNorLate(String key) {
    createLogs(LONG_PREFIX, MANY_LOGS, key, 200);

    runFor(ofSeconds(195));
    assertThat(countEmptiedLogs(LONG_PREFIX)).isZero();
    runFor(ofSeconds(25));
    assertThat(countEmptiedLogs(LONG_PREFIX)).isEqualTo(MANY_LOGS);
  }

  @Test
  void idleLogExpiresOnceAStepOfTheClocksIsConfirmed() {
    long nowMillis = caller.machine().getProcess().getClockMillis();
    createLogs("dated/", 1, EXPIRES_AT_MILLIS, nowMillis + ofHours(1).toMillis());
    runFor(ofSeconds(2));
    WallClocks.jumpAllClocks(this, ofHours(2));

    awaitResult(cluster.getAdmin().confirmTime(Instant.ofEpochMilli(nowMillis).plus(ofHours(2))));
    runFor(ofSeconds(3));

    assertThat(countEmptiedLogs("dated/")).isEqualTo(1);
  }

  private void createLogs(String prefix, int count, String key, long value) {
    LogProperties properties = LogProperties.of(Map.of(key, Long.toString(value)));
    IntStream.range(0, count)
        .mapToObj(
            index ->
                client.appendBatchIf(
                    prefix + index, WriteCondition.NONE, List.of(encode("a")), properties))
        .toList()
        .forEach(this::awaitResult);
  }

  /** Counts the deletes and trims in the records, since a request would apply an expiry itself. */
  private long countEmptiedLogs(String prefix) {
    return records.getSent().stream()
        .map(message -> message.record().change())
        .filter(change -> change instanceof LogChange.Reset || change instanceof LogChange.Trim)
        .map(change -> ((LogChange) change).name().toString())
        .filter(name -> name.startsWith(prefix))
        .distinct()
        .count();
  }
}
