package io.gemlog.storage.io;

import static io.gemlog.protocol.Checks.checkState;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Names, creates and replaces the files of a server. Thread-safe; its methods block. */
public final class DataDirectory {
  public static final String IDENTITY = "server-identity";
  public static final String CHECKPOINT = "checkpoint";

  /** An operator creates this file to let one start cut the log at an unreadable page. */
  public static final String SKIP_UNREADABLE_PAGES = "skip-unreadable-pages";

  public static final String QUARANTINE_PREFIX = "damaged-";
  public static final String WAL_PREFIX = "wal-";
  public static final String RUN_PREFIX = "run-";
  public static final String INDEX_PREFIX = "index-";
  public static final String PROPERTIES_PREFIX = "properties-";

  private static final Pattern NUMBERED_NAME =
      Pattern.compile("(?:wal|run|index|properties)-([0-9]{1,18})");

  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int SHRINK_STEP_BYTES = 4 << 20;

  private final Disk disk;
  private final long minFreeBytes;
  private final AtomicLong lastFileId = new AtomicLong();

  /** The open files by name, guarded by this. */
  private final Map<String, DiskFile> openFiles = new TreeMap<>();

  public DataDirectory(Disk disk, long minFreeBytes) throws IOException {
    this.disk = disk;
    this.minFreeBytes = minFreeBytes;
    for (String name : listNumberedFiles()) {
      lastFileId.accumulateAndGet(Long.parseLong(name.substring(name.indexOf('-') + 1)), Math::max);
    }
  }

  /** Returns the names of all segments, runs and index files. */
  public List<String> listNumberedFiles() throws IOException {
    return disk.listFiles().stream().filter(NUMBERED_NAME.asMatchPredicate()).toList();
  }

  /** Returns the names of the open files that another process has deleted. */
  public Set<String> listUnlinkedFiles() throws IOException {
    Set<String> names = getOpenNames();
    disk.listFiles().forEach(names::remove);
    names.retainAll(getOpenNames());
    return names;
  }

  private synchronized Set<String> getOpenNames() {
    return new TreeSet<>(openFiles.keySet());
  }

