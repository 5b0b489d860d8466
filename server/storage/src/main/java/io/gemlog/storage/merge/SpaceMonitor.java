package io.gemlog.storage.merge;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.SpaceLedger;
import io.gemlog.runtime.SpaceLedger.Demand;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.run.Run;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the free space, and decides what it may be used for. Space is freed by rewriting a run,
 * so the disk is full once only {@code disk-reserve} and the size of the largest run remain, which
 * may be that of another partition. Owned by the loop. See journal/full-disk.md.
 */
public final class SpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceMonitor.class);

  /** The part of the reserve that the storage itself may need. */
  private static final long MAX_WORKING_BYTES = 256 << 20;

  /** The disk is measured again once the write-ahead log has gained this part of the headroom. */
  private static final int MEASUREMENT_DIVISOR = 32;

  /** A merge may create a new largest run of at most this part of the headroom. */
  private static final int MERGE_DIVISOR = 8;

  /** A full disk stays full until the headroom is this part of the working space. */
  private static final int HYSTERESIS_DIVISOR = 64;

  /** {@code transientBytes} are in files that are still being written, or await their deletion. */
  private record Measurement(long freeBytes, long transientBytes) {}

  private final Store store;
  private final Memtables memtables;
  private final SpaceLedger ledger;
  private final int partition;
  private final long reserveBytes;
  private final long workingBytes;
  private final long minFreeBytes;
  private DiskSpace space = DiskSpace.AMPLE;
  private Demand demand = Demand.NONE;
  private long freeBytes;
  private long headroomBytes;
  private long unmeasuredLogBytes;
  private boolean measuring;

  /** What flushes and further writes need beyond {@code minFreeBytes}. Workers read it. */
  private volatile long writeBytes;

  /** The free space beyond {@code minFreeBytes} at which the disk is full. Workers read it. */
  private volatile long fullThresholdBytes;

  public SpaceMonitor(Store store, Memtables memtables, SpaceLedger ledger, Settings settings)
      throws IOException {
    this.store = store;
    this.memtables = memtables;
    this.ledger = ledger;
    partition = settings.get(NodeSettings.PARTITION);
    reserveBytes = settings.get(StorageSettings.DISK_RESERVE);
    workingBytes = Math.min(reserveBytes, MAX_WORKING_BYTES);
    minFreeBytes = getMinFreeBytes(settings);
    applyMeasurement(new Measurement(store.directory.getFreeBytes(), 0));
  }

  /** Returns the free space that background work leaves to the write-ahead log and to restarts. */
  public static long getMinFreeBytes(Settings settings) {
    return Math.min(settings.get(StorageSettings.DISK_RESERVE), MAX_WORKING_BYTES) / 16;
  }

  public DiskSpace getSpace() {
    return space;
  }

  /** Returns the bytes that appends may add before the disk is full, or 0 while it is. */
  public long getHeadroomBytes() {
    return space.isFull() ? 0 : headroomBytes;
  }

  /** Returns whether background work may write {@code bytes}, using the reserve if necessary. */
  public boolean hasRoomFor(long bytes) {
    return freeBytes - bytes >= minFreeBytes;
  }

  /**
   * Returns whether a merge may write a property run of {@code bytes}. No space is kept free for
   * it, and appends continue meanwhile, so a large one must fit without exhausting the disk.
   */
  public boolean hasRoomForPropertyRun(long bytes) {
    return isSmallOutput(bytes)
        ? hasRoomFor(bytes)
        : headroomBytes + reserveBytes - bytes >= workingBytes / 2;
  }

  /** Returns whether the space that is reserved for the rebuild of the property runs is free. */
  public boolean hasRoomToRebuild() {
    long bytes = store.getCheckpoint().propertyRuns().reservedBytes();
    return hasRoomFor(bytes + getExtraFreeBytes(bytes));
  }

  /** Returns what the writer of a property run must leave to appends. Any thread may call this. */
  public long getExtraFreeBytes(long outputBytes) {
    return isSmallOutput(outputBytes) ? 0 : writeBytes;
  }

  /** Returns what a writer must leave if its output replaces nothing. Any thread may call this. */
  public long getFullThresholdBytes() {
    return fullThresholdBytes;
  }

  /** Returns a condition that holds once the headroom is clearly larger than now. */
  public BooleanSupplier createGrowthCondition() {
    long expectedBytes = headroomBytes + Math.max(workingBytes / 2, headroomBytes / MERGE_DIVISOR);
    return () -> headroomBytes > expectedBytes;
  }

  /** Returns whether the reserve alone has room for {@code bytes} besides the work of appends. */
  private boolean isSmallOutput(long bytes) {
    return bytes <= workingBytes / 2;
  }

  long getMaxMergeBytes() {
    long newLargestBytes = (Math.max(0, headroomBytes) + workingBytes) / MERGE_DIVISOR;
    return Math.min(Math.max(getLargestRunBytes(), newLargestBytes), getMergeRoomBytes());
  }

  /** Returns the most that a merge may write beside the running merges of other partitions. */
  long getMergeRoomBytes() {
    return freeBytes - minFreeBytes - ledger.getSiblingDemand(partition).mergeBytes();
  }

  /** Records the most that this partition's running merge writes, or 0 once it has ended. */
  void setMergeBytes(long mergeBytes) {
    publishDemand(new Demand(demand.pendingBytes(), demand.largestRunBytes(), mergeBytes));
  }

  private void publishDemand(Demand next) {
    demand = next;
    ledger.putDemand(partition, next);
  }

  public void recordLogWrite(int sizeBytes) {
    unmeasuredLogBytes += sizeBytes;
    if (unmeasuredLogBytes > Math.max(headroomBytes, minFreeBytes) / MEASUREMENT_DIVISOR) {
      startMeasurement();
    }
  }

  void startMeasurement() {
    if (measuring || store.workers.isStopping()) {
      return;
    }
    measuring = true;
    unmeasuredLogBytes = 0;
    DataDirectory directory = store.directory;
    Checkpoint checkpoint = store.getCheckpoint();
    store.workers.submitTask(
        store.workers.maintenance,
        "measuring the free space",
        () ->
            new Measurement(
                directory.getFreeBytes(),
                directory.sumUnreferencedBytes(checkpoint.getFileNames())),
        measurement -> {
          measuring = false;
          if (checkpoint.runs().equals(store.getCheckpoint().runs())
              && checkpoint.propertyRuns().equals(store.getCheckpoint().propertyRuns())) {
            applyMeasurement(measurement);
          } else {
            startMeasurement();
          }
        });
  }

  private void applyMeasurement(Measurement measurement) {
    freeBytes = measurement.freeBytes();
    long flushBytes = memtables.estimateFlushBytes();
    long rebuildBytes = store.getCheckpoint().propertyRuns().reservedBytes();
    long pendingBytes = flushBytes + rebuildBytes - measurement.transientBytes();
    publishDemand(new Demand(pendingBytes, getLargestRunBytes(), demand.mergeBytes()));
    Demand siblings = ledger.getSiblingDemand(partition);
    long largestRunBytes = Math.max(demand.largestRunBytes(), siblings.largestRunBytes());
    long spareBytes = freeBytes - pendingBytes - siblings.pendingBytes() - largestRunBytes;
    headroomBytes = spareBytes - reserveBytes;
    boolean wasFull = space.isFull();
    if (spareBytes < workingBytes / 2) {
      space = DiskSpace.EXHAUSTED;
    } else if (headroomBytes < (wasFull ? workingBytes / HYSTERESIS_DIVISOR : 0)) {
      space = DiskSpace.FULL;
    } else {
      space = headroomBytes < workingBytes ? DiskSpace.LOW : DiskSpace.AMPLE;
    }
    writeBytes = space == DiskSpace.EXHAUSTED ? 0 : flushBytes + workingBytes / 2 - minFreeBytes;
    fullThresholdBytes = flushBytes + largestRunBytes + reserveBytes - minFreeBytes;
    if (space.isFull() && !wasFull) {
      LOG.warn(
          "The disk is full: freeBytes={} are needed for disk-reserve={} and to rewrite largestRunBytes={}",
          freeBytes,
          reserveBytes,
          largestRunBytes);
    } else if (wasFull && !space.isFull()) {
      LOG.info("The disk is no longer full: freeBytes={}", freeBytes);
    }
  }

  private long getLargestRunBytes() {
    return store.getCheckpoint().runs().stream().mapToLong(Run::getSizeBytes).max().orElse(0);
  }
}
