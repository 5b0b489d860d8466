package io.gemlog.server.tenant;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.TenantMessage.UsageReport;
import io.gemlog.protocol.message.TenantMessage.UsageTotals;
import io.gemlog.protocol.tenant.ShardUsage;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends the changes of a server's usage to the leader, one report at a time. Only a connection that
 * has closed loses a report, and the next leader then gets everything again. Owned by the loop.
 */
final class UsageReporter {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** This limits a leader to 400 routine reports a second. */
  private static final long INTERVAL_NANOS_PER_SERVER = 2_500_000;

  /** Reports near a limit are this many times as frequent. */
  private static final int URGENT_SPEEDUP = 10;

  /** A report takes no further shard beyond this many rows, which bounds the leader's step. */
  private static final int MAX_ROWS = 4096;

  private final EventLoop loop;
  private final ClusterView view;
  private final QuotaAccounts accounts;
  private final Consumer<UsageReport> sender;
  private final SequencedSet<ShardTenants> changedShards = new LinkedHashSet<>();
  private long lastReportId;
  private long lastReportNanos;
  private boolean awaitingReply;
  private boolean urgent;

  /** When the earliest timer fires, or {@link Long#MAX_VALUE}. */
  private long timerNanos = Long.MAX_VALUE;

  UsageReporter(
      EventLoop loop, ClusterView view, QuotaAccounts accounts, Consumer<UsageReport> sender) {
    this.loop = loop;
    this.view = view;
    this.accounts = accounts;
    this.sender = sender;
  }

  void requestReport(ShardTenants shard, boolean isUrgent) {
    if (changedShards.add(shard) || (isUrgent && !urgent)) {
      urgent |= isUrgent;
      scheduleReport();
    }
  }

  void removeShard(ShardTenants shard) {
    changedShards.remove(shard);
  }

  /** Stops waiting for a reply. After a change of the leader, each shard must report everything. */
  void finishReport() {
    awaitingReply = false;
    accounts.finishReport();
    scheduleReport();
  }

  void handleTotals(UsageTotals totals) {
    if (awaitingReply && Long.valueOf(lastReportId).equals(totals.reportId())) {
      finishReport();
    }
    accounts.applyTotals(totals);
  }

  private void scheduleReport() {
    if (awaitingReply || changedShards.isEmpty()) {
      return;
    }
    long intervalNanos =
        Math.max(MIN_INTERVAL_NANOS, view.getPartitionCount() * INTERVAL_NANOS_PER_SERVER);
    long nowNanos = loop.getNanoTime();
    long dueNanos =
        Math.max(nowNanos, lastReportNanos + intervalNanos / (urgent ? URGENT_SPEEDUP : 1));
    if (dueNanos < timerNanos) {
      timerNanos = dueNanos;
      loop.schedule(dueNanos - nowNanos, () -> sendReport(dueNanos));
    }
  }

  private void sendReport(long dueNanos) {
    if (dueNanos != timerNanos) {
      return;
    }
    timerNanos = Long.MAX_VALUE;
    List<ShardUsage> shards = new ArrayList<>();
    for (int rowCount = 0; rowCount < MAX_ROWS && !changedShards.isEmpty(); ) {
      shards.add(changedShards.removeFirst().takeReport());
      rowCount += 1 + shards.getLast().quotas().size();
    }
    urgent = !changedShards.isEmpty();
    awaitingReply = true;
    lastReportNanos = loop.getNanoTime();
    sender.accept(new UsageReport(++lastReportId, shards, accounts.takeWrites()));
  }
}