  public List<String> listFiles(String prefix) throws IOException {
    return disk.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  public void createEmptyFile(String name) throws IOException {
    disk.openFile(name).close();
  }

  public boolean hasFile(String name) throws IOException {
    return disk.listFiles().contains(name);
  }

  public String allocateName(String prefix) {
    return prefix + lastFileId.incrementAndGet();
  }

  /** Opens or creates a file, which stays open until it is deleted or {@link #closeFiles}. */
  public DiskFile openFile(String name) throws IOException {
    DiskFile file = disk.openFile(name);
    DiskFile previous;
    synchronized (this) {
      previous = openFiles.put(name, file);
    }
    checkState(previous == null, "file=%s is already open", name);
    return file;
  }

  /**
   * Frees most of an open, obsolete file in steps. A file system that discards freed blocks would
   * stall every write for 100 ms if a large file were deleted at once.
   */
  public void shrinkFile(String name, Runnable afterStep) throws IOException {
    DiskFile file;
    synchronized (this) {
      file = requireNonNull(openFiles.get(name));
    }
    for (long size = file.getSize() - SHRINK_STEP_BYTES; size > 0; size -= SHRINK_STEP_BYTES) {
      file.truncate(size);
      file.sync();
      afterStep.run();
    }
  }

  public void deleteFile(String name) throws IOException {
    closeFile(name);
    disk.deleteFile(name);
  }

  public void closeFiles() throws IOException {
    for (String name : getOpenNames()) {
      closeFile(name);
    }
  }

  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  public long getFreeBytes() throws IOException {
    return disk.getFreeBytes();
  }

  /** Returns whether background work may write {@code bytes}. */
  public boolean hasSpace(long bytes) throws IOException {
    return getFreeBytes() - bytes >= minFreeBytes;
  }

  /**
   * Throws {@code writeFailure} unless the disk is or was full. Call it before deleting the partial
   * output.
   */
  public void rethrowUnlessFull(IOException writeFailure) throws IOException {
    if (!Disk.isOutOfSpace(writeFailure) && hasSpace(Limits.MAX_FRAME_BYTES)) {
      throw writeFailure;
    }
  }

  /**
   * Returns the size of the open files that are neither segments nor in {@code referencedNames}.
   */
  public synchronized long sumUnreferencedBytes(Set<String> referencedNames) throws IOException {
    long sizeBytes = 0;
    for (Map.Entry<String, DiskFile> file : openFiles.entrySet()) {
      if (!file.getKey().startsWith(WAL_PREFIX) && !referencedNames.contains(file.getKey())) {
        sizeBytes += file.getValue().getSize();
      }
    }
    return sizeBytes;
  }

  /** Returns the names of the files that {@link #quarantineFiles} has renamed. */
  public List<String> listQuarantinedFiles() throws IOException {
    return listFiles(QUARANTINE_PREFIX);
  }

  /** Replaces a file atomically and durably, after all earlier creations have become durable. */
  public void replaceFile(String name, Consumer<ByteWriter> encoder) throws IOException {
    writeReplacement(name, encoder);
    installReplacement(name);
  }

  /** The first step of {@link #replaceFile}, which has no effect on a start and may be repeated. */
  public void writeReplacement(String name, Consumer<ByteWriter> encoder) throws IOException {
    int checksum = new StreamedEncoding(encoder).computeChecksum();
    try (DiskFile file = disk.openFile(name + TEMPORARY_SUFFIX)) {
      file.truncate(0);
      new StreamedEncoding(encoder.andThen(writer -> writer.writeInt(checksum)))
          .writeDurably(file, 0);
    }
  }

  public void installReplacement(String name) throws IOException {
    disk.syncDirectory();
    disk.renameFile(name + TEMPORARY_SUFFIX, name);
    disk.syncDirectory();
  }

  /** Returns the verified contents of a file that {@link #replaceFile} wrote. */
  public ByteReader readFile(String name) throws IOException {
    try (DiskFile file = openExistingFile(name)) {
      return readTrailer(name, file).read(name, file);
    }
  }

  /** Returns whether a file that {@link #replaceFile} wrote is readable and valid on the device. */
  public boolean isIntact(String name) {
    try (DiskFile file = openExistingFile(name)) {
      return readTrailer(name, file).isIntact(file);
    } catch (IOException _) {
      return false;
    }
  }

  private DiskFile openExistingFile(String name) throws IOException {
    if (!hasFile(name)) {
      throw new CorruptFileException("file=" + name + " is missing");
    }
    return disk.openFile(name);
  }

  private static Extent readTrailer(String name, DiskFile file) throws IOException {
    long length = file.getSize() - Integer.BYTES;
    if (length < 0 || length > Integer.MAX_VALUE) {
      throw new CorruptFileException("file=" + name + " has invalid size=" + file.getSize());
    }
    ByteBuffer trailer = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    Extent.readRange(name, file, length, trailer, /* cached= */ false);
    return new Extent(0, (int) length, trailer.getInt(0));
  }

  /** Takes one file out of use, and keeps its contents. */
  public void quarantineFile(String name) throws IOException {
    closeFile(name);
    disk.renameFile(name, QUARANTINE_PREFIX + name);
    disk.syncDirectory();
  }

  /**
   * Prefixes the names of the checkpoint, the numbered files and their identity. The checkpoint
   * goes first, so that recovery repeats an interrupted call.
   *
   * @return whether there was such a file
   */
  public boolean quarantineFiles(String prefix) throws IOException {
    closeFiles();
    List<String> names = new ArrayList<>(listNumberedFiles());
    if (hasFile(CHECKPOINT)) {
      names.addFirst(CHECKPOINT);
    }
    if (!names.isEmpty() && hasFile(IDENTITY)) {
      names.add(IDENTITY);
    }
    for (String name : names) {
      disk.renameFile(name, prefix + name);
      disk.syncDirectory();
    }
    return !names.isEmpty();
  }

  private void closeFile(String name) throws IOException {
    DiskFile file;
    synchronized (this) {
      file = openFiles.remove(name);
    }
    if (file != null) {
      file.close();
    }
  }
}
