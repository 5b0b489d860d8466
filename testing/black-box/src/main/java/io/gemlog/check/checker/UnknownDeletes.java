package io.gemlog.check.checker;

import io.gemlog.check.checker.EntryAssignment.AppliedAppend;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches the deletes of one log that have unknown outcomes to the removals that only a delete
 * explains. Each takes effect at most once, under its condition, between two batches, after the
 * entries known before its call, and in its client's call order.
 */
final class UnknownDeletes {
  /** A delete at {@code lastEntryNumber} must have started before {@code timeNanos}. */
  record Removal(long lastEntryNumber, long timeNanos, Object evidence) {}

  /** A delete, and the range of last entry numbers at which it can have taken effect. */
  private static final class Candidate {
    final long startNanos;
    long minLastEntryNumber;
    long maxLastEntryNumber = Long.MAX_VALUE;
    @Nullable Removal matchedRemoval;

    Candidate(long startNanos) {
      this.startNanos = startNanos;
    }

    void restrictRange(long minimum, long maximum) {
      minLastEntryNumber = Math.max(minLastEntryNumber, minimum);
      maxLastEntryNumber = Math.min(maxLastEntryNumber, maximum);
    }

    boolean canExplain(Removal removal) {
      return startNanos < removal.timeNanos()
          && minLastEntryNumber <= removal.lastEntryNumber()
          && removal.lastEntryNumber() <= maxLastEntryNumber;
    }
  }

  private final EntryAssignment assignment;
  private final List<Candidate> candidates = new ArrayList<>();

  UnknownDeletes(LogHistory log, EntryAssignment assignment, RealTimeCheck realTime) {
    this.assignment = assignment;
    Map<Integer, Long> lastWrittenNumbers = new HashMap<>();
    Map<Integer, List<Candidate>> candidatesSinceLastWrite = new HashMap<>();
    for (Operation operation : log.operations()) {
      int clientId = operation.clientId();
      Step write = Step.findForAppliedWrite(operation, assignment);
      if (write != null) {
        lastWrittenNumbers.put(clientId, write.after());
        List<Candidate> earlier = candidatesSinceLastWrite.remove(clientId);
        if (earlier != null) {
          earlier.forEach(candidate -> candidate.restrictRange(0, write.before()));
        }
      } else if (operation.request() instanceof Request.Delete delete
          && operation.outcome() instanceof Outcome.Unknown) {
        Candidate candidate = new Candidate(operation.startNanos());
        candidate.minLastEntryNumber =
            Math.max(
                realTime.getLastKnownEntryNumber(operation.startNanos()),
                lastWrittenNumbers.getOrDefault(clientId, 0L));
        if (delete.isConditional()) {
          long expected = delete.expectedLastEntryNumber();
          candidate.restrictRange(expected, expected);
        }
        candidates.add(candidate);
        candidatesSinceLastWrite.computeIfAbsent(clientId, _ -> new ArrayList<>()).add(candidate);
      }
    }
  }

  /** Returns whether a delete explains {@code removal}, and others the earlier matched removals. */
  boolean matchRemoval(Removal removal) {
    AppliedAppend last = assignment.findByEntryNumber(removal.lastEntryNumber());
    return (last == null || last.getLastEntryNumber() == removal.lastEntryNumber())
        && augmentMatching(removal, new HashSet<>());
  }

  /** Searches for an augmenting path, so that the order of the removals does not matter. */
  private boolean augmentMatching(Removal removal, Set<Candidate> visited) {
    for (Candidate candidate : candidates) {
      if (candidate.canExplain(removal)
          && visited.add(candidate)
          && (candidate.matchedRemoval == null
              || augmentMatching(candidate.matchedRemoval, visited))) {
        candidate.matchedRemoval = removal;
        return true;
      }
    }
    return false;
  }
}
