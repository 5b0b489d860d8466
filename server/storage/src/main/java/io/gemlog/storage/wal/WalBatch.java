package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.io.StreamedEncoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One batch of the write-ahead log. Beyond a small buffer it references its records instead of
 * copying them, so a backlog is in memory only once. Owned by the loop while it is open, and then
 * by the worker that writes it.
 */
public final class WalBatch {
  private static final int MAX_COPIED_BYTES = 2 << 20;
  private static final byte[] ZEROS = new byte[BatchHeader.PAGE_BYTES];

  /** Bytes that belong before the byte of the buffer at {@code offset}. */
  private record Reference(int offset, Consumer<ByteWriter> encoder) {}

  private final ByteWriter buffer = new ByteWriter(BatchHeader.PAGE_BYTES);
  private final List<Reference> references = new ArrayList<>();
  private long referencedBytes;

  WalBatch() {
    clear();
  }

  void clear() {
    buffer.truncate(0);
    buffer.skipBytes(BatchHeader.SIZE_BYTES);
    references.clear();
    referencedBytes = 0;
  }

  /** Returns the writer for small fields. */
  public ByteWriter getWriter() {
    return buffer;
  }

  /** Adds the encoding of a {@code value} that must not change until the batch is written. */
  public <T> void addValue(T value, long estimatedBytes, BiConsumer<T, ByteWriter> encoder) {
    if (buffer.getSize() + estimatedBytes <= MAX_COPIED_BYTES) {
      encoder.accept(value, buffer);
    } else {
      Reference reference =
          new Reference(buffer.getSize(), writer -> encoder.accept(value, writer));
      references.add(reference);
      referencedBytes += new StreamedEncoding(reference.encoder).countBytes();
    }
  }

  public int getPayloadBytes() {
    return Math.toIntExact(buffer.getSize() - BatchHeader.SIZE_BYTES + referencedBytes);
  }

  int getPaddedBytes() {
    return Math.toIntExact(BatchHeader.getPaddedSize(getPayloadBytes()));
  }

  /** Writes the header, the payload and the padding. It may be repeated after a failure. */
  void writeDurably(WalSegments.Location location, long position, long nonce) throws IOException {
    int payloadBytes = getPayloadBytes();
    int paddingBytes = getPaddedBytes() - BatchHeader.SIZE_BYTES - payloadBytes;
    int checksum = new StreamedEncoding(this::writePayload).computeChecksum();
    new BatchHeader(position, payloadBytes, checksum).writeTo(buffer.getArray(), nonce);
    if (references.isEmpty()) {
      buffer.writeRawBytes(ZEROS, 0, paddingBytes);
      ByteBuffer pages = ByteBuffer.wrap(buffer.getArray(), 0, buffer.getSize());
      buffer.truncate(buffer.getSize() - paddingBytes);
      location.file().writeDurably(location.offset(), pages);
    } else {
      Consumer<ByteWriter> encoder =
          writer -> {
            writePayload(writer.writeRawBytes(buffer.getArray(), 0, BatchHeader.SIZE_BYTES));
            writer.writeRawBytes(ZEROS, 0, paddingBytes);
          };
      new StreamedEncoding(encoder).writeDurably(location.file(), location.offset());
    }
  }

  private void writePayload(ByteWriter writer) {
    int offset = BatchHeader.SIZE_BYTES;
    for (Reference reference : references) {
      writer.writeRawBytes(buffer.getArray(), offset, reference.offset - offset);
      reference.encoder.accept(writer);
      offset = reference.offset;
    }
    writer.writeRawBytes(buffer.getArray(), offset, buffer.getSize() - offset);
  }
}
