package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.replication.ReadCallback;
import io.gemlog.storage.ShardStorage;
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

  abstract LogName getLogName();

  /** Returns whether the log's state is current and in memory, until the end of the loop's task. */
  final boolean tryLoadState() {
    return shard.isReadable() && shard.getStorage().tryLoadLogState(getLogName());
  }

  /** Reads {@code storage}, with this query as the callback. */
  abstract void readStorage(ShardStorage storage);

  /** Returns the result if it needs no worker of {@code storage}, or null. */
  @Nullable T findInMemory(ShardStorage storage) {
    return null;
  }

  abstract ClientMessage createResponse(T result);

  abstract long measureResult(T result);

  /** Counts the response in the metrics. */
  void recordAnswer(long resultBytes) {}

  /** Drops what an attempt has read, which is not charged while the query waits. */
  void discardState() {}

  /** Loads the request into the CPU cache, and returns an arbitrary value. */
  long prefetchRequest() {
    return 0;
  }

  /** Tells the storage what the query is about to read. */
  void requestPrefetch() {}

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
    session.getQueries().addConfirmedQuery(this);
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
        session.getQueries().admitsBypass() && tryLoadState()
            ? findInMemory(shard.getStorage())
            : null;
    long resultBytes = result == null ? 0 : measureResult(result);
    if (result == null || !session.getQueries().admitResult(resultBytes)) {
      return false;
    }
    session.send(createResponse(result));
    recordAnswer(resultBytes);
    session.getQueries().releaseQuery(chargedBytes);
    return true;
  }

  @Override
  public final void onAborted() {
    session.redirectRequest(requestId);
    session.getQueries().releaseQuery(chargedBytes);
  }

  final void executeQuery() {
    if (tryLoadState()) {
      readStorage(shard.getStorage());
    } else if (shard.isReadable()) {
      onUnavailable(ClientSession.describeUnreadableState(getLogName()));
    } else {
      session.redirectRequest(requestId);
      finishQuery(0);
    }
  }

  /** Executes the query again once the pending records have committed, or refuses it. */
  final void repeatAfterCommits(String delay) {
    shard.awaitCommits(
        committed -> {
          if (committed) {
            executeQuery();
          } else {
            onUnavailable(delay);
          }
        });
  }

  @Override
  public final void onResult(T result) {
    long resultBytes = measureResult(result);
    if (session.getQueries().admitResult(resultBytes)) {
      session.send(createResponse(result));
      recordAnswer(resultBytes);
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
}
