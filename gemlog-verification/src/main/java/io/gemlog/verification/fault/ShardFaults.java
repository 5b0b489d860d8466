package io.gemlog.verification.fault;

import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.history.LogHistory;
import io.gemlog.verification.workload.Workload;
import java.time.Duration;
import java.util.List;

/**
 * Combinations of faults aimed at the members of one log's shard. Independent faults seldom produce
 * them, and each is what one safety rule exists for.
 */
record ShardFaults(
    FaultContext context, DiskFaults disks, NetworkFaults network, Workload workload) {
  /** Leaves a deposed primary with a client that keeps reading, while another client appends. */
  void isolatePrimaryWithReader() {
    LogHistory log = drawLog();
    List<SimulatedMachine> clients = workload.getMachines();
    int readerIndex = context.choices.drawInt(0, clients.size() - 1);
    Duration duration = context.choices.drawMillis(1_000, 6_000);
    workload.startReaderAndWriter(log, readerIndex, duration);
    network.separateMachines(
        List.of(getMembers(log).getFirst().getMachine(), clients.get(readerIndex)), duration);
  }

  /** Cuts the power of all members, of which those with empty disks return first. */
  void delayLastIntactDisk() {
    List<ClusterNode> members = getMembers(drawLog());
    ClusterNode intact = context.choices.drawElement(members);
    members.forEach(member -> member.getMachine().losePower());
    for (ClusterNode member : members) {
      if (member.equals(intact)) {
        member.setDowntime(context.choices.drawMillis(2_000, 8_000));
      } else {
        disks.wipeDisk(member);
        member.setDowntime(context.choices.drawMillis(5, 500));
      }
    }
  }

  /** Empties the disks of all members while a removed one is still catching up. */
  void strandShard() {
    LogHistory log = drawLog();
    ClusterNode removed = getMembers(log).getLast();
    removed.setDowntime(context.choices.drawMillis(1_000, 4_000));
    removed.getMachine().crash();
    context.scheduleFault(
        context.choices.drawMillis(500, 5_000), () -> getMembers(log).forEach(disks::wipeDisk));
  }

  private LogHistory drawLog() {
    return context.choices.drawSkewedElement(workload.getLogs());
  }

  private List<ClusterNode> getMembers(LogHistory log) {
    return context.cluster.getMonitor().getShardOf(log.getName()).members().stream()
        .map(member -> context.cluster.getServer(member.serverId()))
        .toList();
  }
}
