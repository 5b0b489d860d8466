package io.gemlog.runtime;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of checksummed frames, written by a worker and owned by the event loop. Each frame is
 * synced before the next is written, so only the last can be torn. The first frame is written to a
 * temporary file, which then replaces the whole file.
 */
public final class FrameFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrameFile.class);

  /** The payload's length and checksum, and a checksum of those two and the frame's offset. */
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Disk disk;
  private final String name;
  private final @Nullable Consumer<IOException> failureHandler;
  private final Executor worker;
  private final DeferredTask writeTask;
  private final ByteWriter pending = new ByteWriter(4096);
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable WriteListener writeListener;
  private @Nullable Runnable closeCallback;
  private boolean replacing;
  private boolean writing;
  private long updateCount;
  private long durableUpdateCount;
  private long appendedBytes;

  /** Owned by the worker. */
  private @Nullable DiskFile file;

  /** The end of the last synced frame, where a repeated write starts too. Owned by the worker. */
  private long endOffset;

  private record Waiter(long updateCount, Runnable task) {}

  /** Observes the worker's writes, each by the {@link #getFingerprint fingerprint} of its frame. */
  public interface WriteListener {
    void beforeWrite(long fingerprint);

    /** Precedes every task that waits for the frame. */
    void afterSync(long fingerprint);
  }

  /** Creates a file that waits while the disk is full. Another failure stops the node. */
  public FrameFile(EventLoop loop, Disk disk, String name) {
    this(loop, disk, name, /* failureHandler= */ null);
  }

  /** After {@code failureHandler} has run, the next update must be {@link #replaceContents}. */
  public FrameFile(
      EventLoop loop, Disk disk, String name, @Nullable Consumer<IOException> failureHandler) {
    this.failureHandler = failureHandler;
    this.loop = loop;
    this.disk = disk;
    this.name = name;
    this.worker = disk.createWorker(name, 1);
    this.writeTask = new DeferredTask(loop, this::startWrite);
  }

  /**
   * Returns the payloads up to a torn last frame, or none if the file does not exist. It blocks.
   *
   * @throws MalformedDataException if a frame that was synced is corrupt
   */
  public static List<ByteReader> readFrames(Disk disk, String name) throws IOException {
    List<ByteReader> frames = new ArrayList<>();
    if (!disk.listFiles().contains(name)) {
      return frames;
    }
    ByteBuffer bytes;
    try (DiskFile input = disk.openFile(name)) {
      input.sync();
      disk.syncDirectory();
      bytes = ByteBuffer.allocate(Math.toIntExact(input.getSize()));
      input.read(0, bytes);
    }
    int offset = 0;
    while (isValidFrame(bytes, offset)) {
      frames.add(new ByteReader(bytes.array(), offset + HEADER_BYTES, bytes.getInt(offset)));
      offset += HEADER_BYTES + bytes.getInt(offset);
    }
    if (frames.isEmpty()
        || IntStream.range(offset, bytes.limit()).anyMatch(later -> isValidFrame(bytes, later))) {
      throw new MalformedDataException(
          "checksum mismatch in file=" + name + " at offset=" + offset);
    }
    return frames;
  }

  /** Returns the offset and the checksum of an unread {@code frame} as one number, never 0. */
  public static long getFingerprint(ByteReader frame) {
    return combineFingerprint(
        frame.getOffset(), computeChecksum(ByteBuffer.wrap(frame.peekRemainingBytes())));
  }

  private static long combineFingerprint(long payloadOffset, int checksum) {
    return payloadOffset << Integer.SIZE | Integer.toUnsignedLong(checksum);
  }

  /** Must precede the first write, which starts after the current task. */
  public void setWriteListener(WriteListener listener) {
    writeListener = listener;
  }

  /** Adds to the next frame. {@link #replaceContents} must have been called before. */
  public void appendRecord(Consumer<ByteWriter> encoder) {
    int start = pending.getSize();
    encoder.accept(pending);
    appendedBytes += pending.getSize() - start;
    updateCount++;
    writeTask.request();
  }

  /** Atomically replaces everything written so far. */
  public void replaceContents(Consumer<ByteWriter> encoder) {
    pending.truncate(0);
    replacing = true;
    appendRecord(encoder);
    appendedBytes = 0;
  }

  /** Returns the number of bytes appended since the contents were replaced. */
  public long getAppendedBytes() {
    return appendedBytes;
  }

  public boolean isDurable() {
    return durableUpdateCount == updateCount;
  }

  public int getWaiterCount() {
    return waiters.size();
  }

  /** Runs {@code task} once every update so far is durable, which may be at once. */
  public void runWhenDurable(Runnable task) {
    if (isDurable() && waiters.isEmpty()) {
      task.run();
    } else {
      waiters.add(new Waiter(updateCount, task));
    }
  }

  /**
   * Runs {@code onClosed} once every update is durable, or a write has found the disk full. The
   * remaining updates are then lost as in a crash, and the tasks that wait for them never run.
   */
  public void close(Runnable onClosed) {
    closeCallback = onClosed;
    runWhenDurable(onClosed);
  }

  private void startWrite() {
    if (writing || isDurable()) {
      return;
    }
    byte[] payload = Arrays.copyOf(pending.getArray(), pending.getSize());
    boolean replace = replacing;
    long coveredUpdateCount = updateCount;
    pending.truncate(0);
    replacing = false;
    writing = true;
    submitWrite(payload, replace, coveredUpdateCount);
  }

  private void submitWrite(byte[] payload, boolean replace, long coveredUpdateCount) {
    worker.execute(
        () -> {
          try {
            writeFrame(payload, replace);
            loop.execute(() -> completeWrite(coveredUpdateCount));
          } catch (IOException e) {
            loop.execute(
                () -> handleFailure(e, () -> submitWrite(payload, replace, coveredUpdateCount)));
          }
        });
  }

  private void handleFailure(IOException cause, Runnable retry) {
    if (failureHandler != null) {
      writing = false;
      failureHandler.accept(cause);
    } else if (Disk.isOutOfSpace(cause) && closeCallback != null) {
      LOGGER.warn("Closing file={} without its unsynced updates: {}", name, cause.getMessage());
      closeCallback.run();
    } else if (Disk.isOutOfSpace(cause)) {
      LOGGER.warn("A write of file={} waits for disk space: {}", name, cause.getMessage());
      loop.schedule(RETRY_DELAY_NANOS, retry);
    } else {
      throw new NodeFailureException("cannot write file=" + name, cause);
    }
  }

  private void completeWrite(long coveredUpdateCount) {
    writing = false;
    durableUpdateCount = coveredUpdateCount;
    while (!waiters.isEmpty() && waiters.element().updateCount() <= coveredUpdateCount) {
      waiters.remove().task().run();
    }
    startWrite();
  }

  private void writeFrame(byte[] payload, boolean replace) throws IOException {
    String temporaryName = name + ".tmp";
    if (replace) {
      if (file != null) {
        file.close();
      }
      disk.deleteFile(temporaryName);
      file = disk.openFile(temporaryName);
    }
    DiskFile output = requireNonNull(file);
    long offset = replace ? 0 : endOffset;
    int checksum = computeChecksum(ByteBuffer.wrap(payload));
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    frame
        .putInt(payload.length)
        .putInt(checksum)
        .putInt(computeHeaderChecksum(offset, payload.length, checksum));
    WriteListener listener = writeListener;
    long fingerprint = combineFingerprint(offset + HEADER_BYTES, checksum);
    if (listener != null) {
      listener.beforeWrite(fingerprint);
    }
    output.write(offset, frame.put(payload).flip());
    output.sync();
    if (replace) {
      disk.renameFile(temporaryName, name);
      disk.syncDirectory();
    }
    endOffset = offset + frame.limit();
    if (listener != null) {
      listener.afterSync(fingerprint);
    }
  }

  private static boolean isValidFrame(ByteBuffer bytes, int offset) {
    int availableBytes = bytes.limit() - offset - HEADER_BYTES;
    int length = availableBytes > 0 ? bytes.getInt(offset) : 0;
    if (length <= 0 || length > availableBytes) {
      return false;
    }
    int checksum = bytes.getInt(offset + Integer.BYTES);
    return bytes.getInt(offset + 2 * Integer.BYTES)
            == computeHeaderChecksum(offset, length, checksum)
        && checksum == computeChecksum(bytes.slice(offset + HEADER_BYTES, length));
  }

  private static int computeHeaderChecksum(long offset, int length, int checksum) {
    return computeChecksum(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(offset).putInt(length).putInt(checksum).flip());
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
