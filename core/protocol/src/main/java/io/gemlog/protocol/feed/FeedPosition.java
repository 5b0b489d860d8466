package io.gemlog.protocol.feed;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer of the change feed has read the logs whose routing hash is in {@code
 * [startHash, endHash)}. It names no shard, and stays valid in every shard that continues the
 * sequence of the one that issued it. See journal/change-feed.md.
 *
 * @param mark the history that the consumer has seen, or {@link HistoryMark#NONE} until a primary
 *     has assigned the first {@code sequence}
 * @param sequence every change through it has been reported, or precedes the feed
 * @param listsExisting whether the existing logs are to be reported even without a later change
 * @param scan the pass over the range that a page has interrupted, or null
 */
public record FeedPosition(
    long startHash,
    long endHash,
    HistoryMark mark,
    long sequence,
    boolean listsExisting,
    @Nullable Scan scan) {
  /** The names before {@code next} have been reported through {@code throughSequence}. */
  public record Scan(long throughSequence, ScanPoint next) {
    void writeTo(ByteWriter writer) {
      next.writeTo(writer.writeVarLong(throughSequence));
    }

    static Scan readFrom(ByteReader reader) {
      return new Scan(reader.readVarLong(), ScanPoint.readFrom(reader));
    }
  }

  /** Returns the position of a feed that starts when the primaries first see it. */
  public static FeedPosition ofNewFeed(HashRange range, boolean listsExisting) {
    return new FeedPosition(range.start(), range.end(), HistoryMark.NONE, 0, listsExisting, null);
  }

  public boolean isStarted() {
    return !mark.equals(HistoryMark.NONE);
  }

  /** Returns whether every change through the {@link #mark} has been reported. */
  public boolean isAtMark() {
    return scan == null && !listsExisting && sequence == mark.sequence();
  }

  public ScanPoint getNextPoint() {
    return scan == null ? ScanPoint.ofHash(startHash) : scan.next;
  }

  /** Returns the position of a new feed that a primary has first seen at {@code current}. */
  public FeedPosition startAt(HistoryMark current) {
    return new FeedPosition(startHash, endHash, current, current.sequence(), listsExisting, null);
  }

  /**
   * Returns the position after a page from {@link #getNextPoint} to {@code next}, which had every
   * change through {@code throughSequence}. A pass completes only the sequence of its first page.
   */
  public FeedPosition advanceTo(ScanPoint next, long throughSequence, HistoryMark current) {
    Scan pass = new Scan(scan == null ? throughSequence : scan.throughSequence, next);
    return new FeedPosition(startHash, endHash, current, sequence, listsExisting, pass)
        .selectRange(startHash, endHash);
  }

  /** Returns the position of the part {@code [start, end)} of the range. */
  public FeedPosition selectRange(long start, long end) {
    if (scan != null && scan.next.hash() >= end) {
      return new FeedPosition(start, end, mark, scan.throughSequence, false, null);
    }
    boolean inScan = scan != null && scan.next.hash() >= start;
    return new FeedPosition(start, end, mark, sequence, listsExisting, inScan ? scan : null);
  }

  /** Throws {@link IllegalArgumentException} unless the components are consistent. */
  public void validate() {
    checkArgument(
        startHash >= 0 && startHash < endHash && endHash <= HashRange.ALL.end(),
        "startHash=%d and endHash=%d are not a range",
        startHash,
        endHash);
    long throughSequence = scan == null ? sequence : scan.throughSequence;
    checkArgument(
        sequence >= 0 && sequence <= throughSequence && throughSequence <= mark.sequence(),
        "sequence=%d and throughSequence=%d are not ordered before the mark",
        sequence,
        throughSequence);
    ScanPoint next = getNextPoint();
    LogName afterName = next.afterName();
    checkArgument(
        next.hash() >= startHash
            && next.hash() < endHash
            && (afterName == null || afterName.getRoutingHash() == next.hash()),
        "the scan at hash=%d is outside its range",
        next.hash());
    if (afterName != null) {
      afterName.validate();
    }
  }

  public void writeTo(ByteWriter writer) {
    mark.writeTo(writer.writeVarLong(startHash).writeVarLong(endHash));
    writer.writeVarLong(sequence).writeBoolean(listsExisting).writeNullable(scan, Scan::writeTo);
  }

  public static FeedPosition readFrom(ByteReader reader) {
    return new FeedPosition(
        reader.readVarLong(),
        reader.readVarLong(),
        HistoryMark.readFrom(reader),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readNullable(Scan::readFrom));
  }
}
