package io.gemlog.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A file of a {@link LocalDisk}. Interrupting a thread during a call closes the file. */
final class LocalDiskFile implements DiskFile {
  /** On macOS, a synchronized write does not flush the drive's cache, while a sync does. */
  private static final boolean SYNCHRONIZED_WRITES_ARE_DURABLE =
      "Linux".equals(System.getProperty("os.name"));

  private final Path path;
  private final FileChannel channel;
  private final @Nullable DirectChannel directChannel;

  /** Has O_DSYNC. It is opened on first use, since only the write-ahead log needs it. */
  private volatile @Nullable DirectChannel durableChannel;

  LocalDiskFile(Path path, FileChannel channel, @Nullable DirectChannel directChannel) {
    this.path = path;
    this.channel = channel;
    this.directChannel = directChannel;
  }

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

  /** One synchronized write returns sooner than a write and a sync: see journal/hot-path.md. */
  @Override
  public void writeDurably(long offset, ByteBuffer source) throws IOException {
    boolean eligible =
        SYNCHRONIZED_WRITES_ARE_DURABLE
            && directChannel != null
            && DirectChannel.isOneTransfer(offset, source.remaining());
    if (eligible && durableChannel == null) {
      durableChannel = DirectChannel.tryOpen(path, StandardOpenOption.DSYNC);
    }
    DirectChannel target = eligible ? durableChannel : null;
    long position = target == null ? offset : target.writePages(offset, source);
    if (source.hasRemaining()) {
      DiskFile.super.writeDurably(position, source);
    }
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
    DirectChannel durable = durableChannel;
    try (directChannel;
        durable) {
      channel.close();
    }
  }
}
