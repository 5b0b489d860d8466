package io.gemlog.simulation;

import java.time.Duration;

/** The monotonic clock and the wall clock of one machine. */
public final class SimulatedClock {
  private static final long START_UNIX_MILLIS = 1_800_000_000_000L;

  private final Simulation simulation;
  private long baseTrueNanos;
  private long baseNanos;
  private double rate = 1;
  private long wallOffsetMillis;

  SimulatedClock(Simulation simulation, long initialNanos) {
    this.simulation = simulation;
    this.baseTrueNanos = simulation.getNowNanos();
    this.baseNanos = initialNanos;
  }

  /** Moves the wall clock by {@code jump}, which may be negative. */
  public void jumpWallClock(Duration jump) {
    wallOffsetMillis += jump.toMillis();
  }

  /** Makes the monotonic clock advance by {@code newRate} seconds per true second. */
  public void setRate(double newRate) {
    baseNanos = getNanoTime();
    baseTrueNanos = simulation.getNowNanos();
    rate = newRate;
  }

  /** Restores the true rate and the true wall time. */
  public void synchronize() {
    setRate(1);
    wallOffsetMillis = 0;
  }

  long getNanoTime() {
    return baseNanos + (long) ((simulation.getNowNanos() - baseTrueNanos) * rate);
  }

  long getClockMillis() {
    return START_UNIX_MILLIS + simulation.getNowNanos() / 1_000_000 + wallOffsetMillis;
  }

  long toTrueNanos(long delayNanos) {
    return (long) Math.ceil(delayNanos / rate);
  }
}
