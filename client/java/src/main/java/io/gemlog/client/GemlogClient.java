package io.gemlog.client;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.Retention;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.producer.AppendOrder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/**
 * An asynchronous client of one Gemlog cluster. It is thread-safe, and one instance serves any
 * number of logs and subscriptions.
 *
 * <pre>{@code
 * try (GemlogClient client = GemlogClient.builder("127.0.0.1:7400").build()) {
 *   long number = client.append("doc/7", edit).join().lastEntryNumber();
 *   List<Entry> entries = client.read("doc/7", 1, 100).join().entries();
 * }
 * }</pre>
 *
 * <p><b>Outcomes.</b> The future of a write completes normally only once the write is durable.
 * Otherwise it fails with a {@link ConflictException}, a {@link RejectedException} or an {@link
 * OutcomeUnknownException}. Reads fail only with {@link RejectedException}. The client retries
 * through failovers until the timeout, and a write takes effect at most once. An invalid argument
 * or a full buffer yields a future that has already failed. Cancelling a future does not cancel its
 * request.
 *
 * <p><b>Order.</b> Writes to one log take effect in the order of the calls, so the caller need not
 * wait for one before it starts the next. Their futures may complete in another order. A write that
 * fails does not stop later unconditional ones. Those that follow a fork to the log, a fence or a
 * snapshot wait for its end, within their own timeouts.
 *
 * <p><b>Threads.</b> Futures complete, and subscribers are called, on the client's event loop. A
 * callback must not block: use the {@code Async} methods of {@link CompletableFuture} for slow
 * work. Waiting on the loop for one of the client's futures throws {@link IllegalStateException}.
 */
