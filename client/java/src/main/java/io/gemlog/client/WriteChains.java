package io.gemlog.client;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteCondition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the incomplete conditional appends that a conditional write continues. The lock of the
 * {@link Inbox} guards it. See journal/N12-chained-appends.md.
 */
final class WriteChains {
  /**
   * A log with a last entry number that a write expects, or leaves if it is applied. An append
   * whose condition has no number leaves {@link WriteCondition#ANY_ENTRY_NUMBER}.
   */
  record LogEnd(LogName name, long lastEntryNumber) {}

  /** The incomplete appends with one resulting end, in call order. */
  static final class Group {
    private final Deque<WriteRequest> appends = new ArrayDeque<>(1);

    /** The highest {@link WriteRequest#callIndex} among its failures. Owned by the loop. */
    long lastFailedIndex;
  }

  /**
   * Appends of one group that must all apply. The server tests only one predecessor, so the client
   * waits for the outcomes of these. Only the loop may call the methods.
   */
  record Dependency(Group group, long firstIndex, WriteRequest last) {
    boolean isPending() {
      return last.list != null;
    }

    boolean hasFailed() {
      return group.lastFailedIndex >= firstIndex;
    }
  }

  private final Map<LogEnd, Group> groupsByEnd = new HashMap<>();
  private long callCount;

  /**
   * Must run on the caller's thread, because only there is it known whether the caller could have
   * seen the predecessor's outcome.
   */
  void addWrite(WriteRequest write) {
    write.callIndex = ++callCount;
    if (write.pipeline == null && write.expectedEnd != null) {
      linkPredecessor(write, write.expectedEnd);
      linkUnnumberedAppends(write, write.expectedEnd.name());
    }
    if (write.resultingEnd != null) {
      write.group = groupsByEnd.computeIfAbsent(write.resultingEnd, end -> new Group());
      write.group.appends.add(write);
    }
  }

  private void linkPredecessor(WriteRequest write, LogEnd expectedEnd) {
    Group group = findIncompleteGroup(expectedEnd);
    if (group == null) {
      return;
    }
    Iterator<WriteRequest> candidates = group.appends.descendingIterator();
    while (candidates.hasNext()) {
      WriteRequest candidate = candidates.next();
      if (candidate.future.isDone()) {
        continue; // Only removeWrite may empty a group.
      }
      if (write.predecessor == null) {
        write.predecessor = candidate;
        if (expectedEnd.equals(candidate.expectedEnd) && candidate.pipeline == null) {
          return; // It has no entries, and itself continues the earlier candidates.
        }
      } else if (candidate.pipeline == null
          || !candidate.pipeline.equals(write.predecessor.pipeline)) {
        write.hasAmbiguousPredecessor = true;
        return;
      }
    }
  }

  private void linkUnnumberedAppends(WriteRequest write, LogName name) {
    Group group = findIncompleteGroup(new LogEnd(name, WriteCondition.ANY_ENTRY_NUMBER));
    if (group == null) {
      return;
    }
    WriteRequest last = group.appends.getLast();
    WriteRequest predecessor = write.predecessor;
    if (predecessor == null && group.appends.size() == 1) {
      write.predecessor = last;
    } else if (predecessor == null
        || predecessor.pipeline != null
        || predecessor.callIndex < last.callIndex) {
      write.dependency = new Dependency(group, group.appends.getFirst().callIndex, last);
    }
  }

  /** Returns the group of {@code end} with an incomplete first append, or null. */
  private @Nullable Group findIncompleteGroup(LogEnd end) {
    Group group = groupsByEnd.get(end);
    while (group != null && group.appends.getFirst().future.isDone()) {
      removeWrite(group.appends.getFirst());
      group = groupsByEnd.get(end);
    }
    return group;
  }

  /** Forgets a write whose future has completed. */
  void removeWrite(WriteRequest write) {
    if (write.group != null && write.group.appends.remove(write) && write.group.appends.isEmpty()) {
      groupsByEnd.remove(write.resultingEnd);
    }
  }
}
