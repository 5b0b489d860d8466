package io.gemlog.simulation;

import static io.gemlog.protocol.Checks.checkState;
import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A host with a clock, a disk and at most one running process. */
public final class SimulatedMachine {
  private final Simulation simulation;
  private final String name;
  private final int index;
  private final SplittableRandom random;
  private final SimulatedClock clock;
  private final SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;
  private boolean powered = true;
  private long lastPowerLossNanos = -1;
  private long messageCostNanos;
  private int maxClientMessages = Integer.MAX_VALUE;
  private long cpuStallEndNanos;
  private int maxProtocolVersion = PROTOCOL_VERSION;

  SimulatedMachine(Simulation simulation, String name, int index, SplittableRandom random) {
    this.simulation = simulation;
    this.name = name;
    this.index = index;
    this.random = random;
    this.clock = new SimulatedClock(simulation, random.nextLong(1L << random.nextInt(50)));
    this.disk = new SimulatedDisk(simulation, random.split());
  }

  public String getName() {
    return name;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  /** Returns the running node, or null. */
  public @Nullable Node findNode() {
    return isRunning() ? node : null;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the process that was started last, which may have ended. */
  public SimulatedProcess getProcess() {
    return requireNonNull(process, "no process has been started");
  }

  public boolean isRunning() {
    return process != null && process.isRunning();
  }

  /** Restores power if necessary, and starts a process that has no code yet. */
  public SimulatedProcess startProcess() {
    checkState(!isRunning(), "a process is already running on %s", name);
    if (!powered) {
      powered = true;
      simulation.getNetwork().retransmitBlockedFrames();
    }
    node = null;
    process = new SimulatedProcess(simulation, this, random.split());
    return process;
  }

  /**
   * Starts a process and runs {@code factory} on it now. An {@link IOException} from the factory
   * ends the process, and is the cause of its {@link SimulatedProcess#getFailure}.
   */
  public SimulatedProcess startNode(Node.Factory factory, Settings settings) {
    SimulatedProcess started = startProcess();
    started.runNow(
        () -> {
          try {
            node = factory.start(started.createContext(settings));
          } catch (IOException e) {
            throw new NodeFailureException("cannot start", e);
          }
        });
    return started;
  }

  /** Asks the node, at most once, to shut down cleanly. The process ends when it has done so. */
  public void stopNode() {
    Node stoppingNode = node;
    node = null;
    if (stoppingNode != null) {
      SimulatedProcess stoppingProcess = getProcess();
      stoppingProcess.execute(() -> stoppingNode.stop(stoppingProcess::exit));
    }
  }

  /** Kills the process, if any. Its connections close, and unsynced writes stay in the cache. */
  public void crash() {
    if (process != null) {
      process.kill();
    }
  }

  /** Kills the process silently, and drops or tears unsynced writes. The next start ends this. */
  public void losePower() {
    powered = false;
    lastPowerLossNanos = simulation.getNowNanos();
    crash();
    disk.losePower();
  }

  /** Returns the simulated time of the latest power loss, or -1. */
  public long getLastPowerLossNanos() {
    return lastPowerLossNanos;
  }

  /** Makes each message and datagram that is sent or received occupy the loop for {@code cost}. */
  public void setMessageCost(Duration cost) {
    messageCostNanos = cost.toNanos();
  }

  /** Makes an iteration handle at most {@code count} messages of clients, as a real loop does. */
  public void setMaxClientMessages(int count) {
    maxClientMessages = count;
  }

  int getMaxClientMessages() {
    return maxClientMessages;
  }

  /** Keeps the event loop from starting an iteration until {@code duration} has passed. */
  public void stallCpu(Duration duration) {
    cpuStallEndNanos = Math.max(cpuStallEndNanos, simulation.getNowNanos() + duration.toNanos());
  }

  long getMessageCostNanos() {
    return messageCostNanos;
  }

  long getCpuStallEndNanos() {
    return cpuStallEndNanos;
  }

  /** Makes later connections negotiate as those of an earlier release do. */
  public void setMaxProtocolVersion(int version) {
    maxProtocolVersion = version;
  }

  Hello limitVersion(Hello hello) {
    return withVersion(hello, Math.min(hello.protocolVersion(), maxProtocolVersion));
  }

  /** A node greets a client with the client's version, which the client takes for the current. */
  Hello restoreVersion(Hello reply) {
    return reply.protocolVersion() == maxProtocolVersion
        ? withVersion(reply, PROTOCOL_VERSION)
        : reply;
  }

  private static Hello withVersion(Hello hello, int protocolVersion) {
    return new Hello(
        protocolVersion,
        hello.clusterId(),
        hello.role(),
        hello.id(),
        hello.incarnation(),
        hello.clockMillis(),
        hello.token(),
        hello.history());
  }

  boolean isPowered() {
    return powered;
  }

  int getIndex() {
    return index;
  }

  @Override
  public String toString() {
    return name;
  }
}
