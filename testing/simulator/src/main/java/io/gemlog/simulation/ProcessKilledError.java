package io.gemlog.simulation;

/** Unwinds the stack of a process that was killed in the middle of a task. */
final class ProcessKilledError extends Error {
  private static final long serialVersionUID = 1;

  ProcessKilledError() {
    super("the simulated process was killed", null, false, false);
  }
}
