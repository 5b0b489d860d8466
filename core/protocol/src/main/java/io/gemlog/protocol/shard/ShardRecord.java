package io.gemlog.protocol.shard;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One element of a shard's replicated stream. Sequences are dense and start at 1.
 *
 * @param receipt the outcome of the client request behind this record, if there is one
 * @param slotChanges apply atomically with {@code change}, each to another {@linkplain
 *     io.gemlog.protocol.LogName#getSlotName slot} of its log
 */
public record ShardRecord(
    long epoch,
    long sequence,
    @Nullable Receipt receipt,
    Change change,
    List<LogChange> slotChanges) {
  private static final int OVERHEAD_BYTES = 256;
  private static final int HAS_RECEIPT = 1;
  private static final int HAS_SLOT_CHANGES = 2;

  public ShardRecord(long epoch, long sequence, @Nullable Receipt receipt, Change change) {
    this(epoch, sequence, receipt, change, List.of());
  }

  public Position getPosition() {
    return new Position(epoch, sequence);
  }

  /** Returns the change of a log, if there is one, and then those of its slots. */
  public List<LogChange> listLogChanges() {
    return change instanceof LogChange logChange
        ? Stream.concat(Stream.of(logChange), slotChanges.stream()).toList()
        : List.of();
  }

  /** Estimates the memory that this record occupies, for admission control. */
  public int estimateBytes() {
    int bytes = OVERHEAD_BYTES;
    if (change instanceof LogChange log) {
      bytes += log.estimateBytes();
    } else if (change instanceof Change.CopyCount count) {
      bytes += count.estimateBytes();
    }
    for (int index = 0; index < slotChanges.size(); index++) {
      bytes += OVERHEAD_BYTES + slotChanges.get(index).estimateBytes();
    }
    return HeapSize.roundLength(bytes);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch).writeVarLong(sequence);
    writer.writeByte(
        (receipt == null ? 0 : HAS_RECEIPT) | (slotChanges.isEmpty() ? 0 : HAS_SLOT_CHANGES));
    if (receipt != null) {
      receipt.writeTo(writer);
    }
    change.writeTo(writer);
    if (!slotChanges.isEmpty()) {
      writer.writeList(slotChanges, LogChange::writeTo);
    }
  }

  public static ShardRecord readFrom(ByteReader reader) {
    long epoch = reader.readVarLong();
    long sequence = reader.readVarLong();
    int flags = reader.readByte();
    if ((flags & ~(HAS_RECEIPT | HAS_SLOT_CHANGES)) != 0) {
      throw new MalformedDataException("unknown flags=" + flags + " in a record");
    }
    return new ShardRecord(
        epoch,
        sequence,
        (flags & HAS_RECEIPT) == 0 ? null : Receipt.readFrom(reader),
        Change.readFrom(reader),
        (flags & HAS_SLOT_CHANGES) == 0 ? List.of() : reader.readList(LogChange::readFrom));
  }
}
