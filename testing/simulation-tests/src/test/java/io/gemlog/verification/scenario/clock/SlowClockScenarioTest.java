package io.gemlog.verification.scenario.clock;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.WallClocks;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Clocks that are behind give no entry a timestamp for which a retention trims it early. */
final class SlowClockScenarioTest extends ShardScenario {
  private static final String RETAINED_LOG = "retained";

  @Test
  void isolatedPrimaryWithASlowClockStampsTheClustersTime() {
    primary.getMachine().getClock().jumpWallClock(ofDays(-2));
    runFor(ofSeconds(2));
    cluster.getNodes().stream()
        .filter(node -> !node.equals(primary))
        .forEach(node -> network.partition(List.of(node.getMachine())));
    runFor(ofSeconds(7));

    var append = createRetainedLog();
    runFor(ofMillis(500));
    network.healAllLinks();
    awaitResult(append);

    assertEntryIsRetained();
  }

  @Test
  void jumpOfAllClocksBackTrimsNothing() {
    WallClocks.jumpAllClocks(this, ofDays(-2));
    runFor(ofSeconds(4));
    awaitResult(createRetainedLog());
    assertThat(getStepSeconds()).isGreaterThan(ofDays(1).toSeconds());
    WallClocks.jumpAllClocks(this, ofDays(2));

    assertEntryIsRetained();
    assertThat(getStepSeconds()).isZero();
  }

  @Test
  void nodesThatAllStartWithSlowClocksContinueFromTheStoredTime() {
    runFor(ofSeconds(2));
    powerOff(cluster.getNodes().toArray(ClusterNode[]::new));
    WallClocks.jumpAllClocks(this, ofDays(-2));
    recoverCluster();
    awaitResult(createRetainedLog());
    WallClocks.jumpAllClocks(this, ofDays(2));

    assertEntryIsRetained();
  }

  @Test
  void fastMonotonicClockLeavesTimestampsRight() {
    primary.getMachine().getClock().setRate(2);
    runFor(ofSeconds(60));
    primary.getMachine().getClock().synchronize();
    runFor(ofSeconds(3));

    awaitResult(createRetainedLog());

    assertThat(getTrueMillis() - readEntry().timestampMillis()).isBetween(-1_000L, 1_000L);
  }

  private CompletableFuture<?> createRetainedLog() {
    return client.appendBatchIf(
        RETAINED_LOG,
        WriteCondition.NONE,
        List.of(encode("saved")),
        LogProperties.of(Map.of(LifecycleProperties.RETAIN_SECONDS, "86400")));
  }

  private void assertEntryIsRetained() {
    runFor(ofSeconds(3));
    assertThat(getTrueMillis() - readEntry().timestampMillis()).isBetween(0L, 60_000L);
  }

  private Entry readEntry() {
    List<Entry> entries = awaitResult(client.read(RETAINED_LOG, ReadRange.ALL)).entries();
    assertThat(entries).hasSize(1);
    return entries.getFirst();
  }

  private long getStepSeconds() {
    return awaitResult(cluster.getAdmin().getReport()).unconfirmedClockStepSeconds();
  }

  private long getTrueMillis() {
    return caller.machine().getProcess().getClockMillis();
  }
}
