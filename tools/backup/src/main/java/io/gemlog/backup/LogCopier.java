package io.gemlog.backup;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Copies logs from a cluster to the files of one shard, in the order of the calls. It fetches the
 * first pages of several logs concurrently. Not thread-safe.
 */
final class LogCopier {
  private static final int MAX_PENDING_LOGS = 32;
  private static final int FIRST_PAGE_BYTES = 64 << 10;
  private static final int PAGE_BYTES = 2 << 20;
  private static final int PAGE_ENTRIES = 10_000;

  private record PendingLog(LogImage previous, CompletableFuture<LogSlice> firstPage) {}

  private final GemlogClient client;
  private final FrameWriter data;
  private final FrameWriter index;
  private final Progress progress;
  private final Deque<PendingLog> pendingLogs = new ArrayDeque<>();

  LogCopier(GemlogClient client, FrameWriter data, FrameWriter index, Progress progress) {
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

  /** Starts to copy what the log has gained since {@code previous}. */
  void addLog(LogImage previous) throws IOException {
    long exportedEntryNumber = previous.state().lastEntryNumber();
    // A read of entries restarts the log's TTL, so an unchanged log must get none.
    CompletableFuture<LogSlice> firstPage =
        progress
            .acceptSealed(
                previous.name().toString(),
                client.readWithProperties(previous.name().toString(), 0, 0, 1))
            .thenCompose(
                slice ->
                    hasEntriesAfter(slice.state(), exportedEntryNumber)
                        ? readPage(previous.name(), exportedEntryNumber + 1, FIRST_PAGE_BYTES)
                        : CompletableFuture.completedFuture(slice));
    pendingLogs.add(new PendingLog(previous, firstPage));
    if (pendingLogs.size() == MAX_PENDING_LOGS) {
      copyLog(pendingLogs.remove());
    }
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
    LogSlice page = pending.firstPage().join();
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
        throw new IOException(
            "entryNumber=%d of the sealed log=%s is lost: save the log with `gemlog read`, and delete it"
                .formatted(expectedNumber, name));
      }
      data.appendFrame(new EntryPage(name, entries)::writeTo);
      progress.addEntries(entries);
      copiedEntryNumber = entries.getLast().number();
      if (copiedEntryNumber == lastEntryNumber) {
        extents.add(new LogImage.Extent(offset, lastEntryNumber));
      } else {
        page = readPage(name, copiedEntryNumber + 1, PAGE_BYTES).join();
        if (page.state().firstEntryNumber() > copiedEntryNumber + 1) {
          state = page.state();
          offset = data.getOffset();
        }
      }
    }
    long firstEntryNumber = state.firstEntryNumber();
    extents.removeIf(extent -> extent.lastEntryNumber() < firstEntryNumber);
    index.appendFrame(new LogImage(name, state, extents)::writeTo);
    progress.addLog();
  }

  private static boolean hasEntriesAfter(LogState state, long entryNumber) {
    return state.lastEntryNumber() >= Math.max(entryNumber + 1, state.firstEntryNumber());
  }

  private CompletableFuture<LogSlice> readPage(LogName name, long fromEntryNumber, int maxBytes) {

    String log = name.toString();
    return progress.acceptSealed(
        log, client.readWithProperties(log, fromEntryNumber, PAGE_ENTRIES, maxBytes));
  }
}
