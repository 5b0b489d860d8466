package io.gemlog.server;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.SessionMessage.RulesIndex;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the gateways, ahead of any later result, which view has the latest tenant rules. A gateway
 * that was suspended or cut off thus serves no revoked token, whatever its clocks show. Owned by
 * the loop. See journal/token-checks-at-the-work.md.
 */
final class RulesAnnouncer {
  /** A healthy gateway has the view by then, and a revocation that lacks one is still running. */
  private static final long DELAY_NANOS = Revocation.MAX_DELAY_NANOS / 2;

  private final EventLoop loop;
  private final ClusterView view;
  private final Set<Connection> gateways = new LinkedHashSet<>();
  private long announcedIndex;
  private boolean scheduled;

  RulesAnnouncer(EventLoop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
  }

  void addGateway(Connection connection) {
    gateways.add(connection);
    connection.send(new RulesIndex(announcedIndex));
  }

  void removeGateway(Connection connection) {
    gateways.remove(connection);
  }

  void handleViewChange() {
    long index = view.getTenantRules().getIndex();
    if (!scheduled && index > announcedIndex) {
      scheduled = true;
      loop.schedule(DELAY_NANOS, () -> announceIndex(index));
    }
  }

  private void announceIndex(long index) {
    scheduled = false;
    announcedIndex = index;
    List.copyOf(gateways).forEach(connection -> connection.send(new RulesIndex(index)));
    handleViewChange();
  }
}
