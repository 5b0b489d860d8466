package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeFailureException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Collects entries into a batch while the previous batch is written and synced. At most one batch
 * is ever unsynced, which lets recovery tell a torn tail from damage. Owned by the loop.
 */
final class WriteAheadLog {
  private static final int MAX_BATCH_BYTES = 1 << 30;
  private static final int MAX_RETAINED_BUFFER_BYTES = 16 << 20;
  private static final int LATENCY_SMOOTHING = 8;

  final long nonce;

  private final EventLoop loop;
  private final Workers workers;
  private final WalSegments segments;
  private final byte[] zeros = new byte[BatchHeader.PAGE_BYTES];
  private ByteWriter openBatch = new ByteWriter(BatchHeader.PAGE_BYTES);
  private ByteWriter submittedBatch = new ByteWriter(BatchHeader.PAGE_BYTES);
  private long submittedPosition;
  private long durablePosition;
  private long writeStartNanos;
  private long syncLatencyNanos;

  /** Continues from a durable checkpoint with {@code image}. */
  WriteAheadLog(EventLoop loop, Workers workers, WalSegments segments, ServerImage image) {
    this.loop = loop;
    this.workers = workers;
    this.segments = segments;
    nonce = image.walNonce();
    submittedPosition = durablePosition = image.disk().logPosition();
    openBatch.writeRawBytes(zeros, 0, BatchHeader.SIZE_BYTES);
  }

  /** Starts an entry in the open batch, and returns the writer for its fields. */
  ByteWriter beginEntry(WalEntryType type) {
    if (openBatch.getSize() > MAX_BATCH_BYTES) {
      throw new NodeFailureException(
          "unwritten bytes=%d of the write-ahead log exceed the limit of %d"
              .formatted(openBatch.getSize(), MAX_BATCH_BYTES));
    }
    return openBatch.writeEnum(type);
  }

  int getOpenBatchBytes() {
    return openBatch.getSize();
  }

  boolean isWriting() {
    return submittedPosition > durablePosition;
  }

  long getSubmittedPosition() {
    return submittedPosition;
  }

  long getDurablePosition() {
    return durablePosition;
  }

  long getStallNanos() {
    return isWriting() ? loop.getNanoTime() - writeStartNanos : 0;
  }

  long getSyncLatencyNanos() {
    return syncLatencyNanos;
  }

  /** Submits the open batch, to be written and synced. No other batch may be in progress. */
  void writeBatch(Runnable onDurable) {
    ByteWriter batch = openBatch;
    int payloadLength = batch.getSize() - BatchHeader.SIZE_BYTES;
    batch.writeRawBytes(zeros, 0, (int) BatchHeader.getPaddedSize(payloadLength) - batch.getSize());
    openBatch = submittedBatch;
    openBatch.writeRawBytes(zeros, 0, BatchHeader.SIZE_BYTES);
    submittedBatch = batch;

    long position = submittedPosition;
    submittedPosition += batch.getSize();
    workers.pacer.setLogPosition(submittedPosition);
    writeStartNanos = loop.getNanoTime();
    WalSegments.Location location = segments.allocateBatch(position, batch.getSize());
    workers.submitTask(
        workers.wal,
        "writing the write-ahead log",
        () -> writeAndSync(batch, position, payloadLength, location),
        latencyNanos -> {
          completeBatch(latencyNanos);
          onDurable.run();
        });
  }

  /** Runs on the worker, and returns the time that it took. */
  private long writeAndSync(
      ByteWriter batch, long position, int payloadLength, WalSegments.Location location)
      throws IOException {
    long startNanos = writeStartNanos;
    byte[] array = batch.getArray();
    int checksum = Extent.computeChecksum(array, BatchHeader.SIZE_BYTES, payloadLength);
    new BatchHeader(position, payloadLength, checksum).writeTo(array, nonce);
    location.file().writeDurably(location.offset(), ByteBuffer.wrap(array, 0, batch.getSize()));
    return loop.getNanoTime() - startNanos;
  }

  private void completeBatch(long latencyNanos) {
    durablePosition = submittedPosition;
    syncLatencyNanos +=
        (latencyNanos - syncLatencyNanos) / (syncLatencyNanos == 0 ? 1 : LATENCY_SMOOTHING);
    if (submittedBatch.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
      submittedBatch = new ByteWriter(BatchHeader.PAGE_BYTES);
    }
    submittedBatch.truncate(0);
  }
}
