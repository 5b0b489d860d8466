package io.gemlog.bench;

import io.gemlog.bench.failure.FaultInjector;
import io.gemlog.bench.host.CoreAssignment;
import io.gemlog.bench.host.DataFiles;
import io.gemlog.bench.host.DiskUsage;
import io.gemlog.bench.host.HostProbe;
import io.gemlog.bench.host.ProcessMemory;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.workload.Workload;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster that a benchmark runs against: a remote, a local or a temporary one. */
public final class BenchCluster implements AutoCloseable {
  private final List<Address> bootstrapAddresses;
  private final @Nullable LocalCluster localCluster;
  private final @Nullable TemporaryCluster temporaryCluster;
  private final CoreAssignment cores;

  private BenchCluster(
      List<Address> bootstrapAddresses,
      @Nullable LocalCluster localCluster,
      @Nullable TemporaryCluster temporaryCluster,
      CoreAssignment cores) {
    this.bootstrapAddresses = bootstrapAddresses;
    this.localCluster = localCluster;
    this.temporaryCluster = temporaryCluster;
    this.cores = cores;
  }

  /** Uses a running cluster. Its disk and CPU time are measured if it is local. */
  static BenchCluster attach(List<Address> bootstrapAddresses, @Nullable LocalCluster localCluster)
      throws IOException {
    return new BenchCluster(
        bootstrapAddresses, localCluster, null, CoreAssignment.reserveCores(0, null));
  }

  /**
   * Starts a cluster that closing deletes. This process and the controllers stay off the servers'
   * cores meanwhile.
   *
   * @param coreList as in {@link CoreAssignment#reserveCores}
   */
  public static BenchCluster startTemporary(
      Workload.Cluster shape, Path parentDirectory, @Nullable String coreList) throws IOException {
    return startTemporary(shape, parentDirectory, coreList, new LaunchOptions());
  }

  /** Starts such a cluster with {@code options}, to which it adds the pinning. */
  public static BenchCluster startTemporary(
      Workload.Cluster shape,
      Path parentDirectory,
      @Nullable String coreList,
      LaunchOptions options)
      throws IOException {
    CoreAssignment cores =
        CoreAssignment.reserveCores(shape.servers() * shape.coresPerServer(), coreList);
    try {
      TemporaryCluster temporary =
          startPinned(shape, parentDirectory, cores.getServerCores(), options);
      LocalCluster cluster = temporary.getCluster();
      return new BenchCluster(cluster.getBootstrapAddresses(), cluster, temporary, cores);
    } catch (IOException | RuntimeException e) {
      cores.close();
      throw e;
    }
  }

  /**
   * Starts a cluster whose servers divide {@code serverCores}, or are not pinned if it is empty.
   */
  public static TemporaryCluster startPinned(
      Workload.Cluster shape, Path parentDirectory, List<Integer> serverCores) throws IOException {
    return startPinned(shape, parentDirectory, serverCores, new LaunchOptions());
  }

  private static TemporaryCluster startPinned(
      Workload.Cluster shape,
      Path parentDirectory,
      List<Integer> serverCores,
      LaunchOptions options)
      throws IOException {
    ClusterLayout layout =
        ClusterLayout.of(
            shape.servers(),
            shape.controllers(),
            ClusterLayout.onFreePorts(shape.maxServers(), shape.controllers()).basePort());
    if (!serverCores.isEmpty()) {
      options.pinServers(serverCores, shape.coresPerServer());
    }
    if (shape.heapMib() > 0) {
      options.setServerMemory(shape.heapMib());
    }
    if (shape.syncDelayMillis() > 0) {
      options.setServerCommand(FaultInjector.SERVER_COMMAND);
    }
    TemporaryCluster temporary =
        TemporaryCluster.start(
            parentDirectory,
            shape.shards() == 0 ? layout : layout.withShardCount(shape.shards()),
            options);
    if (shape.syncDelayMillis() > 0) {
      for (LocalNode server : temporary.getCluster().getNodes(Role.SERVER)) {
        FaultInjector.delaySyncs(server.getDataDirectory(), shape.syncDelayMillis());
      }
    }
    return temporary;
  }

  public List<Address> getBootstrapAddresses() {
    return bootstrapAddresses;
  }

  /** Returns the processes, for injecting faults, or null if the cluster is remote. */
  public @Nullable LocalCluster getLocalCluster() {
    return localCluster;
  }

  public HostFacts probeHost() throws IOException {
    return HostProbe.probeHost(
        localCluster == null ? null : localCluster.getDirectory(),
        bootstrapAddresses,
        cores.getMachineCoreCount(),
        cores.getServerCores().size());
  }

  /** Starts to sample the size of the servers' files, or returns null if they are remote. */
  @Nullable DiskUsage monitorDiskUsage() {
    return localCluster == null ? null : new DiskUsage(new DataFiles(localCluster));
  }

  /** Returns null if the servers are remote or {@code workload} has no editing sessions. */
  @Nullable SessionCluster monitorSessions(Workload workload) throws IOException {
    return localCluster == null || !workload.sessions().isEnabled()
        ? null
        : new SessionCluster(localCluster, workload.cluster().evictionPeriod());
  }

  /** Adds the CPU time and the memory of local data servers to {@code metrics}. */
  public void measureServers(Metrics metrics) {
    metrics.setSource(Counter.SERVER_CPU_NANOS, () -> Metrics.sumCpuNanos(findServerProcesses()));
    long initialKib = sumResidentKib();
    metrics.setGauge(Counter.SERVER_MEMORY_GROWTH_KIB, () -> sumResidentKib() - initialKib);
  }

  private long sumResidentKib() {
    return findServerProcesses().stream().mapToLong(ProcessMemory::readResidentKib).sum();
  }

  private List<ProcessHandle> findServerProcesses() {
    return localCluster == null
        ? List.of()
        : localCluster.getNodes(Role.SERVER).stream()
            .flatMap(node -> node.findProcess().stream())
            .toList();
  }

  @Override
  public void close() throws IOException {
    try (cores) {
      if (temporaryCluster != null) {
        temporaryCluster.close();
      }
    }
  }
}
