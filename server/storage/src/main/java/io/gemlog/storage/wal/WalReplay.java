package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.storage.checkpoint.ServerImage;
import io.gemlog.storage.io.CorruptFileException;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Extent;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.state.ServerState;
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
public final class WalReplay {
  private static final Logger LOG = LoggerFactory.getLogger(WalReplay.class);
  private static final int SCAN_BYTES = 256 * BatchHeader.PAGE_BYTES;

  private record Batch(BatchHeader header, WalSegments.Segment segment, long offset) {
    long getEndOffset() {
      return offset + BatchHeader.getPaddedSize(header.payloadLength());
    }

    ByteReader readPayload() throws IOException {
      return new Extent(
              offset + BatchHeader.SIZE_BYTES, header.payloadLength(), header.payloadChecksum())
          .read(segment.name(), segment.file());
    }
  }

  private record UnreadablePage(WalSegments.Segment segment, long offset) {
    /** A batch directly follows its predecessor, or else starts a segment. */
    boolean mayStartBatchAfter(Batch batch) {
      return segment.equals(batch.segment) ? offset == batch.getEndOffset() : offset == 0;
    }
  }

  /** The end of the log, and the segments that have a page which cannot be read. */
  public record Result(long position, List<WalSegments.Segment> unreadableSegments) {}

  private WalReplay() {}

  /**
   * Applies the longest intact sequence of batches to {@code state}. A batch is written only after
   * the previous one was synced, so the header of any later batch proves that synced data is lost,
   * and marks the state as damaged.
   *
   * @param skipUnreadablePages whether the log may end at a page that cannot be read
   * @param afterEntry runs after each entry
   * @throws IOException if it may not, since the error may be temporary
   */
  public static Result replayBatches(
      List<WalSegments.Segment> segments,
      ServerImage image,
      ServerState state,
      boolean skipUnreadablePages,
      Workers.IoAction afterEntry)
      throws IOException {
    NavigableMap<Long, Batch> batches = new TreeMap<>();
    List<UnreadablePage> unreadablePages = new ArrayList<>();
    for (WalSegments.Segment segment : segments) {
      findBatches(segment, image.walNonce(), batches, unreadablePages);
    }
    List<WalSegments.Segment> unreadableSegments =
        unreadablePages.stream().map(UnreadablePage::segment).distinct().toList();
    long position = image.disk().logPosition();
    for (Batch batch; (batch = batches.get(position)) != null; ) {
      ByteReader payload;
      try {
        payload = batch.readPayload();
      } catch (IOException e) {
        if (!(e instanceof CorruptFileException)
            && !(skipUnreadablePages && unreadableSegments.contains(batch.segment))) {
          throw addOperatorHint(e);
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
    for (UnreadablePage page : unreadablePages) {
      if (mayContinueLog(page, position, batches)) {
        if (!skipUnreadablePages) {
          throw addOperatorHint(
              new IOException(
                  "cannot read file=%s at offset=%d".formatted(page.segment.name(), page.offset)));
        }
        LOG.error("An unreadable page may hold a batch after position={}", position);
        if (!state.isCleanShutdown()) {
          state.markDamaged();
        }
        break;
      }
    }
    return new Result(position, unreadableSegments);
  }

  /** Returns whether {@code page} may hold the batch at {@code position}, or prove its sync. */
  private static boolean mayContinueLog(
      UnreadablePage page, long position, NavigableMap<Long, Batch> batches) {
    Map.Entry<Long, Batch> last = batches.lastEntry();
    return last == null
        || last.getValue().header.getEndPosition() != position
        || page.mayStartBatchAfter(last.getValue());
  }

  private static IOException addOperatorHint(IOException readError) {
    return new IOException(
        "%s. If the error lasts, replace the disk, or create the file %s in the data directory to start without the writes from that page on"
            .formatted(readError.getMessage(), DataDirectory.SKIP_UNREADABLE_PAGES),
        readError);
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
    } catch (IllegalStateException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException(
          "the write-ahead log is inconsistent at position=" + position + ": " + e.getMessage(), e);
    }
  }

  private static void findBatches(
      WalSegments.Segment segment,
      long nonce,
      Map<Long, Batch> batches,
      List<UnreadablePage> unreadablePages) {
    byte[] buffer = new byte[(int) Math.min(SCAN_BYTES, segment.sizeBytes())];
    for (long start = 0; start < segment.sizeBytes(); start += buffer.length) {
      int length = (int) Math.min(buffer.length, segment.sizeBytes() - start);
      readPages(segment, start, ByteBuffer.wrap(buffer, 0, length).slice(), unreadablePages);
      for (int page = 0; page + BatchHeader.SIZE_BYTES <= length; page += BatchHeader.PAGE_BYTES) {
        BatchHeader header = BatchHeader.parse(buffer, page, nonce);
        if (header != null) {
          batches.put(header.position(), new Batch(header, segment, start + page));
        }
      }
    }
  }

  /** Fills {@code target}, with zeros for the pages that it adds to {@code unreadablePages}. */
  private static void readPages(
      WalSegments.Segment segment,
      long offset,
      ByteBuffer target,
      List<UnreadablePage> unreadablePages) {
    int length = target.capacity();
    try {
      segment.file().read(offset, target.duplicate());
      return;
    } catch (IOException e) {
      if (length <= BatchHeader.PAGE_BYTES) {
        LOG.error("Cannot read file={} at offset={}: {}", segment.name(), offset, e.toString());
        target.put(new byte[length]);
        unreadablePages.add(new UnreadablePage(segment, offset));
        return;
      }
    }
    for (int page = 0; page < length; page += BatchHeader.PAGE_BYTES) {
      int pageBytes = Math.min(BatchHeader.PAGE_BYTES, length - page);
      readPages(segment, offset + page, target.slice(page, pageBytes), unreadablePages);
    }
  }
}
