package io.gemlog.bench.failure;

import io.gemlog.bench.failure.FaultFile.Field;
import io.gemlog.runtime.BootMarker;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;

/** Blocks reads, writes and syncs during a stall, and delays syncs, as a {@link FaultFile} says. */
record DelayedDisk(Disk disk, FaultFile faults) implements Disk {
  @Override
  public DiskFile openFile(String name) throws IOException {
    return new DelayedFile(disk.openFile(name), this);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    disk.renameFile(sourceName, targetName);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    disk.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    delaySync();
    disk.syncDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return disk.getFreeBytes();
  }

  @Override
  public BootMarker openBootMarker() {
    return disk.openBootMarker();
  }

  @Override
  public Executor createWorker(String name, int threadCount) {
    return disk.createWorker(name, threadCount);
  }

  @Override
  public void pauseWorker(long nanos) {
    disk.pauseWorker(nanos);
  }

  private void waitForStallEnd() throws IOException {
    sleepMillis(faults.getValue(Field.STALL_END_MILLIS) - System.currentTimeMillis());
  }

  private void delaySync() throws IOException {
    waitForStallEnd();
    sleepMillis(faults.getValue(Field.SYNC_DELAY_MILLIS));
  }

  private static void sleepMillis(long millis) throws IOException {
    try {
      if (millis > 0) {
        Thread.sleep(millis);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted in an injected delay of " + millis + " ms");
    }
  }

  private record DelayedFile(DiskFile file, DelayedDisk owner) implements DiskFile {
    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      owner.waitForStallEnd();
      file.read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      owner.waitForStallEnd();
      file.write(offset, source);
    }

    @Override
    public void readUncached(long offset, ByteBuffer target) throws IOException {
      owner.waitForStallEnd();
      file.readUncached(offset, target);
    }

    @Override
    public void writeUncached(long offset, ByteBuffer source) throws IOException {
      owner.waitForStallEnd();
      file.writeUncached(offset, source);
    }

    @Override
    public void writeDurably(long offset, ByteBuffer source) throws IOException {
      owner.delaySync();
      file.writeDurably(offset, source);
    }

    @Override
    public void sync() throws IOException {
      owner.delaySync();
      file.sync();
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
