package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead of those who page through a log, in parallel segments, so that the disk works while a
 * page crosses the network. Committed entries never change, so nothing is ever invalidated. Owned
 * by the loop. journal/cold-reads.md has the measurements.
 */
final class ReadAhead {
  /** Further readers get no read-ahead. */
  private static final int MAX_STREAMS = 8;

  private static final int SEGMENTS_PER_WINDOW = 8;

  /** A smaller page than this fraction of the window starts no stream. */
  private static final int MAX_PAGES_PER_WINDOW = 64;

  private static final long IDLE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Reads a replica's entries on a worker. */
  interface EntryReader {
    void readEntries(EntryRequest request, ShardStorage.Callback<List<Entry>> callback);
  }

  private record Waiter(EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {}

  private final EventLoop loop;
  private final long maxWindowBytes;
  private final List<Stream> streams = new ArrayList<>();

  ReadAhead(EventLoop loop, long maxWindowBytes) {
    this.loop = loop;
    this.maxWindowBytes = maxWindowBytes;
  }

  /** Answers {@code request} if it continues a stream, and otherwise returns false. */
  boolean tryRead(
      ShardLogs logs, EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {
    for (Stream stream : streams) {
      if (stream.isContinuedBy(logs, request)) {
        stream.waiter = new Waiter(request, callback);
        stream.used = true;
        stream.answerIfReady();
        return true;
      }
    }
    return false;
  }

  /** Starts a stream after {@code page}, if that is large and the log continues. */
  void startStream(ShardLogs logs, EntryReader reader, LogName name, List<Entry> page) {
    if (streams.size() < MAX_STREAMS
        && Entry.getCostBytes(page) >= maxWindowBytes / MAX_PAGES_PER_WINDOW) {
      Stream stream = new Stream(logs, reader, name);
      streams.add(stream);
      loop.schedule(IDLE_CHECK_NANOS, stream::endIfIdle);
      stream.advancePast(page);
    }
  }

  /** The entries of one log that follow one reader's position. */
  private final class Stream {
    private final ShardLogs logs;
    private final EntryReader reader;
    private final LogName name;

    /** The consecutive entries from {@link #nextEntryNumber} that have arrived. */
    private final Deque<Entry> ready = new ArrayDeque<>();

    /** The reads of the entries after those, in order. */
    private final Deque<Segment> segments = new ArrayDeque<>();

    private long nextEntryNumber;
    private long servedBytes;
    private @Nullable Waiter waiter;
    private boolean used = true;

    Stream(ShardLogs logs, EntryReader reader, LogName name) {
      this.logs = logs;
      this.reader = reader;
      this.name = name;
    }

    boolean isContinuedBy(ShardLogs requestedLogs, EntryRequest request) {
      return request.fromEntryNumber() == nextEntryNumber
          && waiter == null
          && requestedLogs.replicaId == logs.replicaId
          && request.name().equals(name);
    }

    /** Fills the window, which grows with the bytes served, so that a short read wastes little. */
    void advancePast(List<Entry> page) {
      long pageBytes = Entry.getCostBytes(page);
      long entryBytes = pageBytes / page.size();
      int segmentBytes = (int) (maxWindowBytes / SEGMENTS_PER_WINDOW);
      long segmentEntries = Math.max(1, segmentBytes / entryBytes);
      servedBytes += pageBytes;
      nextEntryNumber = page.getLast().number() + 1;
      long windowEnd = nextEntryNumber + Math.min(2 * servedBytes, maxWindowBytes) / entryBytes;
      long lastEntryNumber = logs.getState(name).lastEntryNumber();
      long from =
          segments.isEmpty()
              ? nextEntryNumber + ready.size()
              : segments.getLast().request.throughEntryNumber() + 1;
      for (;
          from < windowEnd && from <= lastEntryNumber && segments.size() < SEGMENTS_PER_WINDOW;
          from += segmentEntries) {
        long through = Math.min(from + segmentEntries - 1, lastEntryNumber);
        Segment segment = new Segment(new EntryRequest(name, from, through, 2 * segmentBytes));
        segments.addLast(segment);
        reader.readEntries(segment.request, segment);
      }
      endIfEmpty();
    }

    void answerIfReady() {
      Waiter current = waiter;
      if (current == null || ready.isEmpty()) {
        return;
      }
      waiter = null;
      List<Entry> page = new ArrayList<>();
      long pageBytes = 0;
      do {
        page.add(ready.removeFirst());
        pageBytes += page.getLast().getCostBytes();
      } while (!ready.isEmpty()
          && pageBytes < current.request().maxBytes()
          && page.getLast().number() < current.request().throughEntryNumber());
      advancePast(page);
      current.callback().onResult(page);
    }

    private void takeCompletedSegments() {
      while (!segments.isEmpty() && segments.getFirst().completed) {
        Segment segment = segments.removeFirst();
        if (segment.request.fromEntryNumber() == nextEntryNumber + ready.size()) {
          ready.addAll(segment.entries);
        }
        // The segment has failed, or its entries were larger than those before it.
        if (nextEntryNumber + ready.size() <= segment.request.throughEntryNumber()) {
          segments.clear();
        }
      }
      answerIfReady();
      endIfEmpty();
    }

    /** A waiting request then gets a read of its own, which reports any failure. */
    private void endIfEmpty() {
      if (ready.isEmpty() && segments.isEmpty() && streams.remove(this) && waiter != null) {
        reader.readEntries(waiter.request(), waiter.callback());
        waiter = null;
      }
    }

    void endIfIdle() {
      if (!used && waiter == null) {
        ready.clear();
        segments.clear();
        endIfEmpty();
      } else {
        used = false;
        loop.schedule(IDLE_CHECK_NANOS, this::endIfIdle);
      }
    }

    /** One read on a worker. */
    private final class Segment implements ShardStorage.Callback<List<Entry>> {
      final EntryRequest request;
      List<Entry> entries = List.of();
      boolean completed;

      Segment(EntryRequest request) {
        this.request = request;
      }

      @Override
      public void onResult(List<Entry> result) {
        entries = result;
        completed = true;
        takeCompletedSegments();
      }

      @Override
      public void onUnavailable(String reason) {
        onResult(List.of());
      }
    }
  }
}
