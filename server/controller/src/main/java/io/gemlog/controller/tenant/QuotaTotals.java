package io.gemlog.controller.tenant;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.TenantMessage.QuotaTotal;
import io.gemlog.protocol.message.TenantMessage.TotalsKind;
import io.gemlog.protocol.message.TenantMessage.UsageTotals;
import io.gemlog.protocol.message.TenantMessage.WrittenBytes;
import io.gemlog.protocol.tenant.LeakyBucket;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.ShardUsage;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.Usage;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sums the usage that the primaries report, and returns the sums to the servers. A server gets
 * those of its own reports at once, and the others only as they approach or leave a limit. This is
 * soft state, local to one term of a leader. See journal/tenants.md.
 */
final class QuotaTotals {
  /** A total is pushed when it has moved by this fraction of its distance to the limit. */
  private static final int PUSH_DIVISOR = 8;

  private static final long PUSH_INTERVAL_NANOS_PER_SERVER = 500_000;

  /** After this long, a shard that has not reported no longer keeps the totals from falling. */
  private static final long MAX_INCOMPLETE_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final class Total {
    final long quotaId;
    final LeakyBucket bucket = new LeakyBucket();
    QuotaLimits limits = QuotaLimits.NONE;
    Usage usage = Usage.ZERO;
    Usage pushedUsage = Usage.ZERO;

    Total(long quotaId) {
      this.quotaId = quotaId;
    }

    boolean needsPush() {
      return hasMoved(limits.maxLogs(), pushedUsage.logCount(), usage.logCount())
          || hasMoved(limits.maxBytes(), pushedUsage.bytes(), usage.bytes());
    }

    private static boolean hasMoved(@Nullable Long limit, long pushed, long current) {
      return limit != null && Math.abs(current - pushed) > Math.abs(limit - pushed) / PUSH_DIVISOR;
    }
  }

  private final EventLoop loop;
  private final ClusterView view;
  private final UsageLedger ledger = new UsageLedger(this::addUsage);
  private final Map<Long, Total> totalsByQuotaId = new HashMap<>();
  private final Set<Connection> servers = new LinkedHashSet<>();

  /** The totals that the current report has named, and those that await a push. */
  private final Set<Total> reportedTotals = new LinkedHashSet<>();

  private final Set<Total> dueTotals = new LinkedHashSet<>();
  private final long startNanos;
  private boolean complete;
  private boolean pushScheduled;

  QuotaTotals(EventLoop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
    this.startNanos = loop.getNanoTime();
  }

  void putQuota(PrefixQuota quota) {
    Total total = totalsByQuotaId.computeIfAbsent(quota.id(), Total::new);
    if (!total.limits.equals(quota.limits())) {
      total.limits = quota.limits();
      if (!total.usage.equals(total.pushedUsage)) {
        requestPush(total);
      }
    }
  }

  void removeQuota(long quotaId) {
    dueTotals.remove(totalsByQuotaId.remove(quotaId));
    ledger.removeQuota(quotaId);
  }

  Usage getUsage(long quotaId) {
    Total total = totalsByQuotaId.get(quotaId);
    return total == null ? Usage.ZERO : total.usage;
  }

  boolean isMeasured(HashRange range, long quotaId) {
    return ledger.isMeasured(range, quotaId);
  }

  /** Records and answers a report. Each of {@code shards} is from its current primary. */
  void handleReport(
      long reportId, List<ShardUsage> shards, List<WrittenBytes> writes, Connection connection) {
    for (ShardUsage shard : shards) {
      if (shard.measuredIndex() > 0) {
        ledger.recordUsage(view.getShardMap().getRange(shard.shard()), omitRemovedQuotas(shard));
      }
    }
    for (WrittenBytes written : writes) {
      Total total = totalsByQuotaId.get(written.quotaId());
      Long bytesPerSecond = total == null ? null : total.limits.bytesPerSecond();
      if (total != null && bytesPerSecond != null) {
        total.bucket.addBytes(written.bytes(), bytesPerSecond, loop.getNanoTime());
        reportedTotals.add(total);
      }
    }
    reportedTotals.stream().filter(Total::needsPush).forEach(this::requestPush);
    if (servers.add(connection)) {
      sendAllTotals(List.of(connection));
    }
    checkCompletion();
    connection.send(new UsageTotals(reportId, getKind(), encodeTotals(reportedTotals)));
    reportedTotals.clear();
  }

  private ShardUsage omitRemovedQuotas(ShardUsage shard) {
    return new ShardUsage(
        shard.shard(),
        shard.epoch(),
        shard.measuredIndex(),
        shard.replacesAll(),
        shard.quotas().stream()
            .filter(quota -> totalsByQuotaId.containsKey(quota.quotaId()))
            .toList(),
        shard.finishedDeletionIds());
  }

  private void addUsage(long quotaId, Usage change) {
    Total total = totalsByQuotaId.get(quotaId);
    if (total != null) {
      total.usage = total.usage.add(change);
      reportedTotals.add(total);
    }
  }

  void checkCompletion() {
    if (!complete
        && (ledger.isComplete() || loop.getNanoTime() - startNanos >= MAX_INCOMPLETE_NANOS)) {
      complete = true;
      sendAllTotals(servers);
    }
  }

  private void sendAllTotals(Collection<Connection> recipients) {
    List<Total> totals =
        totalsByQuotaId.values().stream()
            .filter(total -> total.needsPush() || !total.pushedUsage.equals(Usage.ZERO))
            .toList();
    TotalsKind kind = complete ? TotalsKind.ALL : TotalsKind.LOWER_BOUNDS;
    UsageTotals message = new UsageTotals(null, kind, encodeTotals(totals));
    recipients.forEach(connection -> connection.send(message));
  }

  void removeServer(Connection connection) {
    servers.remove(connection);
  }

  private void requestPush(Total total) {
    dueTotals.add(total);
    if (!pushScheduled) {
      pushScheduled = true;
      loop.schedule(servers.size() * PUSH_INTERVAL_NANOS_PER_SERVER, this::pushTotals);
    }
  }

  private void pushTotals() {
    pushScheduled = false;
    UsageTotals message = new UsageTotals(null, getKind(), encodeTotals(dueTotals));
    servers.forEach(connection -> connection.send(message));
    dueTotals.forEach(total -> total.pushedUsage = total.usage);
    dueTotals.clear();
  }

  private TotalsKind getKind() {
    return complete ? TotalsKind.CHANGES : TotalsKind.LOWER_BOUNDS;
  }

  private List<QuotaTotal> encodeTotals(Collection<Total> totals) {
    return totals.stream().map(this::encodeTotal).toList();
  }

  private QuotaTotal encodeTotal(Total total) {
    Long bytesPerSecond = total.limits.bytesPerSecond();
    long levelBytes =
        bytesPerSecond == null ? 0 : total.bucket.getLevelBytes(bytesPerSecond, loop.getNanoTime());
    return new QuotaTotal(total.quotaId, total.usage, levelBytes);
  }
}
