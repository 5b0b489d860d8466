package io.gemlog.runtime;

import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The production {@link Disk}: a directory that one node holds exclusively. It is thread-safe. */
public final class LocalDisk implements Disk, Closeable {
  private static final String LOCK_FILE_NAME = ".lock";

  /**
   * A POSIX lock belongs to the process, and closing any descriptor of the file releases it. So a
   * second open in this process must fail before it touches the lock file.
   */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel lockFile;
  private final FileStore fileStore;
  private final Consumer<Throwable> failureHandler;
  private final List<ExecutorService> workers = new CopyOnWriteArrayList<>();
  private final AtomicBoolean failed = new AtomicBoolean();
  private volatile Consumer<String> threadInitializer = name -> {};
  private volatile BiConsumer<String, FileChannel> fileInitializer = (name, channel) -> {};

  private LocalDisk(
      Path directory,
      FileChannel lockFile,
      FileStore fileStore,
      Consumer<Throwable> failureHandler) {
    this.fileStore = fileStore;
    this.directory = directory;
    this.lockFile = lockFile;
    this.failureHandler = failureHandler;
  }

  /** Opens the directory. An exception that escapes a worker task halts the process. */
  public static LocalDisk open(Path directory) throws IOException {
    return open(directory, LocalDisk::haltProcess);
  }

  /**
   * Creates the directory durably if it does not exist, and locks it.
   *
   * @param failureHandler gets the first exception that escapes a worker task, and must stop the
   *     node. No worker starts a task after that exception
   * @throws IOException with a message for the operator, if the directory is in use or unusable
   */
  public static LocalDisk open(Path directory, Consumer<Throwable> failureHandler)
      throws IOException {
    try {
      createDirectories(directory.toAbsolutePath());
      Path realPath = directory.toRealPath();
      FileStore fileStore = Files.getFileStore(realPath);
      return new LocalDisk(realPath, lockDirectory(realPath), fileStore, failureHandler);
    } catch (FileSystemException e) {
      throw new IOException(
          "cannot open data directory %s: %s: %s"
              .formatted(directory, e.getClass().getSimpleName(), e.getMessage()),
          e);
    }
  }

  private static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      PrivateFiles.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static FileChannel lockDirectory(Path directory) throws IOException {
    if (LOCKED_DIRECTORIES.add(directory)) {
      FileChannel lockFile = null;
      boolean locked = false;
      try {
        lockFile = PrivateFiles.openFile(directory.resolve(LOCK_FILE_NAME));
        locked = lockFile.tryLock() != null;
        if (locked) {
          return lockFile;
        }
      } finally {
        if (!locked) {
          if (lockFile != null) {
            lockFile.close();
          }
          LOCKED_DIRECTORIES.remove(directory);
        }
      }
    }
    throw new IOException("data directory in use by another node: " + directory);
  }

  private static void haltProcess(Throwable cause) {
    LoggerFactory.getLogger(LocalDisk.class).error("stopping: a disk worker failed", cause);
    Runtime.getRuntime().halt(1);
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    Path path = directory.resolve(name);
    // Java aligns direct I/O to the file system's block size, which may exceed a page.
    boolean directIoAligned = fileStore.getBlockSize() <= DiskFile.PAGE_BYTES;
    FileChannel channel = PrivateFiles.openFile(path);
    fileInitializer.accept(name, channel);
    return new LocalDiskFile(path, channel, directIoAligned ? DirectChannel.tryOpen(path) : null);
  }

  /** Omits the lock file, and subdirectories such as {@code lost+found}. */
  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> !Files.isDirectory(path))
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(LOCK_FILE_NAME))
          .sorted()
          .toList();
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Files.move(
        directory.resolve(sourceName),
        directory.resolve(targetName),
        StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    syncDirectory(directory);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(/* metaData= */ true);
    }
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public BootMarker openBootMarker() {
    return MappedBootMarker.open(MappedBootMarker.SHARED_MEMORY_DIRECTORY, directory);
  }

  /** Each later worker thread starts by passing the name of its worker to {@code initializer}. */
  public void setThreadInitializer(Consumer<String> initializer) {
    threadInitializer = initializer;
  }

  /** Each later open passes the file's name, and its channel with the page cache, to this. */
  public void setFileInitializer(BiConsumer<String, FileChannel> initializer) {
    fileInitializer = initializer;
  }

  /** The caller bounds the number of queued tasks. Tasks submitted after close are dropped. */
  @Override
  public Executor createWorker(String name, int threadCount) {
    ExecutorService worker =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            body -> {
              Thread thread =
                  new Thread(
                      () -> {
                        threadInitializer.accept(name);
                        body.run();
                      },
                      name);
              thread.setDaemon(true);
              return thread;
            },
            new ThreadPoolExecutor.DiscardPolicy());
    workers.add(worker);
    return task -> worker.execute(() -> runGuarded(task));
  }

  @Override
  public void pauseWorker(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  private void runGuarded(Runnable task) {
    try {
      if (!failed.get()) {
        task.run();
      }
    } catch (Throwable cause) {
      if (!failed.getAndSet(true)) {
        failureHandler.accept(cause);
      }
    }
  }

  /** Waits for the submitted tasks, then unlocks the directory. Open files stay open. */
  @Override
  public synchronized void close() throws IOException {
    workers.forEach(ExecutorService::shutdown);
    try {
      for (ExecutorService worker : workers) {
        worker.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing data directory " + directory);
    }
    if (lockFile.isOpen()) {
      lockFile.close();
      LOCKED_DIRECTORIES.remove(directory);
    }
  }
}
