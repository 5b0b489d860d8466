package io.gemlog.verification.cluster;

import static io.gemlog.verification.history.Invariant.NO_UNEXPECTED_STOP;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.server.PartitionedServer;
import io.gemlog.server.PartitionedServer.Partition;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data server or controller on its own machine, under a supervisor that restarts it. */
public final class ClusterNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterNode.class);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(20);
  private static final Duration DELAY_AFTER_FAILURE = Duration.ofMillis(500);

  static final int PORT = 7400;
  public static final int MAX_PARTITION_COUNT = 4;

  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final int id;
  private final boolean server;
  private final Node.Factory factory;
  private Settings settings;
  private Duration nextDowntime = Duration.ZERO;
  private long restartNanos;
  private boolean down = true;
  private boolean supervised = true;
  private boolean corrupted;
  private boolean diskLimited;
  private boolean diskLimitedSinceStart;
  private boolean declaredLost;
  private long uncheckedRollbackNanos = Long.MAX_VALUE;

  ClusterNode(
      Simulation simulation,
      SimulatedMachine machine,
      int id,
      boolean server,
      Node.Factory factory,
      Settings settings) {
    this.simulation = simulation;
    this.machine = machine;
    this.id = id;
    this.server = server;
    this.factory = factory;
    this.settings = settings;
  }

  public int getId() {
    return id;
  }

  public boolean isServer() {
    return server;
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public SimulatedDisk getDisk() {
    return machine.getDisk();
  }

  /** Replaces the settings of later starts. */
  public void setSettings(Settings newSettings) {
    settings = newSettings;
  }

  public Settings getSettings() {
    return settings;
  }

  /** Returns the number of partitions of the next start, which includes those on the disk. */
  public int getPartitionCount() {
    int count = settings.get(NodeSettings.PARTITIONS);
    for (int partition = count; partition < MAX_PARTITION_COUNT; partition++) {
      String prefix = SimulatedDisk.getDirectoryPrefix(partition);
      if (getDisk().listFiles().stream().anyMatch(path -> path.startsWith(prefix))) {
        count = partition + 1;
      }
    }
    return count;
  }

  /** Returns the settings with which {@code partition} would start. */
  public Settings getPartitionSettings(int partition) {
    return PartitionedServer.selectSettings(
        settings.with(NodeSettings.PARTITIONS, getPartitionCount()), partition);
  }

  public Address getAddress() {
    return new Address(machine.getName(), PORT);
  }

  /** Sets how long the supervisor waits after the process next ends, or from now if it has. */
  public void setDowntime(Duration downtime) {
    nextDowntime = downtime;
    restartNanos = simulation.getNowNanos() + downtime.toNanos();
  }

  /**
   * Permits the node to stop itself when it reads a corrupt file. It must still recover by a
   * restart alone.
   */
  public void markCorrupted() {
    corrupted = true;
  }

  /** Permits the node to stop itself when it learns of the declaration. */
  public void markDeclaredLost() {
    declaredLost = true;
  }

  /**
   * Keeps the rollback of this stopped node's disk detectable. If a power loss clears the boot
   * marker before a start has compared the disk with it, the disk is emptied instead.
   */
  public void markRolledBackWithoutReboot() {
    uncheckedRollbackNanos = simulation.getNowNanos();
  }

  public boolean isCorrupted() {
    return corrupted;
  }

  /** Limits the disk to {@code bytes}, which permits the node to stop for lack of space. */
  public void setDiskCapacity(long bytes) {
    getDisk().setCapacityBytes(bytes);
    diskLimited = bytes < SimulatedDisk.DEFAULT_CAPACITY_BYTES;
    diskLimitedSinceStart |= diskLimited;
  }

  public void endSupervision() {
    supervised = false;
  }

  void supervise() {
    if (!supervised) {
      return;
    }
    if (!machine.isRunning()) {
      if (!down) {
        onProcessEnded();
      }
      if (simulation.getNowNanos() >= restartNanos) {
        LOGGER.debug("Starting {}", this);
        down = false;
        diskLimitedSinceStart = diskLimited;
        nextDowntime = Duration.ZERO;
        startNode();
      }
    }
    simulation.schedule(SUPERVISION_INTERVAL, this::supervise);
  }

  private void startNode() {
    if (machine.getLastPowerLossNanos() >= uncheckedRollbackNanos) {
      LOGGER.debug("Wiping the old disk of {}, which rebooted before it started", this);
      getDisk().wipe();
    }
    if (machine
        .startNode(getPartitionCount() > 1 ? _ -> startPartitions() : factory, settings)
        .isRunning()) {
      uncheckedRollbackNanos = Long.MAX_VALUE;
    }
  }

  private Node startPartitions() throws IOException {
    SimulatedProcess process = machine.getProcess();
    List<Partition> partitions = new ArrayList<>();
    for (int partition = 0; partition < getPartitionCount(); partition++) {
      Node node = factory.start(process.createContext(getPartitionSettings(partition)));
      partitions.add(new Partition(process, (DataServer) node));
    }
    return new PartitionedServer(partitions);
  }

  private void onProcessEnded() {
    down = true;
    NodeFailureException failure = machine.getProcess().getFailure();
    setDowntime(failure == null ? nextDowntime : DELAY_AFTER_FAILURE);
    if (failure == null) {
      return;
    }
    LOGGER.debug("{} stopped itself: {}", this, failure.getMessage());
    NO_UNEXPECTED_STOP.check(
        (corrupted && isCausedByCorruption(failure))
            || isInjected(failure)
            || (diskLimitedSinceStart && isDiskFull(failure))
            || (declaredLost && isSuperseded(failure)),
        "%s stopped: %s",
        this,
        failure.getMessage());
  }

  /** The storage stops at its reserve, before a write fails. */
  private static boolean isDiskFull(NodeFailureException failure) {
    return String.valueOf(failure.getMessage()).contains("disk is full");
  }

  private static boolean isCausedByCorruption(Throwable failure) {
    return failure.getClass().getSimpleName().equals("CorruptFileException")
        || (failure.getCause() != null && isCausedByCorruption(failure.getCause()));
  }

  private static boolean isSuperseded(NodeFailureException failure) {
    return String.valueOf(failure.getMessage()).contains("was superseded");
  }

  private static boolean isInjected(Throwable failure) {
    return failure instanceof SimulatedDisk.InjectedIOException
        || (failure.getCause() != null && isInjected(failure.getCause()));
  }

  @Override
  public String toString() {
    return machine.getName();
  }
}
