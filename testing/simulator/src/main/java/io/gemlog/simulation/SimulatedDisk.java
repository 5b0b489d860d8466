package io.gemlog.simulation;

import static java.util.Objects.requireNonNull;

import io.gemlog.runtime.BootMarker;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The data directory of one machine, which outlives its processes, and the faults on it. */
public final class SimulatedDisk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  /** The error of a failed sync or a full disk. */
  public static final class InjectedIOException extends IOException {
    private static final long serialVersionUID = 1;

    InjectedIOException(String message) {
      super(message);
    }
  }

  /** What happens to the writes that a failed sync abandons. */
  public enum SyncFailure {
    /** Reads return the old contents at once. */
    EVICT_WRITES,
    /** Reads return the writes until the next power loss, but no later sync makes them durable. */
    CACHE_WRITES
  }

  /** A copy of all files. */
  public static final class Snapshot {
    private final SortedMap<String, FileContents> files = new TreeMap<>();

    private Snapshot() {}

    /** Returns a copy in which the file {@code name} is as in {@code source}. */
    public Snapshot withFileFrom(Snapshot source, String name) {
      Snapshot combined = new Snapshot();
      combined.files.putAll(files);
      combined.files.compute(name, (_, _) -> source.files.get(name));
      return combined;
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SortedMap<String, SimulatedFile> files = new TreeMap<>();
  private final SortedMap<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedOperations = new ArrayList<>();
  private final Map<String, Long> stallEndsByWorker = new TreeMap<>();
  private Delay latency = Delay.ofMicros(100, 1_000);
  private Consumer<byte[]> syncObserver = _ -> {};
  private final Map<String, BootMarker> bootMarkersByPrefix = new HashMap<>();
  private long stalledUntilNanos;
  private boolean allReadsFailing;
  private boolean inodesExhausted;
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private @Nullable SyncFailure nextSyncFailure;
  private @Nullable Runnable scheduledFault;
  private int operationsUntilFault;

  SimulatedDisk(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Sets the time that each task of a worker takes. */
  public void setLatency(Delay newLatency) {
    latency = newLatency;
  }

  /** Passes the bytes of each write to {@code observer} when a successful sync covers it. */
  public void setSyncObserver(Consumer<byte[]> observer) {
    syncObserver = observer;
  }

  /** Lets no task of a worker run for {@code duration}. */
  public void stall(Duration duration) {
    stalledUntilNanos = simulation.getNowNanos() + duration.toNanos();
  }

  /** Lets no task of the worker {@code workerName} run for {@code duration}. */
  public void stallWorker(String workerName, Duration duration) {
    stallEndsByWorker.put(workerName, simulation.getNowNanos() + duration.toNanos());
  }

  /** Makes writes fail that would grow the files beyond {@code bytes} in total. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Makes the creation of a file fail, although the disk reports free bytes. */
  public void setInodesExhausted(boolean exhausted) {
    inodesExhausted = exhausted;
  }

  void checkInodes() throws IOException {
    if (inodesExhausted) {
      throw new InjectedIOException("No space left on device (simulated)");
    }
  }

  public long getUsedBytes() {
    long usedBytes = 0;
    for (SimulatedFile file : files.values()) {
      usedBytes += file.getSize();
    }
    return usedBytes;
  }

  /** Makes the next sync of a file fail after it has persisted a random part of the writes. */
  public void failNextSync(SyncFailure failure) {
    nextSyncFailure = failure;
  }

  /**
   * Lets {@code operationCount} more operations that change the disk pass, and runs {@code fault}
   * just before the next. If the fault ends the process, as {@code machine::losePower} does, the
   * rest of the interrupted task never runs.
   */
  public void injectAfterOperations(int operationCount, Runnable fault) {
    operationsUntilFault = operationCount;
    scheduledFault = fault;
  }

  /** Cancels a stall, a pending sync failure and a pending {@link #injectAfterOperations}. */
  public void cancelFaults() {
    stalledUntilNanos = 0;
    stallEndsByWorker.clear();
    nextSyncFailure = null;
    scheduledFault = null;
  }

  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  public long getFileSize(String name) {
    return requireNonNull(files.get(name), name).getSize();
  }

  /** Inverts one bit of a file, in the cache and on the device. */
  public void flipBit(String name, long bitIndex) {
    requireNonNull(files.get(name), name).flipBit(bitIndex);
  }

  /** Makes every read of a file fail, until the file is replaced. */
  public void failReads(String name) {
    requireNonNull(files.get(name), name).failReads();
  }

  /** Sets whether every read fails, also of the files that are written later. */
  public void setAllReadsFailing(boolean failing) {
    allReadsFailing = failing;
  }

  void checkReadable() throws IOException {
    if (allReadsFailing) {
      throw new InjectedIOException("Input/output error (simulated)");
    }
  }

  /** Returns the files as a process would read them. */
  public Snapshot takeSnapshot() {
    Snapshot snapshot = new Snapshot();
    files.forEach((name, file) -> snapshot.files.put(name, file.copyContents()));
    return snapshot;
  }

  /** Returns the files as a power loss that drops every unsynced change would leave them. */
  public Snapshot takeDurableSnapshot() {
    Snapshot snapshot = new Snapshot();
    durableFiles.forEach((name, file) -> snapshot.files.put(name, file.copyDurableContents()));
    return snapshot;
  }

  /** Durably replaces all files. No process may be running. */
  public void restoreSnapshot(Snapshot snapshot) {
    files.clear();
    snapshot.files.forEach((name, contents) -> files.put(name, new SimulatedFile(contents)));
    syncDirectory();
  }

  /** Durably deletes all files. No process may be running. */
  public void wipe() {
    restoreSnapshot(new Snapshot());
  }

  /** Returns what precedes the names of the files of {@code partition}. */
  public static String getDirectoryPrefix(int partition) {
    return partition == 0 ? "" : "partition-" + partition + "/";
  }

  /** Returns a directory's marker, which is in no snapshot and ends with a power loss. */
  BootMarker getBootMarker(String prefix) {
    return bootMarkersByPrefix.computeIfAbsent(prefix, _ -> BootMarker.createInMemory());
  }

  void losePower() {
    bootMarkersByPrefix.clear();
    BooleanSupplier operationSurvives = drawSurvival();
    for (Consumer<Map<String, SimulatedFile>> operation : unsyncedOperations) {
      if (operationSurvives.getAsBoolean()) {
        operation.accept(durableFiles);
      }
    }
    unsyncedOperations.clear();
    files.clear();
    files.putAll(durableFiles);
    for (SimulatedFile file : files.values()) {
      file.persistUpdates(drawSurvival());
      file.dropCache();
    }
  }

  long drawLatencyNanos() {
    return latency.drawNanos(random);
  }

  long getRemainingStallNanos(String workerName) {
    return Math.max(stalledUntilNanos, stallEndsByWorker.getOrDefault(workerName, 0L))
        - simulation.getNowNanos();
  }

  long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  void runScheduledFault() {
    if (scheduledFault != null && operationsUntilFault-- == 0) {
      Runnable fault = scheduledFault;
      scheduledFault = null;
      fault.run();
    }
  }

  boolean hasFile(String name) {
    return files.containsKey(name);
  }

  SimulatedFile openFile(String name) {
    if (!hasFile(name)) {
      SimulatedFile file = new SimulatedFile(new FileContents());
      changeDirectory(directory -> directory.put(name, file));
    }
    return requireNonNull(files.get(name));
  }

  void renameFile(String sourceName, String targetName) throws NoSuchFileException {
    SimulatedFile file = files.get(sourceName);
    if (file == null) {
      throw new NoSuchFileException(sourceName);
    }
    changeDirectory(
        directory -> {
          directory.values().remove(file);
          directory.put(targetName, file);
        });
  }

  void deleteFile(String name) {
    SimulatedFile file = files.get(name);
    changeDirectory(directory -> directory.remove(name, file));
  }

  void syncDirectory() {
    unsyncedOperations.clear();
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  void syncFile(SimulatedFile file) throws IOException {
    SyncFailure failure = nextSyncFailure;
    nextSyncFailure = null;
    if (failure == null) {
      file.forEachUnsyncedWrite(syncObserver);
    }
    file.persistUpdates(failure == null ? () -> true : drawSurvival());
    if (failure == SyncFailure.EVICT_WRITES) {
      file.dropCache();
    }
    if (failure != null) {
      throw new InjectedIOException("Input/output error (simulated)");
    }
  }

  private void changeDirectory(Consumer<Map<String, SimulatedFile>> operation) {
    operation.accept(files);
    unsyncedOperations.add(operation);
  }

  /** Returns a decision for each of a series of updates: none, all, or a random subset survives. */
  private BooleanSupplier drawSurvival() {
    double probability = random.nextDouble(-0.5, 1.25);
    return () -> random.nextDouble() < probability;
  }
}
