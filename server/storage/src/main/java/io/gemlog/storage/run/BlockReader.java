package io.gemlog.storage.run;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the changes of one verified block after the other. Its methods throw {@link
 * MalformedDataException} on invalid contents. Owned by one worker.
 */
abstract sealed class BlockReader {
  byte[] array = new byte[0];

  /** The unread part of the block's keys in the array. */
  int offset;

  int end;

  /** Moves before the first change of the block in the given part of {@code source}. */
  abstract void openBlock(byte[] source, int start, int length);

  /** Moves to the next change, and returns its key. */
  abstract StoreKey readNextKey();

  /** Returns the change of the last {@link #readNextKey}. */
  abstract EncodedChange getChange();

  final boolean hasNext() {
    return offset < end;
  }

  final void skipBlock() {
    offset = end;
  }

  /** Continues in another copy of an uncompressed block, which is at the same offset. */
  final void replaceArray(byte[] copy) {
    array = copy;
  }

  /** Reads blocks of format 1, which consist of self-contained changes. */
  static final class Format1 extends BlockReader {
    private int changeOffset;
    private @Nullable LogName name;

    @Override
    void openBlock(byte[] source, int start, int length) {
      array = source;
      offset = start;
      end = start + length;
    }

    @Override
    StoreKey readNextKey() {
      changeOffset = offset;
      EncodedChange change = getChange();
      if (change.length() > end - change.offset()) {
        throw new MalformedDataException(
            "length=" + change.length() + " of a change exceeds its block");
      }
      offset = change.offset() + change.length();
      name = change.key().name();
      return change.key();
    }

    @Override
    EncodedChange getChange() {
      return EncodedChange.readAt(array, changeOffset, /* previousDistance= */ 1, name);
    }
  }

  /** Reads what {@link BlockWriter} wrote. */
  static final class Format2 extends BlockReader {
    private static final StoreKey INITIAL_KEY = new StoreKey(LogName.wrap(new byte[0]), 0, 0);

    private final BlockBuffers buffers;
    private byte[] decompressed = new byte[0];
    private StoreKey key = INITIAL_KEY;
    private long previousSequence;
    private long timestampMillis;
    private int entryCount;
    private int entriesLength;
    private int bodyOffset;
    private int bodyLength;
    private int bodiesEnd;

    Format2(BlockBuffers buffers) {
      this.buffers = buffers;
    }

    @Override
    void openBlock(byte[] source, int start, int length) {
      array = source;
      bodyOffset = start;
      end = start + length - Integer.BYTES;
      if (readTrailer() < 0) {
        decompressBlock(-(long) readTrailer());
      }
      int headersLength = readTrailer();
      if (headersLength <= 0 || headersLength > end - bodyOffset) {
        throw new MalformedDataException(
            "headersLength=" + headersLength + " does not fit its block");
      }
      offset = bodiesEnd = end - headersLength;
      key = INITIAL_KEY;
      timestampMillis = 0;
      bodyLength = 0;
    }

    private void decompressBlock(long length) {
      if (length > BlockCompressor.MAX_BLOCK_BYTES) {
        throw new MalformedDataException(
            "length=" + length + " is too long for a compressed block");
      }
      if (decompressed.length < length) {
        decompressed = buffers.growArray(decompressed, (int) length);
      }
      BlockCompressor.decompressBlock(
          array, bodyOffset, end - bodyOffset, decompressed, (int) length);
      array = decompressed;
      bodyOffset = 0;
      end = (int) length - Integer.BYTES;
    }

    private int readTrailer() {
      if (end < bodyOffset) {
        throw new MalformedDataException("a block is shorter than its trailer");
      }
      return new ByteReader(array, end, Integer.BYTES).readInt();
    }

    @Override
    StoreKey readNextKey() {
      ByteReader reader = new ByteReader(array, offset, end - offset);
      long flags = reader.readVarLong();
      entryCount = (int) (flags >>> BlockWriter.FLAG_BITS);
      if ((flags & BlockWriter.STARTS_GROUP) != 0) {
        key = new StoreKey(readName(reader), reader.readVarLong(), reader.readVarLong());
        previousSequence = key.sequence() - reader.readVarLong();
      } else {
        previousSequence = key.sequence();
        key =
            new StoreKey(
                key.name(),
                previousSequence + reader.readVarLong(),
                key.lastEntryNumber() + entryCount);
      }
      entriesLength = EncodedChange.NOT_APPEND;
      if ((flags & BlockWriter.IS_APPEND) != 0) {
        timestampMillis =
            (flags & BlockWriter.ABSOLUTE_TIMESTAMP) != 0
                ? reader.readLong()
                : timestampMillis + decodeZigzag(reader.readVarLong());
        entriesLength = reader.readVarInt();
      }
      bodyOffset += bodyLength;
      bodyLength =
          Math.max(0, entriesLength)
              + ((flags & BlockWriter.HAS_FIELDS) != 0 ? reader.readVarInt() : 0);
      if (bodyLength < 0 || bodyLength > bodiesEnd - bodyOffset) {
        throw new MalformedDataException("bodyLength=" + bodyLength + " exceeds its block");
      }
      offset = reader.getOffset();
      return key;
    }

    @Override
    EncodedChange getChange() {
      return new EncodedChange(
          key,
          previousSequence,
          entryCount,
          timestampMillis,
          entriesLength,
          array,
          bodyOffset,
          bodyLength);
    }

    private LogName readName(ByteReader reader) {
      byte[] previous = key.name().getBytes();
      int prefixLength = reader.readVarInt();
      if (prefixLength > previous.length) {
        throw new MalformedDataException(
            "prefixLength=" + prefixLength + " exceeds the previous name");
      }
      int suffixLength = reader.readCount();
      byte[] name = Arrays.copyOf(previous, prefixLength + suffixLength);
      System.arraycopy(array, reader.skipBytes(suffixLength), name, prefixLength, suffixLength);
      return LogName.wrap(name);
    }

    private static long decodeZigzag(long value) {
      return (value >>> 1) ^ -(value & 1);
    }
  }
}
