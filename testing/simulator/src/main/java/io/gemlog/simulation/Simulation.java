package io.gemlog.simulation;

import static io.gemlog.protocol.Checks.checkArgument;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Machines, their disks and the network between them, on one queue of events in simulated time. The
 * seed decides everything. One thread owns a simulation, and simulations share no state.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed);
 * SimulatedMachine machine = simulation.addMachine("server-1"); // reachable as server-1:PORT
 * machine.startNode(DataServer::start, settings);
 * simulation.runFor(Duration.ofSeconds(1));
 * machine.losePower();
 * }</pre>
 *
 * <p>A {@link io.gemlog.runtime.NodeFailureException} stops the process that throws it. Any other
 * exception propagates out of the method that runs the simulation.
 */
public final class Simulation {
  /** More events than this at one instant show a loop that never lets time advance. */
  static final int MAX_EVENTS_PER_INSTANT = 1_000_000;

  private final EventQueue events = new EventQueue();
  private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private @Nullable SimulatedMachine currentMachine;
  private long nowNanos;
  private int eventsAtInstant;
  private long traceHash;

  public Simulation(long seed) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  /** Adds a machine, which addresses with the host {@code name} reach. */
  public SimulatedMachine addMachine(String name) {
    checkArgument(!machines.containsKey(name), "machine name=%s is in use", name);
    SimulatedMachine machine = new SimulatedMachine(this, name, machines.size(), random.split());
    machines.put(name, machine);
    return machine;
  }

  public List<SimulatedMachine> getMachines() {
    return List.copyOf(machines.values());
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the generator for workloads and faults. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the true time since the start, which no machine's clock shows. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns a hash of every event's time and every message's bytes so far. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Returns the machine whose code is running, or whose exception has ended the run. */
  public @Nullable SimulatedMachine getCurrentMachine() {
    return currentMachine;
  }

  /** Runs {@code action} outside any process after {@code delay}. */
  public void schedule(Duration delay, Runnable action) {
    schedule(delay.toNanos(), action);
  }

  public void schedule(long delayNanos, Runnable action) {
    events.addEvent(nowNanos + Math.max(0, delayNanos), action);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds after an event, or throws {@link AssertionError}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("condition is still false after simulated timeout=" + timeout);
    }
  }

  /** Runs until {@code condition} holds after an event, and returns false on a timeout. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.getFirstTimeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      long timeNanos = events.getFirstTimeNanos();
      Runnable action = events.removeFirst();
      eventsAtInstant = timeNanos == nowNanos ? eventsAtInstant + 1 : 0;
      if (eventsAtInstant > MAX_EVENTS_PER_INSTANT) {
        throw new IllegalStateException("time does not advance at nowNanos=" + nowNanos);
      }
      nowNanos = timeNanos;
      addToTrace(nowNanos);
      action.run();
    }
    return true;
  }

  /** Runs until {@code future} completes, and returns {@link CompletableFuture#join}. */
  public <T> T awaitResult(CompletableFuture<T> future, Duration timeout) {
    runUntil(future::isDone, timeout);
    return future.join();
  }

  @Nullable SimulatedMachine findMachine(String name) {
    return machines.get(name);
  }

  void setCurrentMachine(@Nullable SimulatedMachine machine) {
    currentMachine = machine;
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9e3779b97f4a7c15L;
  }
}
