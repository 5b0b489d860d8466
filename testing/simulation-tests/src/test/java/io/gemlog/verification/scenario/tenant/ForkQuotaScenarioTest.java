package io.gemlog.verification.scenario.tenant;

import static io.gemlog.client.RejectedException.Reason.QUOTA_EXCEEDED;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.Retention;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.tenant.QuotaLimits;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What forks, fences and versions use of a quota, and what frees it. */
final class ForkQuotaScenarioTest extends TenantScenario {
  private static final String LOG = PREFIX + "log";

  private void setQuota(QuotaLimits limits) {
    awaitResult(tenants.setQuota(PREFIX, limits));
  }

  @Test
  void refusedForkUsesNeitherBytesNorNumbers() {
    awaitResult(client.appendBatch("template", Collections.nCopies(8, new byte[500_000])));
    setQuota(new QuotaLimits(null, 3_000_000L, null));

    assertThat(awaitResult(findRejection(client.fork("template", LOG)))).contains(QUOTA_EXCEEDED);

    runFor(ofSeconds(1));
    assertThat(awaitResult(tenants.getUsage(PREFIX)).bytes()).isZero();
    assertThat(
            awaitResult(client.fork("template", LOG, LogCursor.ofEntryNumber(5))).lastEntryNumber())
        .isEqualTo(5);
  }

  @Test
  void fenceOfAnAbsentNameCountsAsItsLog() {
    setQuota(new QuotaLimits(1L, null, null));
    long epoch = awaitResult(client.fence(LOG));
    crash(findPrimary(LOG));
    recoverCluster();
    runFor(ofSeconds(2));

    assertThat(awaitResult(findRejection(client.fence(PREFIX + "other")))).contains(QUOTA_EXCEEDED);
    assertThat(awaitResult(client.list(PREFIX))).isEmpty();
    var writer = client.withWriterEpoch(epoch);
    assertThat(awaitResult(writer.append(LOG, encode("a"))).lastEntryNumber()).isEqualTo(1);
    awaitResult(writer.delete(LOG));
    runFor(ofSeconds(2));
    awaitResult(client.fence(PREFIX + "other"));
  }

  @Test
  void versionIsDiscardedAboveTheRateAndThenStopsNoRetention() {
    awaitResult(client.appendBatch(LOG, Collections.nCopies(3, encode("a"))));
    awaitResult(client.putNamedSnapshot(LOG, "v", LogCursor.ofEntryNumber(1), encode("a")));
    awaitResult(client.setRetention(LOG, Retention.ofEntries(1)));
    setQuota(new QuotaLimits(null, null, 1_000L));
    awaitResult(client.append(LOG, new byte[1_000_000]));

    awaitResult(client.discardSnapshotIf(LOG, WriteCondition.NONE, SnapshotId.ofName("v")));

    runFor(ofSeconds(3));
    assertThat(awaitResult(client.getState(LOG)).firstEntryNumber()).isEqualTo(4);
  }

  @Test
  void reservationOutlastsAFenceButNoPrefixDeletion() {
    var links = LogProperties.of(Map.of(ForkProperties.LINKED, "true", ForkProperties.FORKS, "f"));
    awaitResult(client.append(LOG, encode("a")));
    awaitResult(client.deleteKeeping(LOG, WriteCondition.NONE, links));
    long epoch = awaitResult(client.fence(LOG));
    assertThat(awaitResult(client.getState(LOG)).properties().matches(links)).isTrue();

    awaitResult(tenants.deletePrefix(PREFIX, ofSeconds(30)));

    assertThat(ForkProperties.isLinked(awaitResult(client.getState(LOG)))).isFalse();
    assertThat(awaitResult(client.getState(LOG)).getWriterEpoch()).isEqualTo(epoch);
  }
}
