package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays the batches that follow a checkpoint, in whichever segments they are. */
final class WalReplay {
  private static final Logger LOG = LoggerFactory.getLogger(WalReplay.class);
  private static final int SCAN_BYTES = 256 * BatchHeader.PAGE_BYTES;

  private record Batch(BatchHeader header, WalSegments.Segment segment, long offset) {
    ByteReader readPayload() throws IOException {
      return new Extent(
              offset + BatchHeader.SIZE_BYTES, header.payloadLength(), header.payloadChecksum())
          .read(segment.name(), segment.file());
    }
  }

  private WalReplay() {}

  /**
   * Applies the longest intact sequence of batches to {@code state}, and returns its end position.
   * A batch is written only after the previous one was synced, so the header of any later batch
   * proves that synced data is lost, and marks the state as damaged.
   *
   * @param afterEntry runs after each entry
   */
  static long replayBatches(
      List<WalSegments.Segment> segments,
      ServerImage image,
      ServerState state,
      Workers.IoAction afterEntry)
      throws IOException {
    NavigableMap<Long, Batch> batches = new TreeMap<>();
    for (WalSegments.Segment segment : segments) {
      findBatches(segment, image.walNonce(), batches);
    }
    long position = image.disk().logPosition();
    for (Batch batch; (batch = batches.get(position)) != null; ) {
      ByteReader payload;
      try {
        payload = batch.readPayload();
      } catch (CorruptFileException e) {
        LOG.info("The write-ahead log ends at position={}: {}", position, e.getMessage());
        break;
      }
      replayEntries(payload, position, state, afterEntry);
      position = batch.header.getEndPosition();
    }
    if (batches.higherKey(position) != null) {
      LOG.error(
          "The write-ahead log is damaged: batches from position={} through position={} are lost",
          position,
          batches.lastKey());
      state.markDamaged();
    }
    return position;
  }

  /**
   * Entries that parse but contradict the state are no disk fault, so the files stay as they are.
   */
  private static void replayEntries(
      ByteReader payload, long position, ServerState state, Workers.IoAction afterEntry)
      throws IOException {
    try {
      while (payload.hasRemaining()) {
        WalEntryType.replayEntry(payload, state);
        afterEntry.run();
      }
    } catch (IllegalStateException | IndexOutOfBoundsException e) {
      throw new IOException(
          "the write-ahead log is inconsistent at position=" + position + ": " + e.getMessage(), e);
    }
  }

  private static void findBatches(WalSegments.Segment segment, long nonce, Map<Long, Batch> batches)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(SCAN_BYTES, segment.sizeBytes())];
    for (long start = 0; start < segment.sizeBytes(); start += buffer.length) {
      int length = (int) Math.min(buffer.length, segment.sizeBytes() - start);
      segment.file().read(start, ByteBuffer.wrap(buffer, 0, length));
      for (int page = 0; page + BatchHeader.SIZE_BYTES <= length; page += BatchHeader.PAGE_BYTES) {
        BatchHeader header = BatchHeader.parse(buffer, page, nonce);
        if (header != null) {
          batches.put(header.position(), new Batch(header, segment, start + page));
        }
      }
    }
  }
}
