package io.gemlog.bench.workload;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/**
 * The traffic of a benchmark, and the cluster that it is meant for. Each component is a key of the
 * workload file, described in docs/benchmarks.md.
 *
 * @param rate appends per second, over all generator processes
 */
public record Workload(
    String name,
    double rate,
    double overloadFactor,
    Duration duration,
    Duration warmup,
    Logs logs,
    Appends appends,
    Reads reads,
    Sessions sessions,
    Tabs tabs,
    Generator generator,
    Cluster cluster) {
  public static final int MAX_RATE = 100_000_000;
  static final int MAX_SECONDS = 24 * 60 * 60;

  /**
   * Reads a built-in workload or a file, and replaces the keys in {@code overrides}.
   *
   * @throws IllegalArgumentException if the workload, a key or a value is unknown or invalid
   */
  public static Workload load(String nameOrPath, Map<String, String> overrides) throws IOException {
    WorkloadFile file = WorkloadFile.read(nameOrPath, overrides);
    return new Workload(
        nameOrPath,
        file.getDouble("rate", 0.001, MAX_RATE),
        file.getDouble("overloadFactor", 1, 100),
        file.getSeconds("durationSeconds", 0.01, MAX_SECONDS),
        file.getSeconds("warmupSeconds", 0, MAX_SECONDS),
        Logs.readFrom(file),
        Appends.readFrom(file),
        Reads.readFrom(file),
        Sessions.readFrom(file),
        Tabs.readFrom(file),
        Generator.readFrom(file),
        Cluster.readFrom(file));
  }

  public static boolean isBuiltIn(String name) {
    return WorkloadFile.BUILT_IN_NAMES.contains(name);
  }

  /** Returns whether unconditional appends of single entries are the only operation. */
  public boolean isAppendOnly() {
    return appends.conditionalShare == 0
        && reads.subscribersPerLog + reads.tailPerAppend + reads.historyPerAppend == 0
        && logs.initialEntries + logs.initialActiveEntries == 0
        && logs.retainedEntries == 0
        && !sessions.isEnabled()
        && !tabs.isEnabled();
  }

  /** Returns the number of tabs at {@code offeredRate}, which is in proportion to it. */
  public int countTabs(double offeredRate) {
    return Math.toIntExact(Math.round(tabs.count() * offeredRate / rate));
  }

  /** Which logs exist, and which of them get the traffic. */
  public record Logs(
      int count,
      int activeCount,
      double activeShare,
      double zipfExponent,
      double churnPerSecond,
      double newShareOfChurn,
      LogNames names,
      int initialEntries,
      int initialActiveEntries,
      int retainedEntries) {

    static Logs readFrom(WorkloadFile file) {
      int count = file.getInt("logs.count", 1, 1_000_000_000);
      int activeCount = Math.min(count, file.getInt("logs.activeCount", 0, 100_000_000));
      return new Logs(
          count,
          activeCount,
          activeCount == 0 ? 0 : file.getShare("logs.activeShare"),
          file.getDouble("logs.zipfExponent", 0, 10),
          file.getShare("logs.churnPerSecond"),
          file.getShare("logs.newShareOfChurn"),
          new LogNames(file.getText("logs.namePatterns")),
          file.getInt("logs.initialEntries", 0, 10_000_000),
          file.getInt("logs.initialActiveEntries", 0, 10_000_000),
          file.getInt("logs.retainedEntries", 0, Integer.MAX_VALUE));
    }
  }

  /** The sizes, timing and conditions of appends. */
  public record Appends(
      EntrySizes sizes,
      double burstLength,
      double burstGapMillis,
      double conditionalShare,
      boolean contended,
      double creatingShare) {

    static Appends readFrom(WorkloadFile file) {
      int maxBytes = EntrySizes.MAX_BYTES;
      int medianBytes = file.getInt("appends.medianBytes", EntrySizes.MIN_BYTES, maxBytes);
      int largeMinBytes = file.getInt("appends.largeMinBytes", EntrySizes.MIN_BYTES, maxBytes);
      return new Appends(
          new EntrySizes(
              medianBytes,
              file.getInt("appends.meanBytes", medianBytes, maxBytes),
              file.getShare("appends.largeShare"),
              largeMinBytes,
              file.getInt("appends.largeMaxBytes", largeMinBytes, maxBytes)),
          file.getDouble("appends.burstLength", 1, 100_000),
          file.getDouble("appends.burstGapMillis", 0, 10_000),
          file.getShare("appends.conditionalShare"),
          file.getBoolean("appends.contended"),
          file.getShare("appends.creatingShare"));
    }
  }

  /** Subscriptions and reads. */
  public record Reads(
      double subscribersPerLog,
      double stalledShare,
      double tailPerAppend,
      int tailEntries,
      double historyPerAppend,
      int historyEntries) {

    static Reads readFrom(WorkloadFile file) {
      return new Reads(
          file.getDouble("reads.subscribersPerLog", 0, 1_000_000),
          file.getShare("reads.stalledShare"),
          file.getDouble("reads.tailPerAppend", 0, 1_000_000),
          file.getInt("reads.tailEntries", 1, Limits.MAX_BATCH_ENTRIES),
          file.getDouble("reads.historyPerAppend", 0, 1_000_000),
          file.getInt("reads.historyEntries", 1, Limits.MAX_BATCH_ENTRIES));
    }
  }

  /** The resources of one generator process. */
  public record Generator(
      int clients, int eventLoops, int threads, int maxOutstanding, double readBackShare) {

    static Generator readFrom(WorkloadFile file) {
      return new Generator(
          file.getInt("generator.clients", 1, 10_000),
          file.getInt("generator.eventLoops", 1, 256),
          file.getInt("generator.threads", 1, 256),
          file.getInt("generator.maxOutstanding", 1, 10_000_000),
          file.getShare("generator.readBackShare"));
    }
  }

  /** The temporary cluster that is started when none is given. */
  public record Cluster(
      int servers,
      int maxServers,
      int coresPerServer,
      int controllers,
      int shards,
      int heapMib,
      int syncDelayMillis,
      Duration evictionPeriod) {
    static Cluster readFrom(WorkloadFile file) {
      int controllers = file.getInt("cluster.controllers", 1, 5);
      checkArgument(controllers % 2 == 1, "cluster.controllers=%s is not odd", controllers);
      int servers = file.getInt("cluster.servers", 1, 1000);
      return new Cluster(
          servers,
          Math.max(servers, file.getInt("cluster.maxServers", 0, 1000)),
          file.getInt("cluster.coresPerServer", 0, 1024),
          controllers,
          file.getInt("cluster.shards", 0, Limits.MAX_SHARD_COUNT),
          file.getInt("cluster.heapMib", 0, 8192),
          file.getInt("cluster.syncDelayMillis", 0, 10_000),
          file.getSeconds("cluster.evictionPeriodSeconds", 0, MAX_SECONDS));
    }
  }
}
