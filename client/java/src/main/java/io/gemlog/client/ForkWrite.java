package io.gemlog.client;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.WriteOperation.Fork;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link ForkClient#fork}. A small fork is one write. A larger one is staged page by
 * page, each write conditional on the source and the entry before it. After a conflict, the copy
 * reads that entry for the target's end, and so continues any staged log that is a prefix of its
 * own. One step runs at a time. See journal/forks.md.
 */
final class ForkWrite {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int PAGE_ENTRIES = 1 << 16;

  /** Exceeds the properties that one write of a staged fork adds to a quota. */
  private static final int WRITE_OVERHEAD_BYTES = 192;

  /** How often one page may wait in the {@link ForkBacklog}. */
  private static final int MAX_DEFERRAL_COUNT = 8;

  private final CompletableFuture<Acknowledgment> future;
  private final DefaultClient client;
  private final ForkRequest request;
  private final EntryBatch addedEntries;
  private final int pageBytes;
  private final ForkBacklog<ForkWrite> backlog;

  /** 0 in a gateway, which schedules the forks of its clients itself. */
  private final int maxDeferralCount;

  private int deferralCount;
  private boolean needsSnapshot;

  /** The size of the whole fork. It is measured only if a quota limits the target's bytes. */
  private long totalBytes = Fork.UNKNOWN_BYTES;

  /** The end of the staged log, or -1 while the target is taken to be absent. */
  private long stagedNumber = -1;

  private String stagingId = "";
  private String expiryProof = "";

  ForkWrite(DefaultClient client, ClientEngine engine, ForkRequest request) {
    LogName.of(request.source()).validate();
    LogName.of(request.target()).validate();
    this.future = new ClientFuture<>(engine.inbox);
    this.pageBytes = Math.min(engine.options.maxResultBytes(), MAX_PAGE_BYTES);
    this.client = client;
    this.backlog = engine.forkBacklog;
    this.maxDeferralCount = engine.options.isGateway() ? 0 : MAX_DEFERRAL_COUNT;
    this.request = request;
    this.addedEntries = EntryBatch.of(request.addedEntries());
    checkArgument(
        !ForkProperties.hasStagedKey(request.propertyUpdates()),
        "property=%s is reserved",
        ForkProperties.STAGED);
  }

