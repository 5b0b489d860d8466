package io.gemlog.verification;

import static io.gemlog.verification.history.Invariant.CONVERGENCE;
import static io.gemlog.verification.history.Invariant.SELF_RECOVERY;

import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.control.ViewStore;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.fault.LossBudget;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the status after the faults have ended, and runs the commands that it names. A status may
 * name a command only after losses that the fault model does not promise to survive.
 */
record Operator(
    Simulation simulation,
    SimulatedCluster cluster,
    LossBudget budget,
    Set<Integer> reopenedShards,
    AnnouncedCommits commits) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Operator.class);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private static final Pattern MISSING_SERVERS =
      Pattern.compile("waiting for (\\S+), which may know");
  private static final Duration STOP_DETECTION_TIME = Duration.ofSeconds(5);

  /** How long the servers get to repair damage before the operator gives up a disk. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);

  /** After the last fault, servers reconnect and an alert about their network ends by then. */
  private static final Duration NETWORK_ALERT_TIMEOUT = Duration.ofSeconds(5);

  Operator(Simulation simulation, SimulatedCluster cluster, LossBudget budget) {
    this(
        simulation,
        cluster,
        budget,
        new HashSet<>(),
        new AnnouncedCommits(simulation.getNetwork()));
  }

  /** Runs until every shard has three running members and every controller votes. */
  void waitForConvergence() {
    waitForStatus(this::isConverged);
  }

  /** Runs until every controller votes. Replicas need not catch up while the workload runs. */
  void waitForControllers() {
    waitForStatus(this::areNodesActive);
  }

  private void waitForStatus(Predicate<ClusterStatus> condition) {
    long deadlineNanos = simulation.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
    long repairDeadlineNanos = simulation.getNowNanos() + REPAIR_TIMEOUT.toNanos();
    long alertDeadlineNanos = simulation.getNowNanos() + NETWORK_ALERT_TIMEOUT.toNanos();
    String waitReason = "";
    while (simulation.getNowNanos() < deadlineNanos) {
      simulation.runFor(POLL_INTERVAL);
      try {
        ClusterStatus status = awaitResult(cluster.getAdmin().getStatus());
        SELF_RECOVERY.check(
            simulation.getNowNanos() < alertDeadlineNanos
                || status.blockedShards().stream().noneMatch(Operator::awaitsNetwork),
            "the network works, but blockedShards=%s",
            status.blockedShards());
        if (condition.test(status)) {
          return;
        }
        waitReason =
            "controllers=%s blockedShards=%s"
                .formatted(status.controllers(), status.blockedShards());
        runCommands(status, simulation.getNowNanos() >= repairDeadlineNanos);
      } catch (CompletionException e) {
        waitReason = String.valueOf(e.getMessage()).replace('\n', ' ');
        recoverControllers(waitReason);
      }
    }
    throw CONVERGENCE.createViolation("shards=%s %s", cluster.getUnconvergedShards(), waitReason);
  }

  /** Runs until every shard serves after a power cut, with no command but {@code reopen}. */
  void confirmLastDisks() {
    // A power cut closes no connection, so the status shows it only after a delay.
    simulation.runFor(STOP_DETECTION_TIME);
    long deadlineNanos = simulation.getNowNanos() + REPAIR_TIMEOUT.toNanos();
    while (simulation.getNowNanos() < deadlineNanos) {
      simulation.runFor(POLL_INTERVAL);
      ClusterStatus status = awaitResult(cluster.getAdmin().getStatus().exceptionally(_ -> null));
      if (status != null) {
        if (status.isServing() && areNodesActive(status)) {
          return;
        }
        status.blockedShards().stream()
            .filter(Operator::awaitsConfirmation)
            .forEach(this::reopenShard);
      }
    }
  }

  /** The {@link LossBudget} rolls back no last disk, so this confirmation is always true. */
  private void reopenShard(BlockedShard blocked) {
    LOGGER.debug(
        "Confirmed a last disk: {}",
        awaitResult(
            cluster
                .getAdmin()
                .reopen(blocked.shard())
                .whenComplete(
                    (_, failure) -> {
                      if (failure == null) {
                        reopenedShards.add(blocked.shard());
                      }
                    })
                .exceptionally(Throwable::toString)));
  }

  private static boolean awaitsConfirmation(BlockedShard blocked) {
    return blocked.command().contains("reopen");
  }

  /** Runs the command that the status must name after most controllers have lost their disks. */
  void forceRecovery() {
    String waitReason =
        awaitResult(cluster.getAdmin().getStatus().handle((_, failure) -> String.valueOf(failure)));
    CONVERGENCE.check(
        waitReason.contains("force-recovery"), "the status names no command: %s", waitReason);
    LOGGER.debug(
        "Recovered from the loss of most controllers: {}",
        awaitResult(cluster.getAdmin().forceRecovery()));
  }

  void acceptLoss(int shard) {
    LOGGER.debug("Accepted a loss: {}", awaitResult(cluster.getAdmin().acceptLoss(shard)));
  }

  private boolean isConverged(ClusterStatus status) {
    return status.isAtFullStrength()
        && cluster.getUnconvergedShards().isEmpty()
        && areNodesActive(status);
  }

  private boolean areNodesActive(ClusterStatus status) {
    return cluster.getNodes().stream().allMatch(node -> node.getMachine().isRunning())
        && status.servers().stream()
            .allMatch(server -> server.live() && server.drainState() == DrainState.ACTIVE)
        && status.controllers().size() == cluster.getControllers().size()
        && status.controllers().stream()
            .map(ClusterStatus.ControllerStatus::role)
            .allMatch(role -> role == ControllerRole.LEADER || role == ControllerRole.FOLLOWER);
  }

  private void runCommands(ClusterStatus status, boolean repairTimedOut) {
    // While a server is still starting, the status cannot know what its disk holds.
    List<BlockedShard> blockedShards =
        status.servers().stream().allMatch(server -> server.live() && server.info().ready())
            ? status.blockedShards().stream().filter(blocked -> !awaitsNetwork(blocked)).toList()
            : List.of();
    // Before any time passes, since a command that is still in flight may recover a shard.
    blockedShards.stream().filter(blocked -> !isDamaged(blocked)).forEach(this::checkAdvice);
    for (ServerStatus server : status.servers()) {
      if (server.drainState() != DrainState.ACTIVE) {
        awaitResult(cluster.getAdmin().undrain(server.info().id()));
      }
    }
    for (BlockedShard blocked : blockedShards) {
      if (awaitsConfirmation(blocked)) {
        reopenShard(blocked);
      } else if (blocked.command().contains("salvage")) {
        LOGGER.debug(
            "Salvaged a shard: {}", awaitResult(cluster.getAdmin().salvage(blocked.shard())));
      } else if (repairTimedOut && !isDamaged(blocked)) {
        // By now the workload has no request left that could reach a reopened name.
        acceptLoss(blocked.shard());
      } else if (repairTimedOut) {
        replaceDamagedDisk(blocked);
        return;
      }
    }
  }

  /** Such an alert needs no command, and must end within {@link #NETWORK_ALERT_TIMEOUT}. */
  private static boolean awaitsNetwork(BlockedShard blocked) {
    return blocked.reason().contains("restore the network");
  }

  private static boolean isDamaged(BlockedShard blocked) {
    return blocked.reason().contains("failed its checksum");
  }

  /**
   * The configuration that leads to a salvage or a confirmation is checked when it is published.
   */
  private void checkAdvice(BlockedShard blocked) {
    ShardConfiguration shard = cluster.getMonitor().getView().getShard(blocked.shard());
    boolean salvaged = !shard.recoveries().getSalvages().isEmpty();
    // After a reopening, a server that was not asked cannot tell that its tail is uncommitted.
    boolean hasUncommittedTail =
        reopenedShards.contains(blocked.shard()) && !commits.hasLostCommit(shard);
    SELF_RECOVERY.check(
        blocked.command().contains("salvage")
            || awaitsConfirmation(blocked)
            || ((salvaged || hasUncommittedTail) && blocked.command().contains("accept-loss")),
        "no loss justifies %s",
        blocked);
  }

  /** Only a bit that was flipped in the last copy justifies this. */
  private void replaceDamagedDisk(BlockedShard blocked) {
    List<Member> members = cluster.getMonitor().getView().getShard(blocked.shard()).members();
    ClusterNode server = cluster.getServer(members.getFirst().serverId());
    CONVERGENCE.check(
        members.size() == 1
            && server.isCorrupted()
            && blocked.command().endsWith("declare-lost " + server),
        "damage remains although members=%s: %s",
        members,
        blocked);
    server.setDowntime(CONVERGENCE_TIMEOUT);
    server.getMachine().losePower();
    simulation.runFor(STOP_DETECTION_TIME);
    LOGGER.debug(
        "Gave up a damaged disk: {}", awaitResult(cluster.getAdmin().declareLost(server.getId())));
    server.getDisk().wipe();
    server.setDowntime(Duration.ZERO);
  }

  private void recoverControllers(String waitReason) {
    LOGGER.debug("A command failed: {}", waitReason);
    if (waitReason.contains("force-recovery")) {
      CONVERGENCE.check(
          budget.hasControllerLostData(), "intact controllers need an operator: %s", waitReason);
      String result = tryForceRecovery(List.of());
      Matcher missing = MISSING_SERVERS.matcher(result);
      if (missing.find()) {
        result = tryForceRecovery(selectLostServerIds(List.of(missing.group(1).split(","))));
      }
      LOGGER.debug("Forced the controllers' recovery: {}", result);
    }
  }

  private String tryForceRecovery(List<Integer> lostServerIds) {
    return awaitResult(
        cluster.getAdmin().forceRecovery(lostServerIds).exceptionally(Throwable::toString));
  }

  /** Returns those of {@code serverNames} whose disks have really lost data. */
  private List<Integer> selectLostServerIds(List<String> serverNames) {
    return cluster.getMonitor().getView().getServers().stream()
        .filter(server -> serverNames.contains(ServerInfo.formatId(server.id())))
        .filter(server -> budget.isLost(server.toMember()) || lacksViewAfterLoss(server))
        .map(server -> Partitions.getServerId(server.id()))
        .distinct()
        .toList();
  }

  /** A server on a replaced disk stores its first view only once it is ready. */
  private boolean lacksViewAfterLoss(ServerInfo server) {
    return budget.isLost(new Member(server.id(), 1))
        && !cluster
            .getServer(server.id())
            .getDisk()
            .listFiles()
            .contains(
                SimulatedDisk.getDirectoryPrefix(Partitions.getPartition(server.id()))
                    + ViewStore.FILE_NAME);
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.awaitResult(future, CONVERGENCE_TIMEOUT);
  }
}
