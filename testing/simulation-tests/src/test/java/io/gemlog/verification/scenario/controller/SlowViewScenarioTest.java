package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The whole view takes longer to arrive than its recipient waits for a silent node. */
final class SlowViewScenarioTest extends ClusterScenario {
  SlowViewScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 1024, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void restartedServerRegisters() {
    ClusterNode server = cluster.getServer(3);
    powerOff(server);
    runFor(ofSeconds(4));
    network.limitInboundBandwidth(server.getMachine(), /* bytesPerSecond= */ 4_000);

    restart(server);
    runFor(ofSeconds(20));

    ServerInfo registered = cluster.getMonitor().getView().getServer(server.getId());
    assertThat(registered.toMember().incarnation()).isEqualTo(2);
    assertThat(registered.ready()).isTrue();
  }

  @Test
  void adminClientGetsTheView() {
    var view = createSlowAdminClient().getView();

    assertThat(awaitResult(view).getShardCount()).isEqualTo(1024);
  }

  @Test
  void adminClientGetsTheViewBesideAControllerWithoutOne() {
    ClusterNode empty = cluster.getControllers().getFirst();
    wipe(empty);
    cutLinks(empty, cluster.getControllers().subList(1, 3));
    restart(empty);

    assertThat(awaitResult(createSlowAdminClient().getView()).getShardCount()).isEqualTo(1024);
  }

  @Test
  void adminClientRetriesIfTheViewStopsArriving() {
    var _ = createSlowAdminClient().getView();
    runFor(ofSeconds(4));
    var greetings = messages.select(Hello.class).where(hello -> hello.role() == Role.CLIENT);

    network.partition(List.of(simulation.getMachines().getLast()));
    runFor(ofSeconds(7));

    assertThat(greetings.getSent()).isNotEmpty();
  }

  private AdminClient createSlowAdminClient() {
    SimulatedMachine machine = simulation.addMachine("slow-operator");
    network.limitInboundBandwidth(machine, /* bytesPerSecond= */ 4_000);
    SimulatedProcess process = machine.startProcess();
    return new AdminClient(
        process,
        process.getNetwork(),
        cluster.getControllers().stream().map(ClusterNode::getAddress).toList(),
        ofSeconds(60));
  }
}
