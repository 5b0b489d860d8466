package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.checkpoint.ServerImage;
import io.gemlog.storage.io.Workers;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects entries into a batch while the previous batch is written and synced. At most one batch
 * is ever unsynced, which lets recovery tell a torn tail from damage. Owned by the loop.
 */
public final class WriteAheadLog {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  /** In place of a latency, the result of a write that found the disk full. */
  private static final long OUT_OF_SPACE = -1;

  private static final int LATENCY_SMOOTHING = 8;

  public final long nonce;

  private final EventLoop loop;
  private final Workers workers;
  private final WalSegments segments;
  private final WalMarker marker;
  private WalBatch openBatch = new WalBatch();
  private WalBatch submittedBatch = new WalBatch();
  private long submittedPosition;
  private long durablePosition;
  private long writeStartNanos;
  private long syncLatencyNanos;
  private boolean closing;
  private boolean outOfSpace;

  /** Continues from a durable checkpoint with {@code image}. */
  public WriteAheadLog(
      EventLoop loop, Workers workers, WalSegments segments, WalMarker marker, ServerImage image) {
    this.loop = loop;
    this.workers = workers;
    this.segments = segments;
    this.marker = marker;
    nonce = image.walNonce();
    submittedPosition = durablePosition = image.disk().logPosition();
  }

  /** Starts an entry in the open batch, and returns the writer for its fields. */
  public ByteWriter beginEntry(WalEntryType type) {
    return openBatch.getWriter().writeEnum(type);
  }

  public WalBatch getOpenBatch() {
    return openBatch;
  }

  public boolean isWriting() {
    return submittedPosition > durablePosition;
  }

  public long getSubmittedPosition() {
    return submittedPosition;
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  public long getStallNanos() {
    return isWriting() ? loop.getNanoTime() - writeStartNanos : 0;
  }

  /** Returns for how long the current batch has waited for space, or 0 if that is still normal. */
  public long getSpaceWaitNanos() {
    return outOfSpace ? workers.computeStallNanos(writeStartNanos) : 0;
  }

  public long getSyncLatencyNanos() {
    return syncLatencyNanos;
  }

  /** Submits the open batch, to be written and synced. No other batch may be in progress. */
  public void writeBatch(Runnable onDurable) {
    WalBatch batch = openBatch;
    openBatch = submittedBatch;
    submittedBatch = batch;

    long position = submittedPosition;
    submittedPosition += batch.getPaddedBytes();
    workers.pacer.setLogPosition(submittedPosition);
    writeStartNanos = loop.getNanoTime();
    submitWrite(segments.allocateBatch(position, batch.getPaddedBytes()), onDurable);
  }

  /** Makes a full disk stop the node, since a shutdown must not wait for space. */
  public void markClosing() {
    closing = true;
  }

  /** A repetition rewrites the whole batch, so it does not depend on what a failed sync kept. */
  private void submitWrite(WalSegments.Location location, Runnable onDurable) {
    WalBatch batch = submittedBatch;
    long position = durablePosition;
    boolean waitsForSpace = !closing;
    workers.submitTask(
        workers.wal,
        "writing the write-ahead log",
        () -> writeAndSync(batch, position, location, waitsForSpace),
        latencyNanos -> {
          outOfSpace = latencyNanos == OUT_OF_SPACE;
          if (outOfSpace) {
            workers.scheduleRetry(() -> submitWrite(location, onDurable));
          } else {
            completeBatch(latencyNanos);
            onDurable.run();
          }
        });
  }

  /** Runs on the worker, and returns the time since the submission, or {@link #OUT_OF_SPACE}. */
  private long writeAndSync(
      WalBatch batch, long position, WalSegments.Location location, boolean waitsForSpace)
      throws IOException {
    long startNanos = writeStartNanos;
    try {
      batch.writeDurably(location, position, nonce);
    } catch (IOException e) {
      if (!waitsForSpace || !Disk.isOutOfSpace(e)) {
        throw e;
      }
      LOG.warn("The write-ahead log waits for disk space: {}", e.getMessage());
      return OUT_OF_SPACE;
    }
    return loop.getNanoTime() - startNanos;
  }

  private void completeBatch(long latencyNanos) {
    durablePosition = submittedPosition;
    marker.setPosition(durablePosition);
    syncLatencyNanos +=
        (latencyNanos - syncLatencyNanos) / (syncLatencyNanos == 0 ? 1 : LATENCY_SMOOTHING);
    submittedBatch.clear();
  }
}
