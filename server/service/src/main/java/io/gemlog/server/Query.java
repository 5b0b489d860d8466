package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.SealedReadResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.replication.ReadCallback;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A linearizable request: it is confirmed, waits for its turn, reads the storage and answers. */
abstract class Query<T> implements ReadCallback, ShardStorage.Callback<T> {
  /** A query and its request without their variable fields, and its entry in a queue. */
  private static final int OVERHEAD_BYTES = 208;

  final ClientSession session;
  final ShardService shard;
  private final long requestId;
  private final int chargedBytes;

  Query(ClientSession session, ShardService shard, long requestId, int fieldBytes) {
    this.chargedBytes = OVERHEAD_BYTES + fieldBytes;
    this.session = session;
    this.shard = shard;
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

  /** Drops what an attempt has read, which is not charged while the query waits. */
  void discardState() {}

  /** Runs for all queries of a confirmation before the first of them reads the storage. */
  void prefetchStorage() {}

  final void submitQuery() {
    if (session.getQueries().admitQuery(chargedBytes)) {
      shard.confirmRead(this);
    } else {
      session.refuseRequest(
          requestId, RefusalCode.OVERLOADED, session.getQueries().describeRefusal(chargedBytes));
    }
  }

  @Override
  public final void onConfirmed() {
    prefetchStorage();
    session.getQueries().addConfirmedQuery(this::startQuery);
  }

  final void startQuery() {
    if (session.getQueries().tryStartQuery()) {
      executeQuery();
    } else if (!tryAnswerFromMemory()) {
      enqueueQuery();
    }
  }

  private void enqueueQuery() {
    discardState();
    session.getQueries().addQuery(this::executeQuery);
  }

  /** Passes the connection's queries that wait for the disk. */
  private boolean tryAnswerFromMemory() {
    T result =
        shard.isReadable() && session.getQueries().admitsBypass()
            ? findInMemory(shard.getStorage())
            : null;
    if (result == null || !session.getQueries().admitResult(measureResult(result))) {
      return false;
    }
    session.send(createResponse(result));
    session.getQueries().releaseQuery(chargedBytes);
    return true;
  }

  @Override
  public final void onAborted() {
    session.redirectRequest(requestId);
    session.getQueries().releaseQuery(chargedBytes);
  }

  final void executeQuery() {
    if (shard.isReadable()) {
      readStorage(shard.getStorage());
    } else {
      session.redirectRequest(requestId);
      finishQuery(0);
    }
  }

  @Override
  public final void onResult(T result) {
    long resultBytes = measureResult(result);
    if (session.getQueries().admitResult(resultBytes)) {
      session.send(createResponse(result));
      finishQuery(resultBytes);
    } else {
      enqueueQuery();
      session.getQueries().finishQuery(0);
    }
  }

  @Override
  public final void onUnavailable(String reason) {
    session.refuseRequest(requestId, RefusalCode.UNAVAILABLE, reason);
    finishQuery(0);
  }

  private void finishQuery(long resultBytes) {
    session.getQueries().releaseQuery(chargedBytes);
    session.getQueries().finishQuery(resultBytes);
  }

  /** Reads the state of a log and a range of its entries. */
  static final class ReadQuery extends Query<List<Entry>> {
    private static final int STRING_OVERHEAD_BYTES = 48;

    private final Read request;
    private LogState state = LogState.NEVER_WRITTEN;
    private long fromEntryNumber;
    private long throughEntryNumber;
    private boolean sealed;

    ReadQuery(ClientSession session, ShardService shard, Read request) {
      super(session, shard, request.requestId(), estimateFieldBytes(request));
      this.request = request;
    }

    private static int estimateFieldBytes(Read request) {
      int bytes = request.name().getBytes().length;
      for (String key : request.propertyKeys()) {
        bytes += STRING_OVERHEAD_BYTES + Character.BYTES * key.length();
      }
      return bytes;
    }

    @Override
    void discardState() {
      state = LogState.NEVER_WRITTEN;
    }

    @Override
    void prefetchStorage() {
      shard.getStorage().prefetchLog(request.name());
    }

    @Override
    void readStorage(ShardStorage storage) {
      if (findProperties() == null) {
        storage.loadProperties(request.name(), withResultHandler(_ -> executeQuery()));
        return;
      }
      String delay = selectRange();
      if (delay != null) {
        onUnavailable(delay);
      } else if (sealed) {
        shard
            .getSealedLogs()
            .readSurviving(
                request.name(), fromEntryNumber, request.maxEntries(), getMaxBytes(), this);
      } else {
        storage.readEntries(
            request.name(), fromEntryNumber, throughEntryNumber, getMaxBytes(), this);
      }
    }

    @Override
    @Nullable List<Entry> findInMemory(ShardStorage storage) {
      return findProperties() != null && selectRange() == null && !sealed
          ? storage.findEntriesInMemory(
              request.name(), fromEntryNumber, throughEntryNumber, getMaxBytes())
          : null;
    }

    /** Returns at least the requested properties, or null if they are on the disk. */
    private @Nullable LogProperties findProperties() {
      if (!request.includeProperties()) {
        return LogProperties.EMPTY;
      }
      List<String> keys = request.propertyKeys();
      LogProperties summary = shard.getStorage().getLogState(request.name()).properties();
      return !keys.isEmpty() && PropertySummary.coversKeys(summary, keys)
          ? summary
          : shard.getStorage().findProperties(request.name());
    }

    /**
     * Takes the log's state and the range, which may be empty. Returns why the read must be
     * repeated later, or null.
     */
    private @Nullable String selectRange() {
      state = shard.getSealedLogs().getLogState(request.name());
      sealed = shard.getSealedLogs().isSealed(request.name());
      long last = state.lastEntryNumber();
      long requestedFrom =
          request.fromEntryNumber() == 0
              ? last - request.maxEntries() + 1
              : request.fromEntryNumber();
      fromEntryNumber = Math.max(requestedFrom, state.firstEntryNumber());
      long count = Math.min(request.maxEntries(), last - fromEntryNumber + 1);
      throughEntryNumber = fromEntryNumber + count - 1;
      boolean resetTtl = request.maxEntries() > 0 && !request.keepsTtl();
      var delay = shard.findReadDelay(request.name(), state, resetTtl);
      state =
          request.includeProperties()
              ? state
                  .withProperties(requireNonNull(findProperties()))
                  .selectProperties(request.propertyKeys())
              : state.withoutProperties();
      return delay;
    }

    private int getMaxBytes() {
      return Math.clamp(request.maxBytes(), 1, QueryScheduler.MAX_RESPONSE_BYTES);
    }

    @Override
    ClientMessage createResponse(List<Entry> entries) {
      ReadResult result =
          new ReadResult(request.requestId(), state, entries, shard.getHistoryMark());
      if (!sealed) {
        return result;
      }
      Refusal refusal = shard.getSealedLogs().createRefusal(request.requestId(), request.name());
      return new SealedReadResult(result, refusal.message());
    }

    @Override
    long measureResult(List<Entry> entries) {
      return Entry.getCostBytes(entries) + state.properties().estimateBytes();
    }
  }
}
