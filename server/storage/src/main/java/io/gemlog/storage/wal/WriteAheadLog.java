package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.checkpoint.ServerImage;
import io.gemlog.storage.io.Workers;
import java.io.IOException;

/**
 * Collects entries into a batch while the previous batch is written and synced. At most one batch
 * is ever unsynced, which lets recovery tell a torn tail from damage. Owned by the loop.
 */
public final class WriteAheadLog {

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
    WalSegments.Location location = segments.allocateBatch(position, batch.getPaddedBytes());
    workers.submitTask(
        workers.wal,
        "writing the write-ahead log",
        () -> writeAndSync(batch, position, location),
        latencyNanos -> {
          completeBatch(latencyNanos);
          onDurable.run();
        });
  }

  /** Runs on the worker, and returns the time that it took. */
  private long writeAndSync(WalBatch batch, long position, WalSegments.Location location)
      throws IOException {
    long startNanos = writeStartNanos;
    batch.writeDurably(location, position, nonce);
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
