package io.gemlog.server.tenant;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.tenant.ShardUsage;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.protocol.tenant.Usage;
import io.gemlog.storage.SizeMeasurement;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The usage and the prefix deletions of one serving primary. None of it is replicated: the next
 * primary measures and sweeps again. Without quotas and deletions it holds nothing. Owned by the
 * loop.
 */
public final class ShardTenants {
  /** The saves of a failover go first, while the leader keeps the former primary's usage. */
  private static final long FIRST_SCAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Lets the trims of a busy log share a measurement. */
  private static final long REFRESH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record Meter(UsageTable table, UsageScanner scanner) {}

  private final TenantService service;
  private final TenantShard shard;
  private @Nullable Meter meter;
  private @Nullable PrefixSweeper sweeper;

  /** Whether the leader has this primary's sums, so that a report needs only their changes. */
  private boolean reportedAll;

  ShardTenants(TenantService service, TenantShard shard) {
    this.service = service;
    this.shard = shard;
  }

  void start() {
    updateRules(List.of(), FIRST_SCAN_DELAY_NANOS);
  }

  /** Follows a change of the view's rules, which has removed {@code removedQuotas}. */
  void updateRules(List<PrefixQuota> removedQuotas, long scanDelayNanos) {
    TenantRules rules = service.view.getTenantRules();
    if (meter != null) {
      UsageTable table = meter.table();
      removedQuotas.forEach(quota -> table.removeQuota(quota.id()));
      if (!rules.hasQuotas() || table.isMostlyOrphaned()) {
        closeMeter();
      }
    }
    if (rules.hasQuotas()) {
      service.scans.requestStepAfter(getMeter().scanner(), scanDelayNanos);
    }
    if (sweeper == null && !rules.getDeletions().isEmpty()) {
      sweeper = new PrefixSweeper(shard, service.view, this::requestUrgentReport);
    }
    if (sweeper != null && sweeper.updateDeletions()) {
      service.sweeps.requestStep(sweeper);
    }
  }

  private Meter getMeter() {
    if (meter == null) {
      UsageTable table = new UsageTable(service.accounts, service.loop.getRandom().nextLong());
      meter =
          new Meter(table, new UsageScanner(shard, service.view, table, this::requestUrgentReport));
    }
    return meter;
  }

  /** Accounts for {@code change} of a log or a slot from {@code before} to {@code after}. */
  public void recordChange(LogChange change, LogState before, LogState after) {
    if (meter == null) {
      return;
    }
    for (TenantRule rule : service.view.getTenantRules().findPrefixRules(change.name())) {
      if (rule instanceof PrefixQuota quota && (before.exists() || after.exists())) {
        Usage effect = applyChange(meter, quota.id(), change, before, after);
        QuotaAccount account = meter.table().addUnreported(quota.id(), effect);
        Long bytesPerSecond = quota.limits().bytesPerSecond();
        if (bytesPerSecond != null && effect.bytes() > 0) {
          service.accounts.addWriteBytes(account, effect.bytes(), bytesPerSecond);
        }
        service.reporter.requestReport(
            this, account.isReportUrgent(quota.limits(), service.view.getPartitionCount()));
      }
    }
  }

  /** A trim frees a share of the log's size in proportion to its entries, until the refresh. */
  private Usage applyChange(
      Meter current, long quotaId, LogChange change, LogState before, LogState after) {
    LogName name = change.name();
    UsageTable table = current.table();
    long rowKey = table.computeRowKey(name, quotaId);
    if (!after.exists()) {
      Usage effect = new Usage(-UsageTable.countLogs(name), -table.getBytes(rowKey));
      table.removeRow(name, quotaId, rowKey);
      current.scanner().recordDelete(name);
      return effect;
    }
    long bytes;
    if (change instanceof LogChange.Append append) {
      bytes = SizeMeasurement.countBytes(append);
    } else {
      long trimmedCount = after.firstEntryNumber() - before.firstEntryNumber();
      long entryCount = Math.max(1, before.lastEntryNumber() - before.firstEntryNumber() + 1);
      bytes =
          -(long) ((double) trimmedCount / (double) entryCount * (double) table.getBytes(rowKey));
      current.scanner().recordTrim(name);
      service.scans.requestStepAfter(current.scanner(), REFRESH_DELAY_NANOS);
    }
    table.addBytes(name, quotaId, rowKey, bytes);
    return new Usage(before.exists() ? 0 : UsageTable.countLogs(name), bytes);
  }

  private void requestUrgentReport() {
    service.reporter.requestReport(this, /* isUrgent= */ true);
  }

  /** A new leader knows nothing of this shard. */
  void repeatReport() {
    reportedAll = false;
    if (meter != null || (sweeper != null && !sweeper.getFinishedIds().isEmpty())) {
      requestUrgentReport();
    }
  }

  ShardUsage takeReport() {
    long measuredIndex = meter == null ? 0 : meter.scanner().getMeasuredIndex();
    boolean replacesAll = !reportedAll && measuredIndex > 0;
    reportedAll |= replacesAll;
    ShardConfiguration configuration = shard.getPrimary().getConfiguration();
    return new ShardUsage(
        configuration.shard(),
        configuration.epoch(),
        measuredIndex,
        replacesAll,
        meter == null ? List.of() : meter.table().takeSums(measuredIndex, replacesAll),
        sweeper == null ? List.of() : sweeper.getFinishedIds());
  }

  private void closeMeter() {
    if (meter != null) {
      meter.table().close();
      meter.scanner().close();
      meter = null;
      reportedAll = false;
    }
  }

  /** The primary has stopped. */
  public void close() {
    closeMeter();
    service.removeShard(this);
  }
}
