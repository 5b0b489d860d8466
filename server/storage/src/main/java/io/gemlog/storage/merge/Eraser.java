package io.gemlog.storage.merge;

import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.ErasureStatus;
import io.gemlog.storage.GroupCommit;
import io.gemlog.storage.Storage;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.wal.WalSegments;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes trimmed and deleted entries, and dropped replicas, from every file. A pass replaces the
 * write-ahead log's segments, writes a checkpoint, and then rewrites each run that holds such data,
 * however little. Owned by the loop. See journal/erasure.md.
 *
 * <p>Passes start twice per {@code erasure-time}. No progress is stored, so the first follows a
 * start much sooner.
 */
public final class Eraser {
  private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The first pass starts between this fraction of {@code erasure-time} and twice that. */
  private static final double FIRST_PASS_FRACTION = 1.0 / 48;

  private final EventLoop loop;
  private final Store store;
  private final WalSegments segments;
  private final GroupCommit groupCommit;
  private final Compactor compactor;
  private long requestedPass;
  private long startedPass;
  private long passStartNanos;
  private ErasureStatus status;

  /** The count of repairs whose blocks the latest completed pass has searched. */
  private long erasedRepairCount;

  private long searchedRepairCount;

  public Eraser(
      EventLoop loop,
      Store store,
      WalSegments segments,
      GroupCommit groupCommit,
      Compactor compactor) {
    this.loop = loop;
    this.store = store;
    this.segments = segments;
    this.groupCommit = groupCommit;
    this.compactor = compactor;
    status = new ErasureStatus(0, loop.getNanoTime(), List.of(), /* repairedSincePass= */ false);
  }

  public void schedulePasses(long erasureNanos) {
    loop.schedule(
        (long) (erasureNanos * FIRST_PASS_FRACTION * loop.getRandom().nextDouble(1, 2)),
        () -> {
          requestPass();
          loop.scheduleRepeatedly(
              Math.max(erasureNanos / 2, POLL_INTERVAL_NANOS), this::requestPass);
        });
  }

  /** Implements {@link Storage#requestErasure}. */
  public long requestPass() {
    requestedPass = startedPass + 1;
    startRequestedPass();
    return requestedPass;
  }

  public ErasureStatus getStatus() {
    return store.damage.getRepairCount() == erasedRepairCount
        ? status
        : new ErasureStatus(
            status.completedPass(),
            status.startNanos(),
            status.quarantinedFiles(),
            /* repairedSincePass= */ true);
  }

  private void startRequestedPass() {
    if (requestedPass > startedPass && startedPass == status.completedPass()) {
      startPass();
    }
  }

  private void startPass() {
    startedPass++;
    passStartNanos = loop.getNanoTime();
    eraseSegments();
  }

  private void eraseSegments() {
    if (!store.workers.isStopping() && !segments.replaceSegments(this::writeCheckpoint)) {
      loop.schedule(POLL_INTERVAL_NANOS, this::eraseSegments);
    }
  }

  private void writeCheckpoint(Set<String> oldSegmentNames) {
    long repairCount = store.damage.getRepairCount();
    groupCommit.requestCheckpoint();
    waitForDeletion(oldSegmentNames, () -> eraseRuns(repairCount));
  }

  /** A repair since the checkpoint may have copied removed entries from another server. */
  private void eraseRuns(long checkpointRepairCount) {
    compactor.searchRuns(
        checkpoint -> new ErasureSearch(checkpoint, store.workers::isStopping),
        search -> {
          for (Run run : search.getRunsByName().values()) {
            compactor.addRewrite(Compactor.Rewrite.ofUnknownSize(run));
          }
          waitForRewrites(
              search.getRunsByName().keySet(),
              /* mergeRequested= */ false,
              () -> {
                if (search.isComplete() && store.damage.getRepairCount() == checkpointRepairCount) {
                  searchedRepairCount = checkpointRepairCount;
                  waitForPropertyMerge(requestPropertyMerge());
                } else {
                  eraseSegments();
                }
              });
        });
  }

  /**
   * While only blocked rewrites remain, the properties are erased from the other files, and a
   * requested pass supersedes this one.
   */
  private void waitForRewrites(Set<String> runNames, boolean mergeRequested, Runnable onDeleted) {
    Set<String> remainingNames = store.getCheckpoint().getFileNames();
    remainingNames.retainAll(runNames);
    boolean blocked = remainingNames.stream().allMatch(compactor::isRewriteBlocked);
    if (remainingNames.isEmpty()) {
      waitForDeletion(runNames, onDeleted);
    } else if (blocked && mergeRequested && requestedPass > startedPass) {
      startPass();
    } else if (!store.workers.isStopping()) {
      if (blocked && !mergeRequested) {
        requestPropertyMerge();
      }
      loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> waitForRewrites(runNames, mergeRequested || blocked, onDeleted));
    }
  }

  /** Returns the names of the files that the merges replace. */
  private Set<String> requestPropertyMerge() {
    Set<String> inputNames = new HashSet<>(compactor.indexes.requestMerge());
    inputNames.addAll(compactor.properties.requestFullMerge());
    return inputNames;
  }

  /**
   * Index files hold properties too. While a merge cannot start, a requested pass supersedes this
   * one, and erases entries.
   */
  private void waitForPropertyMerge(Set<String> inputNames) {
    if (Collections.disjoint(inputNames, store.getCheckpoint().getFileNames())) {
      waitForDeletion(inputNames, this::finishPass);
    } else if (requestedPass > startedPass
        && !compactor.properties.isMerging()
        && !compactor.indexes.isMerging()) {
      startPass();
    } else if (!store.workers.isStopping()) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> waitForPropertyMerge(inputNames));
    }
  }

  private void finishPass() {
    store.workers.submitTask(
        store.workers.maintenance,
        "syncing the deletion of files",
        () -> {
          store.directory.syncDirectory();
          return store.directory.listQuarantinedFiles();
        },
        quarantinedFiles -> {
          LOG.info(
              "Erased trimmed and deleted data in {} ms",
              TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - passStartNanos));
          status =
              new ErasureStatus(
                  startedPass, passStartNanos, quarantinedFiles, /* repairedSincePass= */ false);
          erasedRepairCount = searchedRepairCount;
          startRequestedPass();
        });
  }

  private void waitForDeletion(Set<String> fileNames, Runnable onDeleted) {
    if (store.workers.isStopping()) {
      return;
    }
    store.workers.submitTask(
        store.workers.maintenance,
        "listing files",
        store.directory::listNumberedFiles,
        existingNames -> {
          if (Collections.disjoint(fileNames, existingNames)) {
            onDeleted.run();
          } else {
            loop.schedule(POLL_INTERVAL_NANOS, () -> waitForDeletion(fileNames, onDeleted));
          }
        });
  }
}
