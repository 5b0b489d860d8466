package io.gemlog.verification.scenario.tenant;

import static io.gemlog.client.RejectedException.Reason.QUOTA_EXCEEDED;
import static io.gemlog.client.RejectedException.Reason.RATE_LIMITED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.client.admin.PrefixUsage;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.message.TenantMessage.UsageReport;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.Usage;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Quotas hold through failures, and a refused tenant delays no other. */
final class QuotaScenarioTest extends TenantScenario {
  @Test
  void usageCountsWhatIsRetainedUnderExactlyThePrefix() {
    createLogs(PREFIX, 600);
    createLogs("acme2/", 5);
    List<byte[]> batch = List.of(new byte[9_998], new byte[9], new byte[9]);
    awaitResult(client.appendBatch(PREFIX + 0, batch));
    awaitResult(client.trim(PREFIX + 0, 3));
    awaitResult(client.delete(PREFIX + 1));

    assertThat(getUsage(PREFIX)).isEqualTo(new Usage(599, 598 * 100 + 20));
    assertThat(getUsage("acme")).isEqualTo(new Usage(604, 603 * 100 + 20));
    assertThat(getUsage("other/")).isEqualTo(Usage.ZERO);

    awaitResult(client.appendBatch(PREFIX + 2, batch));
    awaitResult(client.trim(PREFIX + 2, 3));
    awaitResult(client.delete(PREFIX + 3));
    runFor(ofSeconds(1));
    assertThat(getUsage(PREFIX)).isEqualTo(new Usage(598, 596 * 100 + 40));
  }

  @Test
  void measurementIsExactUnderConcurrentWrites() {
    createLogs(PREFIX, 2_000);
    CompletableFuture<PrefixUsage> first = tenants.getUsage(PREFIX);
    int stepCount = 0;
    for (; !first.isDone() || stepCount < 100; stepCount++) {
      var _ = client.append(PREFIX + (1_999 - stepCount % 500), new byte[ENTRY_BYTES]);
      var _ = client.delete(PREFIX + stepCount);
      var _ = client.append(PREFIX + stepCount, new byte[ENTRY_BYTES]);
      runFor(ofMillis(1));
    }
    runFor(ofSeconds(1));

    assertThat(getUsage(PREFIX)).isEqualTo(new Usage(2_000, (2_000 + stepCount) * 100L));
  }

