package io.gemlog.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The bytes of a file, either in the cache or on the device. */
final class FileContents {
  private byte[] array = {};
  private int size;

  int getSize() {
    return size;
  }

  FileContents copy() {
    FileContents copy = new FileContents();
    copy.write(0, array, 0, size);
    return copy;
  }

  void read(int offset, ByteBuffer target) {
    target.put(array, offset, target.remaining());
  }

  void write(int offset, byte[] source, int sourceOffset, int length) {
    resize(Math.max(size, offset + length));
    System.arraycopy(source, sourceOffset, array, offset, length);
  }

  void resize(int newSize) {
    if (newSize > array.length) {
      array = Arrays.copyOf(array, Math.max(newSize, array.length * 2));
    } else if (newSize < size) {
      Arrays.fill(array, newSize, size, (byte) 0);
    }
    size = newSize;
  }

  void flipBit(long bitIndex) {
    if (bitIndex / Byte.SIZE < size) {
      array[(int) (bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    }
  }
}
