package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedCursor;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedPosition;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.ClientMessage.FeedResult;
import io.gemlog.protocol.message.ClientMessage.ReadFeed;
import io.gemlog.protocol.message.ClientMessage.ReadFeed.Mode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects pages of the change feed. It probes all ranges in parallel, which their primaries answer
 * from memory. Those with more changes get a large probe, and then a scan, a few at a time. A range
 * completes at most one pass for a page, so no log appears twice. Owned by the loop.
 */
abstract sealed class FeedReader extends Request permits FeedPoll, FeedSubscription {
  private static final int MAX_RUNNING_PROBES = 1024;
  private static final int MAX_RUNNING_SCANS = 4;

  /** A probe asks for at least this many changes, although not all such results fit a page. */
  private static final int MIN_PROBE_CHANGES = 32;

  /** The running large probes ask for as many changes as the small ones can. */
  private static final int LARGE_PROBE_CHANGES = 256;

  private static final int MAX_RUNNING_LARGE_PROBES = 128;

  /** A page is full once its names have this many characters. */
  private static final int MAX_PAGE_CHARACTERS = 256 << 10;

  /** A cursor may have more ranges than a stale view has shards, but is no larger multiple. */
  private static final int MAX_RANGES_PER_SHARD = 8;

  private static final int MIN_RANGE_LIMIT = 1024;

  final ClientEngine engine;
  final FeedRequest request;
  private final Deque<FeedRange> waitingProbes = new ArrayDeque<>();
  private final Deque<FeedRange> waitingLargeProbes = new ArrayDeque<>();
  private final Deque<FeedRange> waitingScans = new ArrayDeque<>();
  private @Nullable FeedRange firstRange;
  private int rangeCount;

  /** No change is read until every range has a sequence, from which a cursor reports deletions. */
  private int unstartedCount;

  private int upToDateCount;
  private int runningProbeCount;
  private int runningScanCount;

  /** Part of the running probes, whose others may be waiting for unavailable shards. */
  private int runningLargeProbeCount;

  /** The part of the page that the running scans may fill. */
  private int reservedCount;

  private List<ChangedLog> changes = new ArrayList<>();
  private long pageCharacters;
  private boolean advanced;
  private boolean released;
  private boolean completedWatch;

  FeedReader(ClientEngine engine, FeedRequest request, long deadlineNanos) {
    super(deadlineNanos);
    this.engine = engine;
    this.request = request;
  }

  /** Returns the deadline of a probe or scan that starts now. */
  abstract long computeQueryDeadline();

  /** Takes a range that has completed a pass or a watch, and has no query. */
  abstract void handleIdleRange(FeedRange range, boolean unchanged);

  /** Returns whether a range whose query has timed out is probed again, or ends the reader. */
  abstract boolean handleTimeout(RejectedException timeout);

  /** Runs after the start and after each result. It must call {@link #startQueries} to continue. */
  abstract void handleProgress();

  @Override
  final int getShard(ShardMap shards) {
    throw new UnsupportedOperationException("a feed is routed by the queries of its ranges");
  }

  /** Runs once the client has a view. */
  final void startReading() {
    List<FeedPosition> positions;
    try {
      positions = decodeCursor();
    } catch (IllegalArgumentException invalid) {
      abort(Reason.INVALID, String.valueOf(invalid.getMessage()));
      return;
    } catch (RejectedException rejection) {
      fail(rejection);
      return;
    }
    List<FeedRange> ranges = new ArrayList<>(positions.size());
    FeedRange previous = null;
    for (FeedPosition position : positions) {
      FeedRange range = new FeedRange(position);
      if (previous == null) {
        firstRange = range;
      } else {
        previous.next = range;
      }
      previous = addRanges(range, ranges);
    }
    // With a fixed order, the first ranges could fill every page.
    Collections.rotate(ranges, engine.loop.getRandom().nextInt(ranges.size()));
    ranges.forEach(this::enqueueRange);
    handleProgress();
  }

  private List<FeedPosition> decodeCursor() {
    boolean listsExisting = request.cursor().equals(FeedRequest.START);
    if (listsExisting || request.cursor().equals(FeedRequest.NOW)) {
      return List.of(FeedPosition.ofNewFeed(request.getPartitionRange(), listsExisting));
    }
    FeedCursor cursor = FeedCursor.parseCursor(request);
    if (cursor.getBootstrapId() != engine.router.bootstrapId) {
      throw new RejectedException(
          Reason.HISTORY_CHANGED,
          "the cursor was issued by another cluster: " + FeedCursor.RESTART_ADVICE);
    }
    int maxCount = Math.max(MIN_RANGE_LIMIT, MAX_RANGES_PER_SHARD * engine.router.getShardCount());
    return cursor.decodePositions(Math.min(maxCount, Limits.MAX_SHARD_COUNT));
  }

