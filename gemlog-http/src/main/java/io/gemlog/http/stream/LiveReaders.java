package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts the live readers of a server, and finds the tail that each can share. Owned by the loop.
 */
final class LiveReaders {
  final GemlogClient client;
  final EventLoop loop;
  private final int maxReaders;

  /** The newest tail of each log. Older ones merge into it when their positions allow. */
  private final Map<String, LogTail> newestTails = new HashMap<>();

  private int readerCount;

  LiveReaders(GemlogClient client, EventLoop loop, int maxReaders) {
    this.client = client;
    this.loop = loop;
    this.maxReaders = maxReaders;
  }

  void admitReader() {
    if (readerCount == maxReaders) {
      throw new HttpError(
              TOO_MANY_REQUESTS,
              "too-many-readers",
              "live readers=" + (readerCount + 1) + " exceeds http-max-live-readers=" + maxReaders)
          .withHeader(HttpHeaderNames.RETRY_AFTER, 1);
    }
    readerCount++;
  }

  void releaseReader() {
    readerCount--;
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
