package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.FeedResult;
import io.gemlog.protocol.message.ClientMessage.ReadFeed;
import io.gemlog.protocol.message.Message;

/** One request of a {@link FeedReader} for one of its ranges. Owned by the loop. */
final class FeedQuery extends Query {
  final FeedRange range;
  final ReadFeed.Mode mode;
  final int maxChanges;
  private final FeedReader reader;

  FeedQuery(
      FeedReader reader, FeedRange range, ReadFeed.Mode mode, int maxChanges, long deadlineNanos) {
    super(deadlineNanos);
    this.reader = reader;
    this.range = range;
    this.mode = mode;
    this.maxChanges = maxChanges;
  }

  @Override
  int getShard(ShardMap shards) {
    return shards.getShardOfHash(range.position.startHash());
  }

  @Override
  Message createAttempt() {
    return new ReadFeed(id, reader.request.prefix(), range.position, mode, maxChanges);
  }

  @Override
  boolean mayHaveRun() {
    return super.mayHaveRun() || reader.hasCompletedWatch();
  }

  @Override
  void handleResult(ClientMessage result) {
    if (result instanceof FeedResult changes) {
      withdraw();
      reader.handleResult(this, changes);
    }
  }

  @Override
  void abort(Reason reason, String message) {
    withdraw();
    reader.handleFailure(this, new RejectedException(reason, message));
  }

  @Override
  void reportFailure(GemlogException failure) {
    reader.reportFailure(failure);
  }
}
