package io.gemlog.http.stream;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the tail that each live reader of one event loop can share. Owned by that loop. */
final class LiveReaders {
  final GemlogClient client;
  final EventLoop loop;
  final ReaderLimit limit;

  /** The newest tail of each log. Older ones merge into it when their positions allow. */
  private final Map<String, LogTail> newestTails = new HashMap<>();

  LiveReaders(GemlogClient client, EventLoop loop, ReaderLimit limit) {
    this.client = client;
    this.loop = loop;
    this.limit = limit;
  }

  /** Returns a tail that will deliver every entry after {@code position}. */
  LogTail getTail(String log, WriteCondition condition, ContentType contentType, long position) {
    LogTail tail = findTail(log, condition, position);
    if (tail == null) {
      tail = new LogTail(this, log, condition, contentType, position);
      newestTails.put(log, tail);
      tail.start();
    }
    return tail;
  }

  @Nullable LogTail findTail(String log, WriteCondition condition, long position) {
    LogTail tail = newestTails.get(log);
    return tail != null && tail.canServe(condition, position) ? tail : null;
  }

  void removeTail(String log, LogTail tail) {
    newestTails.remove(log, tail);
  }
}
