package io.gemlog.simulation;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** An inode: its cached contents, its durable contents and the unsynced updates between them. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;

  private sealed interface Update {}

  private record Write(int offset, byte[] bytes) implements Update {}

  private record Resize(int size) implements Update {}

  private final FileContents durableContents;
  private final List<Update> unsyncedUpdates = new ArrayList<>();
  private FileContents cachedContents;
  private boolean unreadable;

  SimulatedFile(FileContents contents) {
    durableContents = contents.copy();
    cachedContents = contents.copy();
  }

  int getSize() {
    return cachedContents.getSize();
  }

  FileContents copyContents() {
    return cachedContents.copy();
  }

  FileContents copyDurableContents() {
    return durableContents.copy();
  }

  void forEachUnsyncedWrite(Consumer<byte[]> action) {
    for (Update update : unsyncedUpdates) {
      if (update instanceof Write write) {
        action.accept(write.bytes);
      }
    }
  }

  void failReads() {
    unreadable = true;
  }

  void read(long offset, ByteBuffer target) throws IOException {
    if (unreadable) {
      throw new SimulatedDisk.InjectedIOException("Input/output error (simulated)");
    }
    if (offset + target.remaining() > getSize()) {
      throw new EOFException(
          "offset=%d plus length=%d exceeds size=%d"
              .formatted(offset, target.remaining(), getSize()));
    }
    cachedContents.read((int) offset, target);
  }

  void write(int offset, ByteBuffer source) {
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    cachedContents.write(offset, bytes, 0, bytes.length);
    unsyncedUpdates.add(new Write(offset, bytes));
  }

  void truncate(long size) {
    if (size < getSize()) {
      cachedContents.resize((int) size);
      unsyncedUpdates.add(new Resize((int) size));
    }
  }

  /** Ends all unsynced updates. {@code survives} decides on each sector and each truncation. */
  void persistUpdates(BooleanSupplier survives) {
    for (Update update : unsyncedUpdates) {
      switch (update) {
        case Write write -> persistSectors(write, survives);
        case Resize resize -> {
          if (survives.getAsBoolean()) {
            durableContents.resize(resize.size);
          }
        }
      }
    }
    unsyncedUpdates.clear();
  }

  /** Replaces the cached contents with the durable ones. There must be no unsynced update. */
  void dropCache() {
    cachedContents = durableContents.copy();
  }

  void flipBit(long bitIndex) {
    cachedContents.flipBit(bitIndex);
    durableContents.flipBit(bitIndex);
  }

  private void persistSectors(Write write, BooleanSupplier survives) {
    for (int start = 0; start < write.bytes.length; ) {
      int offset = write.offset + start;
      int length = Math.min(SECTOR_BYTES - offset % SECTOR_BYTES, write.bytes.length - start);
      if (survives.getAsBoolean()) {
        durableContents.write(offset, write.bytes, start, length);
      }
      start += length;
    }
  }
}
