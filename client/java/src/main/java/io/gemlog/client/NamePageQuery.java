package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one {@link NamePage} of an initial shard's range, from the first of the current shards
 * that has a further name in it.
 */
final class NamePageQuery extends FutureQuery<NamePage> {
  private static final int MAX_PAGE_NAMES = 2_000;

  private final ClientEngine engine;
  private final int initialShard;
  private final @Nullable LogName afterName;

  /** No remaining name has a lower routing hash. */
  private long minHash;

  private long lostEntryNumberBound;

  NamePageQuery(
      ClientEngine engine, long deadlineNanos, int initialShard, @Nullable LogName afterName) {
    super(engine.inbox, deadlineNanos);
    this.engine = engine;
    this.initialShard = initialShard;
    this.afterName = afterName;
    this.minHash = afterName == null ? 0 : afterName.getRoutingHash();
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShardOfHash(Math.max(minHash, getRange(map).start()));
  }

  /** Routes an invalid shard to a valid one, whose answer reports the error. */
  private HashRange getRange(ShardMap map) {
    int count = map.getInitialCount();
    return HashRange.ofIndex(Math.floorMod(initialShard, count), count);
  }

  @Override
  Message createAttempt() {
    return new ListLogs(
        id,
        getShard(engine.router.getShardMap()),
        "",
        afterName,
        MAX_PAGE_NAMES,
        /* includeDeleted= */ true,
        /* sortedAfter= */ null);
  }

  @Override
  void handleResult(ClientMessage result) {
    ShardMap map = engine.router.getShardMap();
    int shard = getShard(map);
    if (initialShard != map.getInitialShard(shard)) {
      abort(
          Reason.INVALID,
          "initialShard=%d is outside initialCount=%d, or does not hold afterName=%s"
              .formatted(initialShard, map.getInitialCount(), afterName));
    } else if (result instanceof ListResult page) {
      RecoveryHistory recoveries = engine.router.getConfiguration(shard).recoveries();
      if (recoveries.isSealed()) {
        lostEntryNumberBound =
            Math.max(lostEntryNumberBound, recoveries.computeEntryNumberAfterLoss(0));
      }
      minHash = map.getRange(shard).end();
      boolean last = page.last() && minHash == getRange(map).end();
      if (last || !page.names().isEmpty()) {
        complete(
            new NamePage(engine.getClusterId(), map, page.names(), last, lostEntryNumberBound));
      } else {
        withdraw();
        engine.router.routeRequest(this);
      }
    }
  }
}
