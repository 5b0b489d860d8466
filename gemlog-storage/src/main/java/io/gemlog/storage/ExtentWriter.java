package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/** Writes a new file as consecutive extents. Owned by one worker. */
final class ExtentWriter {

  /** Bounds the dirty pages that a sync of the write-ahead log may have to queue behind. */
  private static final int SYNC_BYTES = 16 << 20;

  final String name;
  final DiskFile file;

  /** Receives the contents of the current extent. */
  final ByteWriter buffer = new ByteWriter(1024);

  private final LongConsumer onWrite;
  private long writtenBytes;
  private long syncedBytes;
  private int extentStart;

  ExtentWriter(DataDirectory directory, String namePrefix, LongConsumer onWrite)
      throws IOException {
    this.onWrite = onWrite;
    name = directory.allocateName(namePrefix);
    file = directory.openFile(name);
  }

  int getExtentSize() {
    return buffer.getSize() - extentStart;
  }

  Extent finishExtent() throws IOException {
    int checksum = Extent.computeChecksum(buffer.getArray(), extentStart, getExtentSize());
    Extent extent = new Extent(writtenBytes + extentStart, getExtentSize(), checksum);
    if (buffer.getSize() >= BackgroundPacer.STEP_BYTES) {
      writeBuffer(buffer.getSize() & -DiskFile.PAGE_BYTES);
      if (writtenBytes - syncedBytes >= SYNC_BYTES) {
        file.sync();
        syncedBytes = writtenBytes;
      }
      onWrite.accept(writtenBytes);
    }
    extentStart = buffer.getSize();
    return extent;
  }

  /** Finishes the last extent and syncs the file, but not its directory entry. */
  Extent finishFile() throws IOException {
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
