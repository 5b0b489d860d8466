package io.gemlog.check.fault;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * A server's event loop, whose wall clock another process can shift. The offset is in a
 * memory-mapped file beside the data directory, so it outlives the server's process and its disk.
 */
public final class ShiftedClock implements EventLoop {
  /** The hidden subcommand that runs a data server on such a loop. */
  public static final String SERVER_COMMAND = "verify-server";

  private static final VarHandle LONG_HANDLE =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The offset is followed by the last time that the server has read. */
  private static final int LAST_READING_INDEX = Long.BYTES;

  private final EventLoop loop;
  private final ByteBuffer offsetMillis;

  private ShiftedClock(EventLoop loop, ByteBuffer offsetMillis) {
    this.loop = loop;
    this.offsetMillis = offsetMillis;
  }

  public static NodeContext wrapContext(NodeContext context, Path dataDirectory)
      throws IOException {
    EventLoop loop = new ShiftedClock(context.loop(), mapOffset(dataDirectory));
    return new NodeContext(
        loop, context.network(), context.disk(), context.spaceLedger(), context.settings());
  }

  /** Sets how far the server that has {@code dataDirectory} is ahead of the machine's clock. */
  public static void setOffset(Path dataDirectory, Duration offset) throws IOException {
    LONG_HANDLE.setVolatile(mapOffset(dataDirectory), 0, offset.toMillis());
  }

  /** Returns how far the server's latest reading of its clock is ahead of the machine's clock. */
  static Duration getObservedOffset(Path dataDirectory) throws IOException {
    long readingMillis =
        (long) LONG_HANDLE.getVolatile(mapOffset(dataDirectory), LAST_READING_INDEX);
    return Duration.ofMillis(readingMillis - System.currentTimeMillis());
  }

  @Override
  public long getClockMillis() {
    long offset = (long) LONG_HANDLE.getVolatile(offsetMillis, 0);
    long clockMillis = loop.getClockMillis() + offset;
    LONG_HANDLE.setOpaque(offsetMillis, LAST_READING_INDEX, clockMillis);
    return clockMillis;
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void executeFairly(Priority priority, Runnable task) {
    loop.executeFairly(priority, task);
  }

  @Override
  public long getExpectedPauseNanos() {
    return loop.getExpectedPauseNanos();
  }

  @Override
  public void recordLongLivedObject() {
    loop.recordLongLivedObject();
  }

  @Override
  public boolean shouldYield() {
    return loop.shouldYield();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public void extendIteration(long nanos) {
    loop.extendIteration(nanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  private static ByteBuffer mapOffset(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolveSibling("clock-offset");
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES);
    }
  }
}
