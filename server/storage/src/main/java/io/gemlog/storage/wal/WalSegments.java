package io.gemlog.storage.wal;

import io.gemlog.runtime.DiskFile;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.merge.SpaceMonitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Assigns batches to segment files. Segments are filled with zeros before their first use and then
 * reused, because syncing an overwrite needs no file system journal commit. Owned by the loop.
 */
public final class WalSegments {
  private static final int FIRST_SEGMENT_BYTES = 128 << 10;
  private static final int FILL_BYTES = 1 << 20;

  /** The log between two checkpoints has up to twice a memtable's size. */
  private static final int MAX_FREE_MEMTABLE_SIZES = 4;

  /** A segment file, whose directory entry and entry in the {@link SegmentManifest} are durable. */
  public record Segment(String name, DiskFile file, long sizeBytes) {}

  /** Where a batch goes. */
  record Location(DiskFile file, long offset) {}

  private record FullSegment(Segment segment, long endPosition) {}

  private final DataDirectory directory;
  private final Workers workers;
  private final SpaceMonitor space;
  private final long maxSegmentBytes;
  private final long maxFreeCount;
  private final Deque<Segment> free;
  private final Deque<FullSegment> full = new ArrayDeque<>();

  /** The segments that {@link #replaceSegments} has excluded from reuse. */
  private final Set<String> retiredNames = new HashSet<>();

  private Segment current;
  private long offset;
  private boolean preparing;

  /** Takes over at least one segment, none of which holds a batch that is still needed. */
  public WalSegments(
      DataDirectory directory,
      Workers workers,
      SpaceMonitor space,
      Settings settings,
      List<Segment> segments) {
    this.directory = directory;
    this.workers = workers;
    this.space = space;
    maxSegmentBytes = settings.get(StorageSettings.WAL_SEGMENT_SIZE);
    maxFreeCount =
        Math.ceilDiv(
            MAX_FREE_MEMTABLE_SIZES * settings.get(StorageSettings.MEMTABLE_SIZE), maxSegmentBytes);
    free = new ArrayDeque<>(segments);
    current = free.removeFirst();
  }

  public static Segment createFirstSegment(DataDirectory directory, Settings settings)
      throws IOException {
    long maxBytes = settings.get(StorageSettings.WAL_SEGMENT_SIZE);
    String name = directory.allocateName(DataDirectory.WAL_PREFIX);
    Segment segment = fillSegment(directory, name, Math.min(FIRST_SEGMENT_BYTES, maxBytes));
    directory.syncDirectory();
    SegmentManifest.addSegment(directory, name);
    return segment;
  }

  /** Returns the location of the next batch. If no segment is free, the current one grows. */
  Location allocateBatch(long position, int sizeBytes) {
    space.recordLogWrite(sizeBytes);
    boolean currentEnded =
        (offset > 0 && offset + sizeBytes > current.sizeBytes)
            || retiredNames.contains(current.name);
    if (currentEnded && !free.isEmpty()) {
      full.addLast(new FullSegment(current, position));
      current = free.removeFirst();
      offset = 0;
    }
    Location location = new Location(current.file, offset);
    offset += sizeBytes;
    if (free.isEmpty() && !preparing && offset >= current.sizeBytes / 4) {
      prepareSegment(Math.min(2 * Math.max(offset, current.sizeBytes), maxSegmentBytes));
    }
    return location;
  }

  /** Frees the segments that end at or before the position of a durable checkpoint. */
  public void releaseThrough(long position) {
    while (!full.isEmpty() && full.getFirst().endPosition <= position) {
      Segment segment = full.removeFirst().segment;
      if (!retiredNames.remove(segment.name) && segment.sizeBytes >= maxSegmentBytes) {
        free.addLast(segment);
      } else {
        deleteSegment(segment);
      }
    }
    while (free.size() > (space.getSpace().isFull() ? 1 : maxFreeCount)) {
      deleteSegment(free.removeLast());
    }
  }

  /**
   * Directs later batches to a new segment, so that the next checkpoint deletes every segment with
   * an earlier batch. Returns false if the disk has no room for one.
   *
   * @param onReplaced receives the names of those segments
   */
  public boolean replaceSegments(Consumer<Set<String>> onReplaced) {
    long sizeBytes = Math.min(Math.max(FIRST_SEGMENT_BYTES, current.sizeBytes), maxSegmentBytes);
    return startCreation(
        sizeBytes,
        replacement -> {
          retiredNames.add(current.name);
          full.forEach(used -> retiredNames.add(used.segment.name));
          Set<String> oldNames = new HashSet<>(retiredNames);
          while (!free.isEmpty()) {
            oldNames.add(free.getFirst().name);
            deleteSegment(free.removeFirst());
          }
          free.addLast(replacement);
          onReplaced.accept(oldNames);
        });
  }

  private void deleteSegment(Segment segment) {
    workers.submitAction(
        workers.maintenance,
        "deleting a write-ahead log segment",
        () -> {
          SegmentManifest.removeSegment(directory, segment.name);
          directory.deleteFile(segment.name);
        },
        () -> {});
  }

  private void prepareSegment(long sizeBytes) {
    preparing =
        startCreation(
            sizeBytes,
            segment -> {
              preparing = false;
              free.addLast(segment);
            });
  }

  /** Returns false if the disk has no room for the segment. */
  private boolean startCreation(long sizeBytes, Consumer<Segment> onCreated) {
    boolean fits = space.hasRoomFor(sizeBytes);
    if (fits) {
      submitCreation(sizeBytes, onCreated);
    }
    return fits;
  }

  private void submitCreation(long sizeBytes, Consumer<Segment> onCreated) {
    workers.submitTask(
        workers.maintenance,
        "creating a write-ahead log segment",
        () -> tryCreateSegment(sizeBytes),
        segment ->
            segment.ifPresentOrElse(
                onCreated,
                () -> workers.scheduleRetry(() -> submitCreation(sizeBytes, onCreated))));
  }

  /** Runs on a worker, and returns nothing if the space has been taken since its measurement. */
  private Optional<Segment> tryCreateSegment(long sizeBytes) throws IOException {
    if (!directory.hasSpace(sizeBytes)) {
      return Optional.empty();
    }
    String name = directory.allocateName(DataDirectory.WAL_PREFIX);
    try {
      Segment segment = fillSegment(directory, name, sizeBytes);
      directory.syncDirectory();
      SegmentManifest.addSegment(directory, name);
      return Optional.of(segment);
    } catch (IOException e) {
      directory.rethrowUnlessFull(e);
      SegmentManifest.removeSegment(directory, name);
      directory.deleteFile(name);
      return Optional.empty();
    }
  }

  private static Segment fillSegment(DataDirectory directory, String name, long sizeBytes)
      throws IOException {
    DiskFile file = directory.openFile(name);
    byte[] zeros = new byte[(int) Math.min(FILL_BYTES, sizeBytes)];
    for (long filled = 0; filled < sizeBytes; filled += zeros.length) {
      file.writeUncached(
          filled, ByteBuffer.wrap(zeros, 0, (int) Math.min(zeros.length, sizeBytes - filled)));
    }
    file.sync();
    return new Segment(name, file, sizeBytes);
  }
}