  /** Counts {@code range}, divided at the boundaries of the shards, and returns its last part. */
  private FeedRange addRanges(FeedRange range, List<FeedRange> parts) {
    ShardMap shards = engine.router.getShardMap();
    for (FeedRange part = range; ; ) {
      parts.add(part);
      rangeCount++;
      unstartedCount += part.position.isStarted() ? 0 : 1;
      long shardEndHash = shards.getRange(shards.getShardOfHash(part.position.startHash())).end();
      if (shardEndHash >= part.position.endHash()) {
        return part;
      }
      part = part.splitAt(shardEndHash);
    }
  }

  /** Queues the next query of {@code range}. Interrupted passes go first: they enlarge a cursor. */
  final void enqueueRange(FeedRange range) {
    if (!range.position.isStarted()) {
      waitingProbes.addFirst(range);
    } else if (range.position.scan() != null) {
      waitingScans.addFirst(range);
    } else if (range.position.listsExisting()) {
      waitingScans.addLast(range);
    } else {
      waitingProbes.addLast(range);
    }
  }

  final void startQueries() {
    while (!released && runningScanCount < MAX_RUNNING_SCANS && mayStart(waitingScans)) {
      int share = (request.maxChanges() + MAX_RUNNING_SCANS - 1) / MAX_RUNNING_SCANS;
      int maxChanges = Math.min(Math.min(share, getFreeCount()), ReadFeed.MAX_CHANGES);
      runningScanCount++;
      reservedCount += maxChanges;
      startQuery(waitingScans.removeFirst(), Mode.SCAN, maxChanges, computeQueryDeadline());
    }
    while (!released
        && runningLargeProbeCount < MAX_RUNNING_LARGE_PROBES
        && mayStart(waitingLargeProbes)
        && getFreeCount() >= LARGE_PROBE_CHANGES) {
      runningProbeCount++;
      startQuery(
          waitingLargeProbes.removeFirst(),
          Mode.PROBE,
          LARGE_PROBE_CHANGES,
          computeQueryDeadline());
    }
    while (!released && runningProbeCount < MAX_RUNNING_PROBES && mayStart(waitingProbes)) {
      int share = Math.max(request.maxChanges() / rangeCount, MIN_PROBE_CHANGES);
      runningProbeCount++;
      startQuery(
          waitingProbes.removeFirst(),
          Mode.PROBE,
          Math.min(share, getFreeCount()),
          computeQueryDeadline());
    }
  }

  private boolean mayStart(Deque<FeedRange> waiting) {
    FeedRange first = waiting.peekFirst();
    return first != null
        && getFreeCount() > 0
        && (unstartedCount == 0 || !first.position.isStarted());
  }

  private int getFreeCount() {
    return pageCharacters >= MAX_PAGE_CHARACTERS
        ? 0
        : request.maxChanges() - changes.size() - reservedCount;
  }

  final void startWatch(FeedRange range) {
    startQuery(range, Mode.WATCH, 0, NO_DEADLINE);
  }

  private void startQuery(FeedRange range, Mode mode, int maxChanges, long queryDeadlineNanos) {
    range.query = new FeedQuery(this, range, mode, maxChanges, queryDeadlineNanos);
    runningLargeProbeCount += isLargeProbe(range.query) ? 1 : 0;
    engine.timer.watchDeadline(queryDeadlineNanos);
    engine.router.routeRequest(range.query);
  }

  private static boolean isLargeProbe(FeedQuery query) {
    return query.mode == Mode.PROBE && query.maxChanges >= LARGE_PROBE_CHANGES;
  }

  private void endQuery(FeedQuery query) {
    query.range.query = null;
    runningLargeProbeCount -= isLargeProbe(query) ? 1 : 0;
    if (query.mode == Mode.PROBE) {
      runningProbeCount--;
    } else if (query.mode == Mode.SCAN) {
      runningScanCount--;
      reservedCount -= query.maxChanges;
    }
  }

  final void handleResult(FeedQuery query, FeedResult result) {
    endQuery(query);
    completedWatch |= query.mode == Mode.WATCH;
    FeedRange range = query.range;
    if (result.position().endHash() < range.position.endHash()) {
      addSplitRange(range.splitAt(result.position().endHash()), query.mode);
    }
    if (!range.position.isStarted()) {
      unstartedCount--;
      advanced = true;
      range.position = result.position();
      enqueueRange(range);
    } else if (query.mode == Mode.WATCH) {
      advancePosition(range, result.position());
      handleIdleRange(range, /* unchanged= */ false);
    } else if (query.mode == Mode.PROBE
        && (result.needsScan() || result.changes().size() > getFreeCount())) {
      setUpToDate(range, false);
      (needsLargeProbe(query, result) ? waitingLargeProbes : waitingScans).addLast(range);
    } else {
      addResult(range, result);
    }
    handleProgress();
  }

