package io.gemlog.simulation;

import io.gemlog.runtime.BootMarker;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

/** One process's access to its machine's disk: open files and workers. */
final class ProcessDisk implements Disk {
  private final Simulation simulation;
  private final SimulatedDisk disk;
  private final SimulatedProcess process;
  private final String prefix;

  ProcessDisk(Simulation simulation, SimulatedDisk disk, SimulatedProcess process, int partition) {
    this.prefix = SimulatedDisk.getDirectoryPrefix(partition);
    this.simulation = simulation;
    this.disk = disk;
    this.process = process;
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    if (!disk.hasFile(prefix + name)) {
      disk.checkInodes();
      beginChange();
    }
    return new OpenFile(disk.openFile(prefix + name));
  }

  @Override
  public List<String> listFiles() {
    return disk.listFiles().stream()
        .filter(path -> path.startsWith(prefix) && path.indexOf('/', prefix.length()) < 0)
        .map(path -> path.substring(prefix.length()))
        .toList();
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    beginChange();
    disk.renameFile(prefix + sourceName, prefix + targetName);
  }

  @Override
  public void deleteFile(String name) {
    beginChange();
    disk.deleteFile(prefix + name);
  }

  @Override
  public void syncDirectory() {
    beginChange();
    disk.syncDirectory();
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  /** A simulated task takes no time of its own. */
  @Override
  public void pauseWorker(long nanos) {}

  @Override
  public BootMarker openBootMarker() {
    return disk.getBootMarker(prefix);
  }

  @Override
  public Executor createWorker(String name, int threadCount) {
    return new Worker(name, threadCount);
  }

  private void beginChange() {
    if (process.isRunning()) {
      disk.runScheduledFault();
    }
    if (!process.isRunning()) {
      throw new ProcessKilledError();
    }
  }

  /** Runs each task atomically at the end of its simulated latency. */
  private final class Worker implements Executor {
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private final String name;
    private int idleThreadCount;

    Worker(String name, int threadCount) {
      this.name = name;
      idleThreadCount = threadCount;
    }

    @Override
    public void execute(Runnable task) {
      waitingTasks.add(task);
      startNextTask();
    }

    private void startNextTask() {
      if (idleThreadCount > 0 && !waitingTasks.isEmpty()) {
        idleThreadCount--;
        Runnable task = waitingTasks.remove();
        simulation.schedule(disk.drawLatencyNanos(), () -> finishTask(task));
      }
    }

    private void finishTask(Runnable task) {
      long stallNanos = disk.getRemainingStallNanos(name);
      if (stallNanos > 0) {
        simulation.schedule(stallNanos, () -> finishTask(task));
        return;
      }
      process.runWorkerTask(
          () -> {
            task.run();
            idleThreadCount++;
            startNextTask();
          });
    }
  }

  private final class OpenFile implements DiskFile {
    private final SimulatedFile file;
    private boolean closed;

    OpenFile(SimulatedFile file) {
      this.file = file;
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      disk.checkReadable();
      getOpenFile().read(offset, target);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      beginChange();
      long growthBytes = offset + source.remaining() - getSize();
      if (growthBytes > 0 && growthBytes > disk.getFreeBytes()) {
        throw new SimulatedDisk.InjectedIOException("No space left on device (simulated)");
      }
      file.write(Math.toIntExact(offset), source);
    }

    @Override
    public void sync() throws IOException {
      beginChange();
      disk.syncFile(getOpenFile());
    }

    @Override
    public long getSize() throws IOException {
      return getOpenFile().getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      beginChange();
      getOpenFile().truncate(size);
    }

    @Override
    public void close() {
      closed = true;
    }

    private SimulatedFile getOpenFile() throws ClosedChannelException {
      if (closed) {
        throw new ClosedChannelException();
      }
      return file;
    }
  }
}
