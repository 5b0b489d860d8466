package io.gemlog.check.history;

import java.util.Set;

/**
 * One injected fault.
 *
 * @param injectionNanos a time just before the first signal
 * @param startNanos a time after all faulty nodes had stopped
 * @param endNanos a time before the first faulty node ran again
 * @param runningServerCount the data servers that ran from {@code startNanos} to {@code endNanos}
 * @param affectedLogs the logs with a member among the faulty nodes
 * @param unreachableLogs the logs whose members were all faulty nodes
 * @param availableLogs the logs that had to acknowledge an append within the window
 * @param recovered whether every shard regained its replicas afterwards, without an operator
 */
public record FaultWindow(
    String description,
    long injectionNanos,
    long startNanos,
    long endNanos,
    int runningServerCount,
    Set<String> affectedLogs,
    Set<String> unreachableLogs,
    Set<String> availableLogs,
    boolean recovered) {

  /** Returns the record of a fault that could not be completed, as when a node does not restart. */
  public static FaultWindow ofAbortedFault(String description) {
    return new FaultWindow(description, 0, 0, 0, 0, Set.of(), Set.of(), Set.of(), false);
  }

  public boolean containsOperation(Operation operation) {
    return operation.startNanos() > startNanos && operation.endNanos() < endNanos;
  }
}
