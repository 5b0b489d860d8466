package io.gemlog.cli.log;

import io.gemlog.cli.console.LineReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines on its own thread, at most one batch ahead of the consumer. A batch is whatever has
 * arrived when the consumer asks, so a slow input is not delayed and a fast one fills batches.
 */
final class LineBatcher {
  /** Only a batch of a single line exceeds this. */
  static final int TARGET_BATCH_BYTES = 2 << 20;

  static final int MAX_BATCH_LINES = 10_000;

  private List<byte[]> batch = new ArrayList<>();
  private int batchBytes;
  private boolean ended;
  private @Nullable IOException failure;

  private LineBatcher() {}

  static LineBatcher start(LineReader reader) {
    LineBatcher batcher = new LineBatcher();
    Thread.ofPlatform().name("gemlog-input").daemon().start(() -> batcher.readLines(reader));
    return batcher;
  }

  /**
   * Waits for at least one line, and returns an empty list at the end of the input.
   *
   * @throws IOException if reading failed, once every earlier line has been taken
   */
  synchronized List<byte[]> takeBatch() throws IOException, InterruptedException {
    while (batch.isEmpty() && !ended) {
      wait();
    }
    if (batch.isEmpty() && failure != null) {
      throw failure;
    }
    List<byte[]> taken = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    notifyAll();
    return taken;
  }

  private void readLines(LineReader reader) {
    try {
      for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
        addLine(line);
      }
      endInput(null);
    } catch (IOException e) {
      endInput(e);
    } catch (InterruptedException | RuntimeException | Error e) {
      endInput(new IOException("cannot read standard input: " + e, e));
    }
  }

  private synchronized void addLine(byte[] line) throws InterruptedException {
    while (batch.size() >= MAX_BATCH_LINES
        || (!batch.isEmpty() && batchBytes + line.length > TARGET_BATCH_BYTES)) {
      wait();
    }
    if (batch.isEmpty()) {
      notifyAll();
    }
    batch.add(line);
    batchBytes += line.length;
  }

  private synchronized void endInput(@Nullable IOException cause) {
    ended = true;
    failure = cause;
    notifyAll();
  }
}
