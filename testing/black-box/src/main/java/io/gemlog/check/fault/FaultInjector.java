package io.gemlog.check.fault;

import static java.util.stream.Collectors.toSet;

import io.gemlog.check.fault.Fault.Clocks;
import io.gemlog.check.fault.Fault.Context;
import io.gemlog.check.fault.Fault.Effect;
import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.workload.Workload;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Injects one fault at a time into a healthy local cluster, while a workload runs. */
public final class FaultInjector implements AutoCloseable {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PEAK_LEAD_TIME = Duration.ofMillis(150);
  private static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(1);
  private static final Duration DISK_COPY_AGE = Duration.ofSeconds(1);
  private static final int MAX_EXTRA_STAGGER_MILLIS = 2_000;
  private static final int MAX_SPLIT_COUNT = 16;

  /** About the time from the request of a split to its end. */
  private static final int MAX_SPLIT_LEAD_MILLIS = 20;

  private final LocalCluster cluster;
  private final int minReplicas;
  private final Workload workload;
  private final AdminClient admin;
  private final ClockJumps clockJumps;
  private final RandomGenerator random;

  public FaultInjector(
      LocalCluster cluster, Workload workload, int minReplicas, RandomGenerator random) {
    this.minReplicas = minReplicas;
    this.random = random;
    this.cluster = cluster;
    this.workload = workload;
    this.admin = AdminClient.connect(cluster.getControllerAddresses(), ADMIN_TIMEOUT);
    this.clockJumps = new ClockJumps(cluster.getNodes(Role.SERVER));
  }

  /** Injects {@code fault} into the servers of a random log, ends it, and waits for recovery. */
  public FaultWindow injectFault(Fault fault) throws IOException, InterruptedException {
    String log = workload.getLogs().get(random.nextInt(workload.getLogs().size()));
    List<LocalNode> faultyNodes = selectFaultyNodes(fault.scope, log);
    if (fault.effect == Effect.ROLL_BACK) {
      copyDisk(faultyNodes.getFirst());
    }
    List<LocalNode> stoppedNodes =
        fault.context == Context.STAGGERED
            ? drawAllServersButTwo(faultyNodes.getFirst())
            : faultyNodes;
    Set<NodeId> faultyNodeIds = stoppedNodes.stream().map(LocalNode::getId).collect(toSet());
    int firstFaultyNodeNumber = faultyNodes.getFirst().getId().number();
    if (fault.context == Context.DRAIN) {
      admin.drain(firstFaultyNodeNumber).join();
    }
    if (fault.clocks == Clocks.PRIMARY_AHEAD || fault.clocks == Clocks.PRIMARY_BEHIND) {
      clockJumps.skewClocks(faultyNodes.getFirst(), fault.clocks == Clocks.PRIMARY_AHEAD);
    }
    workload.setAtPeak(true);
    Thread.sleep(PEAK_LEAD_TIME);
    if (fault.context == Context.SPLIT) {
      workload.getLogs().stream()
          .limit(MAX_SPLIT_COUNT)
          .forEach(other -> splitShardOf(other).join());
    }
    ClusterView before = admin.getView().join();
    CompletableFuture<?> split =
        fault.context == Context.SPLIT ? splitShardOf(log) : CompletableFuture.allOf();
    if (!split.isDone()) {
      Thread.sleep(random.nextInt(MAX_SPLIT_LEAD_MILLIS));
    }
    long injectionNanos = getTimeNanos();
    stopNodes(fault.effect, stoppedNodes);
    long startNanos = getTimeNanos();
    workload.setAtPeak(false);

    Thread.sleep(MIN_FAULT_DURATION);
    // The configuration may have changed since the view before the fault. No controller can tell
    // if all are down, and then only the loss of every server makes a log certainly unreachable.
    boolean controllersRun = !faultyNodeIds.containsAll(getNodeIds(Role.CONTROLLER));
    ClusterView during = controllersRun ? admin.getView().join() : before;
    Set<String> unreachable = selectLogs(during, faultyNodeIds::containsAll);
    int runningServerCount =
        (int) getNodeIds(Role.SERVER).stream().filter(id -> !faultyNodeIds.contains(id)).count();
    Set<String> available =
        controllersRun && runningServerCount >= minReplicas
            ? selectLogs(during, members -> !faultyNodeIds.containsAll(members))
            : Set.of();
    if (fault.effect == Effect.TERMINATE || !(controllersRun || runningServerCount == 0)) {
      unreachable = Set.of();
    }
    workload.probeLogs(available, AVAILABILITY_TIMEOUT);
    workload.probeLogs(unreachable, Duration.ZERO);
    long endNanos = getTimeNanos();
    if (fault.context == Context.STAGGERED) {
      Thread.sleep(random.nextInt(MAX_EXTRA_STAGGER_MILLIS));
      LocalNode.killAll(faultyNodes);
    }

    String description = fault + " " + faultyNodes;
    if (fault.effect == Effect.WIPE && hasShardWithin(during, faultyNodeIds)) {
      description += " (disks kept: they held every copy of a shard)";
    } else {
      replaceDisks(fault.effect, faultyNodes);
    }
    if (fault.context == Context.FURTHER_FAULTS) {
      OverlappingFaults.injectFaults(
          cluster, faultyNodes, fault.clocks == Clocks.RANDOM ? clockJumps : null, random);
    }
    restartNodes(fault.context == Context.FURTHER_FAULTS ? cluster.getNodes() : faultyNodes);
    if (fault.context == Context.DRAIN) {
      admin.undrain(firstFaultyNodeNumber).join();
    }
    boolean recovered = awaitRecovery();
    if (recovered) {
      split.join();
    }
    if (fault.clocks != Clocks.UNCHANGED) {
      description += clockJumps.describeClocks();
    }
    clockJumps.resetClocks();
    return new FaultWindow(
        description,
        injectionNanos,
        startNanos,
        endNanos,
        runningServerCount,
        selectLogs(before, members -> members.stream().anyMatch(faultyNodeIds::contains)),
        unreachable,
        available,
        recovered);
  }

