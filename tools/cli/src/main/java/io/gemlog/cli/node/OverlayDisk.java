package io.gemlog.cli.node;

import io.gemlog.runtime.BootMarker;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Lets a storage recover from a directory without changing it. New files go to a temporary disk,
 * and changes of the original files are discarded. Thread-safe.
 */
final class OverlayDisk implements Disk {
  private final Disk original;
  private final Disk temporary;

  /** The original files that have not been deleted, renamed or replaced. */
  private final Set<String> originalNames = ConcurrentHashMap.newKeySet();

  OverlayDisk(Disk original, Disk temporary) throws IOException {
    this.original = original;
    this.temporary = temporary;
    originalNames.addAll(original.listFiles());
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    return originalNames.contains(name)
        ? new UnchangedFile(original.openFile(name))
        : temporary.openFile(name);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return Stream.concat(originalNames.stream(), temporary.listFiles().stream()).sorted().toList();
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    if (!originalNames.remove(sourceName)) {
      temporary.renameFile(sourceName, targetName);
      originalNames.remove(targetName);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    originalNames.remove(name);
    temporary.deleteFile(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public long getFreeBytes() throws IOException {
    return temporary.getFreeBytes();
  }

  /** The marker of the original directory must stay valid for its server. */
  @Override
  public BootMarker openBootMarker() {
    return BootMarker.createInMemory();
  }

  @Override
  public Executor createWorker(String name, int threadCount) {
    return temporary.createWorker(name, threadCount);
  }

  @Override
  public void pauseWorker(long nanos) {
    temporary.pauseWorker(nanos);
  }

  private record UnchangedFile(DiskFile file) implements DiskFile {
    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      file.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) {
      source.position(source.limit());
    }

    @Override
    public void sync() {}

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void truncate(long size) {}

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
