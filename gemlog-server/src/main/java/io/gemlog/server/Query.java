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
    } else {
      session.getQueries().addQuery(this::executeQuery);
    }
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
      state = storage.getLogState(request.name());
      if (primary.expireIfDue(request.name(), state, /* resetTtl= */ request.maxEntries() > 0)) {
        onUnavailable(
            "log=" + request.name() + " has expired, and its deletion is not yet committed");
        return;
      }
      long last = state.lastEntryNumber();
      long requestedFrom =
          request.fromEntryNumber() == 0
              ? last - request.maxEntries() + 1
              : request.fromEntryNumber();
      long from = Math.max(requestedFrom, state.firstEntryNumber());
      long count = Math.min(request.maxEntries(), last - from + 1);
      if (count <= 0) {
        onResult(List.of());
      } else {
        int maxBytes = Math.clamp(request.maxBytes(), 1, QueryScheduler.MAX_RESPONSE_BYTES);
        storage.readEntries(request.name(), from, from + count - 1, maxBytes, this);
      }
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
