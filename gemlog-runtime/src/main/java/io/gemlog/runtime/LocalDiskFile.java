package io.gemlog.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file of a {@link LocalDisk}. Interrupting a thread during a call closes the file. */
record LocalDiskFile(Path path, FileChannel channel, @Nullable DirectChannel directChannel)
    implements DiskFile {
  @Override
  public void read(long offset, ByteBuffer target) throws IOException {
    int length = target.remaining();
    while (target.hasRemaining()) {
      if (channel.read(target, offset + length - target.remaining()) < 0) {
        throw new EOFException(
            "read of offset=%d length=%d exceeds size=%d of file=%s"
                .formatted(offset, length, channel.size(), path));
      }
    }
  }

  @Override
  public void write(long offset, ByteBuffer source) throws IOException {
    for (long position = offset; source.hasRemaining(); ) {
      position += channel.write(source, position);
    }
  }

  @Override
  public void readUncached(long offset, ByteBuffer target) throws IOException {
    read(directChannel == null ? offset : directChannel.readPages(offset, target), target);
  }

  @Override
  public void writeUncached(long offset, ByteBuffer source) throws IOException {
    write(directChannel == null ? offset : directChannel.writePages(offset, source), source);
  }

  /** Calls fdatasync, which also covers the size. */
  @Override
  public void sync() throws IOException {
    channel.force(/* metaData= */ false);
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void close() throws IOException {
    try (directChannel) {
      channel.close();
    }
  }
}
