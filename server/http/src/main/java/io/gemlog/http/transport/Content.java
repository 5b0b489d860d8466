package io.gemlog.http.transport;

import io.gemlog.protocol.HeapSize;
import io.gemlog.runtime.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a response or a chunk, as parts of a few dozen KiB. Any number of exchanges can send
 * one instance, whose memory is charged once meanwhile. Owned by the loop.
 */
public final class Content {
  private static final int SLICE_BYTES = 32 << 10;

  /** The memory from which one or more contents take their parts. */
  public static final class Source {
    final long heapBytes;
    int transferCount;

    public Source(long heapBytes) {
      this.heapBytes = heapBytes;
    }
  }

  final Source source;
  final Iterable<byte[]> parts;

  /** All bytes if they are few enough to be sent at once, and otherwise null. */
  final byte @Nullable [] onlyPart;

  private long length = Exchange.UNKNOWN_LENGTH;

  private Content(Source source, Iterable<byte[]> parts, byte @Nullable [] onlyPart) {
    this.source = source;
    this.parts = parts;
    this.onlyPart = onlyPart;
  }

  /** Each exchange iterates over {@code parts} as fast as its client reads. None may be empty. */
  public static Content ofLazyParts(Source source, Iterable<byte[]> parts) {
    return new Content(source, parts, null);
  }

  /** Stores all parts of {@code encoder}, which has at least one. */
  public static Content ofParts(Iterator<byte[]> encoder) {
    List<byte[]> parts = new ArrayList<>(1);
    encoder.forEachRemaining(parts::add);
    if (parts.size() == 1) {
      return ofBytes(parts.getFirst());
    }
    long length = countBytes(parts);
    if (length > MemoryAccount.SMALL_BYTES) {
      return new Content(new Source(length), parts, null);
    }
    ByteBuffer joined = ByteBuffer.allocate((int) length);
    parts.forEach(joined::put);
    return ofBytes(joined.array());
  }

  public static Content ofBytes(byte[] bytes) {
    Iterable<byte[]> slices =
        () ->
            Stream.iterate(0, start -> start < bytes.length, start -> start + SLICE_BYTES)
                .map(
                    start ->
                        Arrays.copyOfRange(
                            bytes, start, Math.min(start + SLICE_BYTES, bytes.length)))
                .iterator();
    Content content =
        new Content(
            new Source(HeapSize.roundLength(bytes.length)),
            slices,
            bytes.length <= MemoryAccount.SMALL_BYTES ? bytes : null);
    content.length = bytes.length;
    return content;
  }

  /** The first call encodes all lazy parts. */
  long getLength() {
    if (length == Exchange.UNKNOWN_LENGTH) {
      length = countBytes(parts);
    }
    return length;
  }

  private static long countBytes(Iterable<byte[]> parts) {
    long count = 0;
    for (byte[] part : parts) {
      count += part.length;
    }
    return count;
  }
}
