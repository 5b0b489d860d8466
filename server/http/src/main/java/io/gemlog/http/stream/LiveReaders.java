package io.gemlog.http.stream;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.PageMemory;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tail that each live reader of one event loop can share, and ends the readers whose
 * token is revoked. Owned by that loop.
 */
final class LiveReaders {
  private static final long REVOCATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final GemlogClient client;
  final EventLoop loop;
  final ReaderLimit limit;
  final PageMemory memory;

  /** A reader behind a log's tail starts another, and they merge when their positions meet. */
  private final Map<String, List<LogTail>> tailsByLog = new HashMap<>();

  private final Set<LiveReader> openReaders = new HashSet<>();

  LiveReaders(GemlogClient client, EventLoop loop, ReaderLimit limit, PageMemory memory) {
    this.client = client;
    this.loop = loop;
    this.limit = limit;
    this.memory = memory;
    loop.execute(() -> loop.scheduleRepeatedly(REVOCATION_INTERVAL_NANOS, this::endRevokedReaders));
  }

  void addReader(LiveReader reader) {
    openReaders.add(reader);
  }

  void removeReader(LiveReader reader) {
    openReaders.remove(reader);
  }

  private void endRevokedReaders() {
    openReaders.stream()
        .filter(reader -> reader.exchange.getAuthorization().isRevoked())
        .toList()
        .forEach(LiveReader::endEarly);
  }

  /** Returns a tail that will deliver every entry after {@code position}. */
  LogTail getTail(String log, WriteCondition condition, ContentType contentType, long position) {
    LogTail tail = findTail(log, candidate -> candidate.canServe(condition, position));
    if (tail == null) {
      tail = new LogTail(this, log, condition, contentType, position);
      tailsByLog.computeIfAbsent(log, _ -> new ArrayList<>(1)).add(tail);
      tail.start();
    }
    return tail;
  }

  /** Returns the oldest tail of {@code log} that passes {@code filter}, or null. */
  @Nullable LogTail findTail(String log, Predicate<LogTail> filter) {
    for (LogTail tail : tailsByLog.getOrDefault(log, List.of())) {
      if (filter.test(tail)) {
        return tail;
      }
    }
    return null;
  }

  void removeTail(String log, LogTail tail) {
    List<LogTail> tails = tailsByLog.get(log);
    if (tails != null && tails.remove(tail) && tails.isEmpty()) {
      tailsByLog.remove(log);
    }
  }
}
