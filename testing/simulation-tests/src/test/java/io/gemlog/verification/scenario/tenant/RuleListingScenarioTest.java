package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backup host reaches no controller, and its only seed is cut off from a later quota. */
final class RuleListingScenarioTest extends TenantScenario {
  private final SimulatedMachine host = simulation.addMachine("backup-host");
  private final ClusterNode seed = cluster.getServer(1);
  private final List<ClusterNode> otherNodes =
      cluster.getNodes().stream().filter(node -> !node.equals(seed)).toList();

  @BeforeEach
  void setQuotaWithoutSeed() {
    cluster.getControllers().forEach(controller -> network.cutLink(host, controller.getMachine()));
    cutLinks(seed, otherNodes);
    runFor(ofSeconds(5));
    awaitResult(tenants.setQuota(PREFIX, new QuotaLimits(5L, null, null)));
  }

  @Test
  void listingHasTheQuotaThatTheSeedLacks() {
    assertThat(awaitResult(listRules())).hasSize(1);
  }

  @Test
  void listingNeedsNoController() {
    cluster.getControllers().forEach(this::powerOff);

    assertThat(awaitResult(listRules())).hasSize(1);
  }

  @Test
  void listingFailsIfOnlyTheSeedResponds() {
    otherNodes.forEach(node -> network.cutLink(host, node.getMachine()));

    assertThatThrownBy(() -> awaitResult(listRules())).hasMessageContaining("no result within");
  }

  private CompletableFuture<List<TenantRule>> listRules() {
    SimulatedProcess process = host.startProcess();
    return new AdminClient(process, process.getNetwork(), List.of(seed.getAddress()), ofSeconds(10))
        .getTenants()
        .listRules();
  }
}
