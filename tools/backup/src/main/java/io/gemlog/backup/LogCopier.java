package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies logs from a cluster to the files of one shard, in the order of the calls. It fetches the
 * first pages of several logs concurrently. Not thread-safe.
 */
final class LogCopier {
  private static final int MAX_PENDING_LOGS = 32;
  private static final int FIRST_PAGE_BYTES = 64 << 10;

  /** A page ends with a whole entry. Beyond this size, one log is fetched at a time. */
  private static final int LARGE_PAGE_BYTES = 4 * FIRST_PAGE_BYTES;

  private static final int PAGE_BYTES = 2 << 20;
  private static final int PAGE_ENTRIES = 10_000;

  /** {@code firstPage} is empty if it was too large to keep until the log's turn. */
  private record PendingLog(LogImage previous, CompletableFuture<Optional<LogSlice>> firstPage) {}

  private final BackupClient client;
  private final FrameWriter data;
  private final FrameWriter index;
  private final Progress progress;
  private final Deque<PendingLog> pendingLogs = new ArrayDeque<>();

  /** Grows by one with each small first page. */
  private int pendingLimit = 1;

  LogCopier(BackupClient client, FrameWriter data, FrameWriter index, Progress progress) {
    this.client = client;
    this.data = data;
    this.index = index;
    this.progress = progress;
  }

  /** Returns whether {@code state} lacks an append, trim or delete of {@code exportedState}. */
  static boolean isBehind(LogState state, LogState exportedState) {
    return state.firstEntryNumber() < exportedState.firstEntryNumber()
        || state.lastEntryNumber() < exportedState.lastEntryNumber();
  }

  static IOException createRegressionError(LogImage previous, LogState state) {
    return new IOException(
        "the cluster has lost data: log=%s has firstEntryNumber=%d and lastEntryNumber=%d, but %d and %d in the backup; export to a new directory"
            .formatted(
                previous.name(),
                state.firstEntryNumber(),
                state.lastEntryNumber(),
                previous.state().firstEntryNumber(),
                previous.state().lastEntryNumber()));
  }

  /** Starts to copy what the log has gained since {@code previous}, which ends with the entry. */
  void addLog(LogImage previous, @Nullable Entry lastExportedEntry) throws IOException {
    LogName name = previous.name();
    long exportedEntryNumber = previous.state().lastEntryNumber();
    CompletableFuture<LogSlice> firstPage =
        lastExportedEntry == null
            ? readPage(name, exportedEntryNumber + 1, FIRST_PAGE_BYTES)
            : readPage(name, exportedEntryNumber, /* maxBytes= */ 1)
                .thenCompose(
                    slice -> {
                      checkSameHistory(name, lastExportedEntry, slice);
                      return hasEntriesAfter(slice.state(), exportedEntryNumber)
                          ? readPage(name, exportedEntryNumber + 1, FIRST_PAGE_BYTES)
                          : CompletableFuture.completedFuture(slice);
                    });
    boolean prefetched = pendingLimit > 1;
    pendingLogs.add(
        new PendingLog(
            previous,
            firstPage.thenApply(
                page -> Optional.of(page).filter(_ -> !prefetched || !isLarge(page)))));
    if (lastExportedEntry != null && lastExportedEntry.getCostBytes() > LARGE_PAGE_BYTES) {
      finishLogs();
    }
    while (pendingLogs.size() >= pendingLimit) {
      copyLog(pendingLogs.remove());
    }
  }

  /**
   * A cluster that has lost entries may have reused their numbers. If it has trimmed {@code
   * exported}, the new snapshot drops the earlier entries too.
   */
  private static void checkSameHistory(LogName name, Entry exported, LogSlice slice) {
    for (Entry entry : slice.entries()) {
      if (entry.number() == exported.number() && !isSameEntry(entry, exported)) {
        throw new UncheckedIOException(
            new IOException(
                "the cluster has lost data: entryNumber=%d of log=%s differs from the backup; export to a new directory"
                    .formatted(entry.number(), name)));
      }
    }
  }

  static boolean isSameEntry(Entry left, Entry right) {
    return left.number() == right.number()
        && left.timestampMillis() == right.timestampMillis()
        && Arrays.equals(left.data(), right.data());
  }

  void finishLogs() throws IOException {
    while (!pendingLogs.isEmpty()) {
      copyLog(pendingLogs.remove());
    }
  }

