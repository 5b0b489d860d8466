package io.gemlog.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** Bounds the messages of clients that one iteration handles, and serves them round robin. */
final class ClientInputQueue {
  private final SimulatedMachine machine;
  private final Queue<Runnable> readers = new ArrayDeque<>();
  private int messageCount;
  private boolean resuming;

  ClientInputQueue(SimulatedMachine machine) {
    this.machine = machine;
  }

  /** Returns whether a message may be handled now. Otherwise {@code reader} runs in its turn. */
  boolean admitMessage(Runnable reader) {
    if (messageCount < machine.getMaxClientMessages() && (resuming || readers.isEmpty())) {
      messageCount++;
      return true;
    }
    readers.add(reader);
    return false;
  }

  void endIteration(SimulatedProcess process) {
    messageCount = 0;
    if (!readers.isEmpty()) {
      process.execute(this::resumeReaders);
    }
  }

  private void resumeReaders() {
    resuming = true;
    while (!readers.isEmpty() && messageCount < machine.getMaxClientMessages()) {
      // Each reader gets a whole turn.
      int earlierCount = messageCount;
      messageCount = 0;
      readers.remove().run();
      messageCount += earlierCount;
    }
    resuming = false;
  }

  void clear() {
    readers.clear();
  }
}
