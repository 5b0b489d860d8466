package io.gemlog.bench.driver;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The system under test, as far as appends need it. Thread-safe. Callbacks may run on any thread.
 *
 * @see FullDriver
 */
public interface Driver extends AutoCloseable {
  /** Prepares a log for appends before the run, and returns its last entry number. */
  CompletableFuture<Long> openLog(int clientIndex, String log);

  /** Appends one entry, and calls {@code callback} exactly once. One thread appends to each log. */
  void append(int clientIndex, String log, byte[] data, Consumer<AppendOutcome> callback);

  @Override
  void close();
}
