package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/** Fetches one {@link NamePage}. */
final class NamePageQuery extends FutureQuery<NamePage> {
  private static final int MAX_PAGE_NAMES = 2_000;

  private final ClientEngine engine;
  private final int shard;
  private final @Nullable LogName afterName;

  NamePageQuery(ClientEngine engine, long deadlineNanos, int shard, @Nullable LogName afterName) {
    super(engine.inbox, deadlineNanos);
    this.engine = engine;
    this.shard = shard;
    this.afterName = afterName;
  }

  /** Routes an invalid shard to a valid one, whose answer reports the error. */
  @Override
  int getShard(int shardCount) {
    return Math.floorMod(shard, shardCount);
  }

  @Override
  Message createAttempt() {
    int routedShard = getShard(engine.router.getShardCount());
    return new ListLogs(
        id,
        routedShard,
        "",
        afterName,
        MAX_PAGE_NAMES,
        /* includeDeleted= */ true,
        /* sortedAfter= */ null);
  }

  @Override
  void handleResult(ClientMessage result) {
    int shardCount = engine.router.getShardCount();
    if (shard != getShard(shardCount)) {
      abort(Reason.INVALID, "shard=" + shard + " is out of range for shardCount=" + shardCount);
    } else if (result instanceof ListResult page) {
      RecoveryHistory recoveries = engine.router.getConfiguration(shard).recoveries();
      long bound = recoveries.isSealed() ? recoveries.computeEntryNumberAfterLoss(0) : 0;
      complete(new NamePage(engine.getClusterId(), shardCount, page.names(), page.last(), bound));
    }
  }
}
