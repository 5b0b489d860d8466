package io.gemlog.simulation;

import io.gemlog.runtime.Disk;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.SpaceLedger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One process, which is also its event loop. An iteration of the loop starts a short random time
 * after input arrives, so that input forms batches. It runs the input, then the tasks submitted
 * meanwhile, and flushes the connections once its CPU time has passed. Nothing of a process runs
 * after it has ended.
 */
public final class SimulatedProcess implements EventLoop {
  private static final int MEAN_STEPS_PER_QUANTUM = 8;

  private static final Delay WAKEUP_DELAY = Delay.ofMicros(1, 60);

  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final SplittableRandom schedulingRandom;
  private final SplittableRandom random;
  private final ProcessNetwork network;
  private final SpaceLedger spaceLedger = new SpaceLedger();
  private final ProcessDisk disk;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** In an event, a task would keep the memory of an ended process reachable until it is due. */
  private final Map<Long, Runnable> tasksByTimerId = new HashMap<>();

  private final List<Runnable> pausedWorkerTasks = new ArrayList<>();
  private final Runnable iteration = this::runIteration;
  private final Runnable taskRunner = this::runTasks;
  private @Nullable NodeFailureException failure;
  private long expectedPauseNanos;
  private boolean running = true;
  private boolean paused;
  private boolean iterationScheduled;
  private long timerCount;

  /** The CPU time that the current iteration has used. */
  private long iterationCostNanos;

  SimulatedProcess(Simulation simulation, SimulatedMachine machine, SplittableRandom random) {
    this.simulation = simulation;
    this.machine = machine;
    this.schedulingRandom = random.split();
    this.random = random;
    this.network = new ProcessNetwork(simulation, machine, this);
    this.disk = new ProcessDisk(simulation, machine.getDisk(), this, /* partition= */ 0);
  }

  public Network getNetwork() {
    return network;
  }

  public Disk getDisk() {
    return disk;
  }

  /** The partitions of a server share this loop, and each has a subdirectory of the disk. */
  public NodeContext createContext(Settings settings) {
    int partition = settings.get(NodeSettings.PARTITION);
    Disk directory =
        partition == 0 ? disk : new ProcessDisk(simulation, machine.getDisk(), this, partition);
    return new NodeContext(this, network, directory, spaceLedger, settings);
  }

  public boolean isRunning() {
    return running;
  }

  /** Returns the exception with which the process stopped itself, if it did. */
  public @Nullable NodeFailureException getFailure() {
    return failure;
  }

  /** Suspends the loop and the workers, like SIGSTOP. Input queues up and timers become due. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    pausedWorkerTasks.forEach(task -> simulation.schedule(0, () -> runWorkerTask(task)));
    pausedWorkerTasks.clear();
    requestIteration();
  }

  @Override
  public void execute(Runnable task) {
    if (running) {
      tasks.add(task);
      requestIteration();
    }
  }

  public void setExpectedPause(Duration pause) {
    expectedPauseNanos = pause.toNanos();
  }

  @Override
  public long getExpectedPauseNanos() {
    return expectedPauseNanos;
  }

  @Override
  public void executeFairly(Priority priority, Runnable task) {
    schedule(0, task);
  }

  @Override
  public boolean shouldYield() {
    return getRandom().nextInt(MEAN_STEPS_PER_QUANTUM) == 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    Long timerId = timerCount++;
    if (running) {
      tasksByTimerId.put(timerId, task);
    }
    simulation.schedule(machine.getClock().toTrueNanos(delayNanos), () -> fireTimer(timerId));
  }

  private void fireTimer(Long timerId) {
    Runnable task = tasksByTimerId.remove(timerId);
    if (task != null) {
      execute(task);
    }
  }

  @Override
  public long getNanoTime() {
    return machine.getClock().getNanoTime();
  }

  @Override
  public long getClockMillis() {
    return machine.getClock().getClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Runs {@code code} as part of this process at once, unless the process has ended. */
  public void runNow(Runnable code) {
    if (!running) {
      return;
    }
    SimulatedMachine caller = simulation.getCurrentMachine();
    simulation.setCurrentMachine(machine);
    try {
      code.run();
    } catch (NodeFailureException e) {
      if (running) {
        failure = e;
        kill();
      }
    } catch (ProcessKilledError e) {
      kill();
    }
    simulation.setCurrentMachine(caller);
  }

  ProcessNetwork getSockets() {
    return network;
  }

  void runWorkerTask(Runnable task) {
    if (paused) {
      pausedWorkerTasks.add(task);
    } else {
      runNow(task);
    }
  }

  void requestIteration() {
    if (!iterationScheduled) {
      iterationScheduled = true;
      simulation.schedule(WAKEUP_DELAY.drawNanos(schedulingRandom), iteration);
    }
  }

  void exit() {
    network.flushConnections();
    kill();
  }

  void kill() {
    if (running) {
      running = false;
      tasks.clear();
      tasksByTimerId.clear();
      network.abortConnections();
    }
  }

  void chargeMessageCost() {
    iterationCostNanos += machine.getMessageCostNanos();
  }

  private void runIteration() {
    long stallNanos = machine.getCpuStallEndNanos() - simulation.getNowNanos();
    if (stallNanos > 0) {
      simulation.schedule(stallNanos, iteration);
      return;
    }
    if (paused) {
      iterationScheduled = false;
      return;
    }
    runNow(taskRunner);
    if (iterationCostNanos == 0) {
      finishIteration();
    } else {
      simulation.schedule(iterationCostNanos, this::finishIteration);
      iterationCostNanos = 0;
    }
  }

  private void finishIteration() {
    if (running) {
      network.flushConnections();
    }
    iterationScheduled = false;
    if (!tasks.isEmpty()) {
      requestIteration();
    }
  }

  private void runTasks() {
    for (int taskCount = 0; !tasks.isEmpty(); taskCount++) {
      if (taskCount > Simulation.MAX_EVENTS_PER_INSTANT) {
        throw new IllegalStateException("the event loop of " + machine + " never becomes idle");
      }
      tasks.remove().run();
    }
  }
}
