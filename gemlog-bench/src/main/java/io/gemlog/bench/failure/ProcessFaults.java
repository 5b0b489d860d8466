package io.gemlog.bench.failure;

import io.gemlog.bench.host.DataFiles;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import java.io.IOException;
import java.util.List;

/** Scenarios in which processes die, freeze or restart. The later phase is the recovery. */
final class ProcessFaults {
  private ProcessFaults() {}

  static void crashServer(FailureRun run) throws IOException, InterruptedException {
    killServer(run);
    restartNodes(run);
  }

  /** The server restarts without its files in the page cache. */
  static void crashMachine(FailureRun run) throws IOException, InterruptedException {
    killServer(run);
    new DataFiles(run.cluster).evictPageCache();
    restartNodes(run);
  }

  private static void killServer(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    run.expectRemoval(run.faultyServer);
    run.faultyServer.kill();
    Thread.sleep(run.workload.duration());
  }

  /**
   * Kills every server and controller at once, and evicts the servers' files from the page cache.
   */
  static void crashCluster(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    run.getServers().forEach(run::expectRemoval);
    run.cluster.kill();
    new DataFiles(run.cluster).evictPageCache();
    restartNodes(run);
  }

  static void pauseServer(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    pauseNodes(run, List.of(run.faultyServer));
  }

  static void pauseServerAndLeader(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    int leaderId =
        run.admin.getStatus().join().controllers().stream()
            .filter(controller -> controller.role() == ControllerRole.LEADER)
            .findFirst()
            .orElseThrow()
            .id();
    pauseNodes(run, List.of(run.faultyServer, run.cluster.getNode(NodeId.ofController(leaderId))));
  }

  static void restartEachServer(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    for (LocalNode server : run.getServers()) {
      run.expectRemoval(server);
      server.stop();
      run.cluster.startNode(server.getId());
      run.cluster.waitUntilHealthy(FailureRun.RECOVERY_TIMEOUT);
    }
    run.waitUntilSettled();
  }

  private static void pauseNodes(FailureRun run, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    run.expectRemoval(run.faultyServer);
    for (LocalNode node : nodes) {
      node.pause();
    }
    Thread.sleep(run.workload.duration());
    run.beginNextPhase();
    for (LocalNode node : nodes) {
      node.resume();
    }
    run.waitForThreeCopies();
    run.waitUntilSettled();
  }

  private static void restartNodes(FailureRun run) throws IOException {
    run.beginNextPhase();
    run.cluster.startNodes(run.cluster.getNodes());
    run.waitForThreeCopies();
    run.waitUntilSettled();
  }
}