  /**
   * Copies the log up to the state of its first page, so that a fast writer cannot prolong the
   * export. If a trim removes an entry of that state first, a later state replaces it.
   */
  private void copyLog(PendingLog pending) throws IOException {
    LogName name = pending.previous().name();
    long copiedEntryNumber = pending.previous().state().lastEntryNumber();
    var snapshots = new SnapshotCopier(client, data, progress, pending.previous());
    LogSlice page =
        pending
            .firstPage()
            .join()
            .orElseGet(
                () ->
                    readPage(
                            name,
                            pending.previous().state().lastEntryNumber() + 1,
                            FIRST_PAGE_BYTES)
                        .join());
    page = copySnapshots(snapshots, page, name, copiedEntryNumber);
    pendingLimit = isLarge(page) ? 1 : Math.min(pendingLimit + 1, MAX_PENDING_LOGS);
    LogState state = page.state();
    if (isBehind(state, pending.previous().state())) {
      throw createRegressionError(pending.previous(), state);
    }
    List<LogImage.Extent> extents = new ArrayList<>(pending.previous().extents());
    long offset = data.getOffset();
    while (hasEntriesAfter(state, copiedEntryNumber)) {
      long lastEntryNumber = state.lastEntryNumber();
      List<Entry> entries =
          page.entries().stream().filter(entry -> entry.number() <= lastEntryNumber).toList();
      long expectedNumber = Math.max(copiedEntryNumber + 1, state.firstEntryNumber());
      if (entries.isEmpty() || entries.getFirst().number() != expectedNumber) {
        if (!progress.isSealed(name.toString())) {
          throw new IOException(
              "a read of log=%s omitted entryNumber=%d".formatted(name, expectedNumber));
        }
        if (data.getOffset() > offset) {
          extents.add(new LogImage.Extent(offset, copiedEntryNumber));
          offset = data.getOffset();
        }
        copiedEntryNumber = entries.isEmpty() ? lastEntryNumber : entries.getFirst().number() - 1;
        extents.add(LogImage.Extent.ofGap(copiedEntryNumber));
        continue;
      }
      copiedEntryNumber = entries.getLast().number();
      if (copiedEntryNumber == lastEntryNumber && data.getOffset() > offset) {
        // The next export reads the last extent, which is therefore a single frame.
        extents.add(new LogImage.Extent(offset, expectedNumber - 1));
        offset = data.getOffset();
      }
      data.appendFrame(new EntryPage(name, entries)::writeTo);
      progress.addEntries(entries);
      if (copiedEntryNumber == lastEntryNumber) {
        extents.add(new LogImage.Extent(offset, lastEntryNumber));
      } else {
        page = readPage(name, copiedEntryNumber + 1, PAGE_BYTES).join();
        if (page.state().firstEntryNumber() > copiedEntryNumber + 1) {
          page = copySnapshots(snapshots, page, name, copiedEntryNumber);
          state = page.state();
          offset = data.getOffset();
        }
      }
    }
    long firstEntryNumber = state.firstEntryNumber();
    extents.removeIf(extent -> extent.lastEntryNumber() < firstEntryNumber);
    LogState stored =
        state.withProperties(new SnapshotCatalog(state.properties()).omitBookkeeping());
    index.appendFrame(new LogImage(name, stored, extents, snapshots.listCopies(state))::writeTo);
    progress.addLog();
  }

  private LogSlice copySnapshots(
      SnapshotCopier snapshots, LogSlice page, LogName name, long copiedEntryNumber)
      throws IOException {
    return snapshots.copySnapshots(
        page, () -> readPage(name, copiedEntryNumber + 1, FIRST_PAGE_BYTES).join());
  }

  private static boolean isLarge(LogSlice page) {
    return Entry.getCostBytes(page.entries()) > LARGE_PAGE_BYTES;
  }

  private static boolean hasEntriesAfter(LogState state, long entryNumber) {
    return state.lastEntryNumber() >= Math.max(entryNumber + 1, state.firstEntryNumber());
  }

  private CompletableFuture<LogSlice> readPage(LogName name, long fromEntryNumber, int maxBytes) {
    String log = name.toString();
    return progress.acceptSealed(
        log,
        client.peekEntries(
            log, fromEntryNumber, PAGE_ENTRIES, maxBytes, /* includeProperties= */ true));
  }
}
