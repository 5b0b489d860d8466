package io.gemlog.storage.io;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Writes a new file as consecutive extents. Owned by one worker. */
public final class ExtentWriter {

  /** Bounds the dirty pages that a sync of the write-ahead log may have to queue behind. */
  private static final int SYNC_BYTES = 16 << 20;

  public final String name;
  public final DiskFile file;

  /** Receives the contents of the current extent, and holds all of one that fits a step. */
  public final ByteWriter buffer = new ByteWriter(1024);

  private final LongConsumer onWrite;
  private final CRC32C checksum = new CRC32C();
  private long writtenBytes;
  private long syncedBytes;
  private long extentOffset;

  /** The length of the start of the buffer that a checksum covers. */
  private int checksummedBytes;

  public ExtentWriter(DataDirectory directory, String namePrefix, LongConsumer onWrite)
      throws IOException {
    this.onWrite = onWrite;
    name = directory.allocateName(namePrefix);
    file = directory.openFile(name);
  }

  public int getExtentSize() {
    return Math.toIntExact(writtenBytes + buffer.getSize() - extentOffset);
  }

  /** Adds {@code length} bytes to the current extent, in steps that keep the buffer small. */
  public void writeBytes(byte[] array, int offset, int length) throws IOException {
    int end = offset + length;
    int start = offset;
    for (; end - start > BackgroundPacer.STEP_BYTES; start += BackgroundPacer.STEP_BYTES) {
      buffer.writeRawBytes(array, start, BackgroundPacer.STEP_BYTES);
      processBuffer();
    }
    buffer.writeRawBytes(array, start, end - start);
  }

  public Extent finishExtent() throws IOException {
    processBuffer();
    Extent extent = new Extent(extentOffset, getExtentSize(), (int) checksum.getValue());
    extentOffset = extent.getEndOffset();
    checksum.reset();
    return extent;
  }

  /** Updates the checksum, and writes the buffer's whole pages once it holds a step. */
  private void processBuffer() throws IOException {
    checksum.update(buffer.getArray(), checksummedBytes, buffer.getSize() - checksummedBytes);
    if (buffer.getSize() >= BackgroundPacer.STEP_BYTES) {
      writeBuffer(buffer.getSize() & -DiskFile.PAGE_BYTES);
      if (writtenBytes - syncedBytes >= SYNC_BYTES) {
        file.sync();
        syncedBytes = writtenBytes;
      }
      onWrite.accept(writtenBytes);
    }
    checksummedBytes = buffer.getSize();
  }

  /** Lets reads of {@link #file} see the finished extents. Later writes stay aligned to pages. */
  public void makeExtentsReadable() throws IOException {
    file.writeUncached(writtenBytes, ByteBuffer.wrap(buffer.getArray(), 0, buffer.getSize()));
  }

  /** Finishes the last extent and syncs the file, but not its directory entry. */
  public Extent finishFile() throws IOException {
    Extent footer = finishExtent();
    writeBuffer(buffer.getSize());
    file.sync();
    return footer;
  }

  /** Writes the first {@code length} bytes of the buffer, and keeps the rest. */
  private void writeBuffer(int length) throws IOException {
    byte[] array = buffer.getArray();
    file.writeUncached(writtenBytes, ByteBuffer.wrap(array, 0, length));
    writtenBytes += length;
    System.arraycopy(array, length, array, 0, buffer.getSize() - length);
    buffer.truncate(buffer.getSize() - length);
  }
}
