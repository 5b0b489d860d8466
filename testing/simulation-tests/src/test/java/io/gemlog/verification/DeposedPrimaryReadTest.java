package io.gemlog.verification;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeposedPrimaryReadTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, FailureDetectionTest.createTopology(Settings.DEFAULTS));

  @Test
  void deposedPrimaryAnswersNoRead() {
    cluster.start();
    SimulatedMachine readerMachine = simulation.addMachine("reader");
    GemlogClient reader = createClient(readerMachine);
    GemlogClient writer = createClient(simulation.addMachine("writer"));
    simulation.awaitResult(writer.append("doc", new byte[1]), ofSeconds(10));
    assertThat(simulation.awaitResult(reader.getLastEntryNumber("doc"), ofSeconds(1))).isEqualTo(1);

    ClusterNode primary =
        cluster.getServer(cluster.getMonitor().getView().getShard(0).getPrimary().serverId());
    simulation.getNetwork().partition(List.of(primary.getMachine(), readerMachine));
    var append = writer.append("doc", new byte[1]);
    simulation.runFor(ofMillis(1_500));

    assertThat(cluster.getMonitor().getView().getShard(0).findMember(primary.getId())).isNull();
    var read = reader.getLastEntryNumber("doc");
    simulation.runFor(ofMillis(100));
    // Its clock may have stopped while its machine was suspended.
    assertThat(read).isNotDone();

    assertThat(simulation.awaitResult(append, ofSeconds(2)).lastEntryNumber()).isEqualTo(2);
    simulation.runFor(ofSeconds(1));
    assertThat(read).isNotDone();
  }

  private GemlogClient createClient(SimulatedMachine machine) {
    SimulatedProcess process = machine.startProcess();
    return GemlogClient.builder(cluster.getServerAddresses()).build(process, process.getNetwork());
  }
}
