package io.gemlog.replication;

import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.storage.ShardStorage;
import org.jspecify.annotations.Nullable;

/**
 * Gives one replica's configuration the whole recovery history, if this server has records of the
 * shard that the part in the view cannot judge. Owned by the loop.
 */
final class HistoryResolver {
  private final ReplicationContext context;
  private final ShardStorage storage;
  private RecoveryHistory latest = RecoveryHistory.EMPTY;

  /** The history of which {@link #latest} is a part, if this server needs and has it. */
  private @Nullable RecoveryHistory whole;

  private boolean fetching;

  HistoryResolver(ReplicationContext context, ShardStorage storage) {
    this.context = context;
    this.storage = storage;
  }

  /** While true, this server's records of the shard are neither used, reported nor dropped. */
  boolean isFetching() {
    return fetching;
  }

  /**
   * Returns the view's {@code configuration}, with the whole history once that is needed and here.
   */
  ShardConfiguration resolveHistory(ShardConfiguration configuration) {
    boolean needed = needsWholeHistory(configuration);
    if (!needed) {
      whole = null;
    } else if (whole == null || !configuration.recoveries().equals(latest)) {
      whole = context.controllers().getRecoveryArchive().findHistory(configuration.shard());
    }
    latest = configuration.recoveries();
    fetching = needed && whole == null;
    return whole == null ? configuration : configuration.withWholeHistory(whole);
  }

  private boolean needsWholeHistory(ShardConfiguration configuration) {
    RecoveryHistory recoveries = configuration.recoveries();
    if (!recoveries.isAbridged(context.view().getShardCount())) {
      return false;
    }
    ShardStorage.Transfer transfer = storage.getTransfer();
    Position copied = transfer == null ? Position.ZERO : transfer.snapshot().position();
    return recoveries.mayClassifyDifferently(storage.getCommitPosition(), storage.getLastPosition())
        || recoveries.mayClassifyDifferently(copied, copied)
        || context.segments().getRanges(configuration.shard()).stream()
            .anyMatch(range -> recoveries.mayClassifyDifferently(range.commit(), range.tail()));
  }
}
