package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMillis;

import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Four servers with small memtables, and random faults that lose no acknowledged write. */
abstract class RandomFaultScenario extends ClusterScenario {
  final RandomGenerator random;

  RandomFaultScenario(long seed, Settings serverSettings) {
    super(
        /* serverCount= */ 4,
        /* shardCount= */ 2,
        serverSettings
            .with(ReplicationSettings.HANDOFF_DELAY, "200ms")
            .with(StorageSettings.COMPACTION_FAN_IN, 2)
            .with(StorageSettings.RECLAIM_INTERVAL, "300ms"),
        Settings.DEFAULTS);
    random = new SplittableRandom(seed);
  }

  final Caller createCaller(UnaryOperator<ClientBuilder> configurer) {
    SimulatedMachine machine = simulation.addMachine("client-" + simulation.getMachines().size());
    SimulatedProcess process = machine.startProcess();
    ClientBuilder builder = configurer.apply(GemlogClient.builder(cluster.getServerAddresses()));
    return new Caller(machine, builder.build(process, process.getNetwork()));
  }

  final <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a value from 1 to {@code 2^maxBits}, most often a small one. */
  final int drawSize(int maxBits) {
    return 1 + random.nextInt(1 << random.nextInt(maxBits + 1));
  }

  final void injectFault(SimulatedMachine clientMachine) {
    ClusterNode server = drawElement(cluster.getServers());
    SimulatedMachine machine = server.getMachine();
    Duration duration = ofMillis(drawSize(11));
    if (!machine.isRunning()) {
      return;
    }
    server.setDowntime(duration);
    switch (random.nextInt(10)) {
      case 0 -> machine.losePower();
      case 1 -> machine.stopNode();
      case 2 -> {
        machine.getProcess().pause();
        simulation.schedule(duration, machine.getProcess()::resume);
      }
      case 3 -> server.getDisk().stall(duration);
      case 4 -> network.resetConnections(machine, clientMachine);
      case 5 -> network.stallStreams(machine, clientMachine, duration);
      case 6 -> network.stallStreams(clientMachine, machine, duration);
      case 7 -> machine.getClock().jumpWallClock(ofMillis(random.nextInt(-20_000, 20_000)));
      default -> {
        // Moves replicas, so that the server drops them and later copies them again.
        cluster.getAdmin().drain(server.getId());
        simulation.schedule(
            duration.multipliedBy(4), () -> cluster.getAdmin().undrain(server.getId()));
      }
    }
  }
}
