package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The largest number of concurrent prefix deletions. Times are simulated. */
final class ManyDeletionsScenarioTest extends TenantScenario {
  private static final int PREFIX_COUNT = 256;

  @Test
  void manyPrefixesTakeAtMostFourTimesAsLongAsOneWithAsManyLogs() {
    createLogs(PREFIX, PREFIX_COUNT);
    Duration singleDuration = measureDeletions(List.of(PREFIX));
    List<String> prefixes =
        IntStream.range(0, PREFIX_COUNT).mapToObj(index -> index + "/").toList();
    prefixes.forEach(prefix -> createLogs(prefix, 1));

    Duration duration = measureDeletions(prefixes);

    assertThat(duration).isLessThan(singleDuration.multipliedBy(4));
  }

  @Test
  void sharedSweepDeletesEveryLogOfItsPrefixesAndNoOther() {
    List<String> prefixes = IntStream.range(0, 20).mapToObj(index -> PREFIX + index + "/").toList();
    prefixes.forEach(prefix -> createLogs(prefix, 150));
    createLogs(PREFIX + "kept/", 100);
    var links = LogProperties.of(Map.of(ForkProperties.LINKED, "true"));
    awaitResult(client.deleteKeeping(PREFIX + "19/0", WriteCondition.NONE, links));

    var deletions =
        prefixes.stream().map(prefix -> tenants.deletePrefix(prefix, ofMinutes(2))).toList();
    runFor(ofMillis(30));
    crash(findPrimary(PREFIX + "0/0"));
    deletions.forEach(this::awaitResult);

    assertThat(awaitResult(client.list(""))).hasSize(100).allMatch(log -> log.contains("kept/"));
    assertThat(ForkProperties.isLinked(awaitResult(client.getState(PREFIX + "19/0")))).isFalse();
  }

  private Duration measureDeletions(List<String> prefixes) {
    long startNanos = simulation.getNowNanos();
    prefixes.stream()
        .map(prefix -> tenants.deletePrefix(prefix, ofMinutes(2)))
        .toList()
        .forEach(this::awaitResult);
    Duration duration = Duration.ofNanos(simulation.getNowNanos() - startNanos);
    assertThat(awaitResult(client.list(""))).isEmpty();
    return duration;
  }
}
