package io.gemlog.verification.fault;

import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.replication.control.Arbiter;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.simulation.SimulatedDisk.SyncFailure;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.fault.LossBudget.Loss;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slow, failing and full disks, and those that lose synced data within the {@link LossBudget}. */
final class DiskFaults {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskFaults.class);

  private final FaultContext context;
  private final LossBudget budget;
  private final ProcessFaults processes;
  private final Map<ClusterNode, Snapshot> snapshots = new HashMap<>();

  DiskFaults(FaultContext context, LossBudget budget) {
    this.context = context;
    this.budget = budget;
    this.processes = new ProcessFaults(context);
  }

  void stallDisk(ClusterNode faultyNode) {
    faultyNode.getDisk().stall(context.drawDuration());
  }

  void slowDown(ClusterNode faultyNode) {
    faultyNode.getDisk().setLatency(Delay.ofMillis(1, context.choices.drawLogUniform(10, 800)));
    context.scheduleRepair(() -> faultyNode.getDisk().setLatency(context.cluster.getDiskLatency()));
  }

  void failSync(ClusterNode faultyNode) {
    faultyNode.getDisk().failNextSync(context.choices.drawElement(List.of(SyncFailure.values())));
  }

  void fillDisk(ClusterNode faultyNode) {
    SimulatedDisk disk = faultyNode.getDisk();
    faultyNode.setDiskCapacity(disk.getUsedBytes() + context.choices.drawLogUniform(1, 20_000));
    context.scheduleRepair(() -> faultyNode.setDiskCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
  }

  void wipeDisk(ClusterNode faultyNode) {
    if (budget.tryAcquire(faultyNode, Loss.EMPTY_DISK)) {
      LOGGER.debug("Wiping the disk of {}", faultyNode);
      processes.losePower(faultyNode);
      faultyNode.getDisk().wipe();
    }
  }

  /** Leaves few intact disks, which may be the last to return. */
  void wipeDuringOutage(ClusterNode faultyNode) {
    for (ClusterNode node : context.drawGroup(faultyNode)) {
      processes.losePower(node);
      if (context.choices.drawBoolean(0.6)) {
        wipeDisk(node);
      }
    }
  }

  /** Takes a snapshot now, and rolls the disk back to it or to an earlier one a while later. */
  void rollBack(ClusterNode faultyNode) {
    if (!snapshots.containsKey(faultyNode) || context.choices.drawBoolean(0.7)) {
      snapshots.put(faultyNode, faultyNode.getDisk().takeSnapshot());
    }
    Snapshot snapshot = snapshots.get(faultyNode);
    context.scheduleRepair(() -> restoreDisk(faultyNode, snapshot));
  }

  void restoreDisk(ClusterNode faultyNode, Snapshot snapshot) {
    if (budget.tryAcquire(faultyNode, Loss.OLD_DISK)) {
      LOGGER.debug("Rolling back the disk of {}", faultyNode);
      restoreSnapshot(faultyNode, snapshot, budget.hasOldController());
    }
  }

  /**
   * Restarts a group of servers, and later rolls them back together to before that start. Such a
   * rollback is detected, and so counts like an empty disk.
   */
  void rollBackGroup(ClusterNode faultyNode) {
    Duration delay = context.drawDuration().multipliedBy(2).plusSeconds(1);
    for (ClusterNode server : context.drawGroup(faultyNode)) {
      if (!server.isServer()) {
        continue;
      }
      Snapshot snapshot = server.getDisk().takeSnapshot();
      List<ServerInfo> partitions =
          context.cluster.getMonitor().getView().getPartitions(server.getId());
      boolean intact =
          partitions.stream().allMatch(info -> info.ready() && !budget.isLost(info.toMember()));
      processes.crashProcess(server);
      context.scheduleFault(
          delay,
          () -> {
            if (intact
                && partitions.stream()
                    .map(ServerInfo::toMember)
                    .allMatch(budget::isRollbackDetectable)
                && budget.tryAcquire(server, Loss.EMPTY_DISK)) {
              LOGGER.debug("Rolling back the disk of {} to before a start", server);
              restoreSnapshot(server, snapshot, /* keepsArbiter= */ true);
            }
          });
    }
  }

  /** The boot marker detects such a rollback of a server, so it counts like an empty disk. */
  void rollBackWithoutReboot(ClusterNode faultyNode) {
    if (!faultyNode.isServer() || !faultyNode.getMachine().isRunning()) {
      return;
    }
    Snapshot snapshot = faultyNode.getDisk().takeSnapshot();
    SimulatedProcess process = faultyNode.getMachine().getProcess();
    context.scheduleFault(
        context.choices.drawMillis(1, 2_000),
        () -> {
          if (process.isRunning() && budget.tryAcquire(faultyNode, Loss.EMPTY_DISK)) {
            LOGGER.debug("Rolling back the disk of {} without a reboot", faultyNode);
            processes.crashProcess(faultyNode);
            restoreFiles(faultyNode, snapshot, /* keepsArbiter= */ true);
            faultyNode.markRolledBackWithoutReboot();
          }
        });
  }

  private void restoreSnapshot(ClusterNode node, Snapshot snapshot, boolean keepsArbiter) {
    processes.losePower(node);
    restoreFiles(node, snapshot, keepsArbiter);
  }

  private static void restoreFiles(ClusterNode node, Snapshot snapshot, boolean keepsArbiter) {
    SimulatedDisk disk = node.getDisk();
    disk.restoreSnapshot(
        keepsArbiter ? snapshot.withFileFrom(disk.takeSnapshot(), Arbiter.FILE_NAME) : snapshot);
  }

  void flipBit(ClusterNode faultyNode) {
    SimulatedDisk disk = faultyNode.getDisk();
    List<String> files =
        disk.listFiles().stream()
            .filter(name -> disk.getFileSize(name) > 0 && budget.permitsFlipIn(faultyNode, name))
            .toList();
    if (!files.isEmpty() && budget.tryAcquire(faultyNode, Loss.BIT_FLIP)) {
      String name = context.choices.drawElement(files);
      long bitIndex = context.choices.random().nextLong(disk.getFileSize(name) * Byte.SIZE);
      LOGGER.debug("Flipping a bit at offset={} of file={} on {}", bitIndex / 8, name, faultyNode);
      faultyNode.markCorrupted();
      disk.flipBit(name, bitIndex);
    }
  }
}
