package io.gemlog.bench.failure;

import io.gemlog.bench.failure.FaultFile.Field;
import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Scenarios in which replicas are copied to a server. */
final class Repairs {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int ADDED_SERVER_COUNT = 2;
  private static final double MIB = 1 << 20;

  private Repairs() {}

  /**
   * A server returns after a long absence, and is killed once when it has copied half of what it
   * lacks. At the end the other servers are killed, so that it alone answers the read-back.
   */
  static void rejoinServer(FailureRun run) throws IOException, InterruptedException {
    run.expectRemoval(run.faultyServer);
    run.faultyServer.kill();
    long returnNanos = System.nanoTime() + run.workload.duration().toNanos();
    BulkData data = new BulkData(run.client, run.dataBytes);
    data.writeEntries();
    Thread.sleep(Duration.ofNanos(returnNanos - System.nanoTime()).minus(run.workload.warmup()));

    run.beginFault();
    FaultFile faults = new FaultFile(run.faultyServer.getDataDirectory());
    run.cluster.startNode(run.faultyServer.getId());
    waitUntil(() -> faults.getValue(Field.COPIED_BYTES) >= data.getSizeBytes() / 2);
    run.faultyServer.kill();
    run.cluster.startNode(run.faultyServer.getId());
    putCopyRate(run, data.getSizeBytes(), run.waitForThreeCopies());
    run.putFigure(
        Figure.COPIED_RATIO, (double) faults.getValue(Field.COPIED_BYTES) / data.getSizeBytes());
    run.waitUntilSettled();
    run.endLoad();

    LocalNode.killAll(
        run.getServers().stream()
            .filter(node -> !node.getId().equals(run.faultyServer.getId()))
            .toList());
    run.putFigure(Figure.VIOLATIONS, (double) data.countMismatches());
  }

  /** The later phase is the repair, which starts when the server is declared lost. */
  static void loseServer(FailureRun run) throws IOException, InterruptedException {
    BulkData data = new BulkData(run.client, run.dataBytes * run.getServers().size() / 3);
    data.writeEntries();
    run.beginFault();
    run.expectRemoval(run.faultyServer);
    run.faultyServer.kill();
    int faultyServerId = run.faultyServer.getId().number();
    waitUntil(() -> !getServerStatus(run, faultyServerId).live());
    Thread.sleep(run.workload.duration());
    run.beginNextPhase();
    run.admin.declareLost(faultyServerId).join();
    putCopyRate(run, run.dataBytes, run.waitForThreeCopies());
    run.endLoad();
    run.putFigure(Figure.VIOLATIONS, (double) data.countMismatches());
  }

  static void drainServer(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    int faultyServerId = run.faultyServer.getId().number();
    run.admin.drain(faultyServerId).join();
    waitUntil(() -> getServerStatus(run, faultyServerId).memberCount() == 0);
    run.waitUntilSettled();
  }

  static void addServers(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    run.cluster.addServers(ADDED_SERVER_COUNT);
    run.cluster.startNodes(run.getServers());
    waitUntil(
        () -> {
          List<ServerStatus> servers = run.admin.getStatus().join().servers();
          return servers.size() == run.getServers().size()
              && servers.stream().allMatch(server -> server.primaryCount() > 0);
        });
    run.waitUntilSettled();
  }

  private static ServerStatus getServerStatus(FailureRun run, int serverId) {
    return run.admin.getStatus().join().servers().stream()
        .filter(server -> server.info().id() == serverId)
        .findFirst()
        .orElseThrow();
  }

  private static void putCopyRate(FailureRun run, long missingBytes, Duration elapsed) {
    run.putFigure(Figure.COPY_RATE, missingBytes / MIB / (elapsed.toNanos() / 1e9));
  }

  private static void waitUntil(BooleanSupplier condition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + FailureRun.RECOVERY_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("replicas did not move within " + FailureRun.RECOVERY_TIMEOUT);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
