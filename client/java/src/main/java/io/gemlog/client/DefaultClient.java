package io.gemlog.client;

import static io.gemlog.protocol.Checks.checkArgument;
import static io.gemlog.protocol.Checks.checkWellFormed;
import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.gemlog.protocol.Limits.checkMinimum;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.WriterFence;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.protocol.tenant.WriteToken;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates and encodes each call on the caller's thread, and submits it to the engine. */
final class DefaultClient implements BackupClient {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

  private final ClientEngine engine;
  private final long timeoutNanos;
  private final Runnable loopCloser;
  private final long writerEpoch;
  private final @Nullable RelayedCall relayedCall;
  private final @Nullable WriteToken writeToken;

  /** Whether this view serves the steps of a call that has a {@link Barrier}. */
  private final boolean submitsSteps;

  DefaultClient(ClientEngine engine, Duration timeout, Runnable loopCloser) {
    this(engine, timeout.toNanos(), loopCloser, WriterFence.NO_EPOCH, null, null, false);
  }

  private DefaultClient(
      ClientEngine engine,
      long timeoutNanos,
      Runnable loopCloser,
      long writerEpoch,
      @Nullable RelayedCall relayedCall,
      @Nullable WriteToken writeToken,
      boolean submitsSteps) {
    this.engine = engine;
    this.timeoutNanos = timeoutNanos;
    this.loopCloser = loopCloser;
    this.writerEpoch = writerEpoch;
    this.relayedCall = relayedCall;
    this.writeToken = writeToken;
    this.submitsSteps = submitsSteps;
  }

  static void checkTimeout(Duration timeout) {
    checkArgument(
        timeout.compareTo(Duration.ZERO) > 0 && timeout.compareTo(MAX_TIMEOUT) <= 0,
        "timeout=%s is not positive and at most %d days",
        timeout,
        MAX_TIMEOUT.toDays());
  }

  @Override
  public CompletableFuture<Acknowledgment> appendBatchIf(
      String log, WriteCondition condition, List<byte[]> entries, LogProperties propertyUpdates) {
    return appendInOrder(log, AppendOrder.NONE, condition, entries, propertyUpdates);
  }

  @Override
  public CompletableFuture<Acknowledgment> appendInOrder(
      String log,
      AppendOrder order,
      WriteCondition condition,
      List<byte[]> entries,
      LogProperties propertyUpdates) {
    return rejectIfInvalid(
        () -> {
          var append = new WriteOperation.Append(EntryBatch.of(entries), propertyUpdates);
          var write = createWrite(LogName.of(log), condition, append, order);
          submitRequest(write);
          return write.future;
        });
  }

  @Override
  public AppendPipeline createPipeline(String log, long expectedLastEntryNumber) {
    checkMinimum("expectedLastEntryNumber", expectedLastEntryNumber, 0);
    return new AppendPipeline(this, LogName.of(log), expectedLastEntryNumber);
  }

  @Override
  public CompletableFuture<Acknowledgment> trimIf(
      String log, WriteCondition condition, long beforeEntryNumber) {
    return rejectIfInvalid(
        () -> {
          checkMinimum("beforeEntryNumber", beforeEntryNumber, 0);
          return submitWrite(log, condition, new WriteOperation.Trim(beforeEntryNumber));
        });
  }

  @Override
  public CompletableFuture<Acknowledgment> deleteIf(String log, WriteCondition condition) {
    return rejectIfInvalid(() -> submitWrite(log, condition, new WriteOperation.Delete()));
  }

  @Override
  public CompletableFuture<Acknowledgment> deleteKeeping(
      String log, WriteCondition condition, LogProperties keptProperties) {
    return rejectIfInvalid(
        () -> submitWrite(log, condition, new WriteOperation.Delete(keptProperties)));
  }

  @Override
  public CompletableFuture<Acknowledgment> fork(ForkRequest request) {
    return rejectIfInvalid(
        () -> {
          var fork = new ForkWrite(createStepView(), engine, request);
          return runInOrder(
              fork::startCopy,
              createBarrier(request.source(), Barrier.Access.READ, 0),
              createBarrier(request.target(), Barrier.Access.READ_WRITE, 0));
        });
  }

  private DefaultClient createStepView() {
    return new DefaultClient(
        engine, timeoutNanos, loopCloser, writerEpoch, relayedCall, writeToken, true);
  }

