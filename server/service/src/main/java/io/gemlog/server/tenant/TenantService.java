package io.gemlog.server.tenant;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Applies the {@link TenantRules} of a server's view to its primaries. Owned by the loop. See
 * journal/tenants.md.
 */
public final class TenantService {
  /** This limits the deletes of a server to 25,600 a second. */
  private static final long SWEEP_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  final EventLoop loop;
  final ClusterView view;
  final QuotaAccounts accounts;
  final UsageReporter reporter;
  final StepQueue scans;
  final StepQueue sweeps;
  private final TenantLimits limits;
  private final Set<ShardTenants> shards = new LinkedHashSet<>();
  private TenantRules rules = TenantRules.EMPTY;

  public TenantService(EventLoop loop, ClusterView view, ControllerLink controllers) {
    this.loop = loop;
    this.view = view;
    this.accounts = new QuotaAccounts(loop);
    this.reporter = new UsageReporter(loop, view, accounts, controllers::sendUsage);
    this.scans = new StepQueue(loop, /* minPauseNanos= */ 0);
    this.sweeps = new StepQueue(loop, SWEEP_PAUSE_NANOS);
    this.limits = new TenantLimits(loop, view, accounts);
    controllers.setTotalsHandler(reporter::handleTotals);
    controllers.addLeaderListener(this::repeatReports);
  }

  public TenantLimits getLimits() {
    return limits;
  }

  /** Starts to serve a primary, which must pass each of its changes to the result. */
  public ShardTenants addShard(TenantShard shard) {
    ShardTenants tenants = new ShardTenants(this, shard);
    shards.add(tenants);
    tenants.start();
    return tenants;
  }

  void removeShard(ShardTenants shard) {
    shards.remove(shard);
    reporter.removeShard(shard);
  }

  /** Must follow each change of the view, before any write. */
  public void updateRules() {
    TenantRules previous = rules;
    rules = view.getTenantRules();
    if (!rules.equals(previous)) {
      List<PrefixQuota> removedQuotas = rules.listRemovedQuotas(previous);
      removedQuotas.forEach(quota -> accounts.removeAccount(quota.id()));
      shards.forEach(shard -> shard.updateRules(removedQuotas, /* scanDelayNanos= */ 0));
    }
  }

  private void repeatReports() {
    reporter.finishReport();
    shards.forEach(ShardTenants::repeatReport);
  }
}
