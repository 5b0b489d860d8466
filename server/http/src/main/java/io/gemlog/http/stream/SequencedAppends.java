package io.gemlog.http.stream;

import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Future;

/**
 * Runs the appends with Stream-Seq to one log one at a time, in the order of their arrival. Each
 * reads the stored sequence before it writes, so concurrent ones would overtake and invalidate each
 * other. Owned by the loop.
 */
final class SequencedAppends {
  private final EventLoop loop;

  /** The first append of each queue is running. */
  private final Map<String, SequencedMap<Exchange, Runnable>> queuesByLog = new HashMap<>();

  SequencedAppends(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Runs {@code append} in its turn, or refuses it at the timeout. Without Stream-Seq it runs at
   * once.
   */
  void submitAppend(Exchange exchange, String log, long timeoutNanos, Runnable append) {
    if (exchange.findHeader(StreamHeaders.SEQUENCE) == null) {
      append.run();
      return;
    }
    var queue = queuesByLog.computeIfAbsent(log, _ -> new LinkedHashMap<>());
    exchange.setResponseHandler(() -> loop.execute(() -> removeAppend(exchange, log)));
    if (queue.isEmpty()) {
      queue.put(exchange, append);
      append.run();
      return;
    }
    Future<?> timer =
        exchange.schedule(
            timeoutNanos,
            () -> {
              throw HttpError.ofUnavailable(
                  "earlier appends with Stream-Seq to log=" + log + " are incomplete");
            });
    queue.put(
        exchange,
        () -> {
          if (timer.cancel(false)) {
            append.run();
          }
        });
  }

  /** Ends the turn of an append, which may be submitted again. */
  void removeAppend(Exchange exchange, String log) {
    var queue = queuesByLog.get(log);
    if (queue == null || !queue.containsKey(exchange)) {
      return;
    }
    boolean wasRunning = queue.firstEntry().getKey().equals(exchange);
    queue.remove(exchange);
    if (queue.isEmpty()) {
      queuesByLog.remove(log);
    } else if (wasRunning) {
      var next = queue.firstEntry();
      next.getKey().runGuarded(next.getValue());
    }
  }
}