  @Override
  public void close() {
    admin.close();
  }

  /** Does nothing to a shard that has the minimum range, as it may after many rounds. */
  private CompletableFuture<?> splitShardOf(String log) {
    ShardMap map = admin.getView().join().getShardMap();
    int shard = map.getShard(LogName.of(log));
    return map.isSplittable(shard)
        ? admin.split(shard, /* refusesOldClients= */ true)
        : CompletableFuture.allOf();
  }

  private List<LocalNode> selectFaultyNodes(Fault.Scope scope, String log) {
    List<NodeId> members = getMembers(admin.getView().join(), log);
    Stream<NodeId> primary = Stream.of(members.getFirst());
    Stream<NodeId> ids =
        switch (scope) {
          case PRIMARY -> primary;
          case TWO_MEMBERS -> members.stream().limit(2);
          case ALL_MEMBERS -> members.stream();
          case LEADER_AND_PRIMARY -> Stream.concat(findLeader().limit(1), primary);
          case CONTROLLERS_AND_PRIMARY ->
              Stream.concat(primary, getNodeIds(Role.CONTROLLER).stream());
          case CLUSTER -> Stream.concat(primary, cluster.getNodes().stream().map(LocalNode::getId));
        };
    return ids.distinct().map(cluster::getNode).toList();
  }

  private List<LocalNode> drawAllServersButTwo(LocalNode excluded) {
    List<LocalNode> servers = new ArrayList<>(cluster.getNodes(Role.SERVER));
    servers.removeIf(server -> server.getId().equals(excluded.getId()));
    servers.remove(random.nextInt(servers.size()));
    return servers;
  }

  private Stream<NodeId> findLeader() {
    return admin.getStatus().join().controllers().stream()
        .filter(controller -> controller.role() == ClusterStatus.ControllerRole.LEADER)
        .map(controller -> NodeId.ofController(controller.id()));
  }

  /** The copy is that of a crashed node, and the node takes more writes afterwards. */
  private void copyDisk(LocalNode node) throws IOException, InterruptedException {
    node.kill();
    Directories.copyTree(node.getDataDirectory(), getCopyDirectory(node));
    cluster.startNode(node.getId());
    cluster.waitUntilSettled(LocalCluster.DEFAULT_HEALTH_TIMEOUT);
    Thread.sleep(DISK_COPY_AGE);
  }

  private static void stopNodes(Effect effect, List<LocalNode> faultyNodes) throws IOException {
    switch (effect) {
      case PAUSE -> {
        for (LocalNode faultyNode : faultyNodes) {
          faultyNode.pause();
        }
      }
      case TERMINATE -> LocalNode.stopAll(faultyNodes);
      default -> LocalNode.killAll(faultyNodes);
    }
  }

  private static void replaceDisks(Effect effect, List<LocalNode> faultyNodes) throws IOException {
    LocalNode first = faultyNodes.getFirst();
    List<LocalNode> owners =
        switch (effect) {
          case WIPE -> faultyNodes;
          case WIPE_FIRST, ROLL_BACK -> List.of(first);
          default -> List.of();
        };
    for (LocalNode owner : owners) {
      Directories.deleteTree(owner.getDataDirectory());
    }
    if (effect == Effect.ROLL_BACK) {
      Files.move(getCopyDirectory(first), first.getDataDirectory());
    }
  }

  private void restartNodes(List<LocalNode> faultyNodes) throws IOException {
    for (LocalNode faultyNode : faultyNodes) {
      faultyNode.resume();
    }
    cluster.startNodes(faultyNodes);
  }

  private boolean awaitRecovery() {
    try {
      cluster.waitUntilHealthy(LocalCluster.DEFAULT_HEALTH_TIMEOUT);
      return cluster.getNodes().stream().allMatch(LocalNode::isRunning);
    } catch (IOException unhealthy) {
      return false;
    }
  }

  private Set<String> selectLogs(ClusterView view, Predicate<List<NodeId>> testMembers) {
    return workload.getLogs().stream()
        .filter(log -> testMembers.test(getMembers(view, log)))
        .collect(toSet());
  }

  /** Returns whether {@code nodes} hold every copy of some entries, which P1 does not protect. */
  private static boolean hasShardWithin(ClusterView view, Set<NodeId> nodes) {
    return IntStream.range(0, view.getShardCount())
        .mapToObj(view::getShard)
        .filter(shard -> nodes.containsAll(getMembers(shard)))
        .flatMap(shard -> shard.getCopySets().stream())
        .anyMatch(
            copySet -> copySet.stream().allMatch(member -> nodes.contains(getNodeId(member))));
  }

  private static List<NodeId> getMembers(ClusterView view, String log) {
    return getMembers(view.getShard(LogName.of(log)));
  }

  private static List<NodeId> getMembers(ShardConfiguration shard) {
    return shard.members().stream().map(FaultInjector::getNodeId).toList();
  }

  private static NodeId getNodeId(Member member) {
    return NodeId.ofServer(Partitions.getServerId(member.serverId()));
  }

  private static Path getCopyDirectory(LocalNode node) {
    return node.getDataDirectory().resolveSibling("data-copy");
  }

  private List<NodeId> getNodeIds(Role role) {
    return cluster.getLayout().getNodeIds(role);
  }

  private long getTimeNanos() {
    return workload.getRecorder().getTimeNanos();
  }
}
