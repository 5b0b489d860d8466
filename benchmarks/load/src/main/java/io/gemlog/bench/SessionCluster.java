package io.gemlog.bench;

import io.gemlog.bench.failure.MembershipMonitor;
import io.gemlog.bench.host.DataFiles;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Monitors a local cluster during editing sessions, and keeps its data out of the page cache. */
final class SessionCluster implements AutoCloseable {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The figures of the cluster.
   *
   * @param removedMemberCount times that a shard lost a member
   * @param initialRunsPerServer the mean number of sorted runs before the load
   */
  record Result(long removedMemberCount, long initialRunsPerServer) {}

  private final AdminClient admin;
  private final MembershipMonitor monitor;
  private final long initialRunsPerServer;
  private final FutureTask<Void> eviction;

  /** Evicts the servers' files after each {@code evictionPeriod}, or never if that is zero. */
  SessionCluster(LocalCluster cluster, Duration evictionPeriod) throws IOException {
    DataFiles files = new DataFiles(cluster);
    initialRunsPerServer = files.countRunsPerServer();
    admin = cluster.connectAdmin(ADMIN_TIMEOUT);
    monitor = new MembershipMonitor(admin);
    eviction =
        new FutureTask<>(
            () -> {
              while (evictionPeriod.isPositive()) {
                files.evictPageCache();
                Thread.sleep(evictionPeriod);
              }
              return null;
            });
    Thread.ofPlatform().daemon().name("bench-eviction").start(eviction);
  }

  Result getResult() throws IOException {
    if (eviction.state() == Future.State.FAILED) {
      throw new IOException(eviction.exceptionNow());
    }
    return new Result(monitor.getFalseRemovalCount(), initialRunsPerServer);
  }

  @Override
  public void close() {
    eviction.cancel(true);
    monitor.close();
    admin.close();
  }
}
