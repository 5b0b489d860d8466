package io.gemlog.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Writes a node's log on a thread of its own. Otherwise a full pipe, or the stalled disk that a
 * line reports, would block the event loop. Any thread may call it.
 */
final class AsynchronousOutput extends OutputStream {
  /** Output beyond this is dropped, and a line then says how much. */
  static final int MAX_BUFFERED_BYTES = 1 << 20;

  private final PrintStream target;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("gemlog-log").factory());
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private long droppedBytes;

  AsynchronousOutput(PrintStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (buffer.size() == 0) {
      writer.execute(this::writeBuffer);
    }
    if (buffer.size() < MAX_BUFFERED_BYTES) {
      buffer.write(bytes, offset, length);
    } else {
      droppedBytes += length;
    }
  }

  /** Returns once all earlier output is written, or after {@code timeout}. */
  void waitUntilWritten(Duration timeout) {
    CompletableFuture.supplyAsync(() -> true, writer)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private void writeBuffer() {
    target.writeBytes(takeBuffer());
  }

  private synchronized byte[] takeBuffer() {
    if (droppedBytes > 0) {
      String notice = "The log could not be written in time: droppedBytes=" + droppedBytes + "\n";
      buffer.writeBytes(notice.getBytes(US_ASCII));
      droppedBytes = 0;
    }
    byte[] bytes = buffer.toByteArray();
    buffer.reset();
    return bytes;
  }
}
