package io.gemlog.verification.scenario.tenant;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.scenario.OpenBugError;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The largest number of concurrent prefix deletions. Times are simulated. */
final class ManyDeletionsScenarioTest extends TenantScenario {
  private static final int PREFIX_COUNT = 256;

  @Test
  @ExpectedToFail(
      value = "each deletion takes at least three paced steps of its own in each shard",
      withExceptions = OpenBugError.class)
  void manyPrefixesTakeAtMostFourTimesAsLongAsOneWithAsManyLogs() {
    createLogs(PREFIX, PREFIX_COUNT);
    Duration singleDuration = measureDeletions(List.of(PREFIX));
    List<String> prefixes =
        IntStream.range(0, PREFIX_COUNT).mapToObj(index -> index + "/").toList();
    prefixes.forEach(prefix -> createLogs(prefix, 1));

    Duration duration = measureDeletions(prefixes);

    checkOpenBug(() -> assertThat(duration).isLessThan(singleDuration.multipliedBy(4)));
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
