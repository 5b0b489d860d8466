package io.gemlog.verification.fault;

import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Partitions, cuts, delays, resets and unreliable datagrams. Clients' links are affected too. */
record NetworkFaults(FaultContext context, SimulatedNetwork network) {
  /** Separates the faulty node, and perhaps some other machines, from all the rest. */
  void partitionNetwork(ClusterNode faultyNode) {
    double probability = context.choices.drawBoolean(0.5) ? 0 : 0.4;
    List<SimulatedMachine> side = new ArrayList<>(drawOtherMachines(faultyNode, probability));
    side.add(faultyNode.getMachine());
    separateMachines(side, context.drawDuration());
  }

  void separateMachines(List<SimulatedMachine> side, Duration duration) {
    cutLinks(side, getMachinesExcept(side), true, true, duration);
  }

  /** Loses the batches that carry epoch boundaries, as an outage after each takeover would. */
  void loseBoundaries(Duration duration) {
    network.setFilter(
        (_, _, message) -> message instanceof RaiseFloors batch && !batch.boundaries().isEmpty());
    context.scheduleRepair(duration, () -> network.setFilter((_, _, _) -> false));
  }

  /** Separates the faulty node from all nodes, while clients still reach it. */
  void isolateFromNodes(ClusterNode faultyNode, Duration duration) {
    List<SimulatedMachine> others =
        context.cluster.getNodes().stream()
            .filter(node -> !node.equals(faultyNode))
            .map(ClusterNode::getMachine)
            .toList();
    cutLinks(List.of(faultyNode.getMachine()), others, true, true, duration);
  }

  void cutSomeLinks(ClusterNode faultyNode) {
    cutLinks(
        List.of(faultyNode.getMachine()),
        drawOtherMachines(faultyNode, 0.4),
        true,
        true,
        context.drawDuration());
  }

  void cutOneWay(ClusterNode faultyNode) {
    boolean outbound = context.choices.drawBoolean(0.5);
    cutLinks(
        List.of(faultyNode.getMachine()),
        drawOtherMachines(faultyNode, 0.6),
        outbound,
        !outbound,
        context.drawDuration());
  }

  void stallStreams(ClusterNode faultyNode) {
    for (SimulatedMachine other : drawOtherMachines(faultyNode, 0.5)) {
      if (context.choices.drawBoolean(0.5)) {
        network.stallStreams(faultyNode.getMachine(), other, context.drawDuration());
      } else {
        network.stallStreams(other, faultyNode.getMachine(), context.drawDuration());
      }
    }
  }

  void delayLinks(ClusterNode faultyNode) {
    for (SimulatedMachine other : drawOtherMachines(faultyNode, 0.6)) {
      network.setExtraDelay(faultyNode.getMachine(), other, context.choices.drawMillis(2, 1_000));
      context.scheduleRepair(
          () -> network.setExtraDelay(faultyNode.getMachine(), other, Duration.ZERO));
    }
  }

  void losePackets(ClusterNode faultyNode) {
    setPacketLoss(faultyNode, context.choices.random().nextDouble(0.01, 0.3));
    context.scheduleRepair(() -> setPacketLoss(faultyNode, 0));
  }

  private void setPacketLoss(ClusterNode faultyNode, double probability) {
    for (SimulatedMachine other : getMachinesExcept(List.of(faultyNode.getMachine()))) {
      network.setPacketLoss(faultyNode.getMachine(), other, probability);
      network.setPacketLoss(other, faultyNode.getMachine(), probability);
    }
  }

  void limitBandwidth(ClusterNode faultyNode) {
    network.limitBandwidth(
        faultyNode.getMachine(), context.choices.drawLogUniform(100_000, 2_000_000));
    context.scheduleRepair(() -> network.removeBandwidthLimit(faultyNode.getMachine()));
  }

  void resetConnections(ClusterNode faultyNode) {
    for (SimulatedMachine other : drawOtherMachines(faultyNode, 0.6)) {
      network.resetConnections(faultyNode.getMachine(), other);
    }
  }

  void injectDatagramFaults() {
    network.setDatagramFaults(context.choices.random().nextDouble(), 0.3);
    context.scheduleRepair(() -> network.setDatagramFaults(0, 0));
  }

  private void cutLinks(
      List<SimulatedMachine> side,
      List<SimulatedMachine> others,
      boolean out,
      boolean in,
      Duration duration) {
    List<List<SimulatedMachine>> links = new ArrayList<>();
    for (SimulatedMachine inside : side) {
      for (SimulatedMachine outside : others) {
        if (out) {
          links.add(List.of(inside, outside));
        }
        if (in) {
          links.add(List.of(outside, inside));
        }
      }
    }
    links.forEach(link -> network.cutLink(link.getFirst(), link.getLast()));
    context.scheduleRepair(
        duration, () -> links.forEach(link -> network.healLink(link.getFirst(), link.getLast())));
  }

  private List<SimulatedMachine> drawOtherMachines(ClusterNode faultyNode, double probability) {
    return getMachinesExcept(List.of(faultyNode.getMachine())).stream()
        .filter(_ -> context.choices.drawBoolean(probability))
        .toList();
  }

  private List<SimulatedMachine> getMachinesExcept(List<SimulatedMachine> excluded) {
    return context.simulation.getMachines().stream()
        .filter(machine -> !excluded.contains(machine))
        .toList();
  }
}
