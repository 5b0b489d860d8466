package io.gemlog.bench.timeline;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The trace beside a server's data directory. A background thread writes it. Thread-safe. */
final class TraceFile {
  static final Duration WRITE_INTERVAL = Duration.ofMillis(500);

  /** Covers a failover of 100,000 shards within one interval. More stop the server. */
  private static final int MAX_QUEUED_EVENTS = 1 << 20;

  private final BlockingQueue<TraceEvent> events = new ArrayBlockingQueue<>(MAX_QUEUED_EVENTS);
  private final Path file;

  TraceFile(Path dataDirectory) {
    file = getPath(dataDirectory);
    long intervalNanos = WRITE_INTERVAL.toNanos();
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleWithFixedDelay(this::writeEvents, 0, intervalNanos, TimeUnit.NANOSECONDS);
  }

  static List<TraceEvent> readEvents(Path dataDirectory) throws IOException {
    String text = Files.readString(getPath(dataDirectory));
    // The server may be writing the last line.
    return text.substring(0, text.lastIndexOf('\n') + 1)
        .lines()
        .map(TraceEvent::parseLine)
        .toList();
  }

  private static Path getPath(Path dataDirectory) {
    return dataDirectory.resolveSibling("trace");
  }

  void addEvent(EventType type, int subject, long value) {
    events.add(new TraceEvent(System.nanoTime(), type, subject, value));
  }

  private void writeEvents() {
    List<TraceEvent> batch = new ArrayList<>();
    events.drainTo(batch);
    try {
      String text = batch.stream().map(TraceEvent::formatLine).collect(Collectors.joining());
      // The partitions of a server share the file.
      synchronized (TraceFile.class) {
        Files.writeString(file, text, CREATE, APPEND);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
