package io.gemlog.peers;

import java.util.Locale;

/** The parts of a comparison, which can run independently. */
enum Phase {
  /** The save latency at 1,000 appends/s. */
  LATENCY,
  /** The highest rate within the latency limit, and the peak rate. */
  SEARCH,
  /** The longest save during a crash and during a pause, at each fault rate. */
  FAULTS;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