  @Test
  void snapshotsCountForTheirLogUntilItExpires() {
    setQuota(new QuotaLimits(2L, null, null));
    LogProperties ttl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "5"));
    awaitResult(client.appendBatchIf(PREFIX, WriteCondition.NONE, List.of(new byte[1]), ttl));
    List<Optional<Reason>> outcomes = new ArrayList<>();
    for (int version = 0; version < 5; version++) {
      LogCursor at = LogCursor.ofEntryNumber(1);
      var put = client.putNamedSnapshot(PREFIX, "v" + version, at, new byte[10_000]);
      outcomes.add(awaitResult(findRejection(put)));
    }
    runFor(ofSeconds(1));
    Usage counted = getUsage(PREFIX);

    assertThat(outcomes).endsWith(Optional.empty(), Optional.of(QUOTA_EXCEEDED));
    assertThat(counted.logCount()).isEqualTo(2);
    assertThat(counted.bytes()).isBetween(40_000L, 41_000L);
    assertThat(getUsage("acme")).as("measured from the disk").isEqualTo(counted);
    runFor(ofSeconds(8));
    assertThat(getUsage(PREFIX)).isEqualTo(Usage.ZERO);
  }

  @Test
  void logLimitCountsExistingLogsAndEndsWithADelete() {
    createLogs(PREFIX, 10);
    setQuota(new QuotaLimits(10L, null, null));

    assertAllCreationsRefused();
    assertThat(tryAppend(PREFIX + 0)).isEmpty();
    assertThat(tryAppend("other/0")).isEmpty();
    assertThatThrownBy(() -> awaitResult(client.fence(PREFIX + "new")))
        .hasMessageContaining("logCount=11 would exceed maxLogs=10");

    awaitResult(client.delete(PREFIX + 0));
    runFor(ofMillis(100));
    assertThat(tryAppend(PREFIX + "next")).isEmpty();
    runFor(ofMillis(100));
    assertAllCreationsRefused();

    setQuota(QuotaLimits.NONE);
    createLogs(PREFIX + "free/", 30);
  }

  @Test
  void byteLimitLetsATenantFreeItsSpace() {
    setQuota(new QuotaLimits(null, 1_000L, null));
    awaitResult(client.appendBatch(PREFIX + 0, Collections.nCopies(10, new byte[ENTRY_BYTES])));
    runFor(ofMillis(100));
    assertThat(tryAppend(PREFIX + 0)).contains(QUOTA_EXCEEDED);
    assertAllCreationsRefused();

    awaitResult(client.putConfirmedSnapshot(PREFIX + 0, LogCursor.ofEntryNumber(10), new byte[9]));
    awaitResult(client.trim(PREFIX + 0, 11));
    runFor(ofSeconds(1));
    assertThat(tryAppend(PREFIX + 1)).isEmpty();
  }

  @Test
  void forkCountsForItsTarget() {
    awaitResult(client.appendBatch("template", Collections.nCopies(6, new byte[ENTRY_BYTES])));
    setQuota(new QuotaLimits(null, 1_000L, null));

    awaitResult(client.fork("template", PREFIX + 0));
    runFor(ofMillis(100));

    assertThat(getUsage(PREFIX).bytes()).isBetween(600L, 700L);
    assertThat(awaitResult(findRejection(client.fork("template", PREFIX + 1))))
        .contains(QUOTA_EXCEEDED);
    awaitResult(client.fork(PREFIX + 0, "other/0"));
  }

  @Test
  void everyEnclosingQuotaApplies() {
    setQuota(new QuotaLimits(3L, null, null));
    awaitResult(tenants.setQuota(PREFIX + "docs/", new QuotaLimits(2L, null, null)));
    createLogs(PREFIX + "docs/", 2);
    runFor(ofMillis(100));

    assertThat(tryAppend(PREFIX + "docs/2")).contains(QUOTA_EXCEEDED);
    assertThat(tryAppend(PREFIX + "chat")).isEmpty();
    runFor(ofMillis(100));
    assertAllCreationsRefused();
    assertThat(awaitResult(tenants.listQuotas()))
        .extracting(PrefixQuota::prefix)
        .containsExactly(PREFIX, PREFIX + "docs/");
  }

  @Test
  void floodOvershootsLittle() {
    setQuota(new QuotaLimits(1_000L, null, null));
    for (int index = 0; index < 4_000; index++) {
      var _ = startAppend(PREFIX + index);
      if (index % 20 == 0) {
        runFor(ofMillis(1));
      }
    }
    runFor(ofSeconds(1));

    assertThat(awaitResult(client.list(PREFIX))).hasSizeBetween(1_000, 1_250);
  }

  @Test
  void refusalsMakeASharedClientRepeatNoWrite() {
    setQuota(new QuotaLimits(0L, null, null));
    createLogs("other/", 100);
    int[] attemptCount = {0};
    network.addObserver((_, _, message) -> attemptCount[0] += message instanceof Write ? 1 : 0);
    List<CompletableFuture<Optional<Reason>>> refused = new ArrayList<>();
    List<CompletableFuture<Optional<Reason>>> accepted = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      refused.add(startAppend(PREFIX + index));
      accepted.add(startAppend("other/" + index % 100));
    }

    refused.forEach(append -> assertThat(awaitResult(append)).contains(QUOTA_EXCEEDED));
    accepted.forEach(append -> assertThat(awaitResult(append)).isEmpty());
    assertThat(attemptCount[0]).isEqualTo(1_000);
  }

  @Test
  void rateIsSharedByAllServersAndAvailableToOneLog() {
    setQuota(new QuotaLimits(null, null, 10_000L));
    for (int logCount : new int[] {1, 50}) {
      List<CompletableFuture<Optional<Reason>>> appends = new ArrayList<>();
      for (int index = 0; index < 5_000; index++) {
        appends.add(startAppend(PREFIX + index % logCount));
        runFor(ofMillis(2));
      }
      runFor(ofSeconds(3));

      // Ten seconds at the rate, and a burst of one second.
      assertThat(appends.stream().filter(append -> append.join().isEmpty()).count())
          .isBetween(1_050L, 1_150L);
      assertThat(appends.stream().flatMap(append -> append.join().stream()))
          .containsOnly(RATE_LIMITED);
    }
  }

  @Test
  void limitHoldsThroughoutAFailoverAndAChangeOfTheLeader() {
    createLogs(PREFIX, 100);
    setQuota(new QuotaLimits(100L, null, null));
    ClusterNode leader = findController(ControllerRole.LEADER);

    crash(findPrimary(PREFIX + 0));
    assertRefusedThroughout();
    crash(leader);
    assertRefusedThroughout();

    recoverCluster();
    assertRefusedThroughout();
    awaitResult(client.delete(PREFIX + 0));
    runFor(ofSeconds(1));
    assertThat(tryAppend(PREFIX + "next")).isEmpty();
  }

  @Test
  void limitAndUsageHoldThroughoutSplits() {
    createLogs(PREFIX, 1_000);
    setQuota(new QuotaLimits(1_000L, null, null));

    for (int shard : new int[] {0, 1, 0, 12}) {
      CompletableFuture<String> split = splitShard(shard);
      for (int round = 0; round < 20 || !split.isDone(); round++) {
        assertAllCreationsRefused();
        runFor(ofMillis(2));
      }
      awaitResult(split);
    }

    runFor(ofSeconds(1));
    assertThat(getUsage(PREFIX)).isEqualTo(new Usage(1_000, 100_000));
    IntStream.range(0, 500).forEach(index -> awaitResult(client.delete(PREFIX + index)));
    runFor(ofSeconds(1));
    assertThat(getUsage(PREFIX)).isEqualTo(new Usage(500, 50_000));
  }

  @Test
  void deletesDuringAControllerOutageFreeTheQuotaAfterIt() {
    createLogs(PREFIX, 10);
    setQuota(new QuotaLimits(10L, null, null));
    crash(cluster.getControllers().toArray(ClusterNode[]::new));
    runFor(ofSeconds(1));
    assertAllCreationsRefused();
    IntStream.range(0, 10).forEach(index -> awaitResult(client.delete(PREFIX + index)));

    recoverCluster();
    runFor(ofSeconds(1));
    createLogs(PREFIX + "next/", 10);
  }

  @Test
  void quotaOutlivesTheDisksOfAllControllersAndARestartOfAllServers() {
    createLogs(PREFIX, 10);
    setQuota(new QuotaLimits(10L, null, null));
    runFor(ofSeconds(1));
    ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);
    wipe(controllers);
    restart(controllers);
    awaitResult(cluster.getAdmin().forceRecovery());
    crash(cluster.getNodes().toArray(ClusterNode[]::new));
    recoverCluster();
    runFor(ofSeconds(1));

    assertAllCreationsRefused();
    assertThat(getUsage(PREFIX)).isEqualTo(new Usage(10, 1_000));
  }

  @Test
  void clusterWithoutQuotasSendsNoReport() {
    setQuota(new QuotaLimits(10L, null, null));
    setQuota(QuotaLimits.NONE);
    runFor(ofSeconds(1));
    int[] reportCount = {0};
    network.addObserver(
        (_, _, message) -> reportCount[0] += message instanceof UsageReport ? 1 : 0);
    createLogs(PREFIX, 20);
    runFor(ofSeconds(1));

    assertThat(reportCount[0]).isZero();
  }

  @Test
  void measurementWithoutAQuotaEndsTenMinutesAfterItsLastQuery() {
    createLogs(PREFIX, 1);
    getUsage(PREFIX);
    assertThat(awaitResult(tenants.listQuotas())).isEmpty();
    runFor(ofSeconds(610));
    var reports = messages.select(UsageReport.class);

    createLogs(PREFIX, 20);
    runFor(ofSeconds(1));

    assertThat(reports.wasSent()).isFalse();
    assertThat(getUsage(PREFIX)).isEqualTo(new Usage(20, 2_100));
  }

  @Test
  void clientsDoNotReceiveTheRules() {
    setQuota(new QuotaLimits(10L, null, null));
    List<ViewUpdate> updates = new ArrayList<>();
    network.addObserver(
        (_, target, message) -> {
          if (message instanceof ViewUpdate update && target.toString().contains("client")) {
            updates.add(update);
          }
        });
    awaitResult(createCaller(cluster.getServerAddresses()).client().list(""));
    assertThat(awaitResult(cluster.getAdmin().getView()).getTenantRules().hasQuotas()).isFalse();
    setQuota(new QuotaLimits(11L, null, null));
    crash(findPrimary(PREFIX));
    runFor(ofSeconds(1));

    assertThat(updates).isNotEmpty().allMatch(update -> update.delta().ruleBuckets().isEmpty());
  }

  @Test
  void invalidQuotaChangesNothing() {
    QuotaLimits limits = new QuotaLimits(1L, null, null);
    assertThatThrownBy(() -> awaitResult(tenants.setQuota("x".repeat(513), limits)))
        .hasMessageContaining("prefix bytes=513 exceeds the limit of 512");
    assertThatThrownBy(() -> tenants.setQuota(PREFIX, new QuotaLimits(null, null, 0L)))
        .hasMessageContaining("bytesPerSecond=0");
    assertThat(awaitResult(tenants.listQuotas())).isEmpty();
  }

  private void setQuota(QuotaLimits limits) {
    assertThat(awaitResult(tenants.setQuota(PREFIX, limits)).unconfirmedServerIds()).isEmpty();
  }

  private Usage getUsage(String prefix) {
    PrefixUsage usage = awaitResult(tenants.getUsage(prefix));
    return new Usage(usage.logCount(), usage.bytes());
  }

  /** Its names cover every server. */
  private void assertAllCreationsRefused() {
    List<CompletableFuture<Optional<Reason>>> appends =
        IntStream.range(0, 40).mapToObj(index -> startAppend(PREFIX + "new/" + index)).toList();
    appends.forEach(append -> assertThat(awaitResult(append)).contains(QUOTA_EXCEEDED));
  }

  private void assertRefusedThroughout() {
    runFor(ofMillis(20));
    for (int round = 0; round < 100; round++) {
      assertAllCreationsRefused();
      runFor(ofMillis(30));
    }
  }
}
