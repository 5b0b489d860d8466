package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

  /** The end of the log, and the segments that have a page which cannot be read. */
  record Result(long position, List<WalSegments.Segment> unreadableSegments) {}

  private WalReplay() {}

  /**
   * Applies the longest intact sequence of batches to {@code state}. A batch is written only after
   * the previous one was synced, so the header of any later batch proves that synced data is lost,
   * and marks the state as damaged.
   *
   * @param afterEntry runs after each entry
   */
  static Result replayBatches(
      List<WalSegments.Segment> segments,
      ServerImage image,
      ServerState state,
      Workers.IoAction afterEntry)
      throws IOException {
    NavigableMap<Long, Batch> batches = new TreeMap<>();
    List<WalSegments.Segment> unreadableSegments = new ArrayList<>();
    for (WalSegments.Segment segment : segments) {
      if (!findBatches(segment, image.walNonce(), batches)) {
        unreadableSegments.add(segment);
      }
    }
    long position = image.disk().logPosition();
    for (Batch batch; (batch = batches.get(position)) != null; ) {
      ByteReader payload;
      try {
        payload = batch.readPayload();
      } catch (IOException e) {
        if (!(e instanceof CorruptFileException) && !unreadableSegments.contains(batch.segment)) {
          throw e;
        }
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
    if (!unreadableSegments.isEmpty() && !state.isCleanShutdown()) {
      LOG.error("An unreadable page may hold a batch after position={}", position);
      state.markDamaged();
    }
    return new Result(position, unreadableSegments);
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

  /** Returns whether every page of {@code segment} was readable. */
  private static boolean findBatches(
      WalSegments.Segment segment, long nonce, Map<Long, Batch> batches) {
    boolean readable = true;
    byte[] buffer = new byte[(int) Math.min(SCAN_BYTES, segment.sizeBytes())];
    for (long start = 0; start < segment.sizeBytes(); start += buffer.length) {
      int length = (int) Math.min(buffer.length, segment.sizeBytes() - start);
      readable &= readPages(segment, start, ByteBuffer.wrap(buffer, 0, length).slice());
      for (int page = 0; page + BatchHeader.SIZE_BYTES <= length; page += BatchHeader.PAGE_BYTES) {
        BatchHeader header = BatchHeader.parse(buffer, page, nonce);
        if (header != null) {
          batches.put(header.position(), new Batch(header, segment, start + page));
        }
      }
    }
    return readable;
  }

  /** Fills {@code target}, with zeros for unreadable pages, and returns whether there was none. */
  private static boolean readPages(WalSegments.Segment segment, long offset, ByteBuffer target) {
    int length = target.capacity();
    try {
      segment.file().read(offset, target.duplicate());
      return true;
    } catch (IOException e) {
      if (length <= BatchHeader.PAGE_BYTES) {
        LOG.error("Cannot read file={} at offset={}: {}", segment.name(), offset, e.toString());
        target.put(new byte[length]);
        return false;
      }
    }
    boolean readable = true;
    for (int page = 0; page < length; page += BatchHeader.PAGE_BYTES) {
      int pageBytes = Math.min(BatchHeader.PAGE_BYTES, length - page);
      readable &= readPages(segment, offset + page, target.slice(page, pageBytes));
    }
    return readable;
  }
}
