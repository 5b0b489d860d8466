package io.gemlog.bench.failure;

import io.gemlog.bench.host.DataFiles;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Scenarios in which processes die, freeze or restart. The later phase is the recovery. */
final class ProcessFaults {
  private static final Duration SECOND_FAULT_DELAY = Duration.ofSeconds(1);

  private ProcessFaults() {}

  /** Shows what a failure detector would find in a healthy cluster. */
  static void injectNoFault(FailureRun run) throws InterruptedException {
    run.beginFault();
    Thread.sleep(run.workload.duration());
  }

  static void crashServer(FailureRun run) throws IOException, InterruptedException {
    killServer(run);
    restartNodes(run);
  }

  static void stopServer(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    run.expectRemoval(run.faultyServer);
    run.faultyServer.stop();
    Thread.sleep(run.workload.duration());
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

  /** The fault phase begins with the pause of a second member of some shard. */
  static void pauseTwoMembers(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    int firstId = run.faultyServer.getId().number();
    ClusterView view = run.admin.getView().join();
    int secondId =
        IntStream.range(0, view.getShardCount())
            .mapToObj(shard -> view.getShard(shard).targets())
            .filter(targets -> targets.contains(firstId))
            .flatMap(List::stream)
            .map(Partitions::getServerId)
            .filter(serverId -> serverId != firstId)
            .findFirst()
            .orElseThrow();
    LocalNode secondServer = run.cluster.getServer(secondId);
    run.expectRemoval(run.faultyServer);
    run.faultyServer.pause();
    Thread.sleep(SECOND_FAULT_DELAY);
    run.restartPhase();
    run.expectRemoval(secondServer);
    pauseNodes(run, List.of(secondServer, run.faultyServer));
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
