package io.gemlog.verification.fault;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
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
    isolatePrimaryWithReader(drawLog());
  }

  private void isolatePrimaryWithReader(LogHistory log) {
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

  /**
   * Stops a member before it learns that an append has committed. While it is away or catching up,
   * all members lose their disks, and often the witnesses too.
   */
  void strandShard() {
    LogHistory log = drawLog();
    workload.appendOnce(log, () -> context.scheduleFault(Duration.ZERO, () -> strandShard(log)));
  }

  private void strandShard(LogHistory log) {
    ClusterNode removed = getMembers(log).getLast();
    removed.setDowntime(context.choices.drawMillis(1_000, 4_000));
    removed.getMachine().crash();
    context.scheduleFault(
        context.choices.drawMillis(500, 5_000),
        () ->
            (context.choices.drawBoolean(0.5) ? getCopySet(log) : getMembers(log))
                .forEach(disks::wipeDisk));
  }

  /**
   * Deposes a primary whose last records have no commit on its disk. Once its successor has written
   * too, all other copies lose their disks, often before the boundary is recorded.
   */
  void strandDeposedPrimary() {
    LogHistory log = drawLog();
    boolean acknowledged = context.choices.drawBoolean(0.5);
    Runnable fault = () -> strandDeposedPrimary(log, acknowledged);
    if (acknowledged) {
      workload.appendOnce(log, () -> context.scheduleFault(Duration.ZERO, fault));
    } else {
      fault.run();
    }
  }

  private void strandDeposedPrimary(LogHistory log, boolean acknowledged) {
    ClusterNode deposed = getMembers(log).getFirst();
    Duration duration = context.choices.drawMillis(500, 3_000);
    if (acknowledged) {
      deposed.setDowntime(duration.plusSeconds(1));
      deposed.getMachine().losePower();
    } else {
      network.isolateFromNodes(deposed, duration.plusSeconds(1));
    }
    if (context.choices.drawBoolean(0.7)) {
      network.loseBoundaries(duration.plusSeconds(1));
    }
    workload.appendOnce(log, () -> {});
    context.scheduleFault(
        duration,
        () -> {
          deposed.getMachine().losePower();
          getCopySet(log).stream()
              .filter(server -> !server.equals(deposed))
              .forEach(disks::wipeDisk);
        });
  }

  /**
   * Removes both backups, and cuts the primary off with a reader just as they return. A removed
   * replica must then take over from the witnesses, of which one may have an old disk.
   */
  void forceTakeoverFromWitnesses() {
    LogHistory log = drawLog();
    Duration downtime = context.choices.drawMillis(500, 3_000);
    for (ClusterNode backup : getMembers(log).stream().skip(1).toList()) {
      backup.setDowntime(downtime);
      backup.getMachine().crash();
    }
    ClusterNode server = context.choices.drawElement(context.cluster.getServers());
    Snapshot oldDisk = server.getDisk().takeSnapshot();
    context.scheduleFault(
        downtime,
        () -> {
          isolatePrimaryWithReader(log);
          if (context.choices.drawBoolean(0.5)) {
            disks.restoreDisk(server, oldDisk);
          }
        });
  }

  /**
   * Cuts the power of all members and witnesses. One with a slightly old disk returns long before
   * the others.
   */
  void restartOldDiskFirst() {
    LogHistory log = drawLog();
    List<ClusterNode> copySet = getCopySet(log);
    ClusterNode faultyServer = context.choices.drawElement(copySet);
    Snapshot oldDisk = faultyServer.getDisk().takeSnapshot();
    context.scheduleFault(
        context.choices.drawMillis(100, 800),
        () -> {
          for (ClusterNode server : copySet) {
            server.setDowntime(context.choices.drawMillis(3_000, 8_000));
            server.getMachine().losePower();
          }
          disks.restoreDisk(faultyServer, oldDisk);
          faultyServer.setDowntime(Duration.ZERO);
        });
  }

  private LogHistory drawLog() {
    return context.choices.drawSkewedElement(workload.getLogs());
  }

  private List<ClusterNode> getMembers(LogHistory log) {
    return getServers(context.cluster.getMonitor().getShardOf(log.getName()).members());
  }

  private List<ClusterNode> getCopySet(LogHistory log) {
    return getServers(context.cluster.getMonitor().getShardOf(log.getName()).getCopySet());
  }

  private List<ClusterNode> getServers(List<Member> members) {
    return members.stream().map(member -> context.cluster.getServer(member.serverId())).toList();
  }
}
