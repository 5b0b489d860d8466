package io.gemlog.verification.fault;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.verification.Choices;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.history.LogHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator who splits the shards of busy {@code logs}, whatever else is happening. */
public record Splits(SimulatedCluster cluster, Choices choices, List<LogHistory> logs) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Splits.class);

  /** Keeps a seed short. */
  private static final int MAX_SHARD_COUNT = 24;

  /** Requests a split, which the controllers may delay until the shard is at full strength. */
  public void splitRandomShard() {
    if (cluster.getMonitor().getView().getShardCount() < MAX_SHARD_COUNT) {
      splitShardOf(choices.drawSkewedElement(logs));
    }
  }

  /** Returns a future that completes with or without a split. */
  public CompletableFuture<?> splitShardOf(LogHistory log) {
    ShardMap map = cluster.getMonitor().getView().getShardMap();
    return cluster
        .getAdmin()
        .split(map.getShard(LogName.of(log.getName())), /* refusesOldClients= */ true)
        .handle(
            (text, failure) -> {
              LOGGER.debug(
                  failure == null ? "split succeeded: {}" : "split failed: {}",
                  failure == null ? text : failure.getMessage());
              return failure == null;
            });
  }
}
