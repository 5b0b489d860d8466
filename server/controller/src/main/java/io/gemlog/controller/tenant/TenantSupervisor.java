package io.gemlog.controller.tenant;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.TenantMessage.PrefixStatus;
import io.gemlog.protocol.message.TenantMessage.UsageReport;
import io.gemlog.protocol.tenant.ShardUsage;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixDeletion;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.protocol.tenant.Usage;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The leader's work for the {@link TenantRules}: it sums the usage of quotas, ends a deletion once
 * every hash range has finished it, and stops measuring a prefix that nobody asks for. Local to one
 * term of a leader, and owned by the loop.
 */
public final class TenantSupervisor {
  /** A prefix without limits stays measured for this long after a query, so polling is cheap. */
  private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int MAX_LISTED_SHARDS = 8;
  private static final int MAX_REMOVALS_PER_ROUND = 4;

  private final EventLoop loop;
  private final ClusterView view;
  private final Consumer<TenantRule> ruleRemover;
  private final QuotaTotals totals;
  private final Map<Long, HashCoverage> finishedHashesByDeletionId = new HashMap<>();

  /** The time of the last query of each quota without limits, oldest first. */
  private final SequencedMap<PrefixQuota, Long> queryNanosByQuota = new LinkedHashMap<>();

  private TenantRules rules = TenantRules.EMPTY;

  /** {@code ruleRemover} submits the removal of a rule to the configuration log. */
  public TenantSupervisor(EventLoop loop, ClusterView view, Consumer<TenantRule> ruleRemover) {
    this.loop = loop;
    this.view = view;
    this.ruleRemover = ruleRemover;
    this.totals = new QuotaTotals(loop, view);
  }

  /** Follows the rules of the view. */
  public void updateRules() {
    TenantRules previous = rules;
    rules = view.getTenantRules();
    if (rules.equals(previous)) {
      return;
    }
    rules.listRemovedQuotas(previous).forEach(quota -> totals.removeQuota(quota.id()));
    rules.streamRules(PrefixQuota.class, previous.getIndex()).forEach(this::putQuota);
    List<Long> deletionIds = rules.getDeletions().stream().map(PrefixDeletion::id).toList();
    finishedHashesByDeletionId.keySet().retainAll(deletionIds);
    deletionIds.forEach(
        id -> finishedHashesByDeletionId.computeIfAbsent(id, _ -> new HashCoverage()));
  }

  private void putQuota(PrefixQuota quota) {
    totals.putQuota(quota);
    if (quota.limits().limitsNothing()) {
      queryNanosByQuota.putIfAbsent(quota, loop.getNanoTime());
    }
  }

  public void handleReport(UsageReport report, Connection connection) {
    updateRules();
    // A split starts an epoch too, so the sender's range is the one in this view.
    List<ShardUsage> shards =
        report.shards().stream()
            .filter(shard -> shard.shard() < view.getShardCount())
            .filter(shard -> view.getShard(shard.shard()).epoch() == shard.epoch())
            .toList();
    totals.handleReport(report.reportId(), shards, report.writes(), connection);
    boolean progressed = false;
    for (ShardUsage shard : shards) {
      for (long deletionId : shard.finishedDeletionIds()) {
        HashCoverage finishedHashes = finishedHashesByDeletionId.get(deletionId);
        if (finishedHashes != null) {
          finishedHashes.addRange(view.getShardMap().getRange(shard.shard()));
          progressed = true;
        }
      }
    }
    if (progressed) {
      endFinishedDeletions();
    }
  }

  public void handleDisconnect(Connection connection) {
    totals.removeServer(connection);
  }

  /** Repeats the removals, which a full queue of commands may have dropped. */
  public void runRound() {
    updateRules();
    totals.checkCompletion();
    endFinishedDeletions();
    long expiredNanos = loop.getNanoTime() - MEASUREMENT_LIFETIME_NANOS;
    for (int count = 0; count < MAX_REMOVALS_PER_ROUND && !queryNanosByQuota.isEmpty(); count++) {
      Map.Entry<PrefixQuota, Long> oldest = queryNanosByQuota.firstEntry();
      PrefixQuota quota = oldest.getKey();
      if (!quota.equals(rules.findRule(PrefixQuota.class, quota.prefix()))) {
        queryNanosByQuota.remove(quota);
      } else if (oldest.getValue() <= expiredNanos) {
        ruleRemover.accept(quota);
        queryNanosByQuota.putLast(quota, loop.getNanoTime());
      }
    }
  }

  private void endFinishedDeletions() {
    rules.getDeletions().stream()
        .filter(deletion -> isFinished(deletion, HashRange.ALL))
        .forEach(ruleRemover);
  }

  private boolean isFinished(PrefixDeletion deletion, HashRange range) {
    HashCoverage finishedHashes = finishedHashesByDeletionId.get(deletion.id());
    return finishedHashes != null && finishedHashes.containsRange(range);
  }

  public PrefixStatus getStatus(String prefix) {
    updateRules();
    PrefixQuota quota = rules.findRule(PrefixQuota.class, prefix);
    PrefixDeletion deletion = rules.findRule(PrefixDeletion.class, prefix);
    if (quota != null && quota.limits().limitsNothing()) {
      queryNanosByQuota.putLast(quota, loop.getNanoTime());
    }
    return new PrefixStatus(
        view.getIndex(),
        quota == null ? null : quota.limits(),
        quota == null ? Usage.ZERO : totals.getUsage(quota.id()),
        quota == null ? List.of() : listShards(range -> !totals.isMeasured(range, quota.id())),
        deletion == null ? null : deletion.id(),
        deletion == null ? List.of() : listShards(range -> !isFinished(deletion, range)));
  }

  private List<Integer> listShards(Predicate<HashRange> filter) {
    return IntStream.range(0, view.getShardCount())
        .filter(shard -> filter.test(view.getShardMap().getRange(shard)))
        .limit(MAX_LISTED_SHARDS)
        .boxed()
        .toList();
  }
}
