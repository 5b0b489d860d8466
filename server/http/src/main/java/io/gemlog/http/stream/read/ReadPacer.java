package io.gemlog.http.stream.read;

import io.gemlog.client.LogSlice;
import io.gemlog.http.stream.format.Page;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.PageMemory;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps large results from delaying the other requests of a loop, which share one connection to
 * each server. It limits the concurrent reads of each log by the size of their results, and moves
 * those that may be large to separate connections. Equal reads that wait together share one result.
 * A result without memory is discarded, and read again once it has a reservation. Owned by the
 * loop. See journal/limit-sweep.md.
 */
public final class ReadPacer {
  private static final int INITIAL_WINDOW = 8;
  private static final int MAX_WINDOW = 256;
  private static final long WINDOW_BYTES = 4 << 20;
  private static final long LARGE_RESULT_BYTES = 512 << 10;
  private static final int MAX_REMEMBERED_LOGS = 2048;

  /** Further concurrent reads of logs without a known result size count as large. */
  private static final int MAX_UNKNOWN_READS = 2;

  /** The reads of one group complete without a pause for other requests. */
  private static final int MAX_GROUP_SIZE = 128;

  /** Reads of one log with the same range have interchangeable requests. */
  public record Range(ReadRange bounds, int maxEntries, boolean acceptsSealedLog) {}

  public record Result(LogState state, EntryRange range, Page page) {}

  @FunctionalInterface
  public interface Request {
    /** {@code bulk} selects the connections that no append and no small read uses. */
    CompletableFuture<LogSlice> startRead(boolean bulk);
  }

  private record Read(
      BooleanSupplier isNeeded, CompletableFuture<Result> result, long deadlineNanos) {
    /** Fails the result, and returns true, if nobody waits for it any more. */
    boolean abandonIfUnneeded() {
      return !isNeeded.getAsBoolean()
          && result.completeExceptionally(HttpError.ofUnavailable("the request was cancelled"));
    }
  }

  /** Its request starts after all of its reads, so the result is linearizable for each. */
  private static final class Group {
    final Range range;
    final Request request;
    final List<Read> reads = new ArrayList<>(1);

    Group(Range range, Request request) {
      this.range = range;
      this.request = request;
    }
  }

  private final LongSupplier clock;
  private final long maxWaitNanos;
  private final PageMemory memory;
  private final Map<String, LogReads> readsByLog = new HashMap<>();

  /** Whether the last result of a log was large, least recent first. */
  private final SequencedMap<String, Boolean> largeByLog = new LinkedHashMap<>();

  private int unknownReadCount;

  public ReadPacer(LongSupplier clock, long maxWaitNanos, PageMemory memory) {
    this.clock = clock;
    this.maxWaitNanos = maxWaitNanos;
    this.memory = memory;
  }

  /** Reads {@code range} in its turn, unless the read has timed out or is unneeded by then. */
  public CompletableFuture<Result> submitRead(
      String log, Range range, BooleanSupplier isNeeded, Request request) {
    Read read = new Read(isNeeded, new CompletableFuture<>(), clock.getAsLong() + maxWaitNanos);
    readsByLog.computeIfAbsent(log, LogReads::new).addRead(read, range, request);
    return read.result();
  }

  private final class LogReads {
    private final String log;
    private final Queue<Group> waitingGroups = new ArrayDeque<>(1);

    /** The latest group of each range that waits for its turn or for memory. */
    private final Map<Range, Group> joinableGroups = new HashMap<>();

    private int window;
    private int runningCount;

    /** Cancelled reads count against no limit, so they are removed when the reads have doubled. */
    private int readsUntilPruning = INITIAL_WINDOW;

    /** Prevents recursion through reads that complete at once. */
    private boolean starting;

    LogReads(String log) {
      this.log = log;
      window = largeByLog.getOrDefault(log, true) ? 1 : INITIAL_WINDOW;
    }

