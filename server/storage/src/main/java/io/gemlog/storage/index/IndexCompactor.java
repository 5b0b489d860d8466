package io.gemlog.storage.index;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.io.UnreadableFileException;
import io.gemlog.storage.merge.SpaceMonitor;
import io.gemlog.storage.state.ServerState;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the index files, and replaces their damaged sections by the index in memory. Owned by the
 * loop.
 */
public final class IndexCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(IndexCompactor.class);
  private static final int MIN_MERGED_FILES = 8;
  private static final int MAX_FILES = 64;

  /** The whole index of one replica. {@code logCount} excludes the {@code deletedNames}. */
  public record Replacement(int logCount, byte[] updates, @Nullable DeletedNames deletedNames) {}

  /** What one merge takes from the loop. */
  private record Merge(
      Checkpoint checkpoint,
      Map<Long, Replacement> replacements,
      boolean inputsFit,
      boolean evictsNames,
      int filterBitsPerName) {}

  public final NameEvictor evictor;

  private final Store store;
  private final SpaceMonitor space;
  private final Set<Long> damagedReplicaIds = new TreeSet<>();
  private boolean merging;
  private boolean mergeRequested;

  /** Whether a merge may start without room for its inputs. False once one has run out of space. */
  private BooleanSupplier mayAssumeSmallerOutput = () -> true;

  public IndexCompactor(Store store, SpaceMonitor space, NameEvictor evictor) {
    this.evictor = evictor;
    this.store = store;
    this.space = space;
  }

  /** Has the stored index of {@code replicaId} replaced after the next flush. */
  public void reportDamage(long replicaId) {
    if (damagedReplicaIds.add(replicaId)) {
      LOG.warn("Rewriting the damaged index of replicaId={} from memory", replicaId);
    }
  }

  /** Makes a merge due, which replaces every index file, and returns their names. */
  public List<String> requestMerge() {
    List<String> names = store.getCheckpoint().indexFiles().stream().map(IndexFile::name).toList();
    mergeRequested = !names.isEmpty();
    mayAssumeSmallerOutput = () -> true;
    startDueMerge();
    return names;
  }

  public boolean isMerging() {
    return merging;
  }

  public void startDueMerge() {
    List<IndexFile> files = store.getCheckpoint().indexFiles();
    if (!merging && damagedReplicaIds.isEmpty() && isMergeDue(files)) {
      merging = true;
      mergeFiles(Map.of());
    }
  }

  /** Returns whether a damaged index waits only for the next checkpoint. */
  public boolean isRepairDue() {
    return !merging
        && !damagedReplicaIds.isEmpty()
        && mayOutputFit(sumSizes(store.getCheckpoint().indexFiles()));
  }

  /**
   * Copies the damaged indexes from {@code state}, which is being frozen.
   *
   * @return the task to run as soon as the checkpoint of that state is the durable one
   */
  public Runnable captureDamagedIndexes(ServerState state) {
    if (!isRepairDue()) {
      return () -> {};
    }
    merging = true;
    Map<Long, Replacement> replacements = state.encodeIndexes(damagedReplicaIds);
    return () -> mergeFiles(replacements);
  }

  /** Keeps the updates that a restart reads below about twice the size of the index. */
  private boolean isMergeDue(List<IndexFile> files) {
    long totalBytes = sumSizes(files);
    boolean hasGrown =
        files.size() >= MIN_MERGED_FILES
            && (files.size() >= MAX_FILES || totalBytes >= 2 * files.getFirst().getSizeBytes());
    return (hasGrown || mergeRequested || evictor.isEvictionDue(store.getCheckpoint()))
        && mayOutputFit(totalBytes);
  }

  /** The output can be far smaller than the inputs, which may be what has filled the disk. */
  private boolean mayOutputFit(long inputBytes) {
    return space.hasRoomFor(inputBytes)
        || (space.hasRoomFor(0) && mayAssumeSmallerOutput.getAsBoolean());
  }

  private static long sumSizes(List<IndexFile> files) {
    return files.stream().mapToLong(IndexFile::getSizeBytes).sum();
  }

  private void mergeFiles(Map<Long, Replacement> replacements) {
    mergeRequested = false;
    Checkpoint checkpoint = store.getCheckpoint();
    Merge merge =
        new Merge(
            checkpoint,
            replacements,
            space.hasRoomFor(sumSizes(checkpoint.indexFiles())),
            evictor.isEvictionDue(checkpoint),
            evictor.getFilterBitsPerName(checkpoint));
    store.workers.submitTask(
        store.workers.maintenance, "merging index files", () -> writeOutput(merge), Runnable::run);
  }

  /** Writes one file with the effect of all index files, on a worker. Returns the loop's task. */
  private Runnable writeOutput(Merge merge) throws IOException {
    IndexFile.Builder builder = new IndexFile.Builder(store.directory);
    try {
      return copyIndexes(merge, builder);
    } catch (UnreadableFileException _) {
      store.directory.deleteFile(builder.getName());
      return () -> postponeMerge(merge.checkpoint().indexFiles().getFirst().name());
    } catch (IOException e) {
      store.directory.rethrowUnlessFull(e);
      return abandonOutput(builder);
    }
  }

  /** The read error may be temporary. If it lasts, the quarantine moves the replicas away. */
  private void postponeMerge(String unreadableFileName) {
    evictor.reportUnreadableNames(unreadableFileName);
    store.workers.scheduleRetry(
        () -> {
          merging = false;
          mergeRequested = true;
        });
  }

  private Runnable abandonOutput(IndexFile.Builder builder) throws IOException {
    store.directory.deleteFile(builder.getName());
    return () -> {
      merging = false;
      mergeRequested = true;
      mayAssumeSmallerOutput = space.createGrowthCondition();
    };
  }

  private Runnable copyIndexes(Merge merge, IndexFile.Builder builder) throws IOException {
    Checkpoint checkpoint = merge.checkpoint();
    Map<Long, ByteWriter> evictedRows = new HashMap<>();
    List<IndexFile> inputs = checkpoint.indexFiles();
    // A table for each replica, or the page cache, would touch new pages for the whole index.
    LogIndex index = new LogIndex();
    for (long replicaId : checkpoint.image().getReplicaIds()) {
      index.clear();
      DeletedNamesMerge deleted =
          new DeletedNamesMerge(IndexFile.findDeletedNames(inputs, replicaId), index);
      try {
        Replacement replacement = merge.replacements().get(replicaId);
        if (replacement == null) {
          IndexFile.applyUpdates(
              inputs, replicaId, index, /* cached= */ false, deleted::supersedeName);
        } else {
          index.reserveCapacity(replacement.logCount());
          index.applyUpdates(new ByteReader(replacement.updates()), deleted::supersedeName);
        }
      } catch (IOException _) {
        store.directory.deleteFile(builder.getName());
        return () -> {
          merging = false;
          reportDamage(replicaId);
        };
      }
      if (merge.evictsNames()) {
        deleted.evictDeletedLogs(evictedRows.computeIfAbsent(replicaId, _ -> new ByteWriter(0)));
      }
      index.writeAllUpdates(builder.getSectionWriter());
      long extraFreeBytes = merge.inputsFit() ? 0 : space.getExtraFreeBytes(builder.getSizeBytes());
      if (!store.directory.hasSpace(builder.getSectionWriter().getSize() + extraFreeBytes)) {
        return abandonOutput(builder);
      }
      builder.finishSection(replicaId, index.getLogCount());
      builder.addDeletedNames(replicaId, deleted, merge.filterBitsPerName());
    }
    IndexFile output = builder.finishFile();
    return () ->
        store.updateCheckpoint(
            latest -> latest.replaceIndexFiles(inputs.size(), output),
            () -> {
              merging = false;
              damagedReplicaIds.clear();
              evictor.installPages(output, evictedRows, merge.evictsNames());
            });
  }
}
