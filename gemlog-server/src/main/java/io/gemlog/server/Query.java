package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.replication.Primary;
import io.gemlog.replication.ReadCallback;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A linearizable request: it is confirmed, waits for its turn, reads the storage and answers. */
abstract sealed class Query<T> implements ReadCallback, ShardStorage.Callback<T> {
  private final ClientSession session;
  final Primary primary;
  private final long requestId;

  private Query(ClientSession session, Primary primary, long requestId) {
    this.session = session;
    this.primary = primary;
    this.requestId = requestId;
  }

  /** Reads {@code storage}, with this query as the callback. */
  abstract void readStorage(ShardStorage storage);

  /** Returns the result if it needs no worker of {@code storage}, or null. */
  @Nullable T findInMemory(ShardStorage storage) {
    return null;
  }

  abstract ClientMessage createResponse(T result);

  abstract long measureResult(T result);

  /** Runs for all queries of a batch before the first of them reads the storage. */
  void prefetchStorage() {}

  final void submitQuery() {
    if (session.getQueries().admitQuery()) {
      primary.confirmRead(this);
    } else {
      session.refuseRequest(
          requestId, RefusalCode.OVERLOADED, session.getQueries().describeRefusal());
    }
  }

  @Override
  public final void onConfirmed() {
    session.getConfirmedQueries().addQuery(this);
  }

  final void startQuery() {
    if (session.getQueries().tryStartQuery()) {
      executeQuery();
    } else if (!tryAnswerFromMemory()) {
      session.getQueries().addQuery(this::executeQuery);
    }
  }

  /** Passes the connection's queries that wait for the disk. */
  private boolean tryAnswerFromMemory() {
    T result =
        primary.isServing() && session.getQueries().isWritable()
            ? findInMemory(primary.getStorage())
            : null;
    if (result != null) {
      session.send(createResponse(result));
      session.getQueries().releaseQuery();
    }
    return result != null;
  }

  @Override
  public final void onAborted() {
    session.redirectRequest(requestId);
    session.getQueries().releaseQuery();
  }

  private void executeQuery() {
    if (primary.isServing()) {
      readStorage(primary.getStorage());
    } else {
      session.redirectRequest(requestId);
      finishQuery(0);
    }
  }

  @Override
  public final void onResult(T result) {
    session.send(createResponse(result));
    finishQuery(measureResult(result));
  }

  @Override
  public final void onUnavailable(String reason) {
    session.refuseRequest(requestId, RefusalCode.UNAVAILABLE, reason);
    finishQuery(0);
  }

  private void finishQuery(long resultBytes) {
    session.getQueries().releaseQuery();
    session.getQueries().finishQuery(resultBytes);
  }

  /** Reads the state of a log and a range of its entries. */
  static final class ReadQuery extends Query<List<Entry>> {
    private final Read request;
    private LogState state = LogState.NEVER_WRITTEN;
    private long fromEntryNumber;
    private long throughEntryNumber;

    ReadQuery(ClientSession session, Primary primary, Read request) {
      super(session, primary, request.requestId());
      this.request = request;
    }

    @Override
    void prefetchStorage() {
      primary.getStorage().prefetchLog(request.name());
    }

    @Override
    void readStorage(ShardStorage storage) {
      if (selectRange(storage)) {
        storage.readEntries(
            request.name(), fromEntryNumber, throughEntryNumber, getMaxBytes(), this);
      } else {
        onUnavailable(ClientSession.describeExpiry(request.name()));
      }
    }

    @Override
    @Nullable List<Entry> findInMemory(ShardStorage storage) {
      return selectRange(storage)
          ? storage.findEntriesInMemory(
              request.name(), fromEntryNumber, throughEntryNumber, getMaxBytes())
          : null;
    }

    /** Takes the log's state and the range, which may be empty. Returns false if it has expired. */
    private boolean selectRange(ShardStorage storage) {
      state = storage.getLogState(request.name());
      long last = state.lastEntryNumber();
      long requestedFrom =
          request.fromEntryNumber() == 0
              ? last - request.maxEntries() + 1
              : request.fromEntryNumber();
      fromEntryNumber = Math.max(requestedFrom, state.firstEntryNumber());
      long count = Math.min(request.maxEntries(), last - fromEntryNumber + 1);
      throughEntryNumber = fromEntryNumber + count - 1;
      return !primary.expireIfDue(request.name(), state, /* resetTtl= */ request.maxEntries() > 0);
    }

    private int getMaxBytes() {
      return Math.clamp(request.maxBytes(), 1, QueryScheduler.MAX_RESPONSE_BYTES);
    }

    @Override
    ClientMessage createResponse(List<Entry> entries) {
      return new ReadResult(
          request.requestId(),
          request.includeProperties() ? state : state.withoutProperties(),
          entries);
    }

    @Override
    long measureResult(List<Entry> entries) {
      return Entry.getCostBytes(entries);
    }
  }

  /** Lists one page of a shard's logs. */
  static final class ListQuery extends Query<List<LogName>> {
    private final ListLogs request;
    private final int maxNames;

    ListQuery(ClientSession session, Primary primary, ListLogs request) {
      super(session, primary, request.requestId());
      this.request = request;
      this.maxNames =
          Math.clamp(
              request.maxNames(), 1, QueryScheduler.MAX_RESPONSE_BYTES / Limits.MAX_NAME_BYTES);
    }

    @Override
    void readStorage(ShardStorage storage) {
      if (request.includeDeleted()) {
        storage.listNames(request.prefix(), request.afterName(), maxNames, this);
      } else {
        storage.listLogs(request.prefix(), request.afterName(), maxNames, this);
      }
    }

    @Override
    ClientMessage createResponse(List<LogName> names) {
      return new ListResult(request.requestId(), names, names.size() < maxNames);
    }

    @Override
    long measureResult(List<LogName> names) {
      return names.stream().mapToLong(name -> name.getBytes().length).sum();
    }
  }
}
