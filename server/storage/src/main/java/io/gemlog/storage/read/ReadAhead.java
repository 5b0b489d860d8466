package io.gemlog.storage.read;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.state.ShardLogs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead of clients that page through a log, in parallel segments, so that the disk works
 * while a page crosses the network. Committed entries never change, so nothing is ever invalidated.
 * Owned by the loop. journal/cold-reads.md has the measurements.
 */
final class ReadAhead {
  /** Further readers get no read-ahead. */
  private static final int MAX_STREAMS = 8;

  private static final int SEGMENTS_PER_WINDOW = 4;

  /** A smaller page than this fraction of a segment starts no stream. */
  private static final int MAX_PAGES_PER_SEGMENT = 16;

  /** The share of a segment that entries of the last page's size would fill. Sizes vary. */
  private static final double SEGMENT_FILL = 0.85;

  /** A segment is discarded if its last entry makes it this many times too large. */
  private static final long MAX_OVERSIZE_FACTOR = 2;

  private static final long IDLE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Reads a replica's entries on a worker. */
  interface Source {
    void readEntries(
        ShardLogs logs, EntryRequest request, ShardStorage.Callback<List<Entry>> callback);
  }

  private record Waiter(EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {}

  private final EventLoop loop;
  private final Source source;
  private final int maxSegmentBytes;
  private final List<Stream> streams = new ArrayList<>();

  ReadAhead(EventLoop loop, long maxWindowBytes, Source source) {
    this.loop = loop;
    this.source = source;
    maxSegmentBytes = (int) Math.ceilDiv(maxWindowBytes, SEGMENTS_PER_WINDOW);
  }

  /** Serves {@code request} if it continues a stream, and otherwise returns false. */
  boolean tryRead(
      ShardLogs logs, EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {
    for (Stream stream : streams) {
      if (stream.isContinuedBy(logs, request)) {
        stream.waiter = new Waiter(request, callback);
        stream.used = true;
        stream.respondIfReady();
        return true;
      }
    }
    return false;
  }

  /**
   * Starts a stream after {@code page}, if that is large and the log continues. A stream serves one
   * segment per request, so it would slow down a reader whose pages far exceed the window.
   */
  void startStream(ShardLogs logs, EntryRequest request, List<Entry> page) {
    long nextEntryNumber = request.fromEntryNumber() + page.size();
    int segmentCount = Math.min(page.size(), SEGMENTS_PER_WINDOW);
    if (Entry.getCostBytes(page) >= maxSegmentBytes / MAX_PAGES_PER_SEGMENT
        && Entry.getCostBytes(page) <= MAX_OVERSIZE_FACTOR * maxSegmentBytes * segmentCount
        && streams.size() < MAX_STREAMS
        && logs.hasLog(request.name())
        && nextEntryNumber <= logs.getState(request.name()).lastEntryNumber()) {
      Stream stream = new Stream(logs, request);
      stream.advancePast(request, page);
      streams.add(stream);
      loop.schedule(IDLE_CHECK_NANOS, stream::endIfIdle);
    }
  }

  /** The entries of one log that follow one reader's position. */
  private final class Stream {
    private final ShardLogs logs;
    private final LogName name;

    /** Another reader may reach this position, and would get one segment for each larger page. */
    private final long maxPageBytes;

    /** The reads of the entries from {@link #nextEntryNumber}. A listed stream has one. */
    private final Deque<Segment> segments = new ArrayDeque<>();

    private long nextEntryNumber;
    private long servedBytes;

    /** The end of the latest long request, after which another reader may take over. */
    private long limitEntryNumber = Long.MAX_VALUE;

    private @Nullable Waiter waiter;
    private boolean used = true;

    Stream(ShardLogs logs, EntryRequest firstRequest) {
      this.logs = logs;
      name = firstRequest.name();
      maxPageBytes =
          Math.max(
              firstRequest.maxBytes(), MAX_OVERSIZE_FACTOR * maxSegmentBytes * SEGMENTS_PER_WINDOW);
      nextEntryNumber = firstRequest.fromEntryNumber();
    }

    boolean isContinuedBy(ShardLogs requestedLogs, EntryRequest request) {
      return request.fromEntryNumber() == nextEntryNumber
          && waiter == null
          && request.maxBytes() <= maxPageBytes
          && requestedLogs.replicaId == logs.replicaId
          && request.name().equals(name);
    }

    /** Fills the window, which grows with the bytes served, so that a short read wastes little. */
    void advancePast(EntryRequest request, List<Entry> page) {
      long pageBytes = Entry.getCostBytes(page);
      servedBytes += pageBytes;
      nextEntryNumber += page.size();
      int segmentBytes = (int) Math.min(servedBytes, maxSegmentBytes);
      long segmentCount = Math.min(2 * servedBytes / segmentBytes, SEGMENTS_PER_WINDOW);
      long entryCount = Math.max(1, (long) (SEGMENT_FILL * segmentBytes * page.size() / pageBytes));
      if (request.throughEntryNumber() - nextEntryNumber > SEGMENTS_PER_WINDOW * entryCount) {
        limitEntryNumber = request.throughEntryNumber();
      }
      long lastEntryNumber =
          logs.hasLog(name) ? Math.min(limitEntryNumber, logs.getState(name).lastEntryNumber()) : 0;
      long from = segments.isEmpty() ? nextEntryNumber : segments.getLast().throughEntryNumber + 1;
      for (; from <= lastEntryNumber && segments.size() < segmentCount; from += entryCount) {
        long through = Math.min(from + entryCount - 1, lastEntryNumber);
        Segment segment = new Segment(through);
        segments.addLast(segment);
        source.readEntries(logs, new EntryRequest(name, from, through, segmentBytes), segment);
      }
    }

    void respondIfReady() {
      Waiter current = waiter;
      List<Entry> entries = current == null ? null : segments.getFirst().entries;
      if (current == null || entries == null) {
        return;
      }
      waiter = null;
      if (entries.isEmpty()) {
        // The request gets a read of its own, which reports any failure.
        streams.remove(this);
        source.readEntries(logs, current.request(), current.callback());
        return;
      }
      Segment segment = segments.getFirst();
      List<Entry> page = current.request().selectPage(entries);
      segment.entries = entries.subList(page.size(), entries.size());
      if (page.size() == entries.size()) {
        segments.removeFirst();
        // The segment ended early, since its entries were larger than those before it.
        if (nextEntryNumber + page.size() <= segment.throughEntryNumber) {
          segments.clear();
        }
      }
      advancePast(current.request(), page);
      if (segments.isEmpty()) {
        streams.remove(this);
      }
      current.callback().onResult(page);
    }

    void endIfIdle() {
      if (used || waiter != null) {
        used = false;
        loop.schedule(IDLE_CHECK_NANOS, this::endIfIdle);
      } else {
        streams.remove(this);
      }
    }

    /** One read on a worker. */
    private final class Segment implements ShardStorage.Callback<List<Entry>> {
      final long throughEntryNumber;

      /** What has not been served: null until the read ends, and empty if it has failed. */
      @Nullable List<Entry> entries;

      Segment(long throughEntryNumber) {
        this.throughEntryNumber = throughEntryNumber;
      }

      @Override
      public void onResult(List<Entry> result) {
        entries =
            Entry.getCostBytes(result) > MAX_OVERSIZE_FACTOR * maxSegmentBytes ? List.of() : result;
        respondIfReady();
      }

      @Override
      public void onUnavailable(String reason) {
        onResult(List.of());
      }
    }
  }
}
