package io.gemlog.replication;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.replication.recovery.Recovering;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.function.Predicate;

/**
 * Derives a server's gauges from its unsettled replicas, including the time that catch-up still
 * needs.
 */
final class ReplicaGauges {
  private final ReplicationContext context;

  // The start of the current catch-up, or of its latest increase in work.
  private long startNanos;
  private double startShardCount;
  private long previousLearnerCount;

  ReplicaGauges(ReplicationContext context) {
    this.context = context;
  }

  void updateGauges(List<Replica> replicas, long nowNanos) {
    setCount(
        Metric.WITNESS_SHARDS, replicas, replica -> replica.getWitnessReceiver().isAppointed());
    setCount(
        Metric.UNDER_REPLICATED_SHARDS,
        replicas,
        replica ->
            replica.getRole() instanceof Primary
                && replica.getCopyCount() < replica.getConfiguration().targets().size());
    setCount(
        Metric.CATCHING_UP_SHARDS,
        replicas,
        replica -> replica.getRole() instanceof Learner || replica.getRole() instanceof Recovering);
    setCount(
        Metric.DEGRADED_SHARDS,
        replicas,
        replica ->
            replica.getRole() instanceof Primary
                && replica.getConfiguration().members().size()
                    < replica.getConfiguration().targets().size());
    setCount(
        Metric.SEALED_SHARDS,
        replicas,
        replica -> replica.getRole() instanceof Primary && replica.getConfiguration().isSealed());
    setCount(
        Metric.DAMAGED_SHARDS,
        replicas,
        replica ->
            !replica.getStorage().getDamagedRanges().isEmpty()
                || context
                    .segments()
                    .hasDamageAfter(replica.getConfiguration(), replica.getStorage()));
    ServerMetrics metrics = context.metrics();
    List<Replica> learners =
        replicas.stream().filter(replica -> replica.getRole() instanceof Learner).toList();
    metrics.set(Metric.CATCH_UP_REMAINING_SECONDS, estimateRemainingSeconds(learners, nowNanos));
    metrics.set(Metric.TRANSFERRED_BYTES_TOTAL, context.transfers().getReceivedBytes());
    metrics.set(Metric.QUARANTINED, context.detector().isQuarantined() ? 1 : 0);
  }

  private void setCount(Metric metric, List<Replica> replicas, Predicate<Replica> condition) {
    context.metrics().set(metric, replicas.stream().filter(condition).count());
  }

  /** Extrapolates the rate at which shards have been copied so far. */
  private long estimateRemainingSeconds(List<Replica> learners, long nowNanos) {
    double remainingShardCount =
        learners.stream().mapToDouble(replica -> 1 - getCopiedFraction(replica)).sum();
    if (learners.size() > previousLearnerCount || context.detector().isQuarantined()) {
      startNanos = nowNanos;
      startShardCount = remainingShardCount;
    }
    previousLearnerCount = learners.size();
    double copiedShardCount = startShardCount - remainingShardCount;
    return copiedShardCount <= 0
        ? 0
        : (long) Math.ceil((nowNanos - startNanos) / 1e9 * remainingShardCount / copiedShardCount);
  }

  /**
   * A transfer proceeds in hash order, so its cursor shows how much of the shard's range is done.
   */
  private double getCopiedFraction(Replica replica) {
    ShardStorage.Transfer transfer = replica.getStorage().getTransfer();
    ChangeKey cursor = transfer == null ? null : transfer.remaining().afterKey();
    HashRange range = context.view().getShardMap().getRange(replica.getShard());
    return cursor == null
        ? 0
        : Math.clamp(
            (double) (cursor.name().getRoutingHash() - range.start())
                / (double) (range.end() - range.start()),
            0,
            1);
  }
}
