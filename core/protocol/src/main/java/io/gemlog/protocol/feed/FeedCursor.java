package io.gemlog.protocol.feed;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.Checksums;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The text form of a consumer's {@link FeedPosition}s. They are stored by column and deflated, so
 * that little more than one sequence for each shard remains. See journal/change-feed.md.
 */
public final class FeedCursor {
  public static final int MAX_CHARACTERS = 4 << 20;
  public static final String RESTART_ADVICE = "start the change feed again without a cursor";
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

  /** Exceeds what the positions of a cursor take on average. */
  private static final int MAX_POSITION_BYTES = 64;

  private static final int MAX_SCAN_BYTES = 64 * Limits.MAX_NAME_BYTES;

  private final FeedRequest request;
  private final byte[] bytes;
  private final long bootstrapId;

  private FeedCursor(FeedRequest request, byte[] bytes, long bootstrapId) {
    this.request = request;
    this.bytes = bytes;
    this.bootstrapId = bootstrapId;
  }

  /** Encodes {@code positions}, which cover the partition of {@code request} in order. */
  public static String formatCursor(
      FeedRequest request, long bootstrapId, List<FeedPosition> positions) {
    ByteWriter columns = new ByteWriter(16 * positions.size()).writeVarLong(positions.size());
    writeColumn(columns, positions, position -> position.endHash() - position.startHash());
    writeColumn(columns, positions, position -> position.mark().branchId());
    writeColumn(columns, positions, position -> position.mark().epoch());
    writeColumn(columns, positions, position -> position.mark().sequence());
    for (FeedPosition position : positions) {
      columns.writeVarLong(position.mark().sequence() - position.sequence());
      columns.writeBoolean(position.listsExisting());
      columns.writeNullable(position.scan(), FeedPosition.Scan::writeTo);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(
        ByteWriter.encode(
            header ->
                header
                    .writeByte(VERSION)
                    .writeLong(bootstrapId)
                    .writeInt(computeChecksum(request))));
    try (OutputStream deflater = new DeflaterOutputStream(output)) {
      deflater.write(columns.getArray(), 0, columns.getSize());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  private static void writeColumn(
      ByteWriter writer, List<FeedPosition> positions, ToLongFunction<FeedPosition> component) {
    positions.forEach(position -> writer.writeVarLong(component.applyAsLong(position)));
  }

  private static int computeChecksum(FeedRequest request) {
    String selection =
        request.partitionIndex() + "/" + request.partitionCount() + "/" + request.prefix();
    return Checksums.computeCrc32c(selection.getBytes(UTF_8));
  }

  /**
   * Reads the header of the cursor of {@code request}.
   *
   * @throws IllegalArgumentException if it is malformed, or has another prefix or partition
   */
  public static FeedCursor parseCursor(FeedRequest request) {
    Limits.checkLimit("cursor characters", request.cursor().length(), MAX_CHARACTERS);
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(request.cursor());
    } catch (IllegalArgumentException e) {
      throw createMalformedException(e);
    }
    checkArgument(
        bytes.length > HEADER_BYTES && bytes[0] == VERSION,
        "cursor is not one that the change feed has issued");
    ByteReader header = new ByteReader(bytes, 1, HEADER_BYTES - 1);
    long bootstrapId = header.readLong();
    checkArgument(
        header.readInt() == computeChecksum(request),
        "cursor was not issued for prefix=\"%s\" and partition=%d/%d",
        request.prefix(),
        request.partitionIndex(),
        request.partitionCount());
    return new FeedCursor(request, bytes, bootstrapId);
  }

  /** Returns the id of the cluster that issued the cursor. */
  public long getBootstrapId() {
    return bootstrapId;
  }

  /**
   * Returns the positions, in the order of their ranges.
   *
   * @throws IllegalArgumentException if they are malformed, or more than {@code maxCount}
   */
  public List<FeedPosition> decodePositions(int maxCount) {
    int maxBytes = MAX_POSITION_BYTES * maxCount + MAX_SCAN_BYTES;
    try (InputStream inflater =
        new InflaterInputStream(
            new ByteArrayInputStream(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES))) {
      return readPositions(new ByteReader(inflater.readNBytes(maxBytes)), maxCount);
    } catch (IOException | IllegalArgumentException e) {
      throw createMalformedException(e);
    }
  }

  private List<FeedPosition> readPositions(ByteReader reader, int maxCount) {
    int count = reader.readCount();
    Limits.checkLimit("ranges", count, maxCount);
    long[] widths = readColumn(reader, count);
    long[] branchIds = readColumn(reader, count);
    long[] epochs = readColumn(reader, count);
    long[] sequences = readColumn(reader, count);
    List<FeedPosition> positions = new ArrayList<>(count);
    long startHash = request.getPartitionRange().start();
    for (int index = 0; index < count; index++) {
      FeedPosition position =
          new FeedPosition(
              startHash,
              startHash + widths[index],
              new HistoryMark(branchIds[index], epochs[index], sequences[index]),
              sequences[index] - reader.readVarLong(),
              reader.readBoolean(),
              reader.readNullable(FeedPosition.Scan::readFrom));
      position.validate();
      positions.add(position);
      startHash = position.endHash();
    }
    reader.checkEnd();
    checkArgument(
        startHash == request.getPartitionRange().end(), "its ranges do not cover the partition");
    return positions;
  }

  private static long[] readColumn(ByteReader reader, int count) {
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = reader.readVarLong();
    }
    return values;
  }

  private static IllegalArgumentException createMalformedException(Exception cause) {
    return new IllegalArgumentException("cursor is malformed: " + cause.getMessage(), cause);
  }
}
