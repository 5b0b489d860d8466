package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * A cluster whose code takes time, under an open-loop load that has run for long enough to adapt
 * the timeouts.
 */
public class TimedLoadScenario extends ClusterScenario {

  private static final Duration MESSAGE_COST = Duration.ofNanos(20_000);
  private static final int LOG_COUNT = 500;

  public record TimedAppend(Duration latency, int copyCount) {}

  /** The appends that were due in one period. */
  public record Measurement(List<TimedAppend> appends) {
    public Duration getLatency(double percentile) {
      List<Duration> sorted = appends.stream().map(TimedAppend::latency).sorted().toList();
      return sorted.get((int) ((sorted.size() - 1) * percentile / 100));
    }

    public int getMinCopyCount() {
      return appends.stream().mapToInt(TimedAppend::copyCount).min().orElseThrow();
    }
  }

  /** The servers that have been missing from a shard of which they are a target. */
  public final Set<Integer> removedServerIds = new TreeSet<>();

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final List<CompletableFuture<TimedAppend>> appends = new ArrayList<>();
  private Duration appendInterval = ofMillis(10);

  public TimedLoadScenario(int serverCount, int shardCount, Settings serverSettings) {
    super(serverCount, shardCount, serverSettings, Settings.DEFAULTS);
    cluster.getNodes().forEach(node -> node.getMachine().setMessageCost(MESSAGE_COST));
    cluster
        .getMonitor()
        .addListener(
            () ->
                cluster.getMonitor().getShards().stream()
                    .filter(ShardConfiguration::lacksCopies)
                    .forEach(shard -> removedServerIds.addAll(shard.getLearners())));
    appendRepeatedly();
    runFor(ofSeconds(15));
    appendInterval = ofMillis(1);
    runFor(ofSeconds(2));
  }

  /** Counts the shards whose primary is not the preferred one. */
  public final long countDisplacedPrimaries() {
    return cluster.getMonitor().getShards().stream()
        .filter(shard -> shard.getPrimary().serverId() != shard.targets().getFirst())
        .count();
  }

  /** Runs for {@code period}, and then until its appends have succeeded. */
  public final Measurement measureAppends(Duration period) {
    appends.clear();
    runFor(period);
    return new Measurement(List.copyOf(appends).stream().map(this::awaitResult).toList());
  }

  /**
   * Calls {@code action} with the source and the target of each link from or to {@code machine}.
   */
  public final void forEachLink(
      SimulatedMachine machine, BiConsumer<SimulatedMachine, SimulatedMachine> action) {
    for (SimulatedMachine other : simulation.getMachines()) {
      action.accept(machine, other);
      action.accept(other, machine);
    }
  }

  public final void setPacketLossOfAllServers(double probability) {
    for (ClusterNode server : cluster.getServers()) {
      forEachLink(
          server.getMachine(),
          (source, target) -> network.setPacketLoss(source, target, probability));
    }
  }

  private void appendRepeatedly() {
    long dueNanos = simulation.getNowNanos();
    appends.add(
        client
            .append("log/" + simulation.getRandom().nextInt(LOG_COUNT), new byte[256])
            .thenApply(
                result ->
                    new TimedAppend(
                        Duration.ofNanos(simulation.getNowNanos() - dueNanos),
                        result.copyCount())));
    simulation.schedule(appendInterval, this::appendRepeatedly);
  }
}
