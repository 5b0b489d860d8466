package io.gemlog.client;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Implements {@link ForkClient#fork}. A small fork is one write. A larger one is staged page by
 * page, each write conditional on a checksum of the entries before it. After a conflict, the copy
 * computes that checksum up to the target's end, and so continues any staged log that is a prefix
 * of its own. One step runs at a time. See journal/forks.md.
 */
final class ForkWrite {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int PAGE_ENTRIES = 1 << 16;

  private final CompletableFuture<Acknowledgment> future;
  private final DefaultClient client;
  private final ForkRequest request;
  private final EntryBatch addedEntries;
  private final int pageBytes;
  private final CRC32C checksum = new CRC32C();
  private LogState source = LogState.NEVER_WRITTEN;
  private long endNumber;
  private boolean needsSnapshot;

  /** The last entry that {@link #checksum} covers. */
  private long copiedNumber;

  /** The end of the staged log, or -1 while the target is taken to be absent. */
  private long stagedNumber = -1;

  ForkWrite(DefaultClient client, ClientEngine engine, ForkRequest request) {
    LogName.of(request.source()).validate();
    LogName.of(request.target()).validate();
    this.future = new ClientFuture<>(engine.inbox);
    this.pageBytes = Math.min(engine.options.maxResultBytes(), MAX_PAGE_BYTES);
    this.client = client;
    this.request = request;
    this.addedEntries = EntryBatch.of(request.addedEntries());
    checkArgument(
        !ForkProperties.hasStagedKey(request.propertyUpdates()),
        "property=%s is reserved",
        ForkProperties.STAGED);
  }

  CompletableFuture<Acknowledgment> startCopy() {
    LogCursor at = request.at();
    if (at == null || at.identity().equals(LogIdentity.ANY)) {
      readSource();
    } else {
      continueAfter(client.verifyCursor(request.source(), at), verified -> readSource());
    }
    return future;
  }

  private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> next) {
    step.thenAccept(next).whenComplete((ignored, failure) -> reportFailure(failure));
  }

  private void reportFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      reportFailure(failure.getCause());
    } else if (failure instanceof IllegalArgumentException) {
      reportFailure(new RejectedException(Reason.INVALID, String.valueOf(failure.getMessage())));
    } else if (failure != null) {
      future.completeExceptionally(failure);
    }
  }

  private void readSource() {
    continueAfter(client.getState(request.source(), LogStart.ALL_KEYS), this::planCopy);
  }

  private void planCopy(LogState state) {
    LogCursor at = request.at();
    source = state;
    endNumber = at == null ? state.lastEntryNumber() : at.entryNumber();
    copiedNumber = state.firstEntryNumber() - 1;
    if (at != null && at.identity().isDeletedIn(state)) {
      throw createRemoval(state);
    }
    checkArgument(state.exists(), "the source log=%s does not exist", request.source());
    Limits.checkMinimum("entryNumber", endNumber, 0);
    checkArgument(
        endNumber <= state.lastEntryNumber(),
        "entryNumber=%d is beyond lastEntryNumber=%d of log=%s",
        endNumber,
        state.lastEntryNumber(),
        request.source());
    if (endNumber < copiedNumber) {
      throw createRemoval(state);
    }
    var catalog = new SnapshotCatalog(state.properties());
    needsSnapshot =
        switch (LogStart.of(state)) {
          case START -> false;
          case TRIMMED -> catalog.isSnapshotted();
          case UNKNOWN ->
              catalog.listUnnamedRows().stream()
                  .anyMatch(row -> row.info().reachesEntry(state.firstEntryNumber()));
        };
    addToChecksum(state.firstEntryNumber());
    if (needsSnapshot) {
      continueAfter(findSnapshot(), info -> copyNextPage()); // Fails before it uses the target.
    } else {
      copyNextPage();
    }
  }

  private TrimmedException createRemoval(LogState state) {
    String message =
        "log=%s no longer has the entries of the fork: firstEntryNumber=%d"
            .formatted(request.source(), state.firstEntryNumber());
    return state.exists() && state.createdAfter() == source.createdAfter()
        ? new TrimmedException(message, state.firstEntryNumber())
        : new DeletedException(message, state.firstEntryNumber());
  }

  private void copyNextPage() {
    if (future.isDone()) {
      return;
    }
    long limitNumber = copiedNumber < stagedNumber ? stagedNumber : endNumber;
    if (copiedNumber == limitNumber) {
      writeEntries(List.of());
      return;
    }
    ReadRange range = ReadRange.ALL.withFrom(copiedNumber + 1).withBefore(limitNumber + 1);
    continueAfter(
        client.readWithProperties(
            request.source(), range, PAGE_ENTRIES, pageBytes, List.of(LifecycleProperties.CLOSED)),
        this::handlePage);
  }

  private void handlePage(LogSlice page) {
    List<Entry> entries = page.entries();
    if (entries.isEmpty() || entries.get(0).number() != copiedNumber + 1) {
      throw createRemoval(page.state());
    }
    List<byte[]> payloads = entries.stream().map(Entry::data).toList();
    if (copiedNumber < stagedNumber) {
      advancePast(payloads);
      copyNextPage();
    } else {
      // A page ends with the entry at which it reaches its size, and that may fill a batch.
      boolean oversized = payloads.size() > 1 && Entry.getCostBytes(entries) > 2 * MAX_PAGE_BYTES;
      writeEntries(oversized ? payloads.subList(0, payloads.size() - 1) : payloads);
    }
  }

  private void advancePast(List<byte[]> payloads) {
    for (byte[] payload : payloads) {
      addToChecksum(payload.length);
      checksum.update(payload);
    }
    copiedNumber += payloads.size();
  }

  private void addToChecksum(long value) {
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
  }

  /** Writes the next inherited entries, and publishes the fork with them if all else fits. */
  private void writeEntries(List<byte[]> payloads) {
    WriteCondition condition = createCondition();
    long firstNumber = copiedNumber + 1;
    advancePast(payloads);
    boolean fits =
        payloads.isEmpty()
            || addedEntries.count() == 0
            || addedEntries.getCostBytes() + EntryBatch.of(payloads).getCostBytes() <= pageBytes;
    if (copiedNumber == endNumber && fits && !needsSnapshot) {
      List<byte[]> all = new ArrayList<>(payloads);
      all.addAll(addedEntries.asPayloads());
      var publication =
          new WriteOperation.Fork(firstNumber, EntryBatch.of(all), "", getProperties());
      submitWrite(condition, publication, this::complete);
    } else if (payloads.isEmpty() && stagedNumber == endNumber) {
      copySnapshot(condition);
    } else {
      var page =
          new WriteOperation.Fork(
              firstNumber, EntryBatch.of(payloads), formatChecksum(), LogProperties.EMPTY);
      submitWrite(condition, page, written -> continueStaged(copiedNumber));
    }
  }

  private String formatChecksum() {
    return Long.toHexString(checksum.getValue());
  }

  private WriteCondition createCondition() {
    return stagedNumber < 0
        ? new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.ABSENT, LogProperties.EMPTY)
        : new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER,
            WriteCondition.Existence.PRESENT,
            LogProperties.of(Map.of(ForkProperties.STAGED, formatChecksum())));
  }

  /** An expiry of the fork's own replaces both kinds of the source's. */
  private LogProperties getProperties() {
    LogProperties inherited =
        source
            .properties()
            .selectKeys(ForkProperties.INHERITED_KEYS)
            .merge(LogStart.of(source).toUpdate(source.firstEntryNumber()));
    List<String> expiryKeys =
        List.of(LifecycleProperties.TTL_SECONDS, LifecycleProperties.EXPIRES_AT_MILLIS);
    if (!request.propertyUpdates().selectKeys(expiryKeys).isEmpty()) {
      inherited =
          inherited.merge(LogProperties.of(Map.of(expiryKeys.get(0), "", expiryKeys.get(1), "")));
    }
    return inherited.merge(request.propertyUpdates());
  }

  private void continueStaged(long lastEntryNumber) {
    stagedNumber = lastEntryNumber;
    copyNextPage();
  }

  private void submitWrite(
      WriteCondition condition, WriteOperation operation, Consumer<Acknowledgment> next) {
    client
        .submitWrite(request.target(), condition, operation)
        .handle(
            (acknowledgment, failure) -> {
              if (failure == null) {
                next.accept(acknowledgment);
              } else if (failure instanceof ConflictException conflict
                  && !(conflict instanceof FencedException)) {
                handleConflict(conflict.getLastEntryNumber());
              } else {
                reportFailure(failure);
              }
              return null;
            })
        .whenComplete((ignored, failure) -> reportFailure(failure));
  }

  /** An earlier or a concurrent call may have staged the entries through {@code lastNumber}. */
  private void handleConflict(long lastNumber) {
    if (lastNumber <= stagedNumber
        || lastNumber < source.firstEntryNumber() - 1
        || lastNumber > endNumber) {
      throw new ConflictException(
          "log=%s exists, is being written, or has used entry numbers through %d"
              .formatted(request.target(), lastNumber),
          lastNumber);
    }
    if (lastNumber < copiedNumber) {
      checksum.reset();
      addToChecksum(source.firstEntryNumber());
      copiedNumber = source.firstEntryNumber() - 1;
    }
    continueStaged(lastNumber);
  }

  /**
   * Returns the lowest unnamed snapshot that stands for the entries that the source has trimmed.
   */
  private CompletableFuture<SnapshotInfo> findSnapshot() {
    return client
        .listSnapshots(request.source())
        .thenApply(
            snapshots ->
                snapshots.stream()
                    .filter(info -> info.name().isEmpty() && info.entryNumber() <= endNumber)
                    .filter(info -> info.reachesEntry(source.firstEntryNumber()))
                    .findFirst()
                    .orElseThrow(this::createSnapshotFailure));
  }

  private TrimmedException createSnapshotFailure() {
    return new TrimmedException(
        "log=%s has no snapshot for its trimmed entries at or before entryNumber=%d"
            .formatted(request.source(), endNumber),
        source.firstEntryNumber());
  }

  private void copySnapshot(WriteCondition condition) {
    continueAfter(
        findSnapshot().thenCompose(info -> client.getSnapshot(request.source(), info.getId())),
        found -> {
          Snapshot snapshot = found.orElseThrow(this::createSnapshotFailure);
          var put =
              new WriteOperation.PutSnapshot(
                  new SnapshotId("", snapshot.info().entryNumber()),
                  /* confirmed= */ false,
                  EntryBatch.of(List.of(snapshot.data())),
                  /* importedMillis= */ null);
          needsSnapshot = false;
          submitWrite(condition, put, stored -> copyNextPage());
        });
  }

  private void complete(Acknowledgment last) {
    future.complete(
        new Acknowledgment(
            source.firstEntryNumber(),
            last.lastEntryNumber(),
            last.copyCount(),
            last.cursor(),
            last.firstRetainedNumber()));
  }
}
