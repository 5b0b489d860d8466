package io.gemlog.http.stream;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the client of a WebSocket from leaving a server whose fork takes long. Each report follows
 * a read of the log, so a server that is cut off from the cluster sends none. Owned by the loop.
 */
record ProgressReporter(GemlogClient client, Exchange exchange, String log) {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Reports until the request has its response. */
  void scheduleReport() {
    var _ = exchange.schedule(INTERVAL_NANOS, this::readLog);
  }

  private void readLog() {
    if (exchange.isConnected()) {
      exchange.await(
          client.getLastEntryNumber(log),
          _ -> {
            exchange.reportProgress();
            scheduleReport();
          },
          _ -> scheduleReport());
    }
  }
}