public interface GemlogClient
    extends SnapshotClient, FeedClient, ForkClient, RelayClient, AutoCloseable {
  /**
   * Starts to configure a client from a comma-separated list of data servers' {@code HOST:PORT}.
   */
  static ClientBuilder builder(String bootstrapAddresses) {
    return builder(Address.parseList(bootstrapAddresses));
  }

  /** Starts to configure a client that learns the cluster from any of these data servers. */
  static ClientBuilder builder(List<Address> bootstrapAddresses) {
    return new ClientBuilder(bootstrapAddresses);
  }

  /** Appends one entry, and creates the log if necessary. The client copies {@code data}. */
  default CompletableFuture<Acknowledgment> append(String log, byte[] data) {
    return appendBatch(log, List.of(data));
  }

  /** Appends consecutive entries atomically. */
  default CompletableFuture<Acknowledgment> appendBatch(String log, List<byte[]> entries) {
    return appendBatchIf(log, WriteCondition.NONE, entries, LogProperties.EMPTY);
  }

  /**
   * Appends one entry if the log's last entry number is {@code expectedLastEntryNumber}, which is 0
   * for a log that was never written.
   *
   * <p>If this append continues incomplete conditional appends of this client, it takes effect only
   * if they do, even if another writer's entry makes the condition true. So does every other write
   * with an expected last entry number. That protection ends when the earlier future completes;
   * {@link #createPipeline} has no such limit. See {@link ClientBuilder#chainConditionalWrites}.
   */
  default CompletableFuture<Acknowledgment> appendIf(
      String log, long expectedLastEntryNumber, byte[] data) {
    return appendBatchIf(log, expectedLastEntryNumber, List.of(data));
  }

  /** Appends consecutive entries atomically, under the condition of {@link #appendIf}. */
  default CompletableFuture<Acknowledgment> appendBatchIf(
      String log, long expectedLastEntryNumber, List<byte[]> entries) {
    if (expectedLastEntryNumber < 0) {
      return RejectedException.createInvalidFuture(
          "expectedLastEntryNumber=" + expectedLastEntryNumber + " is negative");
    }
    return appendBatchIf(
        log,
        WriteCondition.ofLastEntryNumber(expectedLastEntryNumber),
        entries,
        LogProperties.EMPTY);
  }

  /** Appends zero or more entries and updates properties, atomically, if the condition holds. */
  CompletableFuture<Acknowledgment> appendBatchIf(
      String log, WriteCondition condition, List<byte[]> entries, LogProperties propertyUpdates);

  /**
   * Appends like {@link #appendBatchIf}, but only at the next position of {@code order}. A
   * producer's appends thus take effect once and in sequence, through any number of clients, and
   * need not keep the order of the calls. A token needs {@code append} and {@code manage}.
   *
   * <p>An {@link OrderConflictException} states why it had no effect. After any other {@link
   * ConflictException}, a failover has lost the cause: repeat the call.
   */
  CompletableFuture<Acknowledgment> appendInOrder(
      String log,
      AppendOrder order,
      WriteCondition condition,
      List<byte[]> entries,
      LogProperties propertyUpdates);

  /**
   * Returns a chain of conditional appends that starts after {@code expectedLastEntryNumber}.
   *
   * @throws IllegalArgumentException if the name is invalid or the number is negative
   */
  AppendPipeline createPipeline(String log, long expectedLastEntryNumber);

  /** Removes the entries numbered below {@code beforeEntryNumber}. */
  default CompletableFuture<Acknowledgment> trim(String log, long beforeEntryNumber) {
    return trimIf(log, WriteCondition.NONE, beforeEntryNumber);
  }

  /** Trims like {@link #trim} if the condition holds. */
  CompletableFuture<Acknowledgment> trimIf(
      String log, WriteCondition condition, long beforeEntryNumber);

  /**
   * Replaces the retention of an existing log that is not closed, or else conflicts. A log with the
   * property {@code snapshotted} is trimmed only through a {@linkplain #putConfirmedSnapshot
   * confirmed snapshot}.
   */
  default CompletableFuture<Acknowledgment> setRetention(String log, Retention retention) {
    var exists =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.PRESENT, LogProperties.EMPTY);
    return DefaultClient.rejectIfInvalid(
        () -> appendBatchIf(log, exists, List.of(), retention.toPropertyUpdates()));
  }

  /** Removes all entries and properties. A later append continues from the last entry number. */
  default CompletableFuture<Acknowledgment> delete(String log) {
    return deleteIf(log, WriteCondition.NONE);
  }

  /** Deletes like {@link #delete} if the condition holds. */
  CompletableFuture<Acknowledgment> deleteIf(String log, WriteCondition condition);

  /** Returns the last entry number, which is 0 for a log that was never written. Linearizable. */
  default CompletableFuture<Long> getLastEntryNumber(String log) {
    return readLast(log, 0).thenApply(slice -> slice.state().lastEntryNumber());
  }

  /** Returns the state of a log, with its properties. Linearizable. */
  default CompletableFuture<LogState> getState(String log) {
    return getState(log, List.of());
  }

  /** Returns the state with the properties that {@code propertyKeys} select, or all if empty. */
  default CompletableFuture<LogState> getState(String log, List<String> propertyKeys) {
    return readWithProperties(log, 1, 0, 1, propertyKeys).thenApply(LogSlice::state);
  }

  /**
   * Reads up to {@code maxEntries} entries from {@code fromEntryNumber} (at least 1), or from the
   * first that is not trimmed if that is higher. Linearizable. The result ends early once it
   * reaches {@link ClientBuilder#maxResultBytes}; see {@link LogSlice#isAtEnd}.
   */
  default CompletableFuture<LogSlice> read(String log, long fromEntryNumber, int maxEntries) {
    return read(log, ReadRange.ALL.withFrom(fromEntryNumber), maxEntries);
  }

  /** Reads all entries of {@code range}, like {@link #read(String, ReadRange, int)}. */
  default CompletableFuture<LogSlice> read(String log, ReadRange range) {
    return read(log, range, Integer.MAX_VALUE);
  }

  /**
   * Reads the first {@code maxEntries} retained entries of {@code range}. Linearizable. With 0, the
   * result's {@link LogSlice#range} converts times to entry numbers. At {@link
   * ClientBuilder#maxResultBytes} the result ends early, or is rejected if the range has a {@link
   * ReadRange#lastCount}, since paging backwards would skip the rest.
   */
  CompletableFuture<LogSlice> read(String log, ReadRange range, int maxEntries);

  /** Reads the last {@code maxEntries} entries, in ascending order, like {@link #read}. */
  CompletableFuture<LogSlice> readLast(String log, int maxEntries);

  /**
   * Reads like {@link #read}, or like {@link #readLast} if {@code fromEntryNumber} is 0, and
   * includes the properties in the state. The result ends with the entry at which it reaches {@code
   * maxBytes}.
   */
  default CompletableFuture<LogSlice> readWithProperties(
      String log, long fromEntryNumber, int maxEntries, int maxBytes) {
    return readWithProperties(log, fromEntryNumber, maxEntries, maxBytes, List.of());
  }

  /**
   * Reads with only the properties that {@code propertyKeys} select, or all if empty. There may be
   * 16 keys, with 1,024 characters in all. If {@code maxEntries} is 0, the result's cursor is the
   * end of the log.
   */
  default CompletableFuture<LogSlice> readWithProperties(
      String log, long fromEntryNumber, int maxEntries, int maxBytes, List<String> propertyKeys) {
    return readWithProperties(
        log,
        ReadRange.ofFromOrLast(maxEntries == 0 ? 0 : fromEntryNumber, maxEntries),
        maxEntries,
        maxBytes,
        propertyKeys);
  }

  /** Reads the start of {@code range}, with the properties that {@code propertyKeys} select. */
  CompletableFuture<LogSlice> readWithProperties(
      String log, ReadRange range, int maxEntries, int maxBytes, List<String> propertyKeys);

  /**
   * Returns a publisher that gives each subscriber the entries from {@code fromEntryNumber} (at
   * least 1), in order and without gaps, as they commit. Neither the log nor the entry need exist.
   *
   * <p>A subscription survives failovers and has no timeout. It ends when it is cancelled, or with
   * {@code onError}: a {@link DeletedException} when the log is deleted, even if it has caught up
   * or the name is recreated, a {@link TrimmedException} if its next entry is gone, otherwise a
   * {@link RejectedException}, as when the client closes. It never calls {@code onComplete}.
   */
  default Flow.Publisher<Entry> subscribe(String log, long fromEntryNumber) {
    return subscribeWhile(log, fromEntryNumber, WriteCondition.NONE);
  }

  /** Subscribes to the entries after {@code cursor}, or fails as {@link #verifyCursor} does. */
  Flow.Publisher<Entry> subscribeAfter(String log, LogCursor cursor);

  /**
   * Returns {@code cursor} for the current branch of the history, if the log can continue from it.
   * Linearizable. Otherwise it fails with a {@link DeletedException}, a {@link TrimmedException} or
   * {@link RejectedException.Reason#HISTORY_CHANGED}.
   */
  CompletableFuture<LogCursor> verifyCursor(String log, LogCursor cursor);

  /**
   * Subscribes like {@link #subscribe}, and ends with a {@link ConflictException} once the log does
   * not satisfy {@code condition}, even if entries remain to be delivered.
   */
  Flow.Publisher<Entry> subscribeWhile(String log, long fromEntryNumber, WriteCondition condition);

  /**
   * Follows the presence of {@code log}, which need not exist, until the result is closed. A token
   * needs only {@code read}. It counts against {@link ClientBuilder#maxSubscriptions}.
   *
   * @throws IllegalArgumentException if the name is invalid
   */
  Presence presence(String log, Presence.Listener listener);

  /**
   * Returns the sorted names of the existing logs that start with {@code prefix}. It is not atomic,
   * and is rejected if the names exceed {@link ClientBuilder#maxResultBytes}. Cancelling the future
   * stops the listing. Like {@link #listPage}, it fails with {@link IncompleteListingException}
   * while a shard is sealed.
   */
  CompletableFuture<List<String>> list(String prefix);

  /**
   * Returns the first names with {@code prefix} that follow {@code afterName}: up to {@code
   * maxNames}, and within {@link ClientBuilder#maxResultBytes}. Each page asks every shard.
   * Cancelling the future stops the listing.
   *
   * @param afterName empty for the first page, and then {@link LogPage#getLastName}
   */
  CompletableFuture<LogPage> listPage(String prefix, String afterName, int maxNames);

  /**
   * Returns a new writer epoch of a name, which need not have a log. From then on, every write to
   * it without that epoch fails with a {@link FencedException}, also after a delete. A token needs
   * {@code manage}.
   */
  CompletableFuture<Long> fence(String log);

  /**
   * Sets the writer epoch, or fails with a {@link FencedException} unless that raises it. Claim 0,
   * and then each {@link FencedException#getNextWriterEpoch}, as {@link #fence} does.
   */
  CompletableFuture<Acknowledgment> claimWriterEpoch(String log, long epoch);

  /**
   * Returns a handle like {@link #withTimeout}, whose writes have an epoch from {@link #fence}, or
   * none for 0.
   *
   * @throws IllegalArgumentException if the epoch is out of range
   */
  GemlogClient withWriterEpoch(long epoch);

  /**
   * Returns a handle on this client whose requests have another timeout. It shares connections,
   * buffers and write order, and closing either closes both.
   */
  GemlogClient withTimeout(Duration timeout);

  /**
   * Returns the random id that tells this cluster from a recreated one of the same name. It is 0
   * until the client has a view of its cluster.
   */
  long getBootstrapId();

  /**
   * Returns whether the cluster is known to refuse {@linkplain ClientBuilder#storesEntryNumbers
   * stored entry numbers}.
   */
  boolean awaitsCursorReset();

  /**
   * Closes the connections without waiting for answers. An incomplete write that may have reached a
   * server fails with {@link OutcomeUnknownException}, everything else with {@link
   * RejectedException}. It waits at most a second for their callbacks.
   */
  @Override
  void close();
}