  CompletableFuture<Acknowledgment> startCopy() {
    future.whenComplete((ignored, failure) -> backlog.removeFork(this, isOverload(failure)));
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
    } else if (failure instanceof DeletedException && stagedNumber >= 0) {
      // No call can continue the copy, which would keep the deleted entries for a day.
      client
          .submitWrite(request.target(), createCondition(), new WriteOperation.Delete())
          .whenComplete((discarded, ignored) -> future.completeExceptionally(failure));
    } else if (failure != null) {
      future.completeExceptionally(failure);
    }
  }

  private void readSource() {
    continueAfter(
        client.getState(request.source(), LogStart.ALL_KEYS),
        state -> {
          var plan = new ForkPlan(request, state);
          needsSnapshot = plan.snapshot != null;
          LogProperties expiry = state.properties().selectKeys(ForkProperties.EXPIRY_KEYS);
          if (expiry.isEmpty()) {
            copyNextPage(plan);
          } else {
            readExpiryProof(plan, expiry);
          }
        });
  }

  private void readExpiryProof(ForkPlan plan, LogProperties expiry) {
    List<String> keys = new ArrayList<>(ForkProperties.EXPIRY_KEYS);
    keys.add(ForkProperties.EXPIRY_PROOF);
    continueAfter(
        client.getState(request.source(), keys),
        state -> {
          expiryProof = state.properties().getValue(ForkProperties.EXPIRY_PROOF);
          if (state.properties().selectKeys(ForkProperties.EXPIRY_KEYS).equals(expiry)) {
            copyNextPage(plan);
          } else if (!future.isDone()) {
            readSource();
          }
        });
  }

  private long getNextNumber(ForkPlan plan) {
    return stagedNumber < 0 ? plan.firstNumber : stagedNumber + 1;
  }

  private void copyNextPage(ForkPlan plan) {
    readPage(plan, getNextNumber(plan), PAGE_ENTRIES, entries -> writeEntries(plan, entries));
  }

  /** Passes the first entries from {@code fromNumber} on, or none at the fork's end. */
  private void readPage(
      ForkPlan plan, long fromNumber, int maxEntries, Consumer<List<Entry>> next) {
    if (!future.isDone()) {
      continueAfter(
          request.pageAdmission().get(),
          admitted -> readAdmittedPage(plan, fromNumber, maxEntries, next));
    }
  }

  private void readAdmittedPage(
      ForkPlan plan, long fromNumber, int maxEntries, Consumer<List<Entry>> next) {
    if (fromNumber > plan.endNumber) {
      next.accept(List.of());
      return;
    }
    ReadRange range = ReadRange.ALL.withFrom(fromNumber).withBefore(plan.endNumber + 1);
    continueAfter(
        client.readWithProperties(
            request.source(), range, maxEntries, pageBytes, List.of(LifecycleProperties.CLOSED)),
        page -> {
          List<Entry> entries = page.entries();
          if (entries.isEmpty() || entries.get(0).number() != fromNumber) {
            throw plan.createRemoval(page.state());
          }
          // A page ends with the entry at which it reaches its size, and that may fill a batch.
          boolean oversized =
              entries.size() > 1 && Entry.getCostBytes(entries) > 2 * MAX_PAGE_BYTES;
          next.accept(oversized ? entries.subList(0, entries.size() - 1) : entries);
        });
  }

  /** Adds the entries from {@code fromNumber} on to {@code bytes}, and then starts the copy. */
  private void measureSource(ForkPlan plan, long fromNumber, long bytes) {
    readPage(
        plan,
        fromNumber,
        PAGE_ENTRIES,
        entries -> {
          long sum = bytes + WRITE_OVERHEAD_BYTES;
          for (Entry entry : entries) {
            sum += ByteWriter.getVarLongSize(entry.data().length) + entry.data().length;
          }
          if (entries.isEmpty()) {
            totalBytes =
                sum
                    + addedEntries.encoded().length
                    + plan.properties.estimateBytes()
                    + (plan.snapshot == null
                        ? 0
                        : plan.snapshot.sizeBytes() + WRITE_OVERHEAD_BYTES);
            copyNextPage(plan);
          } else {
            measureSource(plan, fromNumber + entries.size(), sum);
          }
        });
  }

  /** Writes the next inherited entries, and publishes the fork with them if all else fits. */
  private void writeEntries(ForkPlan plan, List<Entry> entries) {
    long firstNumber = getNextNumber(plan);
    long lastNumber = firstNumber + entries.size() - 1;
    List<byte[]> payloads = entries.stream().map(Entry::data).toList();
    boolean fits =
        payloads.isEmpty()
            || addedEntries.count() == 0
            || addedEntries.getCostBytes() + Entry.getCostBytes(entries) <= pageBytes;
    if (lastNumber == plan.endNumber && fits && !needsSnapshot) {
      List<byte[]> all = new ArrayList<>(payloads);
      all.addAll(addedEntries.asPayloads());
      var publication =
          new Fork(
              firstNumber,
              EntryBatch.of(all),
              "",
              plan.properties,
              plan.firstNumber,
              0,
              expiryProof);
      submitWrite(plan, publication, last -> complete(plan, last));
    } else if (payloads.isEmpty() && stagedNumber == plan.endNumber) {
      copySnapshot(plan);
    } else {
      String id = plan.computeStagingId(entries.isEmpty() ? null : entries.get(entries.size() - 1));
      EntryBatch batch = EntryBatch.of(payloads);
      long remainingBytes = stagedNumber < 0 ? Math.max(0, totalBytes - batch.encoded().length) : 0;
      // The first write is refused for whatever would refuse the last.
      LogProperties properties = stagedNumber < 0 ? plan.properties : LogProperties.EMPTY;
      var page =
          new Fork(
              firstNumber, batch, id, properties, plan.firstNumber, remainingBytes, expiryProof);
      submitWrite(plan, page, written -> continueStaged(plan, lastNumber, id));
    }
  }

  private WriteCondition createCondition() {
    return stagedNumber < 0
        ? new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.ABSENT, LogProperties.EMPTY)
        : new WriteCondition(
            stagedNumber,
            WriteCondition.Existence.PRESENT,
            LogProperties.of(Map.of(ForkProperties.STAGED, stagingId)));
  }

  private void continueStaged(ForkPlan plan, long lastEntryNumber, String id) {
    stagedNumber = lastEntryNumber;
    stagingId = id;
    deferralCount = 0;
    backlog.markCopying(this);
    if (future.isDone()) { // The caller has cancelled it.
      backlog.removeFork(this, /* overloaded= */ false);
    }
    copyNextPage(plan);
  }

  private void submitWrite(ForkPlan plan, WriteOperation operation, Consumer<Acknowledgment> next) {
    boolean isUnmeasured =
        operation instanceof Fork fork
            && fork.remainingBytes() > 0
            && totalBytes == Fork.UNKNOWN_BYTES;
    boolean storesSnapshot = operation instanceof WriteOperation.PutSnapshot;
    client
        .submitWrite(request.target(), createCondition(), operation)
        .handle(
            (acknowledgment, failure) -> {
              if (failure == null) {
                next.accept(acknowledgment);
              } else if (failure instanceof ConflictException conflict
                  && !(conflict instanceof FencedException)) {
                if (storesSnapshot) {
                  copyNextPage(
                      plan); // An earlier call has stored one, or the publication fails too.
                } else {
                  handleConflict(plan, conflict.getLastEntryNumber());
                }
              } else if (isUnmeasured
                  && failure instanceof RejectedException rejection
                  && rejection.getReason() == Reason.QUOTA_EXCEEDED) {
                measureSource(plan, plan.firstNumber, 0);
              } else if (!tryDefer(plan, operation, failure)) {
                reportFailure(failure);
              }
              return null;
            })
        .whenComplete((ignored, failure) -> reportFailure(failure));
  }

  /** Only a staged page may follow an unknown outcome, since its conflict continues the copy. */
  private boolean tryDefer(ForkPlan plan, WriteOperation operation, Throwable failure) {
    return operation instanceof Fork fork
        && (failure instanceof RejectedException || !fork.stagedChecksum().isEmpty())
        && isOverload(failure)
        && deferralCount++ < maxDeferralCount
        && !future.isDone()
        && backlog.tryDefer(
            this,
            () -> continueAfter(CompletableFuture.completedFuture(plan), this::copyNextPage),
            () -> reportFailure(failure));
  }

  private static boolean isOverload(@Nullable Throwable failure) {
    return (failure instanceof RejectedException rejection
            && rejection.getReason() == Reason.BUFFER_FULL)
        || (failure instanceof GemlogException
            && String.valueOf(failure.getMessage()).contains(RequestQueue.OVERLOAD_DESCRIPTION));
  }

  /** An earlier or a concurrent call may have staged the entries through {@code lastNumber}. */
  private void handleConflict(ForkPlan plan, long lastNumber) {
    if (lastNumber <= stagedNumber
        || lastNumber < plan.firstNumber - 1
        || lastNumber > plan.endNumber) {
      throw new ConflictException(
          "log=%s exists, is being written, or has used entry numbers through %d"
              .formatted(request.target(), lastNumber),
          lastNumber);
    }
    if (lastNumber < plan.firstNumber) {
      continueStaged(plan, lastNumber, plan.computeStagingId(null));
    } else {
      readPage(
          plan,
          lastNumber,
          1,
          last -> continueStaged(plan, lastNumber, plan.computeStagingId(last.get(0))));
    }
  }

  private void copySnapshot(ForkPlan plan) {
    continueAfter(
        client
            .listSnapshots(request.source())
            .thenCompose(
                all -> client.getSnapshot(request.source(), plan.selectSnapshot(all).getId())),
        found -> {
          Snapshot snapshot = found.orElseThrow(plan::createSnapshotFailure);
          var put =
              new WriteOperation.PutSnapshot(
                  snapshot.info().getId(),
                  /* confirmed= */ false,
                  EntryBatch.of(List.of(snapshot.data())),
                  /* importedMillis= */ null);
          needsSnapshot = false;
          // The snapshot could be that of a later log with the source's name.
          continueAfter(
              client.getState(request.source(), List.of(LifecycleProperties.CLOSED)),
              state -> {
                if (!plan.isSource(state)) {
                  throw plan.createRemoval(state);
                }
                submitWrite(plan, put, stored -> copyNextPage(plan));
              });
        });
  }

  private void complete(ForkPlan plan, Acknowledgment last) {
    future.complete(
        new Acknowledgment(
            plan.firstNumber,
            last.lastEntryNumber(),
            last.copyCount(),
            last.cursor(),
            last.firstRetainedNumber()));
  }
}