    void addRead(Read read, Range range, Request request) {
      if (--readsUntilPruning == 0) {
        pruneReads();
      }
      Group group = joinableGroups.get(range);
      if (group == null || group.reads.size() == MAX_GROUP_SIZE) {
        group = new Group(range, request);
        joinableGroups.put(range, group);
        waitingGroups.add(group);
      }
      group.reads.add(read);
      startGroups();
    }

    private void pruneReads() {
      readsUntilPruning = INITIAL_WINDOW;
      for (Group group : waitingGroups) {
        group.reads.removeIf(Read::abandonIfUnneeded);
        readsUntilPruning += group.reads.size();
      }
      waitingGroups.removeIf(group -> group.reads.isEmpty());
      joinableGroups.values().removeIf(group -> group.reads.isEmpty());
    }

    private void startGroups() {
      if (starting) {
        return;
      }
      starting = true;
      while (runningCount < window && !waitingGroups.isEmpty()) {
        startGroup(waitingGroups.remove(), /* reservedBytes= */ 0);
      }
      starting = false;
      if (runningCount == 0 && joinableGroups.isEmpty()) {
        readsByLog.remove(log, this);
      }
    }

    private void startGroup(Group group, long reservedBytes) {
      joinableGroups.remove(group.range, group);
      group.reads.removeIf(read -> read.abandonIfUnneeded() || refuseIfOverdue(read));
      if (group.reads.isEmpty()) {
        memory.releaseReservation(reservedBytes);
        return;
      }
      int unknownCount = largeByLog.containsKey(log) ? 0 : 1;
      unknownReadCount += unknownCount;
      boolean bulk =
          reservedBytes > 0
              || runningCount >= INITIAL_WINDOW
              || largeByLog.getOrDefault(log, unknownReadCount > MAX_UNKNOWN_READS);
      runningCount++;
      var _ =
          group
              .request
              .startRead(bulk)
              .whenComplete(
                  (slice, failure) -> {
                    unknownReadCount -= unknownCount;
                    memory.releaseReservation(reservedBytes);
                    if (failure == null) {
                      handleSlice(group, slice, reservedBytes);
                    } else {
                      group.reads.forEach(read -> read.result().completeExceptionally(failure));
                    }
                    runningCount--; // Only now, so that the readers' next reads form a group.
                    startGroups();
                  });
    }

    private boolean refuseIfOverdue(Read read) {
      return clock.getAsLong() >= read.deadlineNanos()
          && read.result()
              .completeExceptionally(
                  HttpError.ofOverloaded(
                      "a read of log="
                          + log
                          + " has waited for its turn or for http-buffer-size beyond http-operation-timeout"));
    }

    private void handleSlice(Group group, LogSlice slice, long reservedBytes) {
      Result result = new Result(slice.state(), slice.range(), Page.ofSlice(slice));
      long heapBytes = result.page().heapBytes;
      recordResult(1 + heapBytes);
      if (heapBytes <= reservedBytes || memory.hasCapacity(heapBytes)) {
        for (Read read : group.reads) {
          if (!read.abandonIfUnneeded()) {
            read.result().complete(result);
          }
        }
      } else {
        waitForMemory(group, heapBytes);
      }
    }

    private void waitForMemory(Group group, long bytes) {
      joinableGroups.putIfAbsent(group.range, group);
      memory.reserveInTurn(
          bytes,
          () ->
              clock.getAsLong() < group.reads.getFirst().deadlineNanos()
                  && group.reads.stream().anyMatch(read -> read.isNeeded().getAsBoolean()),
          reservedBytes -> {
            startGroup(group, reservedBytes);
            startGroups();
          });
    }

    private void recordResult(long bytes) {
      window = Math.clamp(WINDOW_BYTES / bytes, 1, Math.min(2 * window, MAX_WINDOW));
      largeByLog.putLast(log, bytes > LARGE_RESULT_BYTES);
      if (largeByLog.size() > MAX_REMEMBERED_LOGS) {
        largeByLog.pollFirstEntry();
      }
    }
  }
}
