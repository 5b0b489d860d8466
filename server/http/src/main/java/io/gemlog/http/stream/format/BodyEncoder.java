package io.gemlog.http.stream.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;

/** Encodes the entries of a page in an {@link EntryFormat}, as one or more parts. */
public final class BodyEncoder implements Iterator<byte[]> {
  /** A part ends at this size. As a multiple of 3, it needs no padding in base64. */
  private static final int PART_BYTES = 24 << 10;

  /** A response of several pages is one array, which only the first opens and the last closes. */
  public record Section(EntryFormat format, boolean first, boolean last) {
    static Section ofWholeBody(EntryFormat format) {
      return new Section(format, /* first= */ true, /* last= */ true);
    }
  }

  private final Page page;
  private final Section section;
  private final EntryFormat format;
  private int entryIndex;
  private int entryOffset;
  private boolean started;

  BodyEncoder(Page page, Section section) {
    this.page = page;
    this.section = section;
    this.format = section.format();
  }

  @Override
  public boolean hasNext() {
    return !started || entryIndex < page.entries.size();
  }

  @Override
  public byte[] next() {
    ByteWriter part = new ByteWriter((int) Math.min(page.heapBytes, PART_BYTES));
    if (!started && format != EntryFormat.BYTES) {
      part.writeByte(section.first() ? '[' : ',');
    }
    started = true;
    while (hasNext() && (part.getSize() < PART_BYTES || isAtEmptyBytes())) {
      writeSlice(page.entries.get(entryIndex), part);
    }
    if (!hasNext() && section.last() && format != EntryFormat.BYTES) {
      part.writeByte(']');
    }
    return toArray(part);
  }

  /** Such entries must not start a part, which would be empty, and end a chunked response. */
  private boolean isAtEmptyBytes() {
    return format == EntryFormat.BYTES && page.entries.get(entryIndex).data().length == 0;
  }

  /** The Java client can append anything, and an invalid message must not break the whole array. */
  private void writeSlice(Entry entry, ByteWriter part) {
    boolean isObject =
        format == EntryFormat.ENTRIES
            || (format == EntryFormat.JSON_MESSAGES && !page.isJsonValue(entryIndex));
    int length = Math.min(entry.data().length - entryOffset, PART_BYTES);
    if (entryOffset == 0 && entryIndex > 0 && format != EntryFormat.BYTES) {
      part.writeByte(',');
    }
    if (isObject) {
      writeObjectSlice(entry, length, part);
    } else {
      part.writeRawBytes(entry.data(), entryOffset, length);
    }
    entryOffset += length;
    if (entryOffset == entry.data().length) {
      entryIndex++;
      entryOffset = 0;
    }
  }

  private void writeObjectSlice(Entry entry, int length, ByteWriter part) {
    if (entryOffset == 0) {
      writeText(
          "{\"number\":"
              + entry.number()
              + ",\"timestampMillis\":"
              + entry.timestampMillis()
              + ",\"base64\":\"",
          part);
    }
    writeBase64(ByteBuffer.wrap(entry.data(), entryOffset, length), part);
    if (entryOffset + length == entry.data().length) {
      writeText("\"}", part);
    }
  }

  static void writeBase64(ByteBuffer bytes, ByteWriter part) {
    ByteBuffer encoded = Base64.getEncoder().encode(bytes);
    part.writeRawBytes(encoded.array(), encoded.arrayOffset(), encoded.remaining());
  }

  static void writeText(String text, ByteWriter part) {
    part.writeRawBytes(text.getBytes(US_ASCII), 0, text.length());
  }

  static byte[] toArray(ByteWriter part) {
    byte[] array = part.getArray();
    return array.length == part.getSize() ? array : Arrays.copyOf(array, part.getSize());
  }
}
