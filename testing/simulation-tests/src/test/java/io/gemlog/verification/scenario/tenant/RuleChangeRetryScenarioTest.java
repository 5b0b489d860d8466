package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.message.TenantMessage.RulesChanged;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The controllers apply a change of the rules once, although its reply is lost. */
final class RuleChangeRetryScenarioTest extends TenantScenario {
  @Test
  void retriedDeletionSparesLaterLogs() {
    createLogs(PREFIX, 3);
    var replies = messages.select(RulesChanged.class).drop();
    var deletion = tenants.deletePrefix(PREFIX, ofSeconds(30));
    waitUntil(() -> awaitResult(client.list(PREFIX)).isEmpty());
    waitUntil(() -> tryAppend(PREFIX + "later").isEmpty());
    assertThat(deletion).isNotDone();
    replies.stopDropping();

    awaitResult(deletion);

    assertThat(awaitResult(client.list(PREFIX))).containsExactly(PREFIX + "later");
  }

  @Test
  void receiptOutlivesRestartAndThenLeavesOutcomeUnknown() {
    long viewIndex = awaitResult(tenants.getStatus(PREFIX)).viewIndex();
    var limits = new QuotaLimits(1L, null, null);
    awaitResult(tenants.withChangeId(7).setQuota(PREFIX, limits, viewIndex));
    awaitResult(tenants.setQuota(PREFIX, QuotaLimits.NONE));
    crash(cluster.getControllers().toArray(ClusterNode[]::new));
    restart(cluster.getControllers().toArray(ClusterNode[]::new));

    awaitResult(tenants.withChangeId(7).setQuota(PREFIX, limits, viewIndex));
    assertThat(awaitResult(tenants.listQuotas())).isEmpty();

    for (int round = 0; round < 4096 / 32; round++) {
      Stream.generate(() -> tenants.setQuota("other/", QuotaLimits.NONE))
          .limit(32)
          .toList()
          .forEach(this::awaitResult);
    }
    assertThatThrownBy(
            () -> awaitResult(tenants.withChangeId(7).setQuota(PREFIX, limits, viewIndex)))
        .hasMessageContaining("the change may have been made");
  }
}
