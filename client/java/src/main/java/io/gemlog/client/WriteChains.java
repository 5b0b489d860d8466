package io.gemlog.client;

import io.gemlog.protocol.LogName;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the incomplete conditional append that a conditional write continues. The lock of the
 * {@link Inbox} guards it. See journal/N12-chained-appends.md.
 */
final class WriteChains {
  /** A log with a last entry number that a write expects, or leaves if it is applied. */
  record LogEnd(LogName name, long lastEntryNumber) {}

  private final Map<LogEnd, Set<WriteRequest>> appendsByEnd = new HashMap<>();

  /**
   * Must run on the caller's thread, because only there is it known whether the caller could have
   * seen the predecessor's outcome.
   */
  void addWrite(WriteRequest write) {
    Set<WriteRequest> candidates = write.inPipeline ? null : appendsByEnd.get(write.expectedEnd);
    if (candidates != null) {
      linkPredecessor(write, candidates.iterator());
    }
    if (write.resultingEnd != null) {
      appendsByEnd.computeIfAbsent(write.resultingEnd, end -> new LinkedHashSet<>(2)).add(write);
    }
  }

  private static void linkPredecessor(WriteRequest write, Iterator<WriteRequest> candidates) {
    while (candidates.hasNext() && !write.continuesRivals) {
      WriteRequest candidate = candidates.next();
      if (candidate.future.isDone()) {
        candidates.remove();
      } else if (write.predecessor == null) {
        write.predecessor = candidate;
      } else {
        write.continuesRivals = true;
      }
    }
  }

  /** Forgets a write whose future has completed. */
  void removeWrite(WriteRequest write) {
    appendsByEnd.computeIfPresent(
        write.resultingEnd,
        (end, appends) -> {
          appends.remove(write);
          return appends.isEmpty() ? null : appends;
        });
  }
}