  /** A scan reserves a part of the page, so large probes help only if they are smaller. */
  private boolean needsLargeProbe(FeedQuery probe, FeedResult result) {
    return request.maxChanges() > MAX_RUNNING_SCANS * LARGE_PROBE_CHANGES
        && (result.needsScan()
            ? !isLargeProbe(probe)
            : result.changes().size() <= LARGE_PROBE_CHANGES);
  }

  /** Continues in the part of a range that a split has moved, without a second pass for a page. */
  private void addSplitRange(FeedRange moved, Mode mode) {
    List<FeedRange> parts = new ArrayList<>();
    if (moved.position.scan() == null) {
      addRanges(moved, parts);
    } else {
      rangeCount++; // Its primary ends the pass in any completed part.
      parts.add(moved);
    }
    for (FeedRange part : parts) {
      if (mode == Mode.WATCH) {
        handleIdleRange(part, /* unchanged= */ false);
      } else {
        enqueueRange(part);
      }
    }
  }

  private void addResult(FeedRange range, FeedResult result) {
    for (ChangedLog change : result.changes()) {
      changes.add(change);
      pageCharacters += change.log().length();
    }
    advancePosition(range, result.position());
    if (result.needsScan()) {
      setUpToDate(range, false);
      enqueueRange(range);
    } else {
      setUpToDate(range, !range.resumed || range.position.isAtMark());
      range.resumed = false;
      handleIdleRange(range, range.upToDate && result.changes().isEmpty());
    }
  }

  private void advancePosition(FeedRange range, FeedPosition position) {
    advanced |= !position.equals(range.position);
    range.position = position;
  }

  private void setUpToDate(FeedRange range, boolean upToDate) {
    upToDateCount += (upToDate ? 1 : 0) - (range.upToDate ? 1 : 0);
    range.upToDate = upToDate;
  }

  final void handleFailure(FeedQuery query, RejectedException failure) {
    endQuery(query);
    if (failure.getReason() != Reason.TIMEOUT) {
      fail(failure);
    } else if (handleTimeout(failure)) {
      // A probe reserves nothing of the page, so an unavailable shard holds up no other.
      setUpToDate(query.range, false);
      if (query.range.position.isStarted()) {
        waitingProbes.addLast(query.range);
      } else {
        waitingProbes.addFirst(query.range);
      }
      handleProgress();
    }
  }

  final int getRangeCount() {
    return rangeCount;
  }

  final boolean hasCompletedWatch() {
    return completedWatch;
  }

  final boolean hasChanges() {
    return !changes.isEmpty();
  }

  /** Returns whether a cursor exists, and differs from that of the previous page. */
  final boolean hasAdvanced() {
    return advanced && unstartedCount == 0;
  }

  final boolean isUpToDate() {
    return rangeCount > 0 && upToDateCount == rangeCount;
  }

  /** Returns whether the page is full, or has all that the queued ranges can add. */
  final boolean isPageComplete() {
    int neededCount = waitingLargeProbes.isEmpty() ? 1 : LARGE_PROBE_CHANGES;
    boolean full = getFreeCount() < neededCount && runningScanCount == 0;
    return rangeCount > 0
        && unstartedCount == 0
        && (full
            || (runningProbeCount + runningScanCount == 0
                && waitingProbes.isEmpty()
                && waitingLargeProbes.isEmpty()
                && waitingScans.isEmpty()));
  }

  /** Returns the changes so far, and begins the next page. */
  final FeedPage takePage() {
    List<FeedPosition> positions = new ArrayList<>(rangeCount);
    for (FeedRange range = requireNonNull(firstRange); range != null; range = range.next) {
      positions.add(range.position);
    }
    String cursor = FeedCursor.formatCursor(request, engine.router.bootstrapId, positions);
    FeedPage page = new FeedPage(Collections.unmodifiableList(changes), cursor, isUpToDate());
    changes = new ArrayList<>();
    pageCharacters = 0;
    advanced = false;
    return page;
  }

  @Override
  final void abort(Reason reason, String message) {
    fail(new RejectedException(reason, message));
  }

  final void fail(GemlogException failure) {
    release();
    reportFailure(failure);
  }

  final boolean isReleased() {
    return released;
  }

  /** Ends all queries, and frees the reader's share of the client's limits. */
  final void release() {
    if (!released) {
      released = true;
      withdraw();
      for (FeedRange range = firstRange; range != null; range = range.next) {
        if (range.query != null) {
          range.query.withdraw();
        }
      }
      firstRange = null;
      waitingProbes.clear();
      waitingLargeProbes.clear();
      waitingScans.clear();
      changes = List.of();
      engine.inbox.releaseRequest(this);
    }
  }
}