  private Barrier createBarrier(String log, Barrier.Access access, long sizeBytes) {
    return new Barrier(engine.inbox, computeDeadline(), LogName.of(log), access, sizeBytes);
  }

  /** Starts {@code steps}, which write through {@link #createStepView}, at their barriers. */
  private <T> CompletableFuture<T> runInOrder(
      Supplier<CompletableFuture<T>> steps, Barrier... barriers) {
    if (submitsSteps || !engine.options.ordersMultiStepCalls()) {
      return steps.get();
    }
    engine.inbox.submitBarriers(barriers);
    CompletableFuture<T> result = new ClientFuture<>(engine.inbox);
    CompletableFuture.allOf(
            Stream.of(barriers).map(barrier -> barrier.reached).toArray(CompletableFuture[]::new))
        .thenCompose(reached -> steps.get())
        .whenComplete(
            (value, failure) -> {
              for (Barrier barrier : barriers) {
                engine.loop.execute(() -> engine.callOrder.removeBarrier(barrier));
              }
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(unwrapFailure(failure));
              }
            });
    return result;
  }

  @Override
  public CompletableFuture<Acknowledgment> putSnapshot(String log, LogCursor at, byte[] data) {
    return putSnapshotIf(log, LogProperties.EMPTY, "", at, /* confirmed= */ false, data);
  }

  @Override
  public CompletableFuture<Acknowledgment> putNamedSnapshot(
      String log, String name, LogCursor at, byte[] data) {
    return name.isEmpty()
        ? RejectedException.createInvalidFuture("snapshot name is empty")
        : putSnapshotIf(log, LogProperties.EMPTY, name, at, /* confirmed= */ false, data);
  }

  @Override
  public CompletableFuture<Acknowledgment> putConfirmedSnapshot(
      String log, LogCursor at, byte[] data) {
    return putSnapshotIf(log, LogProperties.EMPTY, "", at, /* confirmed= */ true, data);
  }

  @Override
  public CompletableFuture<Acknowledgment> putSnapshotIf(
      String log,
      LogProperties expectedProperties,
      String name,
      LogCursor at,
      boolean confirmed,
      byte[] data) {
    return rejectIfInvalid(
        () -> {
          at.validate();
          Limits.checkLimit("snapshot bytes", data.length, Limits.MAX_SNAPSHOT_BYTES);
          var id = new SnapshotId(name, at.entryNumber());
          var put =
              new WriteOperation.PutSnapshot(id, confirmed, EntryBatch.of(List.of(data)), null);
          // Without an identity, the end of a deleted log would pass for the start of its
          // successor.
          LogCursor cursor =
              at.identity().equals(LogIdentity.ANY)
                  ? LogCursor.ofEntryNumber(at.entryNumber())
                  : at;
          var write = new SnapshotWrite(createStepView(), log, expectedProperties, put);
          return runInOrder(
              () -> write.submitWrite(cursor.identity()),
              createBarrier(log, Barrier.Access.WRITE, data.length));
        });
  }

  @Override
  public CompletableFuture<Acknowledgment> importSnapshot(
      String log, SnapshotInfo info, byte[] data) {
    return rejectIfInvalid(
        () ->
            submitWrite(
                log,
                WriteCondition.NONE,
                new WriteOperation.PutSnapshot(
                    info.getId(),
                    info.confirmed(),
                    EntryBatch.of(List.of(data)),
                    info.timestampMillis())));
  }

  @Override
  public CompletableFuture<LogSlice> readSnapshot(String log, SnapshotId id) {
    return rejectIfInvalid(
        () -> {
          id.validate();
          var query = new SnapshotQuery(engine.inbox, computeDeadline(), LogName.of(log), id);
          submitRequest(query);
          return query.future;
        });
  }

  @Override
  public CompletableFuture<List<SnapshotInfo>> listSnapshots(String log) {
    return getState(log)
        .thenApply(state -> new SnapshotCatalog(state.properties()).listSnapshots());
  }

  @Override
  public CompletableFuture<Acknowledgment> discardSnapshotIf(
      String log, WriteCondition condition, SnapshotId id) {
    return rejectIfInvalid(
        () -> {
          id.validate();
          return submitWrite(log, condition, new WriteOperation.DiscardSnapshot(id));
        });
  }

  CompletableFuture<Acknowledgment> submitWrite(
      String log, WriteCondition condition, WriteOperation operation) {
    WriteRequest write = createWrite(LogName.of(log), condition, operation);
    submitRequest(write);
    return write.future;
  }

  WriteRequest createWrite(LogName name, WriteCondition condition, WriteOperation operation) {
    return createWrite(name, condition, operation, AppendOrder.NONE);
  }

  private WriteRequest createWrite(
      LogName name, WriteCondition condition, WriteOperation operation, AppendOrder order) {
    var write =
        new WriteRequest(
            engine.inbox,
            computeDeadline(),
            name,
            condition.withWriterEpoch(writerEpoch),
            operation,
            order);
    write.isStep = submitsSteps;
    write.token = writeToken;
    write.writeId = relayedCall == null ? null : relayedCall.findWriteId(name, operation);
    return write;
  }

  @Override
  public GemlogClient withWriteToken(WriteToken token) {
    return new DefaultClient(
        engine, timeoutNanos, loopCloser, writerEpoch, relayedCall, token, submitsSteps);
  }

  @Override
  public long estimateClockMillis() {
    return engine.estimateClockMillis();
  }

  @Override
  public GemlogClient withWriteId(
      String log, WriteId id, Class<? extends WriteOperation> completingType) {
    var call = new RelayedCall(LogName.of(log), id, completingType);
    return new DefaultClient(
        engine, timeoutNanos, loopCloser, writerEpoch, call, writeToken, submitsSteps);
  }

  @Override
  public CompletableFuture<Optional<Long>> resolveCall(String log, WriteId id) {
    return rejectIfInvalid(
        () -> {
          // The primary ignores the operation. This one would have no effect either.
          WriteRequest write =
              createWrite(LogName.of(log), WriteCondition.NONE, new WriteOperation.Trim(0));
          write.writeId = id.withRole(WriteId.Role.RESOLUTION);
          submitRequest(write);
          return write
              .future
              .thenApply(completion -> Optional.of(completion.lastEntryNumber()))
              .exceptionallyCompose(
                  failure ->
                      unwrapFailure(failure) instanceof ConflictException
                          ? CompletableFuture.completedFuture(Optional.empty())
                          : CompletableFuture.failedFuture(failure));
        });
  }

  boolean submitRequest(Request request) {
    return engine.inbox.submitRequest(request);
  }

  @Override
  public CompletableFuture<LogSlice> read(String log, ReadRange range, int maxEntries) {
    CompletableFuture<LogSlice> read = rejectIfInvalid(() -> submitRead(log, range, maxEntries));
    return range.lastCount() == ReadRange.ALL.lastCount()
        ? read
        : read.thenApply(slice -> checkComplete(slice, maxEntries));
  }

  private LogSlice checkComplete(LogSlice slice, int maxEntries) {
    if (slice.entries().size() < Math.min(maxEntries, slice.range().getEntryCount())) {
      throw new RejectedException(
          Reason.INVALID,
          "the last entryCount=%d entries exceed maxResultBytes=%d"
              .formatted(slice.range().getEntryCount(), engine.options.maxResultBytes()));
    }
    return slice;
  }

  @Override
  public CompletableFuture<LogSlice> readLast(String log, int maxEntries) {
    return read(log, ReadRange.ALL.withLast(maxEntries), maxEntries);
  }

  @Override
  public CompletableFuture<LogSlice> readWithProperties(
      String log, ReadRange range, int maxEntries, int maxBytes, List<String> propertyKeys) {
    return rejectIfInvalid(
        () -> {
          checkMinimum("maxBytes", maxBytes, 1);
          List<String> keys = List.copyOf(propertyKeys);
          keys.forEach(key -> checkWellFormed("property key", key));
          Limits.checkLimit("property keys", keys.size(), Read.MAX_KEY_COUNT);
          Limits.checkLimit(
              "property key characters",
              keys.stream().mapToLong(String::length).sum(),
              Read.MAX_KEY_CHARACTERS);
          return submitRead(
              log, new ReadQuery.Range(range, maxEntries, maxBytes, keys, /* keepsTtl= */ false));
        });
  }

  private CompletableFuture<LogSlice> submitRead(String log, ReadRange range, int maxEntries) {
    int maxBytes = engine.options.maxResultBytes();
    return submitRead(
        log, new ReadQuery.Range(range, maxEntries, maxBytes, null, /* keepsTtl= */ false));
  }

  private CompletableFuture<LogSlice> submitRead(String log, ReadQuery.Range range) {
    checkMinimum("maxEntries", range.maxEntries(), 0);
    range.bounds().validate();
    ReadQuery query = new ReadQuery(engine, computeDeadline(), LogName.of(log), range);
    submitRequest(query);
    return query.future;
  }

  @Override
  public Flow.Publisher<Entry> subscribeWhile(
      String log, long fromEntryNumber, WriteCondition condition) {
    try {
      checkMinimum("fromEntryNumber", fromEntryNumber, 1);
      condition.validate();
      LogName name = LogName.of(log);
      return subscriber ->
          submitRequest(
              new Subscription(
                  engine,
                  name,
                  fromEntryNumber,
                  condition.identity().maxCreatedAfter(),
                  condition,
                  requireNonNull(subscriber)));
    } catch (IllegalArgumentException invalid) {
      return createRejectingPublisher(invalid);
    }
  }

  @Override
  public Flow.Publisher<Entry> subscribeAfter(String log, LogCursor cursor) {
    return subscriber -> {
      requireNonNull(subscriber);
      // Without a branch to verify, the subscription waits out an outage from its start.
      CompletableFuture<LogCursor> verification =
          cursor.identity().branchId() == LogIdentity.ANY_BRANCH
              ? rejectIfInvalid(
                  () -> {
                    LogName.of(log).validate();
                    cursor.validate();
                    return CompletableFuture.completedFuture(cursor);
                  })
              : verifyCursorWithoutTimeout(log, cursor);
      verification.whenComplete(
          (verified, failure) -> {
            if (failure != null) {
              Subscription.rejectSubscriber(subscriber, failure);
              return;
            }
            submitRequest(
                new Subscription(
                    engine,
                    LogName.of(log),
                    cursor.entryNumber() + 1,
                    cursor.identity().maxCreatedAfter(),
                    WriteCondition.NONE,
                    subscriber));
          });
    };
  }

  /** A subscription has no timeout, so its verification repeats throughout an outage. */
  private CompletableFuture<LogCursor> verifyCursorWithoutTimeout(String log, LogCursor cursor) {
    CompletableFuture<LogCursor> result = new CompletableFuture<>();
    repeatVerification(log, cursor, result);
    return result;
  }

  private void repeatVerification(
      String log, LogCursor cursor, CompletableFuture<LogCursor> result) {
    verifyCursor(log, cursor)
        .whenComplete(
            (verified, failure) -> {
              if (failure == null) {
                result.complete(verified);
              } else if (failure instanceof RejectedException rejection
                  && rejection.getReason() == RejectedException.Reason.TIMEOUT) {
                repeatVerification(log, cursor, result);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  @Override
  public CompletableFuture<LogCursor> verifyCursor(String log, LogCursor cursor) {
    return rejectIfInvalid(
        () -> {
          cursor.validate();
          var query = new CursorQuery(engine.inbox, computeDeadline(), LogName.of(log), cursor);
          submitRequest(query);
          return query.future;
        });
  }

  @Override
  public Presence presence(String log, Presence.Listener listener) {
    PresenceQuery query = new PresenceQuery(engine, LogName.of(log), requireNonNull(listener));
    submitRequest(query);
    return query;
  }

  @Override
  public CompletableFuture<List<String>> list(String prefix) {
    return rejectIfInvalid(
        () ->
            submitListing(Listing.ofAllNames(engine, computeDeadline(), checkNameOrEmpty(prefix))));
  }

  @Override
  public CompletableFuture<LogPage> listPage(String prefix, String afterName, int maxNames) {
    return rejectIfInvalid(
        () -> {
          checkMinimum("maxNames", maxNames, 1);
          return submitListing(
              Listing.ofPage(
                  engine,
                  computeDeadline(),
                  checkNameOrEmpty(prefix),
                  checkNameOrEmpty(afterName),
                  maxNames));
        });
  }

  private <T> CompletableFuture<T> submitListing(Listing<T> listing) {
    submitRequest(listing.firstQuery);
    return listing.future;
  }

  @Override
  public int getShardCount() {
    return engine.router.getShardCount();
  }

  @Override
  public CompletableFuture<FeedPage> readChanges(FeedRequest request) {
    return rejectIfInvalid(
        () -> {
          request.validate();
          var poll = new FeedPoll(engine, request, computeDeadline());
          submitRequest(poll);
          return poll.future;
        });
  }

  @Override
  public Flow.Publisher<FeedPage> subscribeToChanges(FeedRequest request) {
    try {
      request.validate();
      return subscriber ->
          submitRequest(
              new FeedSubscription(engine, request, timeoutNanos, requireNonNull(subscriber)));
    } catch (IllegalArgumentException invalid) {
      return createRejectingPublisher(invalid);
    }
  }

  private static <T> Flow.Publisher<T> createRejectingPublisher(IllegalArgumentException invalid) {
    var failure = new RejectedException(Reason.INVALID, String.valueOf(invalid.getMessage()));
    return subscriber -> Subscription.rejectSubscriber(requireNonNull(subscriber), failure);
  }

  private static String checkNameOrEmpty(String text) {
    return text.isEmpty() ? text : LogName.of(text).toString();
  }

  @Override
  public CompletableFuture<LogSlice> peekEntries(
      String log, long fromEntryNumber, int maxEntries, int maxBytes, boolean includeProperties) {
    return rejectIfInvalid(
        () -> {
          checkMinimum("maxBytes", maxBytes, 1);
          List<String> keys = includeProperties ? List.of() : null;
          return submitRead(
              log,
              new ReadQuery.Range(
                  ReadRange.ALL.withFrom(fromEntryNumber),
                  maxEntries,
                  maxBytes,
                  keys,
                  /* keepsTtl= */ true));
        });
  }

  @Override
  public CompletableFuture<NamePage> listNames(int initialShard, @Nullable LogName afterName) {
    NamePageQuery query = new NamePageQuery(engine, computeDeadline(), initialShard, afterName);
    submitRequest(query);
    return query.future;
  }

  @Override
  public CompletableFuture<Acknowledgment> importEntries(
      String log, long firstEntryNumber, long timestampMillis, List<byte[]> entries) {
    return rejectIfInvalid(
        () -> {
          checkMinimum("firstEntryNumber", firstEntryNumber, 1);
          return submitWrite(
              log,
              WriteCondition.NONE,
              new WriteOperation.Import(firstEntryNumber, timestampMillis, EntryBatch.of(entries)));
        });
  }

  @Override
  public GemlogClient withTimeout(Duration timeout) {
    checkTimeout(timeout);
    return new DefaultClient(
        engine, timeout.toNanos(), loopCloser, writerEpoch, relayedCall, writeToken, submitsSteps);
  }

  @Override
  public GemlogClient withWriterEpoch(long epoch) {
    WriterFence.checkEpoch(epoch);
    return new DefaultClient(
        engine, timeoutNanos, loopCloser, epoch, relayedCall, writeToken, submitsSteps);
  }

  @Override
  public CompletableFuture<Long> fence(String log) {
    return rejectIfInvalid(
        () ->
            runInOrder(
                new FenceWrite(createStepView(), log)::raiseEpoch,
                createBarrier(log, Barrier.Access.WRITE, 0)));
  }

  @Override
  public CompletableFuture<Acknowledgment> claimWriterEpoch(String log, long epoch) {
    var unfenced =
        new DefaultClient(
            engine,
            timeoutNanos,
            loopCloser,
            WriterFence.NO_EPOCH,
            relayedCall,
            writeToken,
            submitsSteps);
    return rejectIfInvalid(
        () -> unfenced.submitWrite(log, WriteCondition.NONE, new WriteOperation.Fence(epoch)));
  }

  @Override
  public CompletableFuture<List<ShardHistory>> getShardHistories() {
    return CompletableFuture.supplyAsync(engine.router::listShardHistories, engine.loop);
  }

  @Override
  public long getBootstrapId() {
    return engine.router.bootstrapId;
  }

  @Override
  public boolean awaitsCursorReset() {
    return engine.router.awaitsCursorReset;
  }

  @Override
  public void close() {
    engine.close();
    loopCloser.run();
  }

  private long computeDeadline() {
    return engine.loop.getNanoTime() + timeoutNanos;
  }

  /** Turns an {@link IllegalArgumentException} of {@code submission} into a failed future. */
  static <T> CompletableFuture<T> rejectIfInvalid(Supplier<CompletableFuture<T>> submission) {
    try {
      return submission.get();
    } catch (IllegalArgumentException invalid) {
      return RejectedException.createInvalidFuture(String.valueOf(invalid.getMessage()));
    }
  }
}
